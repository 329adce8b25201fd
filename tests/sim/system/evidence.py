"""When the cluster may hold a worker to be gone, by promise 4. It is worked out from the faults alone.

There are two grounds. One is evidence about the worker: it died, froze or was cut off. The other is a grace
that ran out before the worker was back. Nothing else counts: not a slow or starved process, not a new leader,
and not the time that the cluster takes to greet a worker. A grace stands still while the cluster is deaf.

A ground stands until the cluster has surely heard the worker again, since its last news may be old.
"""

import math
from functools import cache
from typing import NamedTuple

from tests.sim.system import intervals

MOST_GRACE_S = 3.0  # which is also the grace after an outage
RECONNECT_S = 0.5  # what a worker takes to move, or to replace a broken connection
NOTICED_S = 0.5  # a shorter freeze or cut of a majority cannot be told from an election
HELLO_S = 0.05  # a worker whose hello arrives any nearer to the end of its grace may be too late
REPORT_S = 0.3  # from a worker's welcome until the leader has been told
SETTLE_S = 0.5  # in good order, after which the leader surely knows all about a worker


def grace_s(deadline_s):
    """For a worker whose node, gateway or relay was lost, froze, stopped or sent it away."""
    return min(MOST_GRACE_S, max(deadline_s - 2, deadline_s / 10))


class Gap(NamedTuple):
    """A time in which a worker was out of the cluster's reach."""

    start: float
    back_at: float
    known_at: float  # the leader has been told of its return
    causes: list  # (time, "loss" or "move" or "reset")


class Evidence:
    def __init__(self, seen):
        self._seen = seen
        self.outages, self._deaf, self._lost, self.gaps, self.audible = map(
            cache, (self._find_outages, self._find_deaf, self._find_lost, self._find_gaps, self._find_audible)
        )
        spans = [(t.start, t.end, seen.nodes_of(t)) for t in seen.trouble]
        self.unsteady = intervals.where(lambda hurt: seen.is_majority(set().union(*hurt)), spans)

    def ground_against(self, worker, plan, at):
        """Why a seat that this worker has, in a round of this job, may be out of the base. Or else ""."""
        grounds = [
            (span.start, span.end, "died, froze or was cut off") for span in self._seen.absences[worker]
        ]
        for gap in self.gaps(worker):
            if gap.start <= at and (ran_out := self.grace_ends(gap, plan)) < gap.back_at:
                grounds.append((ran_out, gap.known_at - REPORT_S, "ran out of grace"))
        for since, until, ground in grounds:
            if since <= at and not self.heard_between(worker, until, at):
                return f"{ground} at {since:.3f}"
        return ""

    def heard_between(self, worker, start, end):
        return intervals.longest(intervals.within(self.audible(worker), start, end)) >= SETTLE_S - 1e-9

    def surely_heard(self, worker, at):
        return self.heard_between(worker, at - SETTLE_S, at)

    def grace_ends(self, gap, plan):
        """The promise names no grace for a connection that merely broke, so that gets the least."""
        deadline_s = plan.spec.deadline
        graces_s = dict.fromkeys(("loss", "move"), grace_s(deadline_s))
        graces_s["reset"] = min(deadline_s / 10, RECONNECT_S)
        ends = min(self._after_hearing(plan.shard, start, graces_s[cause]) for start, cause in gap.causes)
        for began, ended in self.outages(plan.shard):
            if began <= ends and gap.start <= ended:
                ends = max(ends, self._after_hearing(plan.shard, ended, MOST_GRACE_S))
        return ends

    def _after_hearing(self, shard, start, seconds):
        """When the cluster may have been able to hear for so many seconds, by its own clocks."""
        left_s = seconds * (1 - self._seen.drift)
        for began, ended in intervals.gaps(self._deaf(shard), start):
            if left_s <= ended - began:
                return began + left_s
            left_s -= ended - began
        return math.inf

    def _find_deaf(self, shard):
        """When the shard surely had no majority, or no node had a gateway."""
        halts = [(halt.start, halt.end, halt.node) for halt in self._gateway_halts()]
        unattended = intervals.where(lambda down: set(down) == set(self._seen.nodes), halts)
        return intervals.union(self._leaderless(shard) + _noticeable(unattended))

    def _leaderless(self, shard):
        halts = [halt for halt in self._seen.halts if halt.part == ("replica", shard)]
        cuts = [(t.start, t.undone_at, t.cut) for t in self._seen.trouble if t.cut]
        spans = [(halt.start, halt.end, halt.node) for halt in halts] + cuts
        return self._most_killed(halts) + _noticeable(intervals.where(self._has_no_majority, spans))

    def _find_outages(self, shard):
        """Most nodes restarted, or were away for long enough that workers left them."""
        halts = self._gateway_halts()
        unattended = intervals.where(self._has_no_majority, [(h.start, h.end, h.node) for h in halts])
        away = intervals.union(self._leaderless(shard) + unattended)
        return intervals.union(self._most_killed(halts) + [span for span in away if self._most_left(*span)])

    def _most_killed(self, halts):
        killed = [(halt.start, halt.end, halt.node) for halt in halts if halt.killed]
        return intervals.where(lambda down: self._seen.is_majority(set(down)), killed)

    def _most_left(self, start, end):
        visits = [v for visits in self._seen.visits.values() for v in visits if v.start <= start < v.end]
        left = [v for v in visits if start + NOTICED_S <= v.end <= end and v.ended_by != "reset"]
        return 2 * len(left) > len(visits)

    def _gateway_halts(self):
        """Times in which none of a node's gateways ran."""
        return [h for h in self._seen.halts if h.part == ("gateway", 0) and self._halted_with_its_sibling(h)]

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
        visits = self._seen.visits[worker]
        for visit, after in zip(visits, [*visits[1:], None], strict=False):
            stranded = [(t.start, t.end) for t in self._relay_trouble(visit) if t.harm == "loss"]
            for start, end in intervals.within(self._lost(visit.node) + stranded, visit.knocked, visit.end):
                if end < visit.end:
                    yield Gap(start, end + REPORT_S, end + REPORT_S, [(start, "loss")])
                else:
                    yield Gap(start, end, end + REPORT_S, [(start, "loss")])
            if after:
                back_at = after.knocked + (REPORT_S if after.relay else HELLO_S)
                yield Gap(visit.end, back_at, after.start + REPORT_S, [(visit.end, visit.ended_by)])
            elif visit.end < math.inf:
                yield Gap(visit.end, math.inf, math.inf, [(visit.end, visit.ended_by)])

    def _relay_trouble(self, visit):
        return [trouble for trouble in self._seen.relay_trouble if trouble.node == visit.relay]

    def _find_gaps(self, worker):
        """Those times, joined where the leader had no time to hear of the worker in between."""
        pieces, gaps = list(self._without_gateway(worker)), []
        for start, known_at in intervals.union((piece.start, piece.known_at) for piece in pieces):
            joined = [piece for piece in pieces if start <= piece.start < known_at]
            causes = [cause for piece in joined for cause in piece.causes]
            gaps.append(Gap(start, max(piece.back_at for piece in joined), known_at, causes))
        return gaps

    def _find_audible(self, worker):
        """When a well worker was on a well gateway, with no link of it cut, and a majority was well."""
        seen, found = self._seen, []
        away = [(span.start, span.end) for span in seen.absences[worker]] + self.unsteady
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


def _noticeable(spans):
    return [(start, end) for start, end in spans if end - start >= NOTICED_S]
