"""A leader's work on spools: reads their inputs back from history, and logs them as their jobs get room."""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import Awaitable, Callable, Iterable

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import NotLeader, Unavailable
from tallyhouse.model.explaining.progress import Progress
from tallyhouse.model.teams import fits
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated.entry import Command, Unspool
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.records import block_key, key_labels
from tallyhouse.rounds.replicated.spooling.blocks import block_decoder
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.rounds.shard import Shard
from tallyhouse.storage.history_file import PAGE_ROWS
from tallyhouse.wire.calls import ChangeJob

LOOK_S = 0.02
JOB_LOOK_S = 0.0002  # more for each job, which bounds the work
STEP_INPUTS = 2048  # of all jobs, in one commit
STEP_BYTES = 4 * limits.MIB
STEP_JOBS = 16
READ_BYTES = 256 << 10  # of blocks, that are decoded in one turn of the loop
AHEAD_SHARE = 0.5  # of the inputs that a job may queue in memory, under which it gets more
RESERVE_BYTES = 1024 * limits.MIB  # of disk, which spools leave free
SMALL_SHARE = 8  # the part of the rest that a team may spool, however much others have
TINY_BYTES = 1024  # an input that a job gets even if it cannot start, as a withdrawn one must still seal

LOST = Queued(b"", None, b"", is_withdrawn=True)

log = logging.getLogger(__name__)


def spool_refusal(jobs: Jobs, archive: Archive, team: str, fullest: tuple[int, str]) -> str:
    """Why the team may spool no more, or "". Its rounds need room on every replica's disk to seal."""
    free_bytes, node = fullest
    spools = [jobs[job_id].spool for job_id in jobs.spools.jobs]
    count = sum(map(len, spools))
    own = [jobs[job_id].spool for job_id in jobs.spools.jobs if jobs[job_id].spec.team == team]
    if not fits(sum(map(len, own)) + 1, count + 1, limits.SHARD_SPOOLED_INPUTS):
        return f"its shard has {count:,} inputs queued on disk"
    all_bytes, own_bytes = (sum(spool.size_bytes for spool in each) for each in (spools, own))
    if free_bytes < RESERVE_BYTES + min(all_bytes, own_bytes * SMALL_SHARE):
        return f"node {node} has only {free_bytes >> 20:,} MiB of disk free"
    return "its leader's disk is behind" if archive.is_behind else ""


async def read(archive: Archive, job: Job, numbers: Iterable[int], whole: bool = False) -> dict[int, Queued]:
    """Those of these rounds that are spooled, as they were submitted, and with their inputs if `whole`.

    One that leaves the spool meanwhile may be missing. Any other is missing only if it is lost.
    """
    wanted = {number for number in numbers if number in job.spool}
    keys = [block_key(job.id, first) for first in sorted(set(map(job.spool.block_of, wanted)))]
    found = {}
    while keys:
        bodies = await archive.get_first(keys[:PAGE_ROWS], STEP_BYTES if whole else READ_BYTES, True)
        del keys[: len(bodies)]
        for block in map(block_decoder.decode, filter(None, bodies)):
            for number, queued in enumerate(block.inputs, block.first):
                if number in wanted:
                    found[number], queued.input = queued, queued.input if whole else b""
    return found


async def sparing_others(archive: Archive, job: Job, call: ChangeJob) -> ChangeJob:
    """Memory has only a short hash of a spooled key, so a cancel by key is checked against the disk."""
    if isinstance(call.cancel, bool) or not job.spool:
        return call
    places, keys = job.spool.places_of(key_labels(call.cancel)).tolist(), set(call.cancel)
    found = await read(archive, job, [job.spool.first + place for place in places])
    alike = [number for number, queued in found.items() if queued.key not in keys]
    return replace(call, spares=[*call.spares, *alike])


class Unspooler:
    def __init__(
        self, shard: Shard, archive: Archive, commit: Callable[[list[Command | None]], Awaitable[object]]
    ) -> None:
        self._shard, self._archive, self._commit = shard, archive, commit
        self._is_needed = asyncio.Event()
        self._turns: deque[int] = deque()

    def flush(self) -> None:
        if self._shard.leader and self._shard.machine.jobs.spools.jobs:
            self._is_needed.set()
        else:
            self._is_needed.clear()

    async def run(self) -> None:
        while await self._is_needed.wait():
            with contextlib.suppress(NotLeader, Unavailable):
                while (leader := self._shard.leader) and (commands := await self._next_commands()):
                    if self._shard.leader is leader:
                        await self._commit([*commands, None])
            await asyncio.sleep(LOOK_S + JOB_LOOK_S * len(self._shard.machine.jobs.spools.jobs))

    async def with_key(self, job: Job, progress: Progress) -> Progress:
        found = await read(self._archive, job, [progress.round])
        return replace(progress, key=found[progress.round].key) if found else progress

    async def _next_commands(self) -> list[Unspool]:
        """Jobs take turns. One whose inputs cannot be read just now holds up no other."""
        jobs, commands = self._shard.machine.jobs, list[Unspool]()
        self._turns = self._turns or deque(sorted(jobs.spools.jobs))
        count, size = STEP_INPUTS, STEP_BYTES
        while self._turns and count > 0 and size > 0 and len(commands) < STEP_JOBS:
            job = jobs.get(self._turns.popleft())
            with contextlib.suppress(Unavailable):
                if job and (command := await self._next_of(jobs, job, count, size)):
                    commands.append(command)
                    count -= len(command.inputs)
                    size -= sum(map(jobs.held.cost_of_asked, command.inputs))
        return commands

    async def _next_of(self, jobs: Jobs, job: Job, count: int, size: int) -> Unspool | None:
        spool, first = job.spool, job.spool.first
        if len(job.queue) > AHEAD_SHARE * limits.QUEUED_INPUTS or jobs.late_work_refusal(job):
            return None
        numbers = range(first, first + min(count, len(spool), limits.QUEUED_INPUTS - len(job.queue)))
        least_costs = (spool.bytes_of(number) + jobs.held.record_bytes for number in numbers)
        numbers = numbers[: count_fitting(self._shard, job, least_costs, size)]
        found = await read(self._archive, job, numbers, whole=True)
        if not numbers or job.spool is not spool or spool.first != first:
            return None
        inputs = [found.get(number, LOST) for number in numbers]
        for number, queued in found.items():
            queued.input = queued.input if spool.bytes_of(number) else b""
        del inputs[count_fitting(self._shard, job, map(jobs.held.cost_of_asked, inputs), size) or 1 :]
        if lost := [number for number in numbers[: len(inputs)] if number not in found]:
            log.error(
                "job %r: history has lost %d queued inputs from round %d, which will seal as cancelled",
                *(job.name, len(lost), lost[0]),
            )
        return Unspool(job.id, first, inputs)


def count_fitting(shard: Shard, job: Job, costs: Iterable[int], step_bytes: int) -> int:
    """How many of its next inputs to move, given the cost of each."""
    held, count, total = shard.machine.jobs.held, 0, 0
    for cost in costs:
        if total >= step_bytes:
            break
        if held.refusal(job, total + cost):
            return count or int(not job.queue and _gets_next(shard, job, cost))
        count, total = count + 1, total + cost
    return count


def _gets_next(shard: Shard, job: Job, cost: int) -> bool:
    """For a job with no room and none queued. The input has been accepted, so it must start some time."""
    held = shard.machine.jobs.held
    is_idle = job.is_free_to_start and not job.open_count
    if cost <= TINY_BYTES or (is_idle and held.total + cost <= limits.SHARD_INPUT_BYTES):
        return True
    return held.has_reserve_for(job, cost) and shard.leader is not None and shard.leader.could_start(job)
