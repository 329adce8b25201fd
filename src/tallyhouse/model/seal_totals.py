"""Running totals of one team's seals, from which the dashboard draws its figures.

Bucket `n` of a histogram holds the numbers up to `2 ** (n / STEPS)`, and so is 4.4% wider than the last.
"""

import math
from itertools import groupby
from operator import attrgetter

from msgspec import Struct

from tallyhouse.model.seal import SealRecord

STEPS = 16
LEAST = 2.0**-14  # smaller numbers count as this, which bounds the buckets
COUNTERS = (
    *("seals_complete", "seals_partial", "seals_short", "results_fresh", "results_late"),
    *("seal_seconds", "skipped_starts", "overdue_seals"),
)  # of a replica's, those that tell of rounds

Histogram = dict[int, int]


class SealTotals(Struct):
    short: int = 0
    partial: int = 0
    seconds: Histogram = {}  # from start to seal,
    shares: Histogram = {}  # and that as a share of the deadline
    counters: dict[str, float] = {}  # its part of those in COUNTERS

    def add(self, *seals: SealRecord) -> None:
        for (status, elapsed, deadline), alike in groupby(seals, attrgetter("status", "elapsed", "deadline")):
            count = len(list(alike))
            self.short += count * (status == "short")
            self.partial += count * (status == "partial")
            self.add_time(elapsed, deadline, count)

    def add_time(self, elapsed: float, deadline: float, count: int) -> None:
        add_to(self.seconds, elapsed, count)
        add_to(self.shares, elapsed / deadline, count)


def add_to(histogram: Histogram, value: float, count: int = 1) -> None:
    bucket = math.ceil(STEPS * math.log2(max(value, LEAST)))
    histogram[bucket] = histogram.get(bucket, 0) + count
