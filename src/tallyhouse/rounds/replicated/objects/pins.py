"""Checks the references in values, and pins their objects as the values are logged."""

import math
from collections.abc import Iterator, Mapping
from itertools import filterfalse

from tallyhouse.errors import Expired, NotFound
from tallyhouse.rounds.replicated.following import links
from tallyhouse.rounds.replicated.parts.held import Held
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.objects import Reference, id_in, named_by, references_in


def owners_for(jobs: Mapping[int, Job], job: Job) -> list[int]:
    """The jobs whose objects it may read and name."""
    return [job.id, *(source.id for source in links.upstream(jobs, job))]


def users_of(jobs: Mapping[int, Job], owner: int) -> list[Job]:
    """The jobs that may need that one's objects."""
    job = jobs.get(owner)
    return list(links.family(jobs, job)) if job and job.state != "deleted" else []


def held_in(job: Job, reference: bytes) -> Held | None:
    held = job.objects.get(id_in(reference))
    return held if held and held.reference == reference else None


def unusable(job: Job, value: bytes) -> bytes | None:
    """A reference of one of its blobs that the job may not accept now."""

    def is_whole(reference: bytes) -> bool:
        return bool((held := held_in(job, reference)) and held.is_whole)

    if all(map(is_whole, references_in(value))):
        return None
    return next(filterfalse(is_whole, named_by(value)), None)


def check(jobs: Mapping[int, Job], job: Job, value: bytes) -> None:
    if reference := unusable(job, value):
        raise refusal(jobs, job, reference)


def refusal(jobs: Mapping[int, Job], job: Job, reference: bytes) -> Expired | NotFound:
    name = id_in(reference).hex()
    if Reference.unpack(reference).job not in owners_for(jobs, job):
        return NotFound(f"the stored object {name} is another job's; put a copy in job {job.name!r}")
    return Expired(f"the stored object {name} has been swept, or was never confirmed; upload it again")


def pin(job: Job, value: bytes, number: int, result_s: float = 0.0) -> None:
    """That round names them. A driver's lease has then done its work.

    For results, `result_s` is the round's own `keep`, which may be from before they were leased.
    """
    for held in _named(job, value):
        if not (held.round or held.task_round):
            held.leased_until = 0.0
        held.round = max(held.round, number)
        held.is_in_result |= bool(result_s)
        held.keep_s = max(held.keep_s, result_s)


def note_save(job: Job, number: int, state: bytes, replaced: bytes, clock: float) -> None:
    """A state's own bytes go soon after it is replaced. A blob stays, as the task may name it again."""
    for held in _named(job, replaced):
        if held.kind == "value":
            held.replaced_at = clock
    for held in _named(job, state):
        held.task_round, held.replaced_at = max(held.task_round, number), None


def note_keep(job: Job) -> None:
    """Its `keep` is about to change, and rounds that have opened go by the old one."""
    for held in job.objects.values():
        held.keep_s = max(held.keep_s, job.spec.keep or math.inf)


def _named(job: Job, value: bytes) -> Iterator[Held]:
    return filter(None, (held_in(job, each) for each in references_in(value))) if job.objects else iter(())
