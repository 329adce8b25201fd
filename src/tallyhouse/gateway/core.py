"""A gateway without its sockets: bytes, updates and the time go in; writes and reports come out."""

import math
import random
from collections.abc import Callable

import numpy as np

from tallyhouse.errors import ProtocolError, TallyhouseError
from tallyhouse.gateway.dispatch import Dispatch
from tallyhouse.gateway.door import Door
from tallyhouse.gateway.intake import Intake
from tallyhouse.gateway.lane import Lane
from tallyhouse.gateway.mail import Mail
from tallyhouse.gateway.roster import Roster
from tallyhouse.gateway.tickets import Tickets
from tallyhouse.liveness.detector import STALL_S
from tallyhouse.model.job import Need
from tallyhouse.wire.mesh import Census, Report, Update
from tallyhouse.wire.spans import Spans

SLOTS = 1 << 16
JUDGE_S = 0.013
SUPPLY_S = 0.05
UPKEEP_S = 0.1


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
        tickets = Tickets(secret, rng, slots)
        self.mail = Mail(self.roster, tickets)
        self.door = Door(node, self.roster, self.mail, tickets, authorize, rng)
        self.lanes: dict[int, Lane] = {}
        self._dispatch = Dispatch(self.roster, self.mail)
        self._intake = Intake(self.roster, self.door, self.mail, tickets, self.lane)
        self._supply: dict[Need, tuple[int, int]] = {}
        self._judged = self._kept = self._counted = -math.inf

    def next_step(self, last: float) -> float:
        """Each step should handle a batch. They are as far apart as the shards afford, and on their ticks."""
        lanes = self.lanes.values()
        pace = min((lane.pace for lane in lanes if lane.holdings.open), default=0.0)
        gather = max(pace * 0.6, min(JUDGE_S, 1e-6 * len(self.roster.hellos)))
        tick = min((lane.tick for lane in lanes if lane.session and lane.tick is not None), default=math.inf)
        return tick if tick < last + 1.5 * gather else last + gather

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

    def receive(self, reads: Spans) -> None:
        """Bytes from workers, with each slot at most once."""
        if reads:
            self._intake.receive(reads)

    def update(self, shard: int, update: Update, now: float) -> None:
        lane = self.lane(shard)
        if lane.update(update, now):
            if update.needs is not None:
                self._counted = -math.inf
            if update.start is not None:
                self._dispatch.declare(shard)
            self._dispatch.add(shard, lane.holdings, update.asks, -lane.clock.offset)

    def lose(self, shard: int) -> None:
        """The link that the shard's session came over has closed."""
        self.lane(shard).session = None

    def step(self, now: float) -> list[tuple[int, Report]]:
        """Everything that had arrived by `now` must have been received. Returns reports, by shard."""
        self._hear(now)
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
        self._upkeep(now)
        self._dispatch.run(now)
        self.mail.flush(now)

    def census(self, now: float) -> Census:
        counters = {**self.door.counters, "tasks": self._dispatch.tasks}
        return self.roster.census(self.door.in_transit(now), counters, now)

    def _upkeep(self, now: float) -> None:
        """After the reports, which rounds are waiting for."""
        if now - self._kept >= UPKEEP_S:
            self._kept = now
            self.door.upkeep(now)
            self._intake.held_bytes = sum(lane.blob_bytes for lane in self.lanes.values())
        for lane in self.lanes.values():
            lane.upkeep(now)

    def _greet(self, now: float) -> None:
        """Last in a step, so that nothing of a slot's earlier worker is left when a new one takes it."""
        hellos, self._intake.hellos = self._intake.hellos, []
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

    def _hear(self, now: float) -> None:
        if self._intake.heard:
            roster, slots = self.roster, np.concatenate(self._intake.heard)
            self._intake.heard = []
            roster.detector.hear(slots, now)
            roster.ready[slots] = roster.worker[slots] != 0

    def _settle_liveness(self, now: float) -> None:
        """Tell the shards of seats whose workers went silent, came back or left."""
        roster, top = self.roster, self.roster.top
        if not self.door.gone and now - self._judged < JUDGE_S:
            return
        (changed, gone), awaited = np.zeros((2, top), bool), np.zeros(top)
        if now - self._judged >= JUDGE_S:
            self._judged = now
            live = roster.detector.judge(roster.ready[:top], roster.live[:top], now)
            changed = live != roster.live[:top]
            roster.live[:top] = live
        if self.door.gone:
            slots = list(self.door.gone)
            changed[slots] = gone[slots] = True
            awaited[slots], self.door.gone = list(self.door.gone.values()), {}
        if changed.any():
            for lane in self.lanes.values():
                lane.holdings.changed(changed, gone, awaited)
