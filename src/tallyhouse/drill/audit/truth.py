"""What really happened to each worker, and so what the cluster may say of it.

The drill cannot see what a failure detector made of a muted worker, so it gives bounds and not labels:

- A worker is *gone* while it is unborn, dead, frozen or cut off.
- It is *away* while it has no session, or one whose gateway or relay is under a fault. That is the
  coordinator's trouble, and no evidence about the worker.
- It is *steady*, and must be in the live count, while it runs unmuted and is not away, or is only moving.
- It is *well* while it runs unmuted, and has for long enough that no suspicion of it may remain.
- It is *due*, and its seats must be in the base, until it has been unwell or away for longer than promise 4's
  patience. Moving and reconnecting excuse nothing by themselves. One that hangs up is due for 3 s at most,
  and one that drains, or that its relay sees end, for no time.

Starving a node is not a fault here, so it makes no worker away.
"""

from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill import records
from tallyhouse.drill.audit.joins import Mask
from tallyhouse.drill.audit.spans import EDGE_S, Spans, Times, overlap, spells_of
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.records import Fault, FleetLog, Interval, Logs, Rows, Troubles
from tallyhouse.drill.scenario import JobKind

STALE_S = 2.0  # what promise 6 allows
LONGEST_GRACE_S = 3.0  # of patience, for a worker whose own connection closed, and the least after an outage
LAST_FRAME_S = 0.35  # by which a worker's last frame may come before its ailment
HANG_UP_S = 0.05  # between a death and the end of its session
SLACK_S = 0.005  # for float32 times, and for a clock read just before or after the deed
MOVE_S = 0.3  # between two sessions. It is about a heartbeat's gap, so the cluster never stopped hearing it.
RETURN_S = 1.0  # for the seats of a worker that outstayed its grace to be owed again
SPELL_NAMES = {
    records.SESSION: "on node {node}",
    records.RELAYED: "on node {node} through relay {relay}",
    records.GONE: "gone",
    records.DOUBT: "muted, draining or stalled",
}


def patience_s(kind: JobKind) -> float:
    """The default, as promise 4 states it. The audit takes no figure from the code that it checks.

    A drill submits every input, so only `late="carry"` lets late work join a later round.
    """
    deadline_s = kind.deadline_s
    patience = min(60, max(deadline_s / 10, min(deadline_s - 2, max(3, deadline_s / 4))))
    return patience if kind.every_s and kind.late == "carry" else max(LONGEST_GRACE_S, patience)


def touches(intervals: Iterable[Interval], start: Any, end: Any) -> Mask:
    """Whether the time from each start to its end touches one of the intervals."""
    touched = np.zeros(np.shape(start), bool)
    for since, until in intervals:
        touched |= (start <= until) & (end >= since)
    return touched


def _common_to(lists: list[list[records.Interval]]) -> list[records.Interval]:
    """The times that are in an interval of each list."""
    common = lists[0] if lists else []
    for others in lists[1:]:
        common = [(max(a, c), min(b, d)) for a, b in common for c, d in others if max(a, c) < min(b, d)]
    return common


class Truth:
    def __init__(self, plan: Plan, logs: Logs, troubles: Troubles) -> None:
        self.plan = plan
        self.troubles = troubles
        self.slack_s = SLACK_S + 2 * logs.clock_error_s
        self.ids = np.zeros(len(plan.workers), np.uint64)
        known = np.frombuffer(b"".join(log.identities for log in logs.fleets), records.IDENTITY)
        self.ids[known["worker"]] = known["id"]
        self._stalls = _common_to([log.stalls for log in logs.fleets])
        self.relays_down = [down for log in logs.relays for down in log.down]
        spells = np.frombuffer(b"".join(log.spells for log in logs.fleets), records.SPELL)
        in_session = np.isin(spells["kind"], (records.SESSION, records.RELAYED))
        sessions, ailments = spells[in_session], spells[~in_session]
        self._spells, self._nodes = spells, _nodes_of(logs.fleets)
        hit = self._hit(sessions, self._nodes[in_session])

        self._always = spells_of(np.arange(len(plan.workers)), -np.inf, np.inf)
        self._away = Spans(self._always, Spans(sessions, hit).spells).spells
        away_since = self._away["worker"], self._away["start"], self._away["start"]
        moving = (self._away["end"] - self._away["start"] < MOVE_S) & ~Spans(hit).cover(*away_since)
        self.steady = Spans(np.concatenate([sessions, self._away[moving]]), ailments, hit)
        self.gone = Spans(spells[spells["kind"] == records.GONE])

        # A worker that was rightly suspected may stay so for as long as promise 6 allows.
        self._suspect = ailments.copy()
        self._suspect["end"] += np.where(np.isfinite(ailments["start"]), STALE_S, 0)
        self.well = Spans(self._always, self._suspect)
        left_well = ~Spans(self._suspect).cover(*away_since)
        self.served = Spans(self._always, self._away[left_well], hit)  # or away by its own fault
        self._left_hit = Spans(spells_of(hit["worker"], hit["start"], hit["end"] + SLACK_S)).cover(
            *away_since
        )
        for_good = ailments[np.isinf(ailments["end"]) & np.isfinite(ailments["start"])]
        deaths, self._drains = (for_good[for_good["kind"] == kind] for kind in (records.GONE, records.DOUBT))
        hang_ups = self._away[(self._away["end"] >= EDGE_S) & ~self._left_hit]
        has_hung_up = Spans(hang_ups).cover(deaths["worker"], *[deaths["start"] + HANG_UP_S] * 2)
        self.hung_up, self.draining = Spans(deaths[has_hung_up]), Spans(self._drains)
        relayed = sessions[sessions["kind"] == records.RELAYED]
        self._seen_to_end = deaths[has_hung_up & np.isin(deaths["worker"], relayed["worker"])]
        self.due = {patience: self._due(patience) for patience in set(map(patience_s, plan.scenario.jobs))}

    def _hit(self, sessions: Rows, nodes: NDArray[np.str_]) -> Rows:
        """The parts of sessions whose gateway or relay was not healthy."""
        hit = [_hit_by(fault, sessions, nodes) for fault in self.troubles.faults]
        relayed = sessions[sessions["kind"] == records.RELAYED]
        machines = self.plan.workers["machine"][relayed["worker"]]
        order = np.argsort(machines)
        edges = np.searchsorted(machines[order], np.arange(self.plan.machines + 1))
        for machine, start, end in self.relays_down:
            hit.append(overlap(relayed[order[edges[machine] : edges[machine + 1]]], start, end))
        return np.concatenate([sessions[:0], *hit])

    def _due(self, patience: float) -> Spans:
        left, back = self._away["start"], self._away["end"]
        graced_until = left + np.where(self._left_hit, patience, min(patience, LONGEST_GRACE_S))
        for outage in self.troubles.outages:
            caught = (graced_until >= outage.start) & (left <= outage.end)
            if outage.brief:  # the grace is counted only while the cluster can hear
                graced_until[caught] += np.maximum(outage.lifted - np.maximum(left[caught], outage.start), 0)
            else:
                graced_until[caught] = np.maximum(graced_until[caught], outage.lifted + LONGEST_GRACE_S)
        excused = spells_of(self._away["worker"], graced_until, back + RETURN_S)
        unwell = Spans(self._suspect).spells
        unwell["start"] += max(0.0, patience - LAST_FRAME_S - self.slack_s)
        outstayed = excused[back + self.slack_s > graced_until]
        return Spans(self._always, unwell, outstayed, self._drains, self._seen_to_end)

    def audible_since(self, end: Times, seconds: float) -> Times:
        """The latest times from which some process of the fleet has run for so long."""
        start = end - seconds
        for began, ended in reversed(self._stalls):
            until = np.minimum(ended, end)
            start = start - np.maximum(until - began, 0) * (until > start)
        return start

    def last_away(self, workers: NDArray[np.uint32], before: float) -> Times:
        """When each worker last began to be away."""
        began = np.full(len(self.ids), -np.inf)
        away = self._away[self._away["start"] <= before]
        np.maximum.at(began, away["worker"], away["start"])
        return began[workers]

    def tell(self, worker: int, start: float, end: float) -> str:
        """Where a worker was between two times, and what ailed it."""
        its = np.flatnonzero(self._spells["worker"] == worker)
        story = [
            (since, until, SPELL_NAMES[kind].format(node=node, relay=self.plan.workers["machine"][worker]))
            for (_, kind, _, since, until), node in zip(
                self._spells[its].tolist(), self._nodes[its], strict=True
            )
        ]
        away = self._away[self._away["worker"] == worker].tolist()
        story += [(since, until, "away") for *_, since, until in away]
        return ", ".join(
            f"{what} from {since:.3f}" + f" to {until:.3f}" * (until < EDGE_S)
            for since, until, what in sorted(story)
            if since <= end and until >= start
        )

    def in_outage(self, start: Any, end: Any) -> Mask:
        """Whether each interval touches a time without a majority."""
        return touches(((outage.start, outage.end) for outage in self.troubles.outages), start, end)


def _nodes_of(logs: Sequence[FleetLog]) -> NDArray[np.str_]:
    """The node of each spell."""
    names = [np.array([*log.nodes, ""])[np.frombuffer(log.spells, records.SPELL)["node"]] for log in logs]
    return np.concatenate([np.zeros(0, str), *names])


def _hit_by(fault: Fault, sessions: Rows, nodes: NDArray[np.str_]) -> Rows:
    if fault.node is not None:
        sessions = sessions[nodes == fault.node]
    elif not fault.brief:
        sessions = sessions[sessions["end"] <= fault.end]
    return overlap(sessions, fault.start, fault.end)
