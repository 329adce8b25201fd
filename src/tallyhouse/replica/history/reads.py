"""Answers readers from a shard's history. Any replica gives what it has; only a leader says what is not.

No answer rests on this replica's state alone, which may lack a deletion or be of an abandoned history.
"""

import asyncio
import contextlib
import itertools
import math
from collections import deque
from time import monotonic

import numpy as np
from msgspec import Raw
from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.errors import Conflict, Expired, Invalid, NotFound, NotLeader
from tallyhouse.model.seal import Detail, SealRecord
from tallyhouse.model.witness import Witness
from tallyhouse.replica.history.ahead import Ahead
from tallyhouse.replica.history.archive import Archive
from tallyhouse.replica.history.confirming import Confirmer
from tallyhouse.replica.history.recent import RecentSeals
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.following.links import has_run_dry
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.rounds.shard import Shard
from tallyhouse.storage.history_file import LOOKUP_KEYS
from tallyhouse.wire.calls import ReadDetail, ReadDetails, ReadInputs, ReadPage, ReadSeals, Recall, Seals
from tallyhouse.wire.mesh import RESULT, round_key

PAGE_SEALS = 4096
PAGE_BYTES = 2 * limits.MIB
PAGE_NAMES = 20_000
RECALL_ROUNDS = 48  # in one read, since each read waits for a turn of a loop that may be overloaded
FEW_JOBS = 256  # that are waited for. More are not compared after every entry,
JOB_REST_S = 20e-6  # but with this long between, for each

Woken = list[SealRecord] | Seals  # the seals that woke a reader, or its whole reply


class Reads:
    def __init__(self, shard: Shard, archive: Archive, recent: RecentSeals, confirmer: Confirmer) -> None:
        self._shard, self._archive, self._recent, self._confirmer = shard, archive, recent, confirmer
        self.ahead = Ahead(shard, self._give_ahead)
        self._waiting: dict[int, dict[asyncio.Future[Woken], ReadSeals]] = {}
        self._counts: dict[int, tuple[int, int]] = {}  # of those jobs, as their waits began
        self._trace: int | None = None  # the machine's, when those were last compared
        self._is_resting = False
        # By epoch and job: how many were short, and the latest of them.
        self._shorts: dict[tuple[int, int], tuple[int, int]] = {}

    def sealed(self, seals: list[SealRecord]) -> bool:
        """Returns whether it woke any reader."""
        waiting = len(self._waiting)
        for seal in seals:
            if seal.job_id in self._waiting:
                self.wake(seal.job_id, [seal])
        self._follow_shorts(seals)
        if self._counts:
            self._wake_changed()
        return len(self._waiting) < waiting

    def _give_ahead(self, seal: SealRecord) -> bool:
        """To those who wait for just that round, which is its job's next. Returns whether there were any."""
        readers = [
            future
            for future, call in self._waiting.get(seal.job_id, {}).items()
            if call.after + 1 == seal.round and not (call.skip or future.done())
            if call.until is None or call.until >= seal.round
        ]
        for future in readers:
            future.set_result(Seals([seal], False))
        return bool(readers)

    def _wake_changed(self) -> None:
        """Only an entry changes a job's counts, and most steps apply none."""
        shard = self._shard
        if shard.leader and (self._is_resting or shard.machine.trace == self._trace):
            return
        self._trace = shard.machine.trace
        for job_id, counts in list(self._counts.items()):
            if not shard.leader or job_id not in self._waiting or self._counts_of(job_id) != counts:
                self.wake(job_id)
        if len(self._counts) > FEW_JOBS:
            self._is_resting = True
            asyncio.get_running_loop().call_later(JOB_REST_S * len(self._counts), self._end_rest)

    def _end_rest(self) -> None:
        self._is_resting = False
        self._wake_changed()

    def wake(self, job_id: int, seals: list[SealRecord] | None = None) -> None:
        self._counts.pop(job_id, None)
        for future in self._waiting.pop(job_id, ()):
            if not future.done():
                future.set_result(seals or [])

    async def job(self, job_id: int, number: float = math.inf, since: float | None = None) -> Job:
        """The job, shown to exist at `since` or later. A follower gives it only if that round has settled."""
        if self._shard.leader:
            await self._confirmer.leads(since or monotonic())
        elif (job := self._shard.machine.jobs.get(job_id)) and job.has_settled(number):
            await self._confirmer.follows(job_id)
            if self._shard.machine.jobs.get(job_id) is not job:
                raise NotLeader("this replica has just taken another state")
        else:
            raise NotLeader("only the leader knows what this replica lacks")
        return self._shard.machine.jobs.find(job_id)

    async def check(self, job_id: int, witness: Witness) -> None:
        """Call it before the read. That shows whether this replica's state is current."""
        machine = self._shard.machine
        if not ((job := machine.jobs.get(job_id)) and await self._bears_out(job, witness)):
            job = await self.job(job_id)
            if not await self._bears_out(job, witness):
                raise Conflict(
                    f"round {witness.round} of {job.name!r} was lost in a restore or a forced recovery, "
                    "and its number is used again; go back to the last seal whose digest still matches"
                )
        if self._shard.machine is not machine:
            raise NotLeader("this replica has just taken another state")

    async def _bears_out(self, job: Job, witness: Witness) -> bool:
        """One that has expired cannot be told from any other."""
        if not job.has_settled(witness.round):
            return False
        key = records.seal_key(job.id, witness.round)
        [body] = self._recent_seals(job, [witness.round]) or await self._archive.get([key])
        return body is None or witness.is_of(records.seal_decoder.decode(body))

    async def seals(self, call: ReadSeals) -> Seals | Raw:
        if call.after < 0 or call.limit < 1 or not call.wait >= 0:
            raise Invalid("after and wait may not be negative, and limit must be at least 1")
        if call.ordered and call.skip:
            raise Invalid("a read in order can skip no round")
        arrived = monotonic()
        seals: Woken = []
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(min(call.wait, limits.WAIT_S)):
                while call.wait and isinstance(seals, list) and self._is_to_come(call):
                    seals = await self._next(call)
        if isinstance(seals, Seals):
            await self._confirmer.leads(arrived)
            return seals
        if call.wait and self._is_to_come(call):  # a front takes "none yet" to hold at the end of the wait
            await self.ahead.caught_up()
        known = self._shard.machine.jobs.get(call.job)
        first = ready_rounds(known, call, 1) if known else []
        since = None if self._is_to_come(call) else arrived
        job = await self.job(call.job, first[0] if first else math.inf, since)
        most = min(call.limit, PAGE_SEALS)
        numbers, is_over = ready_rounds(job, call, most + 1), self._is_over(job, call)
        if numbers == [seal.round for seal in seals] or not numbers:
            return Seals(seals[: len(numbers)], is_over)
        bodies = await self._stored(job, numbers[:most])
        return Raw(encode(([Raw(body) for body in bodies], is_over and len(bodies) == len(numbers))))

    async def latest_short(self, job_id: int) -> int:
        """History is searched only for one that was sealed before this process began, and only once."""
        job = await self.job(job_id)
        shorts, last = job.short, job.sealed + len(job.early)
        if not shorts:
            raise NotFound(f"job {job.name!r} has had no short round")
        known_shorts, number = self._shorts.get((self._shard.machine.epoch, job_id), (0, 0))
        if known_shorts == shorts:
            return number
        for end in range(last, 0, -PAGE_SEALS):
            statuses = await self._kept_statuses(job_id, max(1, end - PAGE_SEALS + 1), end)
            if number := max((n for n, status in statuses.items() if status == "short"), default=0):
                self._note_short(job_id, shorts, number)
                return number
            if not statuses and end <= job.sealed:
                break
        raise Expired(f"the latest short round of job {job.name!r} has expired")

    async def seal(self, job_id: int, number: int) -> tuple[Job, SealRecord]:
        _check_settled(job := await self.job(job_id, number), number)
        return job, records.seal_decoder.decode((await self._stored(job, [number]))[0])

    async def detail(self, call: ReadDetail) -> Detail:
        job = await self._job_that_sealed(call)
        await self._stored(job, [call.round])
        body = await self._get(records.detail_key(job.id, call.round))
        if body is None:
            raise Expired(f"the contributors of round {call.round} of job {job.name!r} have expired")
        detail = records.detail_decoder.decode(body)
        if not call.values:
            detail.values = detail.trail = None
        if call.names:
            detail.names = await self.names(sorted(set(detail.workers())))
        return detail

    async def details(self, call: ReadDetails) -> list[Detail | None]:
        job = await self.job(call.job, max(call.rounds))
        _check_settled(job, *call.rounds)
        keys = records.detail_keys(job.id, call.rounds)
        bodies = await self._archive.get_first(keys, PAGE_BYTES, must_exist=True)
        numbers = call.rounds[: len(bodies)]
        if len(self._recent_seals(job, numbers)) < len(numbers):
            keys = records.seal_keys(job.id, numbers)
            seals = await self._archive.get_first(keys, PAGE_BYTES, must_exist=True)
            bodies = [seal and body for seal, body in zip(seals, bodies, strict=False)]  # they may outlive it
        details, workers, count = list[Detail | None](), list[list[int]](), 0
        for body in bodies:
            details.append(detail := None if body is None else records.detail_decoder.decode(body))
            workers.append([worker for _, _, worker in detail.listed()] if detail and call.names else [])
            if (count := count + len(workers[-1])) > PAGE_NAMES:
                break
        names = await self.names(sorted(set().union(*workers)))
        for detail, some in zip(details, workers, strict=True):
            if detail:
                detail.names = {worker: names[worker] for worker in some}
                detail.values, detail.trail = detail.values if call.values else None, None
        return details

    async def inputs(self, call: ReadInputs) -> list[bytes | None]:
        job = await self.job(call.job, max(call.rounds))
        _check_settled(job, *call.rounds)
        if not job.has_kept_inputs:
            return [None] * len(call.rounds)
        keys = [records.kept_input_key(job.id, number) for number in call.rounds]
        return await self._archive.get_first(keys, PAGE_BYTES, must_exist=True)

    async def page(self, call: ReadPage) -> bytes:
        if not 0 <= call.page < 1 << 16:
            raise Invalid(f"no round has a page {call.page}")
        job = await self._job_that_sealed(call)
        body = await self._get(records.page_key(job.id, call.round, call.page))
        if body is None:
            raise Expired(f"the values of round {call.round} of job {job.name!r} have expired")
        return body

    async def recall(self, call: Recall) -> bytes:
        if not self._shard.leader and self._shard.machine.epoch < call.epoch:
            raise NotLeader("this replica has yet to hear of a recovery")
        rows = np.frombuffer(call.rows, RESULT)
        outcomes = np.zeros(len(rows), "<u4")
        keys = np.unique(rows["key"]).tolist()
        rounds = [divmod(key, 1 << 32) for key in keys]
        arrived = monotonic()
        for job_id, number in rounds:
            job = self._shard.machine.jobs.get(job_id)
            if job is None:
                await self._confirmer.leads(arrived)
            elif job.retired < number or round_key(job_id, number) in self._shard.machine.rounds:
                raise NotLeader("this replica is behind")
        unread = [key_of(*each) for each in rounds for key_of in (records.detail_key, records.ledger_key)]
        stored: deque[bytes | None] = deque()
        for key, (_, number) in zip(keys, rounds, strict=True):
            while len(stored) < 2:
                bodies = await self._archive.get_first(unread[: 2 * RECALL_ROUNDS], PAGE_BYTES, False)
                stored += bodies
                del unread[: len(bodies)]
            picked = rows["key"] == key
            outcomes[picked] = records.recall(
                number, stored.popleft(), stored.popleft(), rows[picked], self._archive.clock()
            )
        return outcomes.tobytes()

    def _counts_of(self, job_id: int) -> tuple[int, int]:
        """Rounds that settled while queued can seal, and end their job, in an entry that has no seal."""
        job = self._shard.machine.jobs.get(job_id)
        return (job.sealed, has_run_dry(self._shard.machine.jobs, job)) if job else (0, True)

    def _is_to_come(self, call: ReadSeals) -> bool:
        job = self._shard.machine.jobs.get(call.job)
        if job is None or job.state == "deleted":
            return False
        return not ready_rounds(job, call, 1) and not self._is_over(job, call)

    def _is_over(self, job: Job, call: ReadSeals) -> bool:
        """Whether no round after the call's is still to come."""
        return max(call.after, job.sealed) >= job.opened and has_run_dry(self._shard.machine.jobs, job)

    def _follow_shorts(self, seals: list[SealRecord]) -> None:
        """Rounds settle in any order, so one is the latest only by comparison with all the others."""
        by_job: dict[int, list[int]] = {}
        for seal in seals:
            if seal.status == "short" and not seal.cancelled:
                by_job.setdefault(seal.job_id, []).append(seal.round)
        for job_id, numbers in by_job.items():
            if job := self._shard.machine.jobs.get(job_id):
                known, _ = self._shorts.get((self._shard.machine.epoch, job_id), (0, 0))
                if known + len(numbers) == job.short or max(numbers) == job.sealed + len(job.early):
                    self._note_short(job_id, job.short, max(numbers))

    def _note_short(self, job_id: int, shorts: int, number: int) -> None:
        if len(self._shorts) > 2 * limits.JOBS:  # most have been deleted
            self._shorts.clear()
        name = self._shard.machine.epoch, job_id
        self._shorts[name] = shorts, max(number, self._shorts.get(name, (0, 0))[1])

    async def _kept_statuses(self, job_id: int, first: int, last: int) -> dict[int, str]:
        statuses: dict[int, str] = {}
        end = records.seal_key(job_id, last + 1)
        while found := await self._archive.scan(records.seal_key(job_id, first), end, PAGE_SEALS, PAGE_BYTES):
            seals = [records.seal_decoder.decode(body) for _, body in found]
            statuses |= {seal.round: "cancelled" if seal.cancelled else seal.status for seal in seals}
            first = seals[-1].round + 1
        return statuses

    async def _job_that_sealed(self, call: ReadDetail | ReadPage) -> Job:
        job = await self.job(call.job, call.round)
        _check_settled(job, call.round)
        return job

    async def _next(self, call: ReadSeals) -> Woken:
        if not self._shard.leader:
            raise NotLeader("only the leader knows of the next seal")
        future: asyncio.Future[Woken] = asyncio.get_running_loop().create_future()
        waiting = self._waiting.setdefault(job_id := call.job, {})
        waiting[future] = call
        self._counts.setdefault(job_id, self._counts_of(job_id))
        try:
            return await future
        finally:
            del waiting[future]
            if not waiting and self._waiting.get(job_id) is waiting:
                del self._waiting[job_id]

    async def _stored(self, job: Job, numbers: list[int]) -> list[bytes]:
        """The seals of the first of these rounds, and at least one."""
        if bodies := self._recent_seals(job, numbers):
            return bodies
        first, keys = numbers[0], records.seal_keys(job.id, numbers[:LOOKUP_KEYS])
        found = await self._archive.get_first(keys, PAGE_BYTES, must_exist=False) if len(keys) > 1 else []
        if bodies := list(filter(None, itertools.takewhile(bool, found))):
            return bodies
        if (body := await self._get(keys[0])) is not None:
            return [body]
        start, end = (records.seal_key(job.id, n + 1) for n in (max(first, job.trimmed), job.sealed))
        kept = await self._archive.scan(start, end, 1, PAGE_BYTES)
        oldest = records.seal_decoder.decode(kept[0][1]).round if kept else max(first, job.sealed) + 1
        raise Expired(f"round {first} of job {job.name!r} has expired; the oldest round kept is {oldest}")

    def _recent_seals(self, job: Job, numbers: list[int]) -> list[bytes]:
        untrimmed = itertools.takewhile(job.trimmed.__lt__, numbers)
        return self._recent.read(job.id, untrimmed, PAGE_BYTES, self._archive.clock())

    async def _get(self, key: bytes) -> bytes | None:
        [body] = await self._archive.get([key], must_exist=True)
        return body

    async def names(self, workers: list[int]) -> dict[int, str]:
        known = self._shard.machine.names
        names = {worker: known.get(worker) for worker in workers}
        old = [worker for worker, (_, until) in names.items() if not until]
        stored = await self._archive.get([records.name_key(worker) for worker in old]) if old else []
        found = {worker: body.decode() for worker, body in zip(old, stored, strict=True) if body is not None}
        return {worker: name for worker, (name, _) in names.items()} | found


def _check_settled(job: Job, *numbers: int) -> None:
    for number in numbers:
        if number < 1 or (number > job.sealed and not job.has_settled(number)):
            raise NotFound(f"job {job.name!r} has not sealed round {number}")


def ready_rounds(job: Job, call: ReadSeals, most: int) -> list[int]:
    """The first rounds that the call could be given now."""
    last = job.sealed + (0 if call.ordered else len(job.early))
    last = last if call.until is None else min(last, call.until)
    if not call.skip and (last <= job.sealed or call.after + most <= job.sealed):
        return list(range(call.after + 1, min(last, call.after + most) + 1))
    skipped = np.unpackbits(np.frombuffer(call.skip, "u1"), bitorder="little")
    if call.after + len(skipped) + most <= job.sealed:
        last = min(last, call.after + len(skipped) + most)
    is_ready = np.ones(max(0, last - call.after), "u1")
    early = job.early[max(0, call.after - job.sealed) : max(0, last - job.sealed)]
    is_ready[len(is_ready) - len(early) :] = early
    is_ready[: len(skipped)] &= ~skipped[: len(is_ready)]
    numbers: list[int] = (np.flatnonzero(is_ready)[:most] + call.after + 1).tolist()
    return numbers
