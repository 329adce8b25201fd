"""Moves a seat whose task keeps asking to retry, since the limit may be that one worker's. It is pure.

At its second refusal a task is cancelled and its seat is dealt again, if a worker with no seat in the round
could take it. That costs no attempt. If the next worker answers without being refused, the first gets a
strike, and so is benched unless it has results of its own. Under a limit that all share, a seat moves a few
times to no effect, and then stays.

A job that such a worker has slowed returns to full speed once several moves in a row have helped, and some
worker is benched.
"""

from collections.abc import Container, Iterable
from dataclasses import dataclass

from tallyhouse.model.job import Need
from tallyhouse.rounds.leading.open_rounds import OpenRound
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.leading.seating.offers import Offers
from tallyhouse.rounds.leading.seating.panel_offers import PanelOffers
from tallyhouse.wire.bitmaps import Bitmap, pack
from tallyhouse.wire.mesh import job_of

HELPED = 4  # moves in a row
RESET_S = 60.0  # between two returns of one job to full speed
KEPT_ROUNDS = 1024  # before those that have closed are dropped


@dataclass(slots=True)
class _Seats:
    refused: Bitmap = 0  # at their present workers
    moved: Bitmap = 0  # and neither refused nor answered since


class Moves:
    def __init__(self, open_keys: Container[int], sessions: Iterable[Session]) -> None:
        self._open, self._sessions = open_keys, sessions
        self._by_round: dict[int, _Seats] = {}
        self._tidy_at = KEPT_ROUNDS
        self._helped: dict[int, tuple[int, Need]] = {}  # by job
        self._reset_at: dict[int, float] = {}  # likewise

    def note_retries(self, open_round: OpenRound, seats: Bitmap, offers: Offers | PanelOffers) -> None:
        key, table = open_round.round.key, open_round.seats
        state = self._by_round.get(key) or self._add(key)
        again = seats & state.refused & ~table.attempts.at_last_worker
        state.refused |= seats
        if state.moved & seats:
            state.moved &= ~seats
            self._helped.pop(job_of(key), None)
        if not again:
            return
        labels = offers.labels(open_round)
        promised = labels._replace(waiting=labels.waiting | state.moved & ~labels.fresh)  # each a worker
        moving = offers.with_workers(open_round, promised, again & labels.running & ~table.attempts.spent)
        state.refused &= ~moving
        state.moved |= moving
        for session in self._sessions:
            if (share := table.shares.get(session.number)) and (theirs := share.running & moving):
                session.next_update.recalls.append((key, pack(theirs)))

    def note_results(self, open_round: OpenRound) -> None:
        key, table = open_round.round.key, open_round.seats
        if (state := self._by_round.get(key)) and state.moved & table.fresh:
            count, _ = self._helped.get(job_of(key), (0, None))
            self._helped[job_of(key)] = count + (state.moved & table.fresh).bit_count(), open_round.need
            state.moved &= ~table.fresh
            for session in self._sessions:
                if session.number in table.shares:
                    session.next_update.relieved.append(key)

    def reset_throttles(self, fleet: Fleet, clock: float) -> None:
        for job_id, (count, need) in list(self._helped.items()):
            if not fleet.throttles.is_slowed(job_id):
                del self._helped[job_id]
            elif count >= HELPED and fleet.total(need).able < fleet.total(need).live:
                del self._helped[job_id]
                self._reset_at = {other: at for other, at in self._reset_at.items() if at > clock - RESET_S}
                if self._reset_at.setdefault(job_id, clock) == clock:
                    fleet.throttles.reset(job_id)

    def _add(self, key: int) -> _Seats:
        if len(self._by_round) >= self._tidy_at:
            self._by_round = {other: each for other, each in self._by_round.items() if other in self._open}
            self._tidy_at = KEPT_ROUNDS + 2 * len(self._by_round)
        return self._by_round.setdefault(key, _Seats())
