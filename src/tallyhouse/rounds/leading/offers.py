"""Asks gateways to fill seats: all of a new round's, then any that stay vacant or that the floor needs."""

import random

import numpy as np

from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.leading.gateways import Session, deal, preferred
from tallyhouse.rounds.leading.hurry import Hurry, hold_s
from tallyhouse.rounds.leading.seats import FRESH, OWED, SILENT, UNOFFERED, Seating, Seats, spare_seats
from tallyhouse.rounds.leading.sessions import Sessions
from tallyhouse.rounds.leading.surroundings import Surroundings
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.mesh import Ask

REFILL_S = 0.01  # between tries at one round; it doubles while they go on
REFILL_MAX_S = 0.16

Deal = list[tuple[Session, Column]]


class Offers:
    def __init__(
        self, seats: Seats, sessions: Sessions, surroundings: Surroundings, rng: random.Random
    ) -> None:
        self._seats, self._sessions, self._surroundings, self._rng = seats, sessions, surroundings, rng
        self._hurry = Hurry(seats, sessions)

    def eligible(self, spec: JobSpec) -> int:
        """Live workers that match."""
        need = spec.need
        return sum(session.offers(need)[0] for session in self._sessions)

    def awaits_supply(self, spec: JobSpec) -> bool:
        return any(not s.silent and spec.need not in s.supply for s in self._sessions)

    def first(self, job: Job, seating: Seating) -> None:
        spec = seating.round.spec
        need = spec.need
        sessions = preferred(list(self._sessions), need, spec.fanout, self._surroundings.place)
        room = [session.offers(need)[1] for session in sessions]
        self.ask(job, seating, self._deal(seating, np.arange(spec.fanout), sessions, room), True)

    def refill(self, job: Job, seating: Seating, clock: float) -> Deal:
        """Marks seats as owed. Ask for them only once the log says that the round is mixed."""
        round_, state = seating.round, self._seats.state(seating)
        spec = round_.spec
        slow_at = self._hurry.look(job, seating, clock)
        seating.refill_at = min(slow_at, clock + REFILL_MAX_S / 3)
        vacant, lacking = seating.count(UNOFFERED), 0
        if (fresh := seating.count(FRESH)) < spec.floor_count:
            lost = spec.fanout - fresh - vacant - seating.count(OWED)
            lacking = min(seating.count(SILENT), lost - spare_seats(spec))
        if not vacant and lacking <= 0:
            return []
        if round_.due - clock < min(hold_s(job), spec.deadline / 4):
            return []
        wanted = true_at(state == UNOFFERED)
        if lacking > 0:
            wanted = np.concatenate((wanted, true_at(state == SILENT)[:lacking]))
        need, holders = spec.need, self._seats.gateway(seating)[state >= OWED]
        sessions = [session for session in self._sessions if session.offers(need)[1]]
        room = []
        for session in sessions:
            matching, free = session.offers(need)
            room.append(max(0, min(free, matching - int(np.count_nonzero(holders == session.number)))))
        if not any(room) and len(holders) < spec.floor_count <= self.eligible(spec):
            room = [1] * len(sessions)  # workers that moved hide a spare one somewhere
        dealt = self._deal(seating, wanted, sessions, room)
        seating.refills += bool(dealt)
        seating.refill_at = min(slow_at, clock + min(REFILL_MAX_S, REFILL_S * 2 ** min(seating.refills, 8)))
        return dealt

    def ask(self, job: Job, seating: Seating, dealt: Deal, first: bool) -> None:
        round_ = seating.round
        spec = round_.spec
        times = round_.started, round_.due, round_.started + hold_s(job), round_.expires
        lull = self._hurry.lull(job, seating) if first else round_.due
        for session, seats in dealt:
            stamp = session.stamp if first else None
            data = seats.astype("<u4").tobytes()
            ask = Ask(round_.key, data, spec.need, job.name, round_.asked.input, *times, stamp, lull)
            session.next_update.asks.append(ask)

    def _deal(self, seating: Seating, seats: Column, sessions: list[Session], room: list[int]) -> Deal:
        dealt, at = [], 0
        for session, share in zip(sessions, deal(room, len(seats), self._rng), strict=True):
            if share:
                dealt.append((session, seats[at : at + share]))
                self._seats.give(seating, seats[at : at + share], session.number)
                at += share
        return dealt
