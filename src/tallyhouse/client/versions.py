"""How a run that names no version gets one, for `map`, `enqueue` and HTTP's batches alike.

The shard ranks the served versions by their grades of a sample of the run's keys. If the best has graded
nothing, only rounds can show that it works. `map` stays to watch its own: see choice.py. A caller that waits
for no seal sends a few **probes** ahead, and gives them a few seconds.
"""

import asyncio
import contextlib
from collections.abc import Sequence
from time import monotonic
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from tallyhouse.errors import Expired, Overloaded, Unavailable
from tallyhouse.model.job import TRYING, JobInfo
from tallyhouse.timers import LONGEST_GRACE_S
from tallyhouse.wire.caller import Ask, Caller
from tallyhouse.wire.calls import (
    FIRST_KEYS,
    DescribeJob,
    FindVersions,
    Seals,
    Submit,
    SubmitMany,
    Taken,
    Versions,
    new_requests,
)
from tallyhouse.wire.cursor import Cursor

SAMPLE_KEYS = 1024
RECHECK_S = 0.1
PROBES = 8
PROBING_S = 5.0  # in all
BUSY_ROUNDS = 32  # unsettled ones, behind which probes would tell nothing in time

T = TypeVar("T")


def sample_of(keys: Sequence[T]) -> list[T]:
    """The first keys, and an even spread of the rest."""
    if len(keys) <= SAMPLE_KEYS:
        return list(keys)
    rest, count = len(keys) - FIRST_KEYS, SAMPLE_KEYS - FIRST_KEYS
    return [*keys[:FIRST_KEYS], *(keys[FIRST_KEYS - 1 + rest * n // count] for n in range(1, count + 1))]


def lookup(job: int, keys: Sequence[str], has_more: bool) -> FindVersions:
    """For a run with these keys, or this sample of them. `has_more` says that it has yet to see others."""
    return FindVersions(job=job, keys=sample_of(keys), has_more=has_more or len(keys) >= SAMPLE_KEYS)


async def find_for_good(ask: Ask, call: FindVersions) -> Versions:
    """For a caller that cannot choose again later, and so waits a little for versions that may come back."""
    ends = monotonic() + LONGEST_GRACE_S
    while True:
        found: Versions = await ask(call, Versions)
        if not found.may_gain or monotonic() > ends:
            return found
        await asyncio.sleep(RECHECK_S)


def on_trial(found: Versions) -> list[str | None]:
    """The versions to try in turn, or none if the best can be taken as it is."""
    return [] if found.is_proven or len(found.served) < 2 else found.served


class Probed(NamedTuple):
    version: str | None
    taken: Taken  # the probes, under that version
    has_graded: bool = False

    @property
    def favours(self) -> str:
        """For the rest of the run, if the shard must go on with the trial."""
        return TRYING + (self.version or "")


async def probe(caller: Caller, ask: Ask, submits: list[Submit], versions: list[str | None]) -> Probed | None:
    """The first version that does not fail all the probes in time, or else the very first.

    None if nothing was submitted, as probes would show nothing or may not be repeated.
    """
    if not versions or not _may_probe(await ask(DescribeJob(job=submits[0].job), JobInfo), submits):
        return None
    job, probes = submits[0].job, submits[:PROBES]
    ends, tried = asyncio.get_running_loop().time() + PROBING_S, list[Probed]()
    for version in versions:
        again = [
            replace(each, request=request, version=version)
            for each, request in zip(probes, new_requests(len(probes)), strict=True)
        ]
        try:
            taken = await caller.submit_many(SubmitMany(job=job, submits=again), ask)
        except Overloaded:
            if not tried:
                raise
            break
        has_graded = await _has_graded(ask, job, [n for n in taken.answers if isinstance(n, int)], ends)
        tried.append(Probed(version, taken, bool(has_graded)))
        if has_graded is not False:
            return tried[-1]
    return tried[0]


def _may_probe(job: JobInfo, submits: list[Submit]) -> bool:
    """A key names a question that each version may be asked. Without one, `attempts=1` must run it once."""
    may_repeat = job.spec.attempts > 1 or all(each.key is not None for each in submits[:PROBES])
    return job.state == "running" and job.submitted - job.settled <= BUSY_ROUNDS and may_repeat


async def _has_graded(ask: Ask, job: int, rounds: list[int], ends: float) -> bool | None:
    """Whether any of the rounds gets a grade, or None if that is not known by then."""
    with contextlib.suppress(TimeoutError, Unavailable, Overloaded, Expired):
        async with asyncio.timeout_at(ends):
            for number in rounds:
                page: Seals = await ask(Cursor.of([number]).call(job, 1, PROBING_S), Seals)
                if not page.seals or page.seals[0].cancelled or page.seals[0].closed_by == "cancelled":
                    return None
                if page.seals[0].status != "short":
                    return True
            return False if rounds else None
    return None
