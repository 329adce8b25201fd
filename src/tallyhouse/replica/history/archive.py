"""A shard replica's history, as its event loop sees it: one disk thread, and peers to fill the gaps.

A reply speaks for the sequence numbers that its replica holds. An answer is given only when the
replies in hand, this replica's first, speak between them for every number that could change it.

A row's checksum proves it present. Nothing on one disk proves it absent, since a lost write can leave every
index as it was before. So an absence takes a peer's word too, for all numbers that a peer in reach holds.
"""

import asyncio
import contextlib
import math
import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from operator import attrgetter
from pathlib import Path
from typing import TypeVar

from tallyhouse.cluster.tasks import next_beat
from tallyhouse.consensus.ballot import FORCE_COMMAND
from tallyhouse.errors import Unavailable
from tallyhouse.replica.history.growth import Growth
from tallyhouse.replica.history.healing import Healer
from tallyhouse.replica.history.peers import Peers
from tallyhouse.replica.history.stray_keys import StrayKeys
from tallyhouse.storage import spans
from tallyhouse.storage.history import MAX_PENDING_BYTES, History
from tallyhouse.storage.history_file import LOOKUP_KEYS, PAGE_ROWS
from tallyhouse.storage.history_work import MAX_REPLY_BYTES
from tallyhouse.storage.record import owner_of
from tallyhouse.wire.cuts import Cuts
from tallyhouse.wire.disks import UNWRITABLE
from tallyhouse.wire.history import (
    DROP,
    JOB_BYTES,
    Copy,
    CopyFiles,
    HistoryCall,
    HistoryReply,
    Keeping,
    ListKeys,
    Lookup,
    Record,
    Records,
    Row,
)

WRITE_EVERY_S = 1.0
WRITE_EARLY_BYTES = 4 << 20
MANY_RECORDS = 32  # in one run. While there are readers, the disk's thread takes them in without delay.
STEP_PAUSE_S = 0.02  # between steps of about 1 MiB, so that catching up leaves the disk to the log
PIECE_PAUSE_S = 0.04  # between pieces of a crowd's names, which leaves the loop nine tenths of its time,
MOST_PIECES = 64  # for this many before a write
RETRY_S = 0.2
STALL_S = 10.0  # a disk that has finished no write for this long is not waited for
READ_PATIENCE_S = 0.5

T = TypeVar("T")


class Archive:
    """The history of shard `group`, stored under `folder`. `clock` is the shard's."""

    def __init__(
        self, folder: Path, cluster: str, group: int, peers: Peers, clock: Callable[[], float]
    ) -> None:
        self._folder, self._peers, self.clock = folder, peers, clock
        self._history = History(folder / f"shard-{group}", owner_of(cluster, group))
        self.healer = Healer(self._history, peers, self._on_disk)
        self.stray_keys = StrayKeys(self._history, peers, self._on_disk, lambda: (self.keeping(), clock()))
        self._disk = ThreadPoolExecutor(1, "history")
        self._crowded, self._is_piling_up = asyncio.Event(), asyncio.Event()
        self._read_at = -math.inf
        self._write_error = ""
        self._wrote_at = time.monotonic()
        self.prefix_bytes = JOB_BYTES  # of the keys that a job's drop order takes
        self.is_orphan: Callable[[Record], bool] = lambda record: False  # whether one has; from any thread
        self.sweep_clock = clock  # by which records are deleted. It may be behind.
        self.keeping: Callable[[], Keeping] = Keeping  # from any thread
        self.growth = Growth()
        self._measure_disk()
        with contextlib.suppress(OSError):  # `run` tries again, and raises the alarm
            self._history.scrub()

    @property
    def whole(self) -> bool:
        return not self._history.gaps()

    @property
    def sizes(self) -> dict[int, int]:
        """Bytes by job, as of the last write or `measure`."""
        return self._history.sizes

    @property
    def has_all_sizes(self) -> bool:
        return self._history.is_counted and self.whole

    @property
    def alarm(self) -> str:
        """What an operator should know, or an empty string."""
        if self._write_error:
            return f"{UNWRITABLE}: {self._write_error}"
        if others := self.healer.numbered_otherwise:
            return misnumbered(f"node {min(others)}'s, so none is copied from there")
        missing = sum(stop - start for start, stop in self._history.gaps())
        if missing and self._history.lacks_room:
            return "history was damaged, and the disk has no room to copy the rest of it; make room"
        if missing and self.healer.is_stuck:
            advice = f"bring one back, or if the rest are gone for good, give them up with `{FORCE_COMMAND}`"
            if starting := self._peers.starting:
                advice = f"wait for that of node {starting[0]}, which runs, and see its log"
            return f"history lacks {missing} records that no reachable replica has; {advice}"
        if missing and self._history.damage:
            return f"history was damaged ({self._history.damage}) and is being repaired"
        return misnumbered("the records that it is now given, and is being mended") if self.has_strays else ""

    @property
    def has_strays(self) -> bool:
        return self._history.has_strays

    @property
    def is_behind(self) -> bool:
        return self._history.pending_bytes >= MAX_PENDING_BYTES / 4

    @property
    def is_backed_up(self) -> bool:
        """Whether records wait for a stuck disk in such numbers that new ones may soon be shed."""
        return self._is_stuck and self._history.pending_bytes >= MAX_PENDING_BYTES / 2

    def follow(self, cuts: Cuts, seq: int) -> None:
        """Take the state machine's cuts, before its records up to `seq`. After a recovery it may block."""
        if not self._history.follow(cuts, seq):
            self._disk.submit(self._history.cut_back, cuts, seq).result()
            self._crowded.set()

    def add(self, records: Sequence[Record | Records]) -> None:
        """Take records from the state machine. They can be read at once, and adding one again is harmless."""
        self._history.add(records, may_shed=self._is_stuck)
        if self._history.pending_bytes >= WRITE_EARLY_BYTES and not self._write_error:
            self._crowded.set()
        if time.monotonic() < self._read_at + WRITE_EVERY_S and any(map(_are_many, records)):
            self._is_piling_up.set()

    def skip_to(self, seq: int) -> None:
        """Note that records up to `seq` exist. Those that are not here will be copied."""
        self._history.skip_to(seq)

    def flush(self) -> None:
        """Block until everything added so far is synced, or raise OSError. Not for the loop's thread."""
        self._disk.submit(self._history.flush).result()

    def disown(self, last: int) -> None:
        """It blocks, and is for forced recoveries."""
        self._disk.submit(self._history.disown, last).result()

    def set_aside(self) -> None:
        """It blocks, and is for a state that was corrupt."""
        self._disk.submit(self._history.start_afresh, True).result()

    def heed(self, term: Callable[[], int]) -> None:
        """`term` gives the replica's, to any thread."""
        self._history.term = term

    def close(self) -> None:
        """Let go of the file, once `run` is cancelled. What was not flushed is left to the log's replay."""
        self._disk.shutdown()
        self._history.close()

    async def run(self) -> None:
        """Write, expire, scrub and heal until cancelled."""
        self._wrote_at = time.monotonic()  # reading the log may have taken a while
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._keep_writing())
            tasks.create_task(self._keep_up())
            tasks.create_task(self._keep_healing())

    async def answer(self, call: HistoryCall, patience_s: float | None = None) -> HistoryReply:
        """This replica's own evidence. A failed or stalled disk has none."""
        self._read_at = time.monotonic()
        if isinstance(call, Copy | CopyFiles) and not self._is_stuck:  # no reader waits for it
            patience_s = patience_s or STALL_S
        try:
            async with asyncio.timeout(patience_s or READ_PATIENCE_S):
                return await self._on_disk(self._history.answer, call)
        except OSError:
            return HistoryReply()

    async def get(self, keys: list[bytes], must_exist: bool = False) -> list[bytes | None]:
        """Each key's body, or None if it is surely absent or expired. Raises Unavailable if that is unknown.

        With `must_exist`, only peers can show that a key is absent, if the group has any.
        """
        bodies: list[bytes | None] = []
        while len(bodies) < len(keys):
            bodies += await self.get_first(keys[len(bodies) :][:LOOKUP_KEYS], MAX_REPLY_BYTES, must_exist)
        return bodies

    async def scan(self, start: bytes, end: bytes, limit: int, max_bytes: int) -> list[tuple[bytes, bytes]]:
        """The first unexpired (key, body) pairs from `start` up to, and without, `end`.

        Bodies add up to at most `max_bytes`, except that the first is given whatever its size.
        """
        found: list[tuple[bytes, bytes]] = []
        while len(found) < limit and (keys := await self._list(start, min(end, DROP))):
            keys = keys[: max(limit - len(found), 16)]
            for key, body in zip(keys, await self.get_first(keys, max_bytes, False), strict=False):
                start = key + b"\0"
                if body is None:
                    continue
                max_bytes -= len(body)
                if len(found) == limit or (found and max_bytes < 0):
                    return found
                found.append((key, body))
        return found

    async def measure(self) -> None:
        """Bring `sizes` and `growth` up to date. A failed or stalled disk leaves the sizes as they were."""
        with contextlib.suppress(OSError):
            async with asyncio.timeout(READ_PATIENCE_S):
                await self._on_disk(self._history.measure)
        self._note_growth()

    def _note_growth(self) -> None:
        freed = self._history.trims.freed
        totals = {job: self.sizes.get(job, 0) + freed[job] for job in self.sizes.keys() | freed.keys()}
        self.growth.note(totals if self.has_all_sizes else None, time.monotonic())

    async def strays(self) -> list[Row]:
        return await self._on_disk(self._history.strays)

    async def pass_strays(self, rows: list[Row]) -> None:
        await self._on_disk(self._history.pass_strays, rows)

    async def in_place_of(self, strays: list[Record]) -> list[Record]:
        """For each, the shard's own record of its key, or else itself. None outlasts an order to drop it."""
        found: list[Record] = []
        while some := strays[len(found) :][:LOOKUP_KEYS]:
            keys, rows = await self._look_up([each.key for each in some], MAX_REPLY_BYTES, False)
            for stray in some[: len(keys)]:
                own = rows.get(stray.key, stray)
                after = own.seq if stray.key in rows else 0
                orders = [order for order in _orders(rows, own.key) if order.seq > after]
                expires = min([own.expires, *(order.expires for order in orders)])
                found.append(Record(0, own.key, own.body, expires))
        return found

    async def get_first(self, keys: list[bytes], max_bytes: int, must_exist: bool) -> list[bytes | None]:
        """The bodies of as many of the first keys as one reply holds, and at least one."""
        strays = await self.stray_keys.among(keys[:LOOKUP_KEYS])
        bodies = await self.get_numbered(keys, max_bytes, must_exist)
        if strays and any(body is None and key in strays for key, body in zip(keys, bodies, strict=False)):
            raise Unavailable("part of this shard's history is being mended")
        return bodies

    async def get_numbered(self, keys: list[bytes], max_bytes: int, must_exist: bool) -> list[bytes | None]:
        """Likewise, but a stray counts as absent."""
        keys, rows = await self._look_up(keys, max_bytes, must_exist)
        return [row.body if row else None for row in _live(rows, keys, self.clock(), self.keeping())]

    async def _look_up(
        self, keys: list[bytes], max_bytes: int, must_exist: bool
    ) -> tuple[list[bytes], dict[bytes, Row]]:
        """The first keys, and the newest rows that bear on them."""
        head = self._history.head

        def enough(replies: list[HistoryReply]) -> bool:
            if not must_exist and _cover(replies, head, 0):
                return True
            rows = _newest(replies)
            seqs = [rows[key].seq if key in rows else 0 for key in _answered(keys, replies)]
            doubted = must_exist and 0 in seqs and not _cover(replies[1:], head, 0)
            return (not doubted or self._peers.is_alone) and _cover(replies, head, max(min(seqs), 0))

        def has_all(own: HistoryReply) -> bool:
            return {row.key for row in own.rows}.issuperset(own.keys)

        replies = await self._gather(Lookup(keys, max_bytes), enough, has_all)
        rows, now, keys = _newest(replies), self.clock(), _answered(keys, replies)
        if len(replies) > 1:
            await self._repair(replies[0], list(filter(None, _live(rows, keys, now, self.keeping()))))
        return keys, rows

    async def _list(self, start: bytes, end: bytes) -> list[bytes]:
        head = self._history.head
        call = ListKeys(start, end, PAGE_ROWS)
        replies = await self._gather(call, lambda got: _cover(got, head, 0), lambda own: False)
        return sorted({key for reply in replies for key in reply.keys})[:PAGE_ROWS]

    async def _gather(
        self,
        call: HistoryCall,
        enough: Callable[[list[HistoryReply]], bool],
        has_all: Callable[[HistoryReply], bool],
    ) -> list[HistoryReply]:
        """`has_all` says that a reply calls nothing absent."""
        replies, stored = [await self.answer(call)], self._history.last_stored
        if (is_enough := enough(replies)) and has_all(replies[0]):
            return replies
        unfit = self.stray_keys.suspects if is_enough else ()  # to overrule a replica that is whole
        async with contextlib.aclosing(self._peers.ask_in_turn(call, unfit)) as answers:
            async for reply in answers:
                if self._history.can_use(reply):
                    replies.append(reply)
                    is_enough = is_enough or enough(replies)
                    if is_enough and (has_all(replies[0]) or _cover(replies[1:], stored, 0)):
                        break
        if is_enough:
            return replies
        raise Unavailable("part of this shard's history is on no replica that can be reached now")

    async def _repair(self, own: HistoryReply, live: list[Row]) -> None:
        """Make gaps of the rows that a peer had, and that this replica claimed to hold and did not."""
        own_keys = {row.key for row in own.rows}
        for row in live:
            if row.key not in own_keys and not spans.gaps(own.held, row.seq, row.seq - 1):
                with contextlib.suppress(OSError):
                    await self._on_disk(self._history.distrust, row)

    async def _keep_writing(self) -> None:
        chores_at = 0.0
        while True:
            self._crowded.clear()
            more_due = False
            if has_chores := time.monotonic() >= chores_at:
                chores_at = time.monotonic() + WRITE_EVERY_S
            try:
                await self._take_in_names()
                more_due = await self._on_disk(self._write, self.sweep_clock(), has_chores)
                self._write_error, self._wrote_at = "", time.monotonic()
            except OSError as error:
                self._write_error = str(error)
            if has_chores:
                self._note_growth()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(STEP_PAUSE_S if more_due else WRITE_EVERY_S):
                    await self._crowded.wait()

    async def _take_in_names(self) -> None:
        """When a fleet starts work, every replica has thousands, and one write would slow its commits."""
        for _ in range(MOST_PIECES):
            if self._write_error or self.is_behind or not await self._on_disk(self._history.take_in_piece):
                return
            await asyncio.sleep(PIECE_PAUSE_S)

    async def _keep_up(self) -> None:
        while await self._is_piling_up.wait():
            self._is_piling_up.clear()
            if not self._write_error:
                with contextlib.suppress(OSError):  # the next write raises the alarm
                    await self._on_disk(self._history.take_in)

    def _write(self, now: float, has_chores: bool) -> bool:
        if has_chores:
            self._measure_disk()
            self._history.scrub()
        more_due = self._history.write(now, self.keeping().for_sweep())
        return more_due | self._history.sweep(self.prefix_bytes, self.is_orphan)

    async def _keep_healing(self) -> None:
        moved = True  # a file may have been set aside before the start
        while True:
            try:
                ailing = moved or not self.whole or self._history.damage or self.healer.is_stuck
                moved = bool(ailing) and not self._write_error and await self.healer.step()
            except OSError as error:
                self._write_error, moved = str(error), False
            await (asyncio.sleep(STEP_PAUSE_S) if moved else next_beat(RETRY_S))

    @property
    def _is_stuck(self) -> bool:
        return bool(self._write_error) or time.monotonic() - self._wrote_at > STALL_S

    def _measure_disk(self) -> None:
        self._folder.mkdir(parents=True, exist_ok=True)  # even if it was deleted meanwhile
        self.free_bytes = shutil.disk_usage(self._folder).free

    async def _on_disk(self, work: Callable[..., T], *arguments: object) -> T:
        return await asyncio.wrap_future(self._disk.submit(work, *arguments))


def _are_many(records: Record | Records) -> bool:
    return isinstance(records, Records) and len(records.keys) >= MANY_RECORDS


def misnumbered(than: str) -> str:
    return f"history is numbered differently from {than}; see 'Replicas that differ' in docs/recovery.md"


def _cover(replies: list[HistoryReply], head: int, after: int) -> bool:
    """Whether the replies speak for every number above `after`, up to the highest that any knows of."""
    held = spans.union(*(reply.held for reply in replies))
    return not spans.gaps(held, max([head, *(reply.head for reply in replies)]), after)


def _answered(keys: list[bytes], replies: list[HistoryReply]) -> list[bytes]:
    return min([keys, *(reply.keys for reply in replies if reply.held)], key=len)


def _newest(replies: list[HistoryReply]) -> dict[bytes, Row]:
    """This replica's own wins a tie."""
    rows = sorted((row for reply in reversed(replies) for row in reply.rows), key=attrgetter("seq"))
    return {row.key: row for row in rows}


def _live(rows: dict[bytes, Row], keys: list[bytes], now: float, keeping: Keeping) -> list[Row | None]:
    """Each key's row, unless that has expired or been dropped."""
    has_orders = max(rows, default=b"") >= DROP

    def is_gone(row: Row) -> bool:
        if keeping.has_expired(row, now):
            return True
        return has_orders and any(
            order.seq > row.seq and keeping.has_expired(order, now) for order in _orders(rows, row.key)
        )

    return [None if row is None or is_gone(row) else row for row in map(rows.get, keys)]


def _orders(rows: dict[bytes, Row], key: bytes) -> Iterator[Row]:
    return filter(None, (rows.get(DROP + key[:length]) for length in range(len(key) + 1)))
