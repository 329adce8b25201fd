"""Logs each follower's next inputs, as its source seals and as it has room for them."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import AsyncExitStack, suppress
from itertools import accumulate

from tallyhouse import limits
from tallyhouse.errors import NotFound, NotLeader, Unavailable
from tallyhouse.replica.following.inputs import Sources
from tallyhouse.replica.history import keys, questions
from tallyhouse.replica.history.archive import Archive
from tallyhouse.replica.history.objects import DRIVERS_SHARE, Objects
from tallyhouse.replica.history.unspooling import count_fitting
from tallyhouse.rounds.replicated import feeds
from tallyhouse.rounds.replicated.entry import Command, Feed
from tallyhouse.rounds.replicated.following import links
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.objects import references_in

AHEAD_OBJECTS = DRIVERS_SHARE * limits.SHARD_OBJECTS / 2  # in a shard's memory. It then feeds only a few,
FEW_OBJECTS = 256  # to a follower that has run out. So feeding ahead takes no room that an upload needs.
AHEAD_INPUTS = 4096  # that a follower queues in memory. The rest of its backlog is its source's history.
STEP_INPUTS = 1024  # of all jobs, in one commit
STEP_BYTES = 2 * limits.MIB
STEP_JOBS = 64
FULL_LOOK_S = 1.0
RETRY_S = 0.05
JOB_LOOK_S = 0.00001  # between looks, for each follower, which bounds the work


class Feeder:
    def __init__(
        self,
        shard: Shard,
        archive: Archive,
        sources: Sources,
        objects: Objects,
        commit: Callable[[list[Command | None]], Awaitable[object]],
    ) -> None:
        self._shard, self._archive, self._sources, self._commit = shard, archive, sources, commit
        self._objects = objects
        self._is_crowded = False  # with stored objects, as this step began
        self._is_needed = asyncio.Event()
        self._trace: int | None = None  # the machine's, at the last wake
        self._turns: deque[int] = deque()
        self._timer: asyncio.TimerHandle | None = None

    def flush(self) -> None:
        """Only an entry gives a follower seals or room."""
        machine = self._shard.machine
        if machine.jobs.followers and self._shard.leader and machine.trace != self._trace:
            self._trace = machine.trace
            self._is_needed.set()

    async def run(self) -> None:
        while await self._is_needed.wait():
            self._is_needed.clear()
            try:
                await self._step()
            except (NotLeader, Unavailable):
                await asyncio.sleep(RETRY_S)
                self._is_needed.set()
            await asyncio.sleep(JOB_LOOK_S * (len(self._shard.machine.jobs.followers) - 1))

    async def _step(self) -> None:
        """Jobs take turns. One whose source cannot be read just now holds up no other."""
        leader, jobs = self._shard.leader, self._shard.machine.jobs
        if leader is None:
            return
        self._is_crowded = sum(len(jobs[id].objects) for id in jobs.storing) > AHEAD_OBJECTS
        is_whole_turn = not self._turns
        self._turns = self._turns or deque(id for id in sorted(jobs.followers) if self._is_due(jobs[id]))
        commands, count, size, failure = list[Feed](), STEP_INPUTS, STEP_BYTES, None
        while self._turns and count > 0 and size > 0 and len(commands) < STEP_JOBS:
            job = jobs.get(self._turns.popleft())
            try:
                if job and self._is_due(job) and (command := await self._next_of(job, count, size)):
                    commands.append(command)
                    count -= len(command.inputs)
                    size -= sum(map(jobs.held.cost_of_asked, command.inputs))
            except Unavailable as error:
                failure = error
        if commands or self._turns or not is_whole_turn:
            self._is_needed.set()
        async with AsyncExitStack() as held:
            for command in commands:
                inputs = [each.input for each in command.inputs]
                with suppress(NotFound):  # it has just been deleted
                    await held.enter_async_context(self._objects.naming(command.job, inputs))
            if commands and self._shard.leader is leader:
                await self._commit([*commands, None])
        if failure:
            raise failure

    def _is_due(self, job: Job) -> bool:
        jobs = self._shard.machine.jobs
        if job.id not in jobs.followers or job.spool or len(job.queue) > AHEAD_INPUTS // 2:
            return False
        if self._is_crowded and job.state == "paused":
            return False
        is_short = jobs.held.is_short(job.id) or (self._is_crowded and bool(job.objects))
        has_room = job.submitted < limits.ROUNDS and not (job.queue and is_short)
        return has_room and feeds.is_due(jobs, job) and not jobs.late_work_refusal(job)

    async def _next_of(self, job: Job, most: int, size: int) -> Feed | None:
        jobs, following, after = self._shard.machine.jobs, job.following, job.submitted
        assert following
        source, first = jobs[following.source], following.cursor + 1
        unfed = range(first, first + links.unfed(jobs, job))
        if not unfed:
            return Feed(job.id, first, after, [])
        inputs = await self._sources.inputs(job, source, unfed[: min(most, limits.ROUNDS - after)])
        if self._is_crowded:
            totals = accumulate(len(references_in(each.input)) for each in inputs)
            del inputs[max(1, sum(total <= FEW_OBJECTS for total in totals)) :]
        if not after and inputs[0].source and inputs[0].source.withheld == "expired":
            oldest = await self._sources.oldest_kept(source, unfed)
            return Feed(job.id, oldest, after, [])  # it begins with what its source still has
        del inputs[count_fitting(self._shard, job, map(jobs.held.cost_of_asked, inputs), size) :]
        if not (inputs or job.queue) and job.is_free_to_start:
            self._look_again_soon()
        return Feed(job.id, first, after, await self._with_earlier(job, inputs)) if inputs else None

    def _look_again_soon(self) -> None:
        """On a full shard a follower gets room once it has workers, and no entry tells of those."""
        if self._timer:
            self._timer.cancel()
        self._timer = asyncio.get_running_loop().call_later(FULL_LOOK_S, self._is_needed.set)

    async def _with_earlier(self, job: Job, inputs: list[Queued]) -> list[Queued]:
        """Each lists its key's earlier rounds, so they end before any key that comes twice."""
        by_key: dict[str, Queued] = {}
        for place, asked in enumerate(inputs):
            if asked.label and asked.key is not None and by_key.setdefault(asked.key, asked) is not asked:
                inputs = inputs[:place]
                break
        found = await keys.rounds_by_key(self._shard.machine, self._archive, job, list(by_key))
        for key, rounds in found.items():
            by_key[key].earlier = questions.worth_remembering(rounds)
        return inputs
