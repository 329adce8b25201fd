"""Which rounds must be described again, now that some workers' standings have changed.

A seat that is owed again is always reported before the gateway says that it is up to date. A loss is never
urgent in that way: until the leader hears of it, the seat only stays in the base.

While a fleet is dying, every **wide** round loses a worker at every tick, and describing them all would cost
most just when the gateway has least to spare. So a wide round is told of losses by how much they matter:

    it may soon close   once a two-hundredth of the workers have changed, or after a quarter of a second
    it will not         once a quarter of them have, or after a second

A round is wide only where there are workers to spare for it, so no count of its candidates is at stake.
Any other round is told of a loss at once if it may soon close. Smaller gateways wait less, in proportion.
"""

import heapq
import itertools
import math
from collections.abc import Iterable
from operator import attrgetter

import numpy as np

from tallyhouse.gateway import lanes
from tallyhouse.gateway.presence.leases import Changes, connections_of
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating import _holds
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.gateway.seating.assignments import SeatAssignments
from tallyhouse.model.job import Need
from tallyhouse.wire.mesh import RoundSeats, Supply

GATHER_S = 0.25  # for changes that no seal is waiting for, at most,
GATHER_WORKER_S = 0.0001  # and for each worker
WIDE_SEATS = 200  # in a round, going by the numbers of those that are here,
WIDE_HOLDS = 32  # which must be this many
SOON_S = 0.05  # before a wide round may close
NEAR_SHARE, FAR_SHARE = 0.005, 0.25  # of the workers
FAR_GATHERS = 4
REFILE_S = 0.3


class News:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._changes = Changes(set(), set(), set())  # that rounds have yet to take note of
        self._count = 0  # of all the changes so far
        self._noted = -math.inf
        self.distant: set[int] = set()  # the keys of the wide rounds whose results can wait in lanes
        # The wide rounds that may soon close, and the others, in the order in which they were described.
        # Both have some that have ceased to be wide.
        self._near: dict[Assignment, None] = {}
        self._far: dict[Assignment, None] = {}
        self._turns: list[
            tuple[float, int, int, Assignment]
        ] = []  # a heap: when to file each anew, and its key
        self._serials = itertools.count()
        self._lost_lease = np.zeros(
            len(roster.worker), "i8"
        )  # by connection: the last that ceased to be live,
        self._lost_at = np.zeros(len(roster.worker))  # and when

    @property
    def is_overgrown(self) -> bool:
        """As it would become with no leader to report to."""
        return len(self._changes.leases) > len(self._lost_at)

    def add(self, changes: Changes, now: float) -> None:
        for gathered, more in zip(self._changes, changes, strict=True):
            gathered.update(more)
        count = len(changes.leases) - len(changes.regained)
        if changes.lost:
            lost = np.fromiter(changes.lost, "i8")
            lost = lost[self._lost_lease[connections_of(lost)] != lost]
            self._lost_lease[connections_of(lost)], self._lost_at[connections_of(lost)] = lost, now
            # When a partition heals, thousands hang up whose loss has been counted already.
            count = max(min(count, 1), count - (len(changes.lost) - len(lost)))
        self._count += count

    def note_described(
        self, shard: SeatAssignments, rounds: list[RoundSeats], supply: dict[Need, Supply], now: float
    ) -> None:
        """A round whose seats were all brought from elsewhere may have any of the shard's needs."""
        for report in rounds:
            if not (round_ := shard.get(report.key)):
                continue
            round_.is_wide, round_.described_at, round_.changes_told = False, now, self._count
            is_large = round_.size >= WIDE_HOLDS and 8 * len(report.running) >= WIDE_SEATS
            if is_large and not (round_.waiting or round_.panel):
                needs = [round_.need.untimed] if round_.need else supply
                able = min((supply[need].able if need in supply else 0 for need in needs), default=0)
                round_.is_wide = 2 * round_.size <= able
            if round_ in (filed := self._near if round_ in self._near else self._far):
                filed[round_] = filed.pop(round_)
                if not round_.is_wide:
                    self.distant.discard(round_.key)
            elif round_.is_wide:
                self._far[round_] = None
                heapq.heappush(self._turns, (now, next(self._serials), round_.key, round_))

    def spread(self, shards: Iterable[SeatAssignments], now: float) -> None:
        """Marks the rounds that are due a report."""
        regained, lost, leases = self._changes
        gather_s = min(GATHER_S, GATHER_WORKER_S * len(self._roster.hellos))
        is_due = bool(leases) and now - self._noted >= gather_s
        returned, since = self._take_returns()
        has_news = is_due or lost or returned
        narrow = [round_ for shard in shards for round_ in shard if not round_.is_wide] if has_news else []
        if returned:
            for filed in self._near, self._far:
                told = itertools.takewhile(lambda round_: round_.described_at >= since, reversed(filed))
                _mark([round_ for round_ in told if round_.is_wide], returned)
        self._tell_wide(gather_s, now)
        if is_due:
            _mark(narrow, leases)
            _mark_unseated(narrow, leases)
            self._noted = now
            leases.clear()
        else:
            _mark(narrow, returned)
            if lost:
                _mark([each for each in narrow if each.may_close_at <= now + GATHER_S], lost)
        regained.clear()
        lost.clear()

    def _take_returns(self) -> tuple[set[int], float]:
        """The regained leases that may hold seats, and when the first of them was lost.

        A round that was last described before then has never been told that they were.
        """
        if not self._changes.regained:
            return set(), math.inf
        leases = np.fromiter(self._changes.regained, "i8")
        leases = leases[self._roster.given[connections_of(leases)] != 0]
        if not len(leases):
            return set(), math.inf
        connections = connections_of(leases)
        were_lost = (self._lost_lease[connections] == leases).all()
        self._lost_lease[connections] = 0
        return set(leases.tolist()), float(self._lost_at[connections].min()) if were_lost else -math.inf

    def _tell_wide(self, gather_s: float, now: float) -> None:
        if self._turns and self._turns[0][0] <= now:
            self._file_anew(now)
        count, workers = self._count, len(self._roster.hellos)
        for filed, share, gathers in (self._near, NEAR_SHARE, 1), (self._far, FAR_SHARE, FAR_GATHERS):
            changes, at = count - share * workers, now - gathers * gather_s
            for round_ in filed:
                if round_.changes_told > changes and round_.described_at > at:
                    break
                if round_.is_wide and (round_.changes_told < count or round_.has_untold_failure):
                    round_.note_change()

    def _file_anew(self, now: float) -> None:
        near, due = [], []
        while self._turns and self._turns[0][0] <= now:
            due.append(heapq.heappop(self._turns))
        for _, serial, key, round_ in due:
            self.distant.discard(key)
            if not round_.is_wide:
                del (self._near if round_ in self._near else self._far)[round_]
                continue
            urgent_at, near_at = round_.may_close_at - lanes.WAIT_S, round_.may_close_at - SOON_S
            if now < urgent_at:
                self.distant.add(round_.key)
            elif now >= near_at and round_ in self._far:
                near.append(round_)
                del self._far[round_]
            turn = min(at for at in (urgent_at, near_at, now + REFILE_S) if at > now)
            heapq.heappush(self._turns, (turn, serial, round_.key, round_))
        if near:
            self._near = dict.fromkeys(sorted([*near, *self._near], key=attrgetter("described_at")))


def _mark(rounds: list[Assignment], leases: set[int]) -> None:
    """Those that have a hold under any of these leases."""
    if rounds and leases:
        for index in _holds.find_any([round_.rows for round_ in rounds], leases):
            rounds[index].note_change()


def _mark_unseated(rounds: list[Assignment], leases: set[int]) -> None:
    """Those that count such workers though they hold no seat under those leases."""
    connections = {connections_of(lease) for lease in leases}
    for round_ in rounds:
        if round_.is_queued or not connections.isdisjoint(round_.loose):
            round_.note_change()
