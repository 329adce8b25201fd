"""Counts of positive numbers, in buckets that are each 4.4% wider than the last.

Bucket `n` holds those up to `2 ** (n / STEPS)`. web/static/trend.js reads them.
"""

import math

STEPS = 16
LEAST = 2.0**-14  # smaller numbers count as this, which bounds the buckets

Histogram = dict[int, int]


def add_to(histogram: Histogram, value: float) -> None:
    bucket = math.ceil(STEPS * math.log2(max(value, LEAST)))
    histogram[bucket] = histogram.get(bucket, 0) + 1
