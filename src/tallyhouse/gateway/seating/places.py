"""A round whose job has `seats_per_worker`, at a gateway.

A worker has so many **places** in such a round, or one if its release cannot tell the round's seats apart.
Each seat that it has had uses one, however that ended. It is never given the same seat twice, since a second
result would only get the outcome of the first.

The dispatcher first gives seats to workers that have had none, as in any round. What is left comes here.
"""

import heapq
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from tallyhouse.gateway.presence.leases import CONNECTION_BITS, connections_of
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.seating.holds import NO_SEAT, Holds
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.columns import Column


class _Turn(NamedTuple):
    used: int  # places
    order: int
    connection: int
    room: int  # for more seats now


class Places:
    """As they stand when this is made. Masks of workers go up to the roster's top.

    One is made for every deal and report of a round that may have 65,000 holds, so no loop is over those.
    """

    def __init__(self, holds: Holds, seats_each: int, roster: Roster) -> None:
        self._roster, self._all = roster, roster.places(seats_each)
        connections = _connections_of(holds, roster)
        is_had = (holds.seats != NO_SEAT) & (connections != 0)
        self._connections, self._seats = connections[is_had], holds.seats[is_had]  # a row for each hold
        is_shared = np.bincount(self._seats)[self._seats] > 1
        pairs = np.unique(self._seats[is_shared] << CONNECTION_BITS | self._connections[is_shared])
        takers = np.concatenate((self._connections[~is_shared], connections_of(pairs)))
        self.used = np.minimum(np.bincount(takers, minlength=roster.top), self._all)  # by connection

    def barred(self, workers: Column) -> Bitmap:
        """The seats that each of these workers has had, of those that have a place left."""
        barred = None
        for connection in np.flatnonzero(workers & (self.used < self._all)).tolist():
            had = bitmaps.of_numbers(self._seats[self._connections == connection])
            barred = had if barred is None else barred & had
            if not barred:
                break
        return barred or 0

    def fill(self, seats: Bitmap, turns: Column, most_each: int) -> Iterator[tuple[int, int]]:
        """Some of these seats, each with the connection that has had the fewest. `turns` are free workers."""
        roster = self._roster
        rooms = np.minimum((self._all - self.used)[turns], roster.capacity[turns] - roster.busy_slots(turns))
        if roster.benching.needs_review:  # a probe is one task
            rooms = np.where(roster.benching.watched[turns], rooms.clip(max=1), rooms)
        columns = self.used[turns], np.arange(len(turns)), turns, rooms.clip(max=most_each)
        line = sorted(_Turn(*row) for row in np.column_stack(columns)[rooms > 0].tolist())
        again = bitmaps.contains(seats, self._seats)
        had = set(zip(self._seats[again].tolist(), self._connections[again].tolist(), strict=True))
        for seat in map(int, bitmaps.numbers(seats)):
            if not line:
                return
            passed = []
            while line and (seat, line[0].connection) in had:
                passed.append(heapq.heappop(line))
            if line:
                turn = heapq.heappop(line)
                yield seat, turn.connection
                if turn.room > 1:
                    passed.append(turn._replace(used=turn.used + 1, room=turn.room - 1))
            for turn in passed:
                heapq.heappush(line, turn)


def _connections_of(holds: Holds, roster: Roster) -> Column:
    """Where each one's worker is now, or 0. Most still have the connections of their leases."""
    workers, connections = holds.workers.view("u8"), connections_of(holds.leases)
    has_moved = roster.worker[connections] != workers
    movers, places = np.unique(workers[has_moved], return_inverse=True)
    found = [roster.connection_of.get(worker, 0) for worker in movers.tolist()]
    connections[has_moved] = np.array(found, "i8")[places]
    return connections
