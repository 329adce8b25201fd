"""Which rounds must be described again, now that some workers' standings have changed.

A seat that is owed again is always reported before the gateway says that it is up to date. A loss is never
urgent in that way: until the leader hears of it, the seat only stays in the base.

Some worker of a **wide** round falls silent or comes back at nearly every tick, and describing them all would
cost most just when the gateway has least to spare. So only its unanswered seats make news:

    a return    is told at once, if the leader had been told of the silence
    a loss      is told at once if the round may soon close, though not within a tenth of a second of the
                last, unless a two-hundredth of the workers have changed. Until then a silent worker is
                **spared** in any description with another cause, or its return would call for the next.
    the rest    is told once a quarter of the workers have changed, or after a second. A round that may soon
                close, and awaits some worker, waits a quarter of that.

A round that workers have brought from a lost node has no terms here. A new leader says when each may close,
and any other may always close soon. Where many rounds may close, their losses wait longer.

A round is wide only where there are workers to spare for it, so no count of its candidates is at stake.
Any other round is told of a loss at once if it may soon close. Smaller gateways wait less, in proportion.
"""

import heapq
import itertools
import math
from collections.abc import Iterable
from operator import attrgetter

from tallyhouse.gateway import lanes
from tallyhouse.gateway.presence.leases import Changes, connections_of
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating import _holds
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.gateway.seating.assignments import SeatAssignments
from tallyhouse.model.job import Need
from tallyhouse.wire.mesh import WIDE_SEATS, RoundSeats, Supply

GATHER_S = 0.25  # for changes that no seal is waiting for, at most,
GATHER_WORKER_S = 0.0001  # and for each worker
WIDE_HOLDS = 32  # that a wide round must have here. Their seats' numbers show its width.
SOON_S = 0.05  # before a wide round may close
NEAR_SHARE, FAR_SHARE = 0.005, 0.25  # of the workers
NEAR_GATHERS, FAR_GATHERS = 0.4, 4
NEAR_ROUNDS = 20  # that may soon close. With more, losses gather for longer in proportion,
MOST_NEAR_TIMES = 4.0  # up to this
REFILE_S = 1.0  # at most, between looks at whether a wide round has sealed
SEARCHED_HOLDS = 100_000  # for losses, in one step


class News:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._changes = Changes(set(), set(), set())  # that rounds have yet to take note of
        self._count = 0  # of all the changes so far
        self._noted = -math.inf
        self.distant: set[int] = set()  # the keys of the wide rounds whose results can wait in lanes
        # These two also have some rounds that have ceased to be wide.
        self._wide: dict[Assignment, None] = {}  # in order of `described_at`
        self._near: dict[
            Assignment, int
        ] = {}  # those that may soon close, with the count at their last search
        self._turns: list[tuple[float, int, Assignment]] = []  # a heap: when to file each wide round anew
        self._serials = itertools.count()
        self._lost_lease = [0] * len(roster.worker)  # by connection: the last that ceased to be live

    @property
    def is_overgrown(self) -> bool:
        """As it would become with no leader to report to."""
        return len(self._changes.leases) > len(self._lost_lease)

    def add(self, changes: Changes, now: float) -> None:
        for gathered, more in zip(self._changes, changes, strict=True):
            gathered.update(more)
        count, lost_lease = len(changes.leases) - len(changes.regained), self._lost_lease
        least = min(count, 1)
        for lease in changes.lost:
            connection = connections_of(lease)
            count -= lost_lease[connection] == lease  # as when a partition heals, and thousands hang up
            lost_lease[connection] = lease
        for lease in changes.regained:
            lost_lease[connections_of(lease)] = 0
        self._count += max(least, count)

    def note_described(
        self, shard: SeatAssignments, rounds: list[RoundSeats], supply: dict[Need, Supply], now: float
    ) -> None:
        """A round whose seats were all brought from elsewhere may have any of the shard's needs."""
        for report in rounds:
            if not (round_ := shard.get(report.key)):
                continue
            if not round_.spares_silent:
                round_.described_at, round_.changes_told = now, self._count
                if round_ in self._wide:
                    self._wide[round_] = self._wide.pop(round_)
            is_large = round_.size >= WIDE_HOLDS and 8 * len(report.running) >= WIDE_SEATS
            round_.is_wide = is_large and not (round_.waiting or round_.panel or round_.alike)
            if round_.is_wide:
                needs = [round_.need.untimed] if round_.need else supply
                able = min([supply[need].able if need in supply else 0 for need in needs], default=0)
                round_.is_wide = max(round_.size, 2 * report.seated) <= able
            if round_.is_wide:
                self._keep_wide(round_, report.running, now)
            elif round_.spares_silent:
                self.distant.discard(round_.key)
                _tell_all(round_)

    def spread(self, shards: Iterable[SeatAssignments], now: float) -> None:
        """Marks the rounds that are due a report."""
        regained, lost, leases = self._changes
        gather_s = min(GATHER_S, GATHER_WORKER_S * len(self._roster.hellos))
        is_due = bool(leases) and now - self._noted >= gather_s
        given = self._roster.given
        returned = {lease for lease in regained if given.item(connections_of(lease))}  # and may hold seats
        changed = leases if is_due else lost | returned
        narrow = list(itertools.chain(*(shard.concerning(changed) for shard in shards if changed)))
        if returned:
            wide = [round_ for round_ in self._wide if round_.awaited and round_.is_wide]
            for index in _holds.find_any([round_.awaited for round_ in wide], returned):
                wide[index].note_change()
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

    def _keep_wide(self, round_: Assignment, running: bytes, now: float) -> None:
        round_.running, round_.spares_silent = running, round_.may_close_at > now + SOON_S
        if (lack := len(running) - len(round_.answered)) > 0:
            round_.register.answered.setdefault(round_.key, bytearray()).extend(bytes(lack))
        if not round_.spares_silent:
            self._near.setdefault(round_, -1)
        if round_ not in self._wide:
            self._wide[round_] = None
            self._file(round_, now)

    def refile(self, round_: Assignment, now: float) -> None:
        """It may close later than was known."""
        if round_.is_wide and round_ in self._wide:
            self._file(round_, now)

    def _tell_wide(self, gather_s: float, now: float) -> None:
        while self._turns and self._turns[0][0] <= now:
            self._file(heapq.heappop(self._turns)[2], now)
        count = self._count
        changes, at = count - FAR_SHARE * len(self._roster.hellos), now - FAR_GATHERS * gather_s
        for round_ in self._wide:
            if round_.changes_told > changes and round_.described_at > at:
                break
            if round_.is_wide and (round_.changes_told < count or round_.has_untold_failure):
                _tell_all(round_)
        self._search_near(gather_s, now)

    def _search_near(self, gather_s: float, now: float) -> None:
        """They take turns."""
        near, count, table, left = self._near, self._count, self._roster.table, SEARCHED_HOLDS
        times = min(MOST_NEAR_TIMES, max(1.0, len(near) / NEAR_ROUNDS))
        changes = count - times * NEAR_SHARE * len(self._roster.hellos)
        at = now - times * NEAR_GATHERS * gather_s
        for round_, searched in list(near.items()):
            if not round_.is_wide or round_.may_close_at > now + SOON_S:
                del near[round_]
            elif round_.changes_told == count or (round_.changes_told > changes and round_.described_at > at):
                continue
            elif round_.awaited and round_.described_at <= now - gather_s:
                _tell_all(round_)
            elif searched < count and left > 0:
                del near[round_]
                near[round_], left = count, left - round_.size
                if _holds.has_lost(table, round_.rows, round_.running, round_.answered):
                    _tell_all(round_)

    def _file(self, round_: Assignment, now: float) -> None:
        self.distant.discard(round_.key)
        if not round_.is_wide:
            self._wide.pop(round_, None)
            return
        if now < (turn := round_.may_close_at - lanes.WAIT_S):
            self.distant.add(round_.key)
        elif now >= (turn := round_.may_close_at - SOON_S):
            self._near.setdefault(round_, -1)
            turn = math.inf
        heapq.heappush(self._turns, (min(turn, now + REFILE_S), next(self._serials), round_))


def _tell_all(round_: Assignment) -> None:
    round_.spares_silent = False
    round_.note_change()


def _mark(rounds: list[Assignment], leases: set[int]) -> None:
    """Those that have a hold under any of these leases."""
    if rounds and leases:
        for index in _holds.find_any(list(map(attrgetter("rows"), rounds)), leases):
            rounds[index].note_change()


def _mark_unseated(rounds: list[Assignment], leases: set[int]) -> None:
    """Those that count such workers though they hold no seat under those leases."""
    connections = {connections_of(lease) for lease in leases}
    for round_ in rounds:
        if round_.is_queued or not connections.isdisjoint(round_.loose):
            round_.note_change()
