"""Set arithmetic on ranges of sequence numbers."""

from collections.abc import Iterable

from tallyhouse.wire.history import Spans


def union(*sets: Iterable[tuple[int, int]]) -> Spans:
    merged: list[tuple[int, int]] = []
    for start, stop in sorted(span for spans in sets for span in spans if span[0] < span[1]):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(stop, merged[-1][1]))
        else:
            merged.append((start, stop))
    return tuple(merged)


def without(spans: Spans, removed: Spans) -> Spans:
    kept = []
    for start, stop in spans:
        for cut_start, cut_stop in removed:
            if cut_start < stop and start < cut_stop:
                kept.append((start, cut_start))
                start = cut_stop
        kept.append((start, stop))
    return union(kept)


def common(first: Spans, second: Spans) -> Spans:
    return without(first, without(first, second))


def gaps(held: Spans, head: int, after: int = 0) -> Spans:
    """The numbers above `after` and up to `head` that are not held."""
    return without(((after + 1, head + 1),), held)
