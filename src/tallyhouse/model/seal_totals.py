"""Running totals of one team's seals, from which the dashboard draws its figures.

Bucket `n` of a histogram holds the numbers up to `2 ** (n / STEPS)`, and so is 4.4% wider than the last.
"""

import math

from msgspec import Struct

from tallyhouse.model.seal import SealRecord

STEPS = 16
LEAST = 2.0**-14  # smaller numbers count as this, which bounds the buckets

Histogram = dict[int, int]


class SealTotals(Struct):
    short: int = 0
    partial: int = 0
    seconds: Histogram = {}  # from start to seal,
    shares: Histogram = {}  # and that as a share of the deadline

    def add(self, seal: SealRecord) -> None:
        self.short += seal.status == "short"
        self.partial += seal.status == "partial"
        add_to(self.seconds, seal.elapsed)
        add_to(self.shares, seal.elapsed / seal.deadline)


def add_to(histogram: Histogram, value: float) -> None:
    bucket = math.ceil(STEPS * math.log2(max(value, LEAST)))
    histogram[bucket] = histogram.get(bucket, 0) + 1
