"""When the cluster may hold a worker to be gone, by promise 4. It is worked out from the faults alone.

There are two grounds. One is evidence about the worker: it died, froze or was cut off. The other is a grace
that ran out while its gateway or relay was lost. Nothing else counts: not a slow or starved process, not a
new leader, and not a time without a majority, which only lengthens the grace.

A ground stands until the cluster has surely heard the worker again, since its last news may be old.
"""

import math
from functools import cache

from tests.sim.system import intervals

OUTAGE_GRACE_S = 3.0
MOST_GRACE_S = 3.0  # for the workers of a lost gateway, who get a tenth of the deadline
RECONNECT_S = 0.5  # a worker that is sent away, or whose connection breaks, is not given up sooner
NOTICED_S = 0.5  # a shorter freeze or cut of a majority cannot be told from an election
REPORT_S = 0.3  # from a worker's welcome until the leader has been told
SETTLE_S = 0.5  # in good order, after which the leader surely knows all about a worker


def grace_s(deadline_s):
    return min(MOST_GRACE_S, deadline_s / 10)


class Evidence:
    def __init__(self, seen):
        self._seen = seen
        self.outages, self._lost, self._gaps, self._audible = map(
            cache, (self._find_outages, self._find_lost, self._find_gaps, self._find_audible)
        )
        spans = [(t.start, t.end, seen.nodes_of(t)) for t in seen.trouble]
        self._unsteady = intervals.where(lambda hurt: seen.is_majority(set().union(*hurt)), spans)

    def may_be_gone(self, worker, plan, at):
        """Whether a seat that this worker has, in a round of this job, may be out of the base."""
        grounds = [(span.start, span.end) for span in self._seen.absences[worker]]
        for start, end, causes in self._gaps(worker):
            if start <= at and (ran_out := self._grace_ends(causes, plan)) < end:
                grounds.append((ran_out, end - REPORT_S))
        return any(since <= at and not self.heard_between(worker, until, at) for since, until in grounds)

    def heard_between(self, worker, start, end):
        return intervals.longest(intervals.within(self._audible(worker), start, end)) >= SETTLE_S - 1e-9

    def surely_heard(self, worker, at):
        return self.heard_between(worker, at - SETTLE_S, at)

    def _grace_ends(self, causes, plan):
        tenth_s = grace_s(plan.spec.deadline)
        graces_s = {"loss": tenth_s, "move": max(tenth_s, RECONNECT_S), "reset": min(tenth_s, RECONNECT_S)}
        fast = 1 - self._seen.drift  # the cluster counts on its own clocks
        ends = min(start + fast * graces_s[cause] for start, cause in causes)
        for began, ended in self.outages(plan.shard):
            if began <= ends:
                ends = max(ends, ended + fast * OUTAGE_GRACE_S)
        return ends

    def _find_outages(self, shard):
        """When the shard surely had no majority, or most nodes surely had no gateway."""
        seen, found = self._seen, []
        cuts = [(t.start, t.undone_at, t.cut) for t in seen.trouble if t.cut]
        for part in ("replica", shard), ("gateway", 0):
            halts = [halt for halt in seen.halts if halt.part == part]
            if part[0] == "gateway":
                halts = [halt for halt in halts if self._halted_with_its_sibling(halt)]
            killed = [(halt.start, halt.end, halt.node) for halt in halts if halt.killed]
            found += intervals.where(lambda down: seen.is_majority(set(down)), killed)
            spans = [(halt.start, halt.end, halt.node) for halt in halts] + cuts * (part[0] == "replica")
            long = intervals.where(self._has_no_majority, spans)
            found += [(start, end) for start, end in long if end - start >= NOTICED_S]
        return intervals.union(found)

    def _halted_with_its_sibling(self, halt):
        siblings = [h for h in self._seen.halts if (h.node, h.part) == (halt.node, ("gateway", 1))]
        return not siblings or any((h.start, h.end) == (halt.start, halt.end) for h in siblings)

    def _has_no_majority(self, faults):
        down = {fault for fault in faults if isinstance(fault, str)}
        cuts = [fault for fault in faults if not isinstance(fault, str)]
        return not any(self._reaches_majority(node, down, cuts) for node in set(self._seen.nodes) - down)

    def _reaches_majority(self, node, down, cuts):
        severed = {other for cut in cuts for pair in cut if node in pair for other in pair} - {node}
        return self._seen.is_majority(set(self._seen.nodes) - down - severed)

    def _find_lost(self, node):
        """When this node's gateways may have been lost. One that can talk with a majority is not."""
        seen = self._seen

        def is_lost(troubles):
            if any(t.harm == "loss" and node in seen.nodes_of(t) for t in troubles):
                return True
            cuts = [t.cut for t in troubles if any(node in pair for pair in t.cut)]
            down = {one for t in troubles if t.harm != "cut" for one in seen.nodes_of(t)}
            down |= {one for t in troubles if t.cut and t.cut not in cuts for one in seen.nodes_of(t)}
            return bool(cuts) and not self._reaches_majority(node, down, cuts)

        return intervals.where(is_lost, [(t.start, t.end, t) for t in seen.trouble])

    def _without_gateway(self, worker):
        """(start, end, cause) of each time in which it was out of the cluster's reach."""
        visits = self._seen.visits[worker]
        for visit, after in zip(visits, [*visits[1:], None], strict=False):
            stranded = [(t.start, t.end) for t in self._relay_trouble(visit) if t.harm == "loss"]
            for start, end in intervals.within(self._lost(visit.node) + stranded, visit.start, visit.end):
                yield start, end, "loss"
            if visit.end < math.inf:
                yield visit.end, after.start if after else math.inf, visit.ended_by

    def _relay_trouble(self, visit):
        return [trouble for trouble in self._seen.relay_trouble if trouble.node == visit.relay]

    def _find_gaps(self, worker):
        """Those times, joined where the leader had no time to hear of the worker in between."""
        pieces = list(self._without_gateway(worker))
        gaps = intervals.union((start, end + REPORT_S) for start, end, _ in pieces)
        return [(a, b, [(start, cause) for start, _, cause in pieces if a <= start < b]) for a, b in gaps]

    def _find_audible(self, worker):
        """When a well worker was on a well gateway, with no link of it cut, and a majority was well."""
        seen, found = self._seen, []
        away = [(span.start, span.end) for span in seen.absences[worker]] + self._unsteady
        for visit in seen.visits[worker]:
            hurt = [
                (t.start, t.end)
                for t in seen.trouble
                if t.harm == "lag"
                or (t.harm != "replica" and visit.node in seen.nodes_of(t))
                or any(visit.node in pair for pair in t.cut)
            ]
            hurt += [(t.start, t.end) for t in self._relay_trouble(visit)]
            found += intervals.gaps(away + hurt, visit.start, visit.end)
        return found
