"""Promise 3: whether the network between a shard's replicas is full, for rounds/leading/starting/lag.py.

A full network soon costs the shard its leader, and a new one has measured nothing. So every replica keeps
watch, by the kernel's round trips. Those do not grow when a peer's process is only slow or frozen.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Mapping

from tallyhouse.rounds.leading.starting.lag import ONSET_S, Quickest

USUAL_S = 30.0  # over which the quickest round trip is taken, since a way can get longer for good
DELAYED_ACK_S = 0.04  # that the kernel may add to any round trip
WEIGHT = 4.0  # of time in queues, as lag. A task, its result and two entries each wait in them.
UNFIT_AFTER_S = 0.3  # of lag, after which a replica leaves the lead to one whose network is not full,
MEMORY_S = 30.0  # for this long, so that the lead does not go round and round when all are


class Crowding:
    def __init__(self) -> None:
        self._quickest: dict[str, Quickest] = defaultdict(lambda: Quickest(USUAL_S))  # by node
        self._calm_at = self._unfit_until = -math.inf

    def is_unfit(self, lag_s: float, now: float) -> bool:
        """Call it with each reading of `lag_s`."""
        if lag_s <= ONSET_S:
            self._calm_at = now
        elif now > self._calm_at + UNFIT_AFTER_S:
            self._unfit_until = now + MEMORY_S
        return now < self._unfit_until

    def lag_s(self, round_trips: Mapping[str, float], now: float) -> float:
        """On the way to a majority. `round_trips` are by node, for those of the peers that are linked."""
        queued = [took_s - self._quickest[node].add(took_s, now) for node, took_s in round_trips.items()]
        if not queued:
            return 0.0
        return WEIGHT * max(0.0, statistics.median_low(queued) - DELAYED_ACK_S)
