"""Keeps a run to one version when its driver could not choose, as in a paused job or one with no workers.

Such inputs are queued as **unchosen**. The leader tries versions on the first few: see `Fleet.awaits_trial`.
All the rest are bound to the first version that grades one of them, or under which one opens with no trial.
So are those that come later, and say which round they follow.

An unchosen input may favour a version that has graded the run's keys, or be trying the one that its driver
gave the run's probes. Any grade by the latter binds it, since that may be a probe's.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from tallyhouse.model.job import TRYING, UNCHOSEN, UNDECIDED
from tallyhouse.rounds.replicated.spooling.spool import Terms
from tallyhouse.rounds.replicated.state import Job, Queued, Round, is_unchosen
from tallyhouse.rounds.replicated.versions.runs import Run
from tallyhouse.wire.calls import Submit

MOST_RUNS = 32  # that a job remembers


def trying(asked: str) -> str | None:
    """The version of the run's probes, or UNDECIDED."""
    probed = asked.removeprefix(UNCHOSEN + TRYING)
    return UNDECIDED if probed == asked else probed or None


def proven(job: Job, asked: str) -> list[str | None]:
    """The versions that such an input may take with no trial, the best first."""
    favoured = asked.removeprefix(UNCHOSEN) if trying(asked) == UNDECIDED else UNDECIDED
    return [each for each in (favoured, job.last_version) if each != UNDECIDED]


def as_bound(job: Job, asked: str | None, number: int) -> str | None:
    """The version of the run that has this round, once it has one. Until then, `asked`."""
    return next((run.version for run in job.unchosen if run.asked == asked and run.last >= number), asked)


def join(job: Job, call: Submit, format: int) -> str | None:
    """What the job's next input is to be queued with."""
    asked = call.run_version if format > 6 else call.version
    if call.follows:
        asked = as_bound(job, asked, call.follows)
    if format > 8 and is_unchosen(asked) and all(run.last or run.asked != asked for run in job.unchosen):
        job.unchosen = (*job.unchosen[1 - MOST_RUNS :], Run(asked, job.submitted + 1))
    return asked


def bind(job: Job, inputs: list[Queued], version: str | None) -> None:
    """These have left the queue, to open under `version`."""
    if is_unchosen(asked := inputs[0].version) and job.spec.version is None and version in proven(job, asked):
        _bind(job, asked, version, job.submitted + len(inputs))


def note_grades(job: Job, rounds: Sequence[Round], version: str | None) -> None:
    """Before these rounds let go of what they asked."""
    for run in job.unchosen if job.spec.version is None else ():
        its_own = (each for each in rounds if each.asked.version == run.asked and each.number >= run.first)
        if not run.last and (trying(run.asked) == version or any(not each.spec.version for each in its_own)):
            _bind(job, run.asked, version, job.submitted)


def _bind(job: Job, asked: str, version: str | None, last: int) -> None:
    job.queue[:] = [replace(each, version=version) if each.version == asked else each for each in job.queue]
    if job.spool:
        job.spool.amend(slice(None), lambda old: Terms(old.owners, version) if old.version == asked else old)
    job.unchosen = tuple(
        replace(run, last=last, version=version) if run.asked == asked and not run.last else run
        for run in job.unchosen
    )
