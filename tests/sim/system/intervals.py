"""Sets of times, as sorted lists of (start, end) that do not touch."""

import math
from itertools import pairwise


def union(intervals):
    merged = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(end, merged[-1][1])
        elif start < end:
            merged.append((start, end))
    return merged


def gaps(intervals, start=0.0, end=math.inf):
    """The times from `start` to `end` that are in none of the intervals."""
    edges = [(-math.inf, -math.inf), *union(intervals), (math.inf, math.inf)]
    return within([(before[1], after[0]) for before, after in pairwise(edges)], start, end)


def within(intervals, start, end):
    return [(max(a, start), min(b, end)) for a, b in intervals if max(a, start) < min(b, end)]


def longest(intervals):
    return max((end - start for start, end in intervals), default=0.0)


def where(holds, spans):
    """When `holds` is true of the things that are in force. Each span is (start, end, thing)."""
    edges = sorted({edge for start, end, _ in spans for edge in (start, end)})
    return union(
        (before, after)
        for before, after in pairwise(edges)
        if holds([thing for start, end, thing in spans if start <= before < end])
    )
