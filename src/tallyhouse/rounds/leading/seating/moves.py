"""Moves a seat whose task keeps asking to retry, since the limit may be that one worker's. It is pure.

At a task's second refusal its seat is dealt again, if a worker with no seat in the round could take it and no
other seat needs one. That costs no attempt. The first worker keeps the seat until the next has been given it,
and is then **recalled**. It may have a seat again as soon as the round needs a worker.

A refused task rests, and then calls again. So that no call is cut off, or paid for twice, the seat is on
offer and its worker is recalled only just after a refusal. The offer stands for longer once there have been
many.

If the next worker answers without being refused, the first gets a strike, and so is benched unless it has
results of its own. Under a limit that all share, a seat moves a few times to no effect, and then stays.

A job that such a worker has slowed returns to full speed once several moves in a row have helped, and some
worker is benched.
"""

from collections.abc import Callable, Container, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.open_rounds import OpenRound, OpenRounds
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.leading.seating.attempts import Counts
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.rounds.leading.seating.offers import Offers
from tallyhouse.rounds.leading.seating.panel_offers import PanelOffers
from tallyhouse.wire.bitmaps import Bitmap, pack, union
from tallyhouse.wire.mesh import FillSeats, Update, job_of

OFFERED_S = 0.2  # after a refusal,
RECALLED_S = 0.45  # by when the leader has heard whether the offer was taken
MANY_REFUSALS = 5
HELPED = 4  # moves in a row
RESET_S = 60.0  # between two returns of one job to full speed
KEPT_ROUNDS = 1024  # before those that have closed are dropped


class _Refusal(NamedTuple):
    """Of tasks that had been refused before."""

    attempt: int
    seats: Bitmap
    at: float


@dataclass(slots=True)
class _Seats:
    refused: dict[int, Counts] = field(default_factory=dict)  # by attempt
    lately: list[_Refusal] = field(default_factory=list)
    moved: Bitmap = 0  # and neither refused at their next workers, nor answered since


class Moves:
    def __init__(self, open_keys: Container[int], rounds: OpenRounds, sessions: Iterable[Session]) -> None:
        self._open, self._rounds, self._sessions = open_keys, rounds, sessions
        self._by_round: dict[int, _Seats] = {}
        self._tidy_at = KEPT_ROUNDS
        self._helped: dict[int, tuple[int, Need]] = {}  # by job
        self._reset_at: dict[int, float] = {}  # likewise

    def note_retries(self, open_round: OpenRound, attempt: int, seats: Bitmap, clock: float) -> None:
        key, attempts = open_round.round.key, open_round.seats.attempts
        state = self._by_round.get(key) or self._add(key)
        refused, current = (
            state.refused.setdefault(attempt, Counts([])),
            seats & ~attempts.past(attempt, seats),
        )
        refused.add_one(seats & ~refused.at_least(MANY_REFUSALS, seats))
        attempts.reach(current)
        if state.moved & current:
            state.moved &= ~current
            self._helped.pop(job_of(key), None)
        if again := refused.at_least(2, seats):
            state.lately.append(_Refusal(attempt, again, clock))
            self._rounds.touch([key])

    def note_waits(self, open_round: OpenRound, attempt: int, seats: Bitmap, clock: float) -> None:
        """Their tasks have no slots to run again in. They move too, but their offers never stand."""
        key = open_round.round.key
        (self._by_round.get(key) or self._add(key)).refused.setdefault(attempt, Counts([]))
        self._by_round[key].lately.append(_Refusal(attempt, seats, clock))
        self._rounds.touch([key])

    def follow(
        self,
        open_round: OpenRound,
        labels: Labels,
        offers: Offers | PanelOffers,
        movable: Callable[[Bitmap, float], Bitmap],
        clock: float,
    ) -> Bitmap:
        """Recalls the seats that have moved, and returns those to deal again. Call it before any deal."""
        key, table, attempts = open_round.round.key, open_round.seats, open_round.seats.attempts
        attempts.moving = 0
        if not (state := self._by_round.get(key)):
            return 0
        shares = table.shares.values()
        with_latest = union(share.running & attempts.still_current(share.progress) for share in shares)
        taken_over = with_latest & labels.running & (attempts.doubled | ~table.failed)
        lately, state.lately = [each for each in state.lately if each.at > clock - RECALLED_S], []
        wanted = dict.fromkeys(state.refused, 0)
        for attempt, seats, at in lately:
            passed = attempts.past(attempt, seats)
            if recalled := passed & taken_over:
                attempts.doubled &= ~recalled
                for update in self._updates(open_round):
                    update.recalls.append((key, attempt, pack(recalled)))
            state.lately.append(_Refusal(attempt, seats & ~recalled, at))
            if clock < at + OFFERED_S:
                self._rounds.look_again(open_round, at + OFFERED_S)
                wanted[attempt] |= seats & ~(passed & with_latest)
        offered = union(wanted.values())
        standing = union(each.at_least(MANY_REFUSALS, table.seats) for each in state.refused.values())
        self._withdraw(open_round, attempts.doubled & labels.running & ~(offered | standing), clock)
        staying = attempts.at_last_worker & attempts.sent | attempts.spent | table.failed_for_good
        moving = offered & labels.running & ~(table.queued | staying)
        if not moving or labels.waiting:
            return 0
        attempts.moving = movable(offers.with_workers(open_round, labels.trying(table.queued), moving), clock)
        state.moved |= attempts.moving
        for attempt, seats in wanted.items():
            for update in self._updates(open_round) if seats & attempts.moving else ():
                update.refused.append((key, attempt, pack(seats & attempts.moving)))
        return attempts.moving

    def note_results(self, open_round: OpenRound) -> None:
        key, table = open_round.round.key, open_round.seats
        if not ((state := self._by_round.get(key)) and (state.moved | table.attempts.doubled) & table.fresh):
            return
        self._rounds.touch([key])  # to free the other worker
        helped, state.moved = state.moved & table.fresh & table.attempts.sent, state.moved & ~table.fresh
        if helped:
            count, _ = self._helped.get(job_of(key), (0, None))
            self._helped[job_of(key)] = count + helped.bit_count(), open_round.need
            for update in self._updates(open_round):
                update.relieved.append(key)

    def reset_throttles(self, fleet: Fleet, clock: float) -> None:
        for job_id, (count, need) in list(self._helped.items()):
            if not fleet.throttles.is_slowed(job_id):
                del self._helped[job_id]
            elif count >= HELPED and fleet.total(need).able < fleet.total(need).live:
                del self._helped[job_id]
                self._reset_at = {other: at for other, at in self._reset_at.items() if at > clock - RESET_S}
                if self._reset_at.setdefault(job_id, clock) == clock:
                    fleet.throttles.reset(job_id)

    def _withdraw(self, open_round: OpenRound, seats: Bitmap, clock: float) -> None:
        for session in self._sessions if seats else ():
            share = open_round.seats.shares.get(session.number)
            if share and (theirs := seats & share.queued & ~share.withdrawing):
                open_round.seats.withdraw(session.number, theirs, clock)
                session.next_update.fills.append(FillSeats(open_round.round.key, withdraw=pack(theirs)))

    def _updates(self, open_round: OpenRound) -> list[Update]:
        """For the gateways that have a part in it."""
        return [each.next_update for each in self._sessions if each.number in open_round.seats.shares]

    def _add(self, key: int) -> _Seats:
        if len(self._by_round) >= self._tidy_at:
            self._by_round = {other: each for other, each in self._by_round.items() if other in self._open}
            self._tidy_at = KEPT_ROUNDS + 2 * len(self._by_round)
        return self._by_round.setdefault(key, _Seats())
