"""Distances between nodes, and disks that are slow for good."""

from itertools import combinations
from random import Random
from typing import NamedTuple

TRIPS_S = 0.02, 0.05, 0.08, 0.11, 0.15
SYNCS_S = 0.02, 0.05, 0.1, 0.165, 0.22, 0.35, 0.5


def draw_trips(random, names, choices_s):
    """By pair of nodes. Either all are equally far, or some share a site."""
    trip_s, is_even = random.choice(choices_s), random.random() < 0.7
    sites = {name: name if is_even else random.randrange(3) for name in names}
    return {
        frozenset((one, other)): trip_s for one, other in combinations(names, 2) if sites[one] != sites[other]
    }


class Hardware(NamedTuple):
    """Of a simulated Raft group. A time of 0 leaves the usual one, of about a millisecond."""

    trip_s: float = 0.0
    sync_s: float = 0.0
    sync_spread: float = 0.5
    seed: int = 0

    @classmethod
    def draw(cls, seed):
        random = Random(f"{seed} hardware")
        trip_s, sync_s = random.choice(TRIPS_S), random.choice(SYNCS_S)
        trip_s, sync_s = random.choice([(trip_s, 0.0), (0.0, sync_s), (trip_s, sync_s)])
        return cls(trip_s, sync_s, random.choice([0.02, 0.1, 0.3]), seed)

    @property
    def commit_s(self):
        return self.trip_s + self.sync_s

    def fit(self, group):
        group.network.trips_s = draw_trips(Random(self.seed), list(group.replicas), [self.trip_s])
        for replica in group.replicas.values():
            replica.sync_s, replica.sync_spread = self.sync_s or replica.sync_s, self.sync_spread
