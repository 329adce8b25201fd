"""A gateway's traffic with one shard: results on their way to an outcome, and the reports that carry them."""

import math
from collections import deque

import numpy as np
from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.gateway.holdings import Holdings
from tallyhouse.gateway.mail import Mail
from tallyhouse.gateway.roster import Roster
from tallyhouse.model.clock import ShardClock
from tallyhouse.model.job import Need
from tallyhouse.model.outcome import Code
from tallyhouse.values import BLOB
from tallyhouse.wire.batches import Batch, join_results, split_results, take_results
from tallyhouse.wire.columns import Column, among, true_at
from tallyhouse.wire.mesh import (
    IDLE_BEAT_S,
    LEAD_BEAT_S,
    RETELL_S,
    TICK_S,
    TICK_SLACK_S,
    VACANT,
    Report,
    Sealed,
    Update,
)

FRESH_ROWS = 8192  # in one report
LATE_ROWS = 1536  # in one report, behind those
REPORT_BYTES = 2 * limits.MIB  # of blobs, for each of the two
FLIGHT_ROWS = 16_384
FLIGHT_REPORTS = 24
WAKE_S = 0.06  # between looks at the waiting results
RETRY_S = 2.0  # waiting results are sent again this often, so that they can become too old
TIDY_S = 0.3
RECALL_ROWS = 4096


class Lane:
    def __init__(self, roster: Roster, mail: Mail) -> None:
        self.session: tuple[int, int] | None = None
        self.needs: list[Need] = []
        self.pace = 0.0
        self.tick: float | None = None  # the leader wants nothing until then, on our clock
        self.clock = ShardClock(0.0)
        self.holdings = Holdings(roster)
        self._roster, self._mail = roster, mail
        self._fresh: list[Batch] = []
        self._late: list[Batch] = []
        self._flight: deque[Batch] = deque()
        self._waiting: list[Batch] = []  # for their job's next round
        self._retired: list[Batch] = []  # to be looked up in history
        self._woken: set[int] = set()
        self._sealed: list[Sealed] = []
        self._slow: list[tuple[int, bytes, float]] = []  # rounds to hurry
        self._told = np.full(len(roster.worker), -math.inf)  # when each worker's name was last sent
        self._supply: list[tuple[Need, int, int]] | None = None
        self._reported = self._woke = self._retried = self._tidied = -math.inf

    @property
    def busy(self) -> bool:
        return bool(self.session and (self._fresh or self._late or self._woken or self.holdings.has_claims))

    @property
    def report_by(self) -> float:
        """The leader must hear from us by then. A gateway that is behind always finds the next tick ahead."""
        if self.session is None:
            return math.inf
        if self.tick is not None:
            return min(self.tick - TICK_SLACK_S, self._reported + 2 * LEAD_BEAT_S)
        return self._reported + (LEAD_BEAT_S if self.holdings.open else IDLE_BEAT_S)

    @property
    def has_retired(self) -> bool:
        return bool(self._retired)

    @property
    def blob_bytes(self) -> int:
        queues = self._fresh, self._late, self._flight, self._waiting, self._retired
        return sum(sum(map(len, blobs)) for queue in queues for _, blobs in queue)

    def joined(self, slot: int) -> None:
        self._told[slot] = -math.inf

    def add(self, batch: Batch) -> None:
        self._fresh.append(batch)

    def update(self, update: Update, now: float) -> bool:
        """Returns whether it is from the current session. A deposed leader's is not."""
        if update.start is not None and (self.session is None or update.session > self.session):
            self.session, self._supply, self._reported = update.session, None, -math.inf
            for rows, _ in self._flight:
                self._told[rows["slot"]] = -math.inf
            self._fresh = [self._present(batch) for batch in (*self._flight, *self._fresh)]
            self._late += self._waiting
            self._flight, self._waiting = deque(), []
            self.holdings.restart(update.start)
        if update.session != self.session:
            return False
        self.pace = update.pace
        self.clock.heard(update.session[0], update.clock, now)
        self.tick = None if update.tick is None else min(update.tick - self.clock.offset, now + LEAD_BEAT_S)
        if update.needs is not None:
            self.needs = update.needs
        if update.outcomes:
            batch = join_results([self._flight.popleft() for _ in update.outcomes])
            self.answer(batch, np.frombuffer(b"".join(update.outcomes), "<u4"))
        self.holdings.open.update(update.opened)
        for sealed in update.sealed:
            self.holdings.open.discard(sealed.key)
            if sealed.cancel or sealed.blame:
                self._sealed.append(sealed)
        self._slow += update.hurry
        if self._waiting:
            self._woken.update(update.ended, (key >> 32 for key in update.opened))
        return True

    def answer(self, batch: Batch, outcomes: Column) -> None:
        if outcomes.max(initial=0) >= Code.WAIT.value:
            for code, queue in (
                (Code.WAIT, self._waiting),
                (Code.AGAIN, self._fresh),
                (Code.RETIRED, self._retired),
            ):
                if len(picked := true_at(outcomes == code.value)):
                    queue.append(take_results(batch, picked))
        if len(spare := batch[0][true_at(outcomes == Code.SECOND_SEAT.value)]):
            self.holdings.release(spare["key"], spare["seat"], spare["slot"], VACANT)
        self._mail.answer(batch[0], outcomes)

    def take_retired(self) -> Batch | None:
        """Results to look up in history. Hand them back to `answer`, as RETIRED if that failed."""
        return _take(self._retired, RECALL_ROWS) if self._retired else None

    def report(self, supply: dict[Need, tuple[int, int]], taking: bool, now: float) -> Report | None:
        due = now >= self.report_by
        if self.session is None or (self.tick is not None and not due):
            return None
        report = Report(self.session, now, open=taking)
        batch = self._next_batch()
        if self.tick is not None and now >= self.tick - TICK_SLACK_S:
            # The outcomes will name the next, but may come after our next step.
            self.tick = None if batch is None or self._fresh or self._late else self.tick + TICK_S
        if batch is not None:
            self._flight.append(batch)
            report.results, report.names = batch[0].tobytes(), self._names(batch[0], now)
            report.blobs = encode(batch[1]) if batch[1] else b""
        if self.holdings.has_claims:
            report.claims, report.zones = self.holdings.take_claims(), list(self._roster.zones)
        counts = [(need, *supply.get(need, (0, 0))) for need in self.needs]
        if counts != self._supply:
            report.supply = self._supply = counts
        if batch is None and not report.claims and report.supply is None and not due:
            return None
        self._reported = now
        return report

    def upkeep(self, now: float) -> None:
        self.holdings.lapse(now)
        if self._slow:
            self._hurry(now)
        if now - self._retried >= RETRY_S:
            self._retried = now
            self._late += self._waiting
            self._waiting.clear()
            for queue in (self._fresh, self._late, self._retired) if self.session is None else ():
                queue[:] = [self._present(join_results(queue))] if queue else []
        if self._woken and now - self._woke >= min(WAKE_S, 3 * self.pace):
            if self._waiting:
                batch = join_results(self._waiting)
                woken, rest = split_results(
                    batch, among(batch[0]["key"] >> 32, np.array(sorted(self._woken), "u8"))
                )
                self._late.append(woken)
                self._waiting[:] = [rest] if len(rest[0]) else []
            self._woke, self._woken = now, set()
        if now - self._tidied >= TIDY_S or (self._sealed and len(self._roster.hellos) < 256):
            self._tidied = now
            self._follow_seals(now)
            self.holdings.tidy()

    def _next_batch(self) -> Batch | None:
        room = FLIGHT_ROWS - sum(len(rows) for rows, _ in self._flight)
        if room <= 0 or len(self._flight) >= FLIGHT_REPORTS:
            return None
        if sum(len(rows) for rows, _ in self._fresh) > LATE_ROWS:
            batch = join_results(self._fresh)
            fresh, late = split_results(
                batch, among(batch[0]["key"], np.array(sorted(self.holdings.open), "u8"))
            )
            self._fresh[:] = [fresh]
            self._late.append(late)
        parts = [_take(self._fresh, FRESH_ROWS)] if self._fresh else []
        if self._late and room > FLIGHT_ROWS // 2 and len(self._flight) < FLIGHT_REPORTS // 2:
            parts.append(_take(self._late, LATE_ROWS))
        if not parts:
            return None
        batch = self._present(parts[0] if len(parts) == 1 else join_results(parts))
        return batch if len(batch[0]) else None

    def _hurry(self, now: float) -> None:
        slow, self._slow = self._slow, []
        _, _, slots, which = self._holders([(key, seats) for key, seats, _ in slow])
        starts = np.array([started for _, _, started in slow]) - self.clock.offset
        self._mail.hurry(slots, starts[which], now)

    def _follow_seals(self, now: float) -> None:
        """Cancel tasks that no round would take, and note who let a round down."""
        sealed, self._sealed = self._sealed, []
        if cancels := [(s.key, s.cancel) for s in sealed if s.cancel]:
            keys, seats, slots, _ = self._holders(cancels)
            self._mail.cancel(slots, keys, seats)
        if blames := [s for s in sealed if s.blame]:
            _, _, slots, which = self._holders([(s.key, s.blame) for s in blames])
            for index in np.unique(which).tolist():
                self._roster.strike(slots[which == index], blames[index].cause, now)

    def _holders(self, rounds: list[tuple[int, bytes]]) -> tuple[Column, Column, Column, Column]:
        round_keys, lists = zip(*rounds, strict=True)
        which = np.repeat(np.arange(len(rounds)), [len(seats) // 4 for seats in lists])
        keys, seats = np.array(round_keys, "u8")[which], np.frombuffer(b"".join(lists), "<u4")
        rows, found = self.holdings.find(keys, seats)
        return keys[found], seats[found], self.holdings.slots_at(rows), which[found]

    def _present(self, batch: Batch) -> Batch:
        """A worker that has gone took its name with it, and sends its results again by itself."""
        rows = batch[0]
        present = self._roster.worker.take(rows["slot"]) == rows["worker"]
        return batch if present.all() else take_results(batch, true_at(present))

    def _names(self, rows: Column, now: float) -> dict[int, str]:
        slots, roster = rows["slot"], self._roster
        slots = slots[self._told.take(slots) < now - RETELL_S]
        if not len(slots):
            return {}
        self._told[slots] = now
        workers = zip(roster.worker[slots].tolist(), slots.tolist(), strict=True)
        return {worker: roster.hellos[slot].name for worker, slot in workers}


def _take(queue: list[Batch], most_rows: int) -> Batch:
    """The head of a queue: at least one row if it has any, and blobs within REPORT_BYTES.

    A long batch is cut up once, so that working through a flood does not copy it again for each report.
    """
    if len(queue[0][0]) > most_rows:
        every = np.arange(len(queue[0][0]))
        queue[:1] = [
            take_results(queue[0], every[at : at + most_rows]) for at in range(0, len(every), most_rows)
        ]
    parts, total = 1, len(queue[0][0])
    while parts < len(queue) and (total := total + len(queue[parts][0])) <= most_rows:
        parts += 1
    rows, blobs = batch = queue[0] if parts == 1 else join_results(queue[:parts])
    del queue[:parts]
    if sum(map(len, blobs)) <= REPORT_BYTES:
        return batch
    sizes = np.zeros(len(rows), int)
    sizes[rows["kind"] >= BLOB] = list(map(len, blobs))
    count = max(1, int(np.searchsorted(np.cumsum(sizes), REPORT_BYTES)))
    head, rest = split_results(batch, np.arange(len(rows)) < count)
    queue.insert(0, rest)
    return head
