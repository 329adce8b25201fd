"""Finds the queued inputs that would be paid for twice, if they were given to other judges.

A submit is compared with its key's rounds under the judges that it asks for. So whatever changes the judges
of a queued input must compare it again: an update of the job's `version` or `needs`, and a run that takes
over a stranded backlog. A **repeat** is an input whose new judges have a grade of it, or are due to give one.

No submit may come between such a comparison and its commit: see `Turns.at_queue`.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from typing import NamedTuple

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import Conflict
from tallyhouse.model.job import UNDECIDED, JobSpec
from tallyhouse.model.question import are_alike
from tallyhouse.replica.history import keys, unspooling
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.records import Asked
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.wire.calls import BATCH_INPUTS, ChangeJob

NewVersion = Callable[[Queued], str | None]


class Repeat(NamedTuple):
    key: str
    round: int
    others: list[int]  # its key's other rounds
    must_stay: bool  # or else its key would get another current input, or lose rounds that it does not list


async def check_update(machine: Machine, archive: Archive, job: Job, spec: JobSpec) -> None:
    """Raises Conflict if this definition would make any. It withdraws none, as a caller may be waiting."""
    needs = spec.need.tags
    may_repeat = spec.version != job.spec.version and _may_have_asked(machine, job, spec.version)
    if needs == job.spec.need.tags and not may_repeat:
        return
    async for found in _find(machine, archive, job, lambda each: spec.version or each.bound_version, needs):
        raise _refusal(job, found[0], "update it and run the inputs again")


async def cancels_for_move(
    machine: Machine, archive: Archive, job: Job, version: str | None, moves: Callable[[Queued], bool]
) -> AsyncIterator[ChangeJob]:
    """Of the repeats among the inputs that are about to get this version. Commit each before the next."""

    def new_version(queued: Queued) -> str | None:
        return version if moves(queued) else queued.bound_version

    if not _may_have_asked(machine, job, version):
        return
    until = job.submitted
    async for found in _find(machine, archive, job, new_version, job.spec.need.tags):
        if staying := next((each for each in found if each.must_stay), None):
            raise _refusal(job, staying, "run the inputs again")
        spared = {number for each in found for number in each.others} - {each.round for each in found}
        cancel = ChangeJob(
            job=job.id, cancel=[each.key for each in found], spares=sorted(spared), until=until
        )
        yield await unspooling.sparing_others(archive, job, cancel)


def _may_have_asked(machine: Machine, job: Job, version: str | None) -> bool:
    """If not, as in an ordinary roll-out, no key need be looked up."""
    queued = {each.bound_version for each in job.queue if not each.is_withdrawn} | job.spool.versions
    if not queued:
        return False
    asked = {*job.known_graders, *(round_.version for round_ in machine.jobs.open_rounds(job))}
    return version is None or len(queued) > 1 or not asked.isdisjoint([version, UNDECIDED])


async def _find(
    machine: Machine, archive: Archive, job: Job, new_version: NewVersion, needs: tuple[str, ...]
) -> AsyncIterator[list[Repeat]]:
    """A few at a time. Only a key with more than one round can have any."""
    end = job.submitted + 1
    for first in range(job.opened + 1, end, BATCH_INPUTS):
        numbers = range(first, min(first + BATCH_INPUTS, end))
        inputs = await unspooling.read(archive, job, numbers)
        inputs |= {n: job.queued(n) for n in numbers if job.opened < n <= job.opened + len(job.queue)}
        asked_before = [each.key for each in inputs.values() if each.key is not None and each.earlier]
        by_key = await keys.rounds_by_key(machine, archive, job, asked_before) if asked_before else {}
        found = [each for key in by_key for each in _among(job, key, by_key[key], new_version, needs)]
        if found:
            yield found
        if numbers.stop < end:
            await asyncio.sleep(0)


def _among(
    job: Job, key: str, rounds: list[Asked], new_version: NewVersion, needs: tuple[str, ...]
) -> list[Repeat]:
    """Of two that would be alike, the later is the repeat, unless only the earlier has moved."""

    def moved(asked: Asked) -> Asked:
        if asked.status != "unsealed" or not job.opened < asked.round <= job.submitted:
            return asked
        return replace(asked, version=new_version(job.queued(asked.round)), needs=needs)

    found = []
    left = list(map(moved, rounds))
    for asked in [after for before, after in zip(rounds, left, strict=True) if after != before]:
        theirs = [each for each in left if each.needs == needs and asked.version in (each.version, UNDECIDED)]
        rest = [each for each in theirs if each is not asked]
        if any(each.has_grade and are_alike(each.input_hash, asked.input_hash) for each in rest):
            left.remove(asked)
            must_stay = (
                not are_alike(rest[0].input_hash, theirs[0].input_hash) or len(rounds) > limits.EARLIER_ROUNDS
            )
            found.append(Repeat(key, asked.round, [each.round for each in left], must_stay))
    return found


def _refusal(job: Job, repeat: Repeat, then: str) -> Conflict:
    return Conflict(
        f"job {job.name!r} would pay twice for queued inputs, such as that of key {repeat.key!r:.220}: their "
        f"new judges have graded them, or are due to. Cancel those keys or the whole queue, then {then}"
    )
