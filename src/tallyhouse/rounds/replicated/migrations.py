"""What the first entry of a format does once to the state that older formats left."""

from collections import Counter

from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.wire.mesh import job_of


def migrate(jobs: Jobs, old: int, new: int) -> None:
    if old <= 3 < new:
        _mend_labels(jobs)
    if old <= 4 < new:
        jobs.renew_defaults()
    for round_ in jobs.open.values() if old <= 6 < new else ():
        job = jobs[job_of(round_.key)]  # formats before 5 did not keep this
        job.latest_due = max(job.latest_due, round_.due)
    if old <= 8 < new:
        _note_former_keeps(jobs)
    for job in jobs.values() if old <= 9 < new else ():
        job.untimed = job.submitted if not job.arrivals else job.untimed


def _mend_labels(jobs: Jobs) -> None:
    """Before format 4, a close or a restore could drop an unsealed round's label. It changes no other."""
    for job in jobs.values():
        opened = ((round_.number, round_.asked) for round_ in jobs.open_rounds(job))
        job.labels = job.labels_for([*opened, *enumerate(job.queue, job.opened + 1)]) | job.labels


def _note_former_keeps(jobs: Jobs) -> None:
    """Before format 7, only the audit log shows that a job had a `keep` between its first and its last."""
    changes: Counter[int] = Counter()
    for event in jobs.audit.events:
        if "keep" in event.action.replace(",", "").split():
            changes[event.job] += event.count
    for job in jobs.values():
        if changes[job.id] > 1:
            job.last_of_unknown_keep = job.opened
