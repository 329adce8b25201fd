"""Tells gateways which of the workers that have come to them had already answered a round elsewhere.

A worker counts once in a round, so one that has answered is no candidate for another of its seats. Its new
gateway learns of the seats and results that it brings, but not of results that already have their outcomes.
So gateways report every worker that reconnects. When a round next needs workers, those reported since it last
did are looked up among its results. Until a gateway has confirmed them, they are its share's `strangers`.

A returner's last connection may have been half open, and have been sent tasks. Their seats are not silent.
"""

import itertools
import math
from collections import defaultdict, deque
from typing import NamedTuple

import numpy as np

from tallyhouse.model.outcome import Code
from tallyhouse.rounds.leading.open_rounds import OpenRound
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.rounds.leading.seating.seat_table import SeatTable
from tallyhouse.rounds.replicated._sheet import RoundResults
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME
from tallyhouse.wire.columns import Column, among
from tallyhouse.wire.mesh import FillSeats

HALF_OPEN_S = 1.5  # in which a gateway finds a worker silent, and has said so
KEPT_S = 120.0  # of when each worker last came, at least
KEPT_REPORTS = 4096  # a worker in an older one may be given a second seat, which it then hands back


class _Reported(NamedTuple):
    serial: int
    at: float
    session: Session
    workers: Column


class Returners:
    def __init__(self) -> None:
        self.serial = 0  # of the last report that named any
        self._reports: deque[_Reported] = deque(maxlen=KEPT_REPORTS)  # the newest first
        self._came_at: dict[int, float] = {}
        self._tidied_at = 0.0

    def hear(self, session: Session, workers: bytes, clock: float) -> None:
        self.serial += 1
        ordered = np.sort(np.frombuffer(workers, "<u8"))  # which every round then searches for sooner
        self._reports.appendleft(_Reported(self.serial, clock, session, ordered))
        if clock > self._tidied_at + KEPT_S:
            self._came_at = {worker: at for worker, at in self._came_at.items() if at > clock - KEPT_S}
            self._tidied_at = clock
        self._came_at |= dict.fromkeys(ordered.tolist(), clock)

    def find_lost_tasks(self, table: SeatTable, started: float) -> None:
        """A worker that came long before it was missed may have been ended by the task after all."""
        began = started - HALF_OPEN_S
        for seat, (worker, missed_at) in table.attempts.unacknowledged.items():
            came_at, was_moved = self._came_at.get(worker, -math.inf), table.attempts.started >> seat & 1
            if came_at > began or was_moved:
                table.never_arrived(1 << seat, is_sure=came_at > missed_at - HALF_OPEN_S)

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
        news: dict[Session, list[Column]] = defaultdict(list)
        for serial, _, session, workers in self._reports:
            if serial <= open_round.returners_seen:
                break
            if not session.lost:
                news[session].append(workers)
        open_round.returners_seen = self.serial
        if not news:
            return False
        outcomes = np.frombuffer(results.cells, SEAT_OUTCOME)
        seated = [worker for (_, worker), outcome in results.others.items() if outcome != Code.SEAT_TAKEN]
        others = np.array(seated, "u8")
        answerers = np.sort(np.concatenate((outcomes["worker"][outcomes["outcome"] != 0], others)))
        told = False
        for session, parts in news.items():
            workers = np.concatenate(parts)
            if len(strangers := workers[among(workers, answerers)]):
                open_round.seats.introduce(session.number, len(strangers))
                session.next_update.fills.append(
                    FillSeats(open_round.round.key, answered=strangers.tobytes())
                )
                told = True
        return told
