"""A gateway without its sockets: bytes, updates and the time go in; writes and reports come out."""

import math
import random
from collections.abc import Callable

import numpy as np

from tallyhouse import limits
from tallyhouse.errors import Overloaded, ProtocolError, TallyhouseError
from tallyhouse.gateway.dispatch import Dispatch
from tallyhouse.gateway.door import Door
from tallyhouse.gateway.intake import ROWS_BYTES, Intake
from tallyhouse.gateway.lane import Lane
from tallyhouse.gateway.mail import Mail
from tallyhouse.gateway.roster import Roster
from tallyhouse.gateway.tickets import Tickets
from tallyhouse.liveness.detector import STALL_S
from tallyhouse.model.job import Need
from tallyhouse.model.outcome import Code
from tallyhouse.values import BLOB, FLOAT, INT
from tallyhouse.wire.batches import take_results
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.mesh import RESULT, Census, Report, Update
from tallyhouse.wire.worker import ABSTAINED, ERROR, HELD, RELEASED, UNANSWERED_ROWS

SLOTS = 1 << 16
JUDGE_S = 0.013
SUPPLY_S = 0.05
UPKEEP_S = 0.1
HELD_BYTES = 512 * limits.MIB  # of results that await outcomes

_WITH_BLOB, _WITHOUT = np.zeros((2, 1 << 16), bool)
_WITH_BLOB[[BLOB, ERROR, ABSTAINED]] = _WITHOUT[[FLOAT, INT, HELD, RELEASED]] = True


class Gateway:
    """A slot is the owner's number for a connection, from 1 to under `slots`. It may be used again.

    The owner calls `receive`, `step` and `send` in turn, and then takes `mail.writes`, then `door.drops`.
    """

    def __init__(
        self,
        node: str,
        secret: bytes,
        authorize: Callable[[str], object],
        rng: random.Random,
        slots: int = SLOTS,
    ) -> None:
        self.roster = Roster(slots)
        self.mail = Mail(self.roster)
        self._tickets = Tickets(secret, rng)
        self.door = Door(node, self.roster, self.mail, self._tickets, authorize, rng)
        self.lanes: dict[int, Lane] = {}
        self._dispatch = Dispatch(self.roster, self.mail, self._tickets)
        self._intake = Intake()
        self._hellos: list[tuple[int, int, bytes]] = []
        self._supply: dict[Need, tuple[int, int]] = {}
        self._held_bytes = 0
        self._judged = self._kept = self._counted = -math.inf

    @property
    def gather_s(self) -> float:
        """How long to leave between steps, so that each handles a batch: as long as the shards can afford."""
        pace = min((lane.pace for lane in self.lanes.values() if lane.holdings.open), default=0.0)
        return max(pace * 0.6, min(JUDGE_S, 1e-6 * len(self.roster.hellos)))

    @property
    def wake_at(self) -> float:
        """When to step next if nothing arrives. A time past means as soon as is convenient."""
        if self.door.gone or any(lane.busy for lane in self.lanes.values()):
            return -math.inf
        reports = (lane.report_by for lane in self.lanes.values())
        return min(self._dispatch.wake_at, self._judged + STALL_S * 0.7, *reports)

    def lane(self, shard: int) -> Lane:
        if shard not in self.lanes:
            self.lanes[shard] = Lane(self.roster, self.mail)
        return self.lanes[shard]

    def receive(self, reads: list[tuple[int, bytes]]) -> None:
        """Bytes from workers, with each slot at most once."""
        if not reads:
            return
        slots, datas = np.array([slot for slot, _ in reads]), [data for _, data in reads]
        ready = self.door.between_frames[slots]
        others = self._intake.bulk(slots, datas, ready)
        if others and self._held_bytes <= HELD_BYTES:
            self._held_bytes += sum(map(len, datas))
            others = self._intake.whole_values(reads, others, ready.tolist())
        for place in others:
            self._split(*reads[place])

    def update(self, shard: int, update: Update, now: float) -> None:
        lane = self.lane(shard)
        if lane.update(update, now):
            if update.needs is not None:
                self._counted = -math.inf
            self._dispatch.add(shard, lane.holdings, update.asks, -lane.clock.offset)

    def lose(self, shard: int) -> None:
        """The link that the shard's session came over has closed."""
        self.lane(shard).session = None

    def step(self, now: float) -> list[tuple[int, Report]]:
        """Everything that had arrived by `now` must have been received. Returns reports, by shard."""
        self._absorb(now)
        if now - self._kept >= UPKEEP_S:
            self._kept = now
            self.door.upkeep(now)
            self._held_bytes = sum(lane.blob_bytes for lane in self.lanes.values())
        self._settle_liveness(now)
        self._greet(now)
        needs = sum(len(lane.needs) for lane in self.lanes.values())
        if now - self._counted >= min(SUPPLY_S, 4e-6 * (self.roster.top + 20) * needs):
            self._counted = now
            every = list(dict.fromkeys(need for lane in self.lanes.values() for need in lane.needs))
            self._supply = self.roster.supply(every, now)
        reports = ((s, lane.report(self._supply, not self.door.shut, now)) for s, lane in self.lanes.items())
        return [(shard, report) for shard, report in reports if report]

    def send(self, now: float) -> None:
        """Make the frames for workers. Tasks' starts count from `now`, so read the clock afresh."""
        self._dispatch.run(now)
        self.mail.flush(now)

    def census(self, now: float) -> Census:
        counters = {**self.door.counters, "tasks": self._dispatch.tasks}
        return self.roster.census(self.door.in_transit(now), counters, now)

    def _split(self, slot: int, data: bytes) -> None:
        door = self.door
        splitter = door.splitters.get(slot)
        if splitter is None:
            return
        try:
            frames = splitter.feed(data)
            if slot not in self.roster.hellos:
                self._hellos += [(slot, kind, payload) for kind, _, payload in frames[:2]]
                return
            if (
                self._held_bytes > HELD_BYTES
                and sum(len(payload) for *_, payload in frames) > ROWS_BYTES // 64
            ):
                raise Overloaded("the gateway holds too many results that await outcomes")
            self._held_bytes += len(data)
            self._intake.heard.append(slot)
            for kind, count, payload in frames:
                self._intake.frame(slot, kind, count, payload)
            door.between_frames[slot] = not splitter.rest
        except TallyhouseError as error:
            door.reject(slot, error)

    def _greet(self, now: float) -> None:
        """Last in a step, so that nothing of a slot's earlier worker is left when a new one takes it."""
        hellos, self._hellos = self._hellos, []
        for slot, kind, payload in hellos:
            try:
                if slot in self.roster.hellos:
                    raise ProtocolError("a worker must wait for its welcome")
                if slot in self.door.splitters:
                    self.door.greet(slot, kind, payload, now)
                    for lane in self.lanes.values():
                        lane.joined(slot)
            except TallyhouseError as error:
                self.door.reject(slot, error)
        if self.door.gone:
            self._settle_liveness(now)

    def _absorb(self, now: float) -> None:
        intake, roster = self._intake, self.roster
        if not intake:
            return
        self._intake = Intake()
        slots, done, rows, senders = intake.columns()
        roster.done[slots] = done
        if intake.heard:
            slots = np.concatenate((slots, intake.heard))
        roster.detector.hear(slots, now)
        roster.ready[slots] = roster.worker[slots] != 0
        if intake.draining:
            roster.leaving[intake.draining] = True
        if len(rows):
            self._take_rows(rows, senders, intake)

    def _take_rows(self, rows: Column, slots: Column, intake: Intake) -> None:
        roster = self.roster
        results = np.empty(len(rows), RESULT)
        results["key"] = rows["job"].astype("u8") << 32 | rows["origin"]
        results["word"], results["seat"], results["slot"] = rows["word"], rows["seat"], slots
        kind = results["kind"] = rows["kind"].copy()
        workers = results["worker"] = roster.worker[slots]
        good = _WITHOUT[kind]
        if blobs := len(intake.blobs):
            results["word"][-blobs:] = np.arange(blobs)
            good[-blobs:] = _WITH_BLOB[kind[-blobs:]]
        if not good.all():
            for slot in set(slots[~good].tolist()):
                self.door.reject(slot, ProtocolError("a row's kind does not belong in its frame"))
        good &= workers != 0
        offered = self._tickets.macs(rows, workers) == rows["mac"]
        if not offered.all():
            forged = true_at(good & ~offered & (kind < HELD))
            self.mail.post(slots[forged], results["key"][forged], rows["seat"][forged], Code.NOT_OFFERED)
        shards = rows["shard"] * (good & offered)
        notes = kind >= HELD
        np.add.at(roster.unanswered, slots[(shards != 0) & ~notes], 1)
        any_notes = notes.any()
        for shard in (true_at(np.bincount(shards)[1:]) + 1).tolist():
            lane, mine = self.lane(shard), shards == shard
            if any_notes:
                for code, note in (HELD, lane.holdings.add), (RELEASED, lane.holdings.release):
                    if len(picked := true_at(mine & (kind == code))):
                        note(results["key"][picked], results["seat"][picked], slots[picked])
                mine &= ~notes
            lane.add(take_results((results, intake.blobs), true_at(mine)))
        for slot in set(slots[roster.unanswered[slots] > 2 * UNANSWERED_ROWS].tolist()):
            self.door.reject(slot, Overloaded("too many of this worker's results await outcomes"))

    def _settle_liveness(self, now: float) -> None:
        """Tell the shards of seats whose workers went silent, came back or left."""
        roster, top = self.roster, self.roster.top
        if not self.door.gone and now - self._judged < JUDGE_S:
            return
        changed, gone = np.zeros((2, top), bool)
        if now - self._judged >= JUDGE_S:
            self._judged = now
            live = roster.detector.judge(roster.ready[:top], roster.live[:top], now)
            changed = live != roster.live[:top]
            roster.live[:top] = live
        if self.door.gone:
            changed[self.door.gone] = gone[self.door.gone] = True
            self.door.gone = []
            self.mail.discard(gone)
        if changed.any():
            for lane in self.lanes.values():
                lane.holdings.changed(changed, gone)
