"""What really happened to each worker: when it was surely live, and when it was surely gone."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill import records
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.records import Fault, FleetLog, Rows, Troubles

Times = NDArray[np.float64]
LANE_S = 2.0**19  # each worker has a lane this long on one number line, so that all are handled at once
EDGE_S = LANE_S / 2 - 1
STALE_S = 2.0  # what promise 6 allows
SLACK_S = 0.005  # for float32 times, and for a clock read just before or after the deed


def _place(worker: Any, time: Any) -> Times:
    placed: Times = np.asarray(worker) * LANE_S + np.clip(np.asarray(time, np.float64), -EDGE_S, EDGE_S)
    return placed


class Spans:
    """For each worker, the times that some `inside` spell covers and no `outside` spell does."""

    def __init__(self, inside: Rows, outside: Rows) -> None:
        spells = np.concatenate([inside, outside])
        weights = np.where(np.arange(len(spells)) < len(inside), 1, -len(spells))
        real = spells["end"] > spells["start"]
        spells, weights = spells[real], weights[real]
        edges = np.concatenate([_place(spells["worker"], spells[side]) for side in ("start", "end")])
        order = np.argsort(edges, kind="stable")
        covered = np.cumsum(np.concatenate([weights, -weights])[order]) > 0
        turns = edges[order][np.diff(covered, prepend=False)]
        self._starts, self._ends = turns[0::2], turns[1::2]

    def cover(self, worker: NDArray[np.integer[Any]], start: Times, end: Times) -> NDArray[np.bool_]:
        """Whether one span holds each worker's whole interval."""
        after = np.searchsorted(self._starts, _place(worker, start), "right")
        covered: NDArray[np.bool_] = np.append(-np.inf, self._ends)[after] >= _place(worker, end)
        return covered

    def count(self, start: Times, end: Times, reach_s: float) -> NDArray[np.intp]:
        """At least how many workers are covered all the way from each `start - reach_s` to its `end`."""
        long = self._ends - self._starts > reach_s
        lanes = np.round(self._starts[long] / LANE_S) * LANE_S
        begun = np.searchsorted(np.sort(self._starts[long] - lanes), start - reach_s, "right")
        over = np.searchsorted(np.sort(self._ends[long] - lanes), end)
        covered: NDArray[np.intp] = np.maximum(begun - over, 0)
        return covered


class Truth:
    def __init__(self, plan: Plan, logs: Sequence[FleetLog], troubles: Troubles) -> None:
        self.plan = plan
        self.troubles = troubles
        self.slack_s = SLACK_S + 2 * max((log.clock_error_s for log in logs), default=0)
        self.ids = np.zeros(len(plan.workers), np.uint64)
        known = np.frombuffer(b"".join(log.identities for log in logs), records.IDENTITY)
        self.ids[known["worker"]] = known["id"]
        spells = np.frombuffer(b"".join(log.spells for log in logs), records.SPELL)
        nodes = np.concatenate([_nodes_of(log) for log in logs] or [np.zeros(0, str)])
        in_session = spells["kind"] == records.SESSION
        sessions = spells[in_session]
        hit = [_hit_by(fault, sessions, nodes[in_session]) for fault in troubles.faults]
        self.steady = Spans(sessions, np.concatenate([spells[~in_session], *hit]))
        self.gone = Spans(spells[spells["kind"] == records.GONE], spells[:0])

    def in_outage(self, start: Any, end: Any) -> NDArray[np.bool_]:
        """Whether each interval touches a time without a majority."""
        touched = np.zeros(np.shape(start), bool)
        for lost, regained in self.troubles.outages:
            touched |= (start <= regained) & (end >= lost)
        return touched


def _nodes_of(log: FleetLog) -> NDArray[np.str_]:
    names: NDArray[np.str_] = np.array([*log.nodes, ""])[np.frombuffer(log.spells, records.SPELL)["node"]]
    return names


def _hit_by(fault: Fault, sessions: Rows, nodes: NDArray[np.str_]) -> Rows:
    """The parts of sessions whose gateway was not healthy."""
    if fault.node is not None:
        hit: Rows = sessions[nodes == fault.node]
    elif fault.brief:
        hit = sessions.copy()
    else:
        hit = sessions[sessions["end"] <= fault.end]
    hit["start"] = np.maximum(hit["start"], fault.start)
    hit["end"] = np.minimum(hit["end"], fault.end)
    return hit
