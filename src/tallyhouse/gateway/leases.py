"""How far a gateway can vouch for each worker. Seats and the live count both read it from here.

A worker takes out a lease when it connects, and every seat that it holds names that lease. Nothing is done
to seats when a worker falls silent, returns, moves or leaves: only the lease's standing changes.

    LIVE     its connection is open, and the detector hears it
    UNSURE   its connection closed under RECONNECT_S ago, or SENT_AWAY_S if this gateway closed it
    LOST     anything else

A closed connection is not yet evidence of a death, since the worker may be on its way to another gateway.
A worker that comes back takes out a new lease and says which seats it still has. So a task that was lost
with the old connection lapses with the old lease. If it was sent as the connection broke, and its worker is
back, it is dealt again. That waits for the worker, or a task that kills workers would pass for undelivered.

When the cause is not the worker's own, its seats are unknown for a grace as well (see graces.py).
"""

import heapq
import math
from collections import Counter
from typing import NamedTuple, TypeVar

import numpy as np

from tallyhouse.gateway.deliveries import Deliveries
from tallyhouse.gateway.graces import LONGEST_S, Graces
from tallyhouse.gateway.roster import Kind, Roster
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.worker import RECONNECT_S

CONNECTION_BITS = 16  # a lease's number is a serial, and then the number of its connection
NO_LEASE = 0  # always LOST
SENT_AWAY_S = 1.5  # in place of RECONNECT_S, since the first node that such a worker tries may be frozen
CROSSING_S = 0.05  # a task sent this long before a worker's last frame may still not have reached it

Leased = TypeVar("Leased", int, Column)


class _Closed(NamedTuple):
    worker: int
    kind: Kind
    counted_until: float  # in the live count
    sure_until: float  # later tasks may have been lost with the connection


class Changes(NamedTuple):
    regained: set[int]  # the leases whose seats may have begun to be owed
    lost: set[int]  # or ceased to be
    leases: set[int]  # those with any change, such as from LIVE to UNSURE, in `Roster.able`, or on the bench


class Leases:
    def __init__(self, roster: Roster) -> None:
        size = len(roster.worker)
        assert size <= 1 << CONNECTION_BITS
        self.of_connection = np.zeros(size, "i8")
        self.reconnecting: Counter[Kind] = Counter()
        self.graces = Graces()
        self.undelivered: list[tuple[Column, float]] = []  # see `doubt_delivery`; the owner takes them
        self._roster = roster
        self._serial = 0
        self._closed: dict[int, _Closed] = {}  # the leases that are UNSURE for that reason
        self._lapses: list[tuple[float, int]] = []  # a heap of when each will be LOST
        self._just_closed: list[int] = []
        self._excused: list[int] = []  # those of them that this gateway closed
        self._bench_reviews = 0  # that the last review took account of
        # As of the last review, by connection.
        self._able = np.zeros(size, bool)
        self.live = np.full(size, -1)  # its lease, if that is LIVE

    @property
    def needs_review(self) -> bool:
        return bool(self._just_closed)

    def grant(self, connection: int) -> None:
        self._serial += 1
        self.of_connection[connection] = self._serial << CONNECTION_BITS | connection

    def close(self, connection: int, may_return: bool, is_our_doing: bool, is_direct: bool) -> None:
        """Call it while the worker is still on the roster."""
        roster, lease = self._roster, int(self.of_connection[connection])
        self.of_connection[connection] = NO_LEASE
        self._just_closed.append(lease)
        if may_return and (roster.live[connection] or roster.unsure[connection]):
            heard = float(roster.detector.heard[connection])
            # Promise 6 counts from a worker's last frame, and only one that was sent away is likely to live.
            counted_until = heard + RECONNECT_S * roster.moving[connection]
            sure_until = heard - CROSSING_S if is_direct else math.inf  # relays acknowledge their tasks
            kind = Kind.of(roster.hellos[connection])
            self._closed[lease] = _Closed(int(roster.worker[connection]), kind, counted_until, sure_until)
            self.reconnecting[kind] += 1
            if is_our_doing:
                self._excused.append(lease)

    def lose_relay(self, connections: Column, since: float) -> None:
        """Their link has closed. Call it before `close`."""
        self.graces.begin(self.of_connection[connections[self._roster.live[connections]]], since)

    def doubt_delivery(self, connections: Column, since: float) -> None:
        """The tasks given to these workers after that time may have been lost with their link."""
        if not len(connections):
            return
        leases = self.of_connection[connections]
        if self.undelivered and self.undelivered[-1][1] == since:  # each entry costs a look at every round
            leases = np.concatenate([self.undelivered.pop()[0], leases])
        self.undelivered.append((leases, since))

    def doubt_closed(self, deliveries: Deliveries, now: float) -> None:
        """The same for leases that have closed since the last review, if their deliveries are in doubt."""
        if not self._just_closed:
            return
        closed = np.array(self._just_closed)
        since = np.array([deliveries.sure_until(number, now) for number in connections_of(closed).tolist()])
        if (in_doubt := since < now).any():
            self.undelivered.append((closed[in_doubt], float(since.min())))

    def note_lag(self, lost_since: Column | None, now: float) -> None:
        """Take what `Relays.judge` returned. This sets the roster's `unsure`."""
        top = slice(self._roster.top)
        unsure, leases = self._roster.unsure[top], self.of_connection[top]
        if unsure.any():
            self.graces.end(leases[unsure])
            unsure[:] = False
        if lost_since is not None:
            unsure[:] = (lost_since > now - LONGEST_S) & np.isfinite(lost_since)
            self.graces.begin(leases[unsure], lost_since[unsure])

    def review(self, now: float) -> Changes | None:
        """Bring standings up to date with the roster."""
        roster, top = self._roster, slice(self._roster.top)
        self.graces.expire(now)
        live = np.where(roster.live[top] & ~roster.unsure[top], self.of_connection[top], -1)
        able = roster.able()
        changed = true_at((live != self.live[top]) | (able != self._able[top]))
        roster.review_benching(now)
        if self._bench_reviews != roster.benching.reviews:
            changed = np.union1d(changed, roster.benching.changed_since(self._bench_reviews))
            self._bench_reviews = roster.benching.reviews
        ended = self._time_closed_leases(now)
        if not len(changed) and not ended:
            return None
        were_live, are_live = set(self.live[changed].tolist()), set(live[changed].tolist())
        self.live[top], self._able[top] = live, able
        leases = (were_live | are_live).union(ended) - {-1}
        no_longer_live = (were_live - are_live).union(ended) - {-1}
        lost = {lease for lease in no_longer_live if lease not in self._closed}
        return Changes(are_live - were_live - {-1}, lost, leases)

    def is_open(self, leases: Column) -> Column:
        """Which of them belong to a connection that is still open."""
        is_open: Column = (self.of_connection[connections_of(leases)] == leases) & (leases != NO_LEASE)
        return is_open

    def is_unsure(self, lease: int) -> bool:
        return lease in self._closed

    @property
    def able(self) -> Column:
        """`Roster.able`, as of the last review."""
        return self._able[: self._roster.top]

    def in_transit(self, now: float) -> list[int]:
        """Live workers just sent elsewhere, which their next gateway may not have counted yet."""
        roster = self._roster
        counted = {closed.worker for closed in self._closed.values() if closed.counted_until >= now}
        return sorted(worker for worker in counted if not roster.live[roster.connection_of.get(worker, 0)])

    def _time_closed_leases(self, now: float) -> list[int]:
        """Returns the leases that have closed or lapsed since the last review."""
        closed, self._just_closed = self._just_closed, []
        excused, self._excused = set(self._excused), []
        if excused:
            self.graces.begin(np.array(list(excused)), now)
        for lease in filter(self._closed.__contains__, closed):
            heapq.heappush(self._lapses, (now + (SENT_AWAY_S if lease in excused else RECONNECT_S), lease))
        lapsed, in_doubt = [], {}
        while self._lapses and self._lapses[0][0] <= now:
            _, lease = heapq.heappop(self._lapses)
            lapsed.append(lease)
            worker, kind, _, sure_until = self._closed.pop(lease)
            if sure_until < now and worker in self._roster.connection_of:
                in_doubt[lease] = sure_until
            self.reconnecting[kind] -= 1
            if not self.reconnecting[kind]:
                del self.reconnecting[kind]
        if in_doubt:
            self.undelivered.append((np.array(list(in_doubt)), min(in_doubt.values())))
        return closed + lapsed


def connections_of(leases: Leased) -> Leased:
    """Of one lease, or of a column of them."""
    return leases & (1 << CONNECTION_BITS) - 1
