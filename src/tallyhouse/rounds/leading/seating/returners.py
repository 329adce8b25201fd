"""Tells gateways which of the workers that have come to them had already answered a round elsewhere.

A worker counts once in a round, so one that has answered is no candidate for another of its seats. Its new
gateway learns of the seats and results that it brings, but not of results that already have their outcomes.
So gateways report every worker that reconnects. When a round next needs workers, those reported since it last
did are looked up among its results. Until a gateway has confirmed them, they are its share's `strangers`.
Each such gateway describes the round again. So a wide round with plenty of candidates, whose labels cannot
depend on it, looks them up only before it deals a seat, or seals one as waiting.

A returner's last connection may have been half open, and have been sent tasks. Their seats are not silent.
But a task that went down its new connection uses an attempt, as it would at any other worker.
With a brief patience its seat is then silent too, like any other's. Every worker of a relay that changes its
link is a returner, even one that is dead, and dealing all their seats again would put them back in the base.
"""

import functools
import itertools
from collections import defaultdict, deque
from typing import NamedTuple

import numpy as np

from tallyhouse.model.outcome import Code
from tallyhouse.rounds.leading.open_rounds import OpenRound
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.leading.seating.seat_table import SeatTable
from tallyhouse.rounds.leading.seating.unacknowledged import Return
from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME
from tallyhouse.timers import is_worth_logging
from tallyhouse.wire.columns import Column, among
from tallyhouse.wire.mesh import HOLDER, FillSeats, Report

HALF_OPEN_S = 1.5  # in which a gateway finds a worker silent, and has said so
KEPT_S = 120.0  # of when each worker was last reported, at least
KEPT_REPORTS = 4096  # a worker in an older one may be given a second seat, which it then hands back
KEPT_MERGES = 16
UNDATED_REPORTS = 16  # that wait until a round asks, since a new leader is told of thousands at once


class _Reported(NamedTuple):
    serial: int
    at: float
    session: Session
    workers: Column
    heard_before: float  # its session


class Returners:
    def __init__(self) -> None:
        self.serial = 0  # of the last report that named any
        self._reports: deque[_Reported] = deque(maxlen=KEPT_REPORTS)  # the newest first
        self._returns: dict[int, Return] = {}  # by worker
        self._undated: list[tuple[_Reported, Column]] = []  # not yet in that, with when some of them came
        self._merged: dict[int, list[tuple[Session, Column]]] = {}  # see `_reported_after`
        self._tidied_at = 0.0

    def hear(self, session: Session, report: Report, clock: float) -> None:
        """A new session reports all that have ever come, however long ago."""
        self.serial += 1
        self._merged.clear()
        workers = np.frombuffer(report.returners, "<u8")
        reported = _Reported(self.serial, clock, session, workers, session.heard_before)
        self._reports.appendleft(reported)
        self._undated.append((reported, np.frombuffer(report.returned_at, "<f8") + report.clock_offset))
        if len(self._undated) > UNDATED_REPORTS:
            self._date(*self._undated.pop(0))

    def _date(self, reported: _Reported, came_at: Column) -> None:
        """Workers that came together share one `Return`, so a crowd costs little more than its ids."""
        workers, clock, session = reported.workers.tolist(), reported.at, reported.session.number
        if clock > self._tidied_at + KEPT_S:
            kept = self._returns.items()
            self._returns = {worker: each for worker, each in kept if each.reported > clock - KEPT_S}
            self._tidied_at = clock
        times = came_at.tolist()
        dated = {at: Return(at, clock, session, min(at, reported.heard_before)) for at in set(times)}
        new = dict(zip(workers, map(dated.__getitem__, times), strict=False))
        new |= dict.fromkeys(workers[len(times) :], Return(clock, clock, session, reported.heard_before))
        again = list(filter(self._returns.__contains__, new))
        merged = map(
            functools.cache(Return.after), map(new.__getitem__, again), map(self._returns.__getitem__, again)
        )
        new |= dict(zip(again, merged, strict=True))
        self._returns |= new

    def find_lost_tasks(self, table: SeatTable, started: float) -> None:
        """A worker that came long before it was missed may have been ended by the task after all."""
        attempts, unacknowledged = table.attempts, table.attempts.unacknowledged
        if unacknowledged.seats:
            while self._undated:
                self._date(*self._undated.pop(0))
            lost = unacknowledged.lost(attempts.started, self._returns, started - HALF_OPEN_S, HALF_OPEN_S)
            silent = 0 if is_worth_logging(table.waits.patience) else lost.stayed
            table.never_arrived(lost.maybe & ~silent, lost.surely)

    def counted_twice(self, clock: float) -> int:
        """At most so many workers are also live at their last gateway, which has not seen them go."""
        recent = itertools.takewhile(lambda report: report.at > clock - HALF_OPEN_S, self._reports)
        return sum(len(report.workers) for report in recent)

    def since(self, time: float) -> Column:
        """The ids of those that have been reported since then."""
        recent = itertools.takewhile(lambda report: report.at > time, self._reports)
        return np.concatenate([np.zeros(0, "<u8"), *(report.workers for report in recent)])

    def introduce(self, open_round: OpenRound, results: RoundResults) -> bool:
        """Returns whether any gateway is told of a worker."""
        news = [each for each in self._reported_after(open_round.returners_seen) if not each[0].lost]
        open_round.returners_seen = self.serial
        if not news:
            return False
        if open_round.need.seats_each > 1:
            return _introduce_places(open_round, results, news)
        outcomes = np.frombuffer(results.cells, SEAT_OUTCOME)
        seated = [worker for (_, worker), outcome in results.others.items() if outcome != Code.SEAT_TAKEN]
        others = np.array(seated, "u8")
        answerers = np.sort(np.concatenate((outcomes["worker"][outcomes["outcome"] != 0], others)))
        told = False
        for session, workers in news:
            few, many = sorted((workers, answerers), key=len)
            if len(strangers := few[among(few, many)]):
                open_round.seats.introduce(session.number, len(strangers))
                session.next_update.fills.append(
                    FillSeats(open_round.round.key, answered=strangers.tobytes())
                )
                told = True
        return told

    def _reported_after(self, serial: int) -> list[tuple[Session, Column]]:
        """Each session's, sorted. When a node is lost, every open round asks for the same thousands."""
        if serial not in self._merged:
            parts: dict[Session, list[Column]] = defaultdict(list)
            for report in itertools.takewhile(lambda report: report.serial > serial, self._reports):
                parts[report.session].append(report.workers)
            if len(self._merged) >= KEPT_MERGES:
                del self._merged[next(iter(self._merged))]
            self._merged[serial] = [(each, np.sort(np.concatenate(parts[each]))) for each in parts]
        return self._merged[serial]


def tell_answers(open_round: OpenRound, session: Session, answers: Column, unconfirmed: int) -> None:
    """HOLDER rows, of a round with `seats_per_worker`. They may use up so many more of its places."""
    open_round.seats.introduce(session.number, unconfirmed)
    open_round.seats.shares[session.number].knows_places = True
    order = FillSeats(open_round.round.key, seats_each=open_round.need.seats_each, answers=answers.tobytes())
    session.next_update.fills.append(order)


def _introduce_places(
    open_round: OpenRound, results: RoundResults, news: list[tuple[Session, Column]]
) -> bool:
    cells = enumerate(np.frombuffer(results.cells, SEAT_OUTCOME).tolist())
    outcomes = {(seat, worker): outcome for seat, (worker, outcome) in cells if outcome} | results.others
    answers = np.array([pair for pair, outcome in outcomes.items() if outcome != Code.SEAT_TAKEN], HOLDER)
    told = False
    for session, workers in news:
        if len(theirs := answers[among(answers["worker"], workers)]):
            tell_answers(open_round, session, theirs, len(theirs))
            told = True
    return told
