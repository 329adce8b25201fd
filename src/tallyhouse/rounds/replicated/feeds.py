"""Applies a follower's beginning, and each `Feed` of it."""

import math

from msgspec.structs import replace

from tallyhouse.rounds.replicated.entry import Feed
from tallyhouse.rounds.replicated.following import links
from tallyhouse.rounds.replicated.job_table import JobTable
from tallyhouse.rounds.replicated.objects import pins
from tallyhouse.rounds.replicated.parts.following import Following
from tallyhouse.rounds.replicated.state import Job


def begin(jobs: JobTable, job: Job, source: Job, clock: float) -> None:
    """The source's rounds that are open already are handed over now."""
    if source.needed_from == math.inf:
        rounds = [(round_.number, round_.asked) for round_ in jobs.open_rounds(source)]
        for found, until in links.handovers(source, rounds, clock):
            for key, body in found.items():
                jobs.store(key, body, until)
    job.following = Following(source.id, source.trimmed, since=clock)
    jobs.followers.add(job.id)
    links.review(jobs, source, clock, [job.id])


def end(jobs: JobTable, job: Job, clock: float) -> None:
    """After a close or a delete."""
    assert job.following
    if job.state == "deleted":
        jobs.followers.discard(job.id)
    links.review(jobs, jobs[job.following.source], clock)


def is_due(jobs: JobTable, job: Job) -> bool:
    """Whether a `Feed` could change it. One with no inputs ends a closed job that can get no more."""
    assert job.following
    if links.unfed(jobs, job):
        return True
    return job.closing and not (job.ended or job.has_queued) and not _expects_more(jobs, job)


def feed(jobs: JobTable, command: Feed, clock: float) -> int:
    """Returns how many inputs it queued. The leader has found room for them."""
    job = jobs.find(command.job)
    following = job.following
    assert following
    skipped = command.first - 1 - following.cursor
    is_at_cursor = job.submitted == command.after and (skipped == 0 or (skipped > 0 and not job.submitted))
    if not is_at_cursor or job.ended or job.spool or skipped + len(command.inputs) > links.unfed(jobs, job):
        return 0
    cancels = [(last, None if keys is None else set(keys)) for last, keys in following.cancels]
    if not job.has_queued:
        job.chosen = ()
    for number, asked in enumerate(command.inputs, command.first):
        if any(number <= last and (keys is None or asked.key in keys) for last, keys in cancels):
            asked = asked if asked.is_withdrawn else asked.withdrawn
        job.queue.append(asked)
        pins.pin(job, asked.input, job.submitted)
        jobs.held.add(job.id, jobs.held.cost_of_asked(asked))
        jobs.unopened_bytes += len(asked.input)
        if asked.label:
            job.labels[asked.label] = job.submitted, asked.input_hash
    cursor = command.first - 1 + len(command.inputs)
    if any(asked.withheld == "expired" for asked in command.inputs):  # their keys are unknown
        links.note_missed(jobs, job, command.first, cursor)
    left = tuple(cancel for cancel in following.cancels if cancel[0] > cursor)
    job.following = replace(following, cursor=cursor, cancels=left)
    if job.closing and not _expects_more(jobs, job):
        job.following = replace(job.following, until=cursor)
        job.state = job.state if job.has_queued else "closed"
    links.review(jobs, jobs[following.source], clock)
    return len(command.inputs)


def _expects_more(jobs: JobTable, job: Job) -> bool:
    """For one that is closed. Its source may have dropped the inputs that it was to wait for."""
    assert job.following
    source = jobs[job.following.source]
    return job.is_owed_inputs and not (
        links.has_run_dry(jobs, source) and job.following.cursor >= source.opened
    )
