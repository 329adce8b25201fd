"""Bucket `n` holds the numbers up to `2 ** (n / STEPS)`, and so is 4.4% wider than the last."""

import math

from msgspec import Struct

STEPS = 16
LEAST = 2.0**-14  # smaller numbers count as this, which bounds the buckets

Histogram = dict[int, int]


class Durations(Struct):
    buckets: Histogram = {}
    total_s: float = 0.0

    def add(self, seconds: float, count: int = 1) -> None:
        add_to(self.buckets, seconds, count)
        self.total_s += seconds * count


def add_to(histogram: Histogram, value: float, count: int = 1) -> None:
    bucket = math.ceil(STEPS * math.log2(max(value, LEAST)))
    histogram[bucket] = histogram.get(bucket, 0) + count
