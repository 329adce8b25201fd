"""A round whose job has `seats_per_worker`, at a gateway.

A worker has so many **places** in such a round, or one if its release cannot tell the round's seats apart.
Each seat that it has had uses one, however that ended. It is never given the same seat twice, since a second
result would only get the outcome of the first.

The dispatcher first gives seats to workers that have had none, as in any round. What is left comes here.
"""

import heapq
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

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
    """As they stand when this is made. Masks of workers go up to the roster's top."""

    def __init__(self, holds: Holds, seats_each: int, roster: Roster) -> None:
        self._roster, self._all = roster, roster.places(seats_each)
        self._had: dict[int, Bitmap] = defaultdict(int)  # by connection
        for worker, seat in zip(holds.workers.view("u8").tolist(), holds.seats.tolist(), strict=True):
            if seat != NO_SEAT and (connection := roster.connection_of.get(worker)):
                self._had[connection] |= 1 << seat
        self.used = np.zeros(roster.top, int)  # likewise
        self.used[list(self._had)] = [seats.bit_count() for seats in self._had.values()]
        np.minimum(self.used, self._all, out=self.used)

    def barred(self, workers: Column) -> Bitmap:
        """The seats that each of these workers has had, of those that have a place left."""
        barred = None
        for connection in np.flatnonzero(workers & (self.used < self._all)).tolist():
            barred = self._had[connection] if barred is None else barred & self._had[connection]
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
        for seat in bitmaps.numbers(seats).tolist():
            if not line:
                return
            passed = []
            while line and self._had[line[0].connection] >> seat & 1:
                passed.append(heapq.heappop(line))
            if line:
                turn = heapq.heappop(line)
                yield seat, turn.connection
                if turn.room > 1:
                    passed.append(turn._replace(used=turn.used + 1, room=turn.room - 1))
            for turn in passed:
                heapq.heappush(line, turn)
