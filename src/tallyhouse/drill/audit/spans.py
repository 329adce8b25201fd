"""Sets of moments, one set for each worker, worked on all at once."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from tallyhouse.drill import records
from tallyhouse.drill.audit.joins import Mask
from tallyhouse.drill.records import Rows

Times = NDArray[np.float64]
LANE_S = 2.0**19  # each worker has a lane this long on one number line
EDGE_S = LANE_S / 2 - 1  # stands for infinity


def spells_of(workers: NDArray[np.integer[Any]], start: ArrayLike, end: ArrayLike) -> Rows:
    spells = np.zeros(len(workers), records.SPELL)
    spells["worker"], spells["start"], spells["end"] = workers, start, end
    return spells


def overlap(spells: Rows, start: ArrayLike, end: ArrayLike) -> Rows:
    """The part of each spell that lies between the two times. Those with no such part are left out."""
    parts = spells_of(spells["worker"], np.maximum(spells["start"], start), np.minimum(spells["end"], end))
    real: Rows = parts[parts["end"] > parts["start"]]
    return real


def _place(worker: Any, time: Any) -> Times:
    placed: Times = np.asarray(worker) * LANE_S + np.clip(np.asarray(time, np.float64), -EDGE_S, EDGE_S)
    return placed


class Spans:
    """For each worker, the times that some `inside` spell covers and no `outside` spell does."""

    def __init__(self, inside: Rows, *outside: Rows) -> None:
        spells = np.concatenate([inside, *outside])
        weights = np.where(np.arange(len(spells)) < len(inside), 1, -len(spells))
        real = spells["end"] > spells["start"]
        spells, weights = spells[real], weights[real]
        edges = np.concatenate([_place(spells["worker"], spells[side]) for side in ("start", "end")])
        order = np.argsort(edges, kind="stable")
        covered = np.cumsum(np.concatenate([weights, -weights])[order]) > 0
        turns = edges[order][np.diff(covered, prepend=False)]
        starts, ends = turns[0::2], turns[1::2]
        self._starts, self._ends = starts[ends > starts], ends[ends > starts]
        workers = np.round(self._starts / LANE_S).astype(np.intp)
        self.spells = spells_of(workers, self._starts - workers * LANE_S, self._ends - workers * LANE_S)

    def cover(self, worker: NDArray[np.integer[Any]], start: Times, end: Times) -> Mask:
        """Whether one span holds each worker's whole interval."""
        after = np.searchsorted(self._starts, _place(worker, start), "right")
        covered: Mask = np.append(-np.inf, self._ends)[after] >= _place(worker, end)
        return covered

    def count(self, start: Times, end: Times, reach_s: float, among: Mask | None = None) -> NDArray[np.intp]:
        """At least how many workers are covered all the way from each `start - reach_s` to its `end`."""
        counted = self._ends - self._starts > reach_s
        if among is not None:
            counted &= among[self.spells["worker"]]
        begun = np.searchsorted(np.sort(self.spells["start"][counted]), start - reach_s, "right")
        over = np.searchsorted(np.sort(self.spells["end"][counted]), end)
        covered: NDArray[np.intp] = np.maximum(begun - over, 0)
        return covered
