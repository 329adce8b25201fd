"""The order in which workers take their turns. No pattern of traffic ties a job or an input to some of them.

Each has a **place** on a ring, and each need a cursor that goes round it. Any stretch has its share of each
zone. At random moments a need's workers get new places. Those that have had their turn in this lap stay
behind the cursor and the others ahead of it, so each still has one turn a lap.
"""

import math

import numpy as np

from tallyhouse.gateway.seating import _dealing
from tallyhouse.model.job import Need
from tallyhouse.wire.columns import Column, true_at

SHUFFLES = 4.0  # in a lap, on average,
SHUFFLED_WORKERS = 128  # and fewer in proportion for more workers than this
_GOLDEN = (math.sqrt(5) - 1) / 2


class Ring:
    def __init__(self, zones: Column) -> None:
        """`zones` is the roster's column."""
        self._zones, self._place = zones, np.zeros(len(zones))
        self._zone_places: dict[int, float] = {}  # where each last had a worker join
        self._order = np.zeros(0, "u2")  # connections, in order of place,
        self._places: Column | None = None  # and their places, unless some have changed
        self._cursors: dict[Need, float] = {}
        self._rng = np.random.RandomState(0)  # no traffic can follow it

    def join(self, connections: Column, zone: int) -> None:
        """Golden-ratio steps spread each zone evenly."""
        last = self._zone_places.get(zone, (zone + 1) / math.e % 1 if zone else 0.0)
        places = (last + _GOLDEN * np.arange(1, len(connections) + 1)) % 1
        self._place[connections], self._zone_places[zone], self._places = places, float(places[-1]), None

    def forget(self, need: Need) -> None:
        self._cursors.pop(need, None)

    def turns(self, need: Need, available: Column, matches: Column) -> Column:
        """Those in both masks, starting with the one whose turn it is."""
        if self._places is None:  # this kind of sort is quick when few are out of place
            ring = np.concatenate((self._order, np.arange(len(self._order), len(matches), dtype="u2")))
            places = self._place.take(ring)
            order = places.argsort(kind="stable")
            self._order, self._places = ring.take(order), places.take(order)
        first = self._places.searchsorted(self._cursors.get(need, 0.0), "right")
        turns, count = _dealing.find_turns(self._order, int(first), available, matches)
        return np.frombuffer(turns, "i8", count)

    def pass_turn(self, need: Need, last: int, matches: Column, live: Column) -> None:
        before, cursor = self._cursors.get(need, 0.0), float(self._place[last])
        self._cursors[need], chance = cursor, SHUFFLES * ((cursor - before) % 1 or 1.0)
        if (drawn := self._rng.random_sample()) < chance:
            members = matches & live
            if drawn * np.count_nonzero(members) < chance * SHUFFLED_WORKERS:
                self._shuffle(need, true_at(members))

    def _shuffle(self, need: Need, members: Column) -> None:
        if len(members) < 2:
            return
        members = self._rng.permutation(members)
        is_behind = self._place[members] <= self._cursors[need]
        cursor = self._cursors[need] = int(np.count_nonzero(is_behind)) / len(members)
        for side, start, end in (members[is_behind], 0.0, cursor), (members[~is_behind], cursor, 1.0):
            zones = self._zones[side]
            for zone in np.unique(zones):
                alike = side[zones == zone]
                steps = np.arange(len(alike)) + self._rng.uniform(0.001, 0.999)
                self._place[alike] = start + steps * ((end - start) / len(alike))
        self._places = None
