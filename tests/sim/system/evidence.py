"""When the cluster may hold a worker to be gone, by promise 4. It is worked out from the faults alone.

There are two grounds. One is that the worker drained, or its relay saw it end. The other is that the round's
patience ran out before the worker was back. Nothing else counts: not a slow or starved process, not a new
leader, and not the time that the cluster takes to greet a worker. Patience stands still while the cluster is
deaf.

A ground stands until the cluster has surely heard the worker again, since its last news may be old.
"""

import math
from bisect import bisect
from collections import defaultdict
from functools import cache, cached_property
from itertools import pairwise
from typing import NamedTuple

from tests.sim.system import intervals

WAY_BACK_S = (
    3.0  # for any live worker. It is the most for a closed connection, and the least after an outage.
)
STRANDED_S = (
    WAY_BACK_S  # the least patience for a worker whose gateway was lost, or whose relay's link closed
)
ELECTION_S = 1.0
RECONNECT_S = 0.5  # what a worker takes to move, or to replace a broken connection
NOTICED_S = 0.5  # a shorter freeze or cut of a majority cannot be told from an election
BLACKOUT_S = 0.7  # to hear no worker for longer than this is just what the death of all would look like
QUIET_S = 0.28  # a worker that is heard more often than this has missed no heartbeat
HELLO_S = 0.05  # a worker whose hello arrives any nearer to the end of its patience may be too late
REPORT_S = 0.3  # from a worker's welcome until the leader has been told
FOUND_SILENT_S = 0.6  # from a lone worker's last frame, which may be a beat before it is cut off
SETTLE_S = 0.5  # in good order, after which the leader surely knows all about a worker
LATE_S = 2.0  # between one worker's late frame and another's silence, that make a network look lossy
MOST_RETURNS = 2  # in time, to gateways that were lost at once, for which patience must start again


class Cause(NamedTuple):
    """One reason for which a worker was out of reach."""

    # "silent" or "closed" are its own, "stall" is its relay's silence, and "loss", "move" and "reset" are its
    # gateway's or relay's.
    kind: str
    at: float
    since: float  # when its patience began to run
    knocked: float = math.inf  # when it had reached the gateway that it lost, if with no relay

    @property
    def is_own(self):
        return self.kind in ("silent", "closed")


class Gap(NamedTuple):
    """A time in which a worker was out of the cluster's reach."""

    start: float
    back_at: float
    known_at: float  # the leader has been told of its return
    causes: list[Cause]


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
        return self._ground(worker, at, lambda gap: self.patience_ends(gap, plan.shard, plan.patience_s))

    def ground_against_spare(self, worker, plan, at):
        """Why a seat that has no worker need not wait for this one, as if it held a seat.

        But one that went before the job's leader had surely counted it gets only the time to come back.
        """

        def ends(gap):
            if plan.patience_s >= 1 and self.heard_between(worker, plan.created_at, gap.start):
                return self.patience_ends(gap, plan.shard, plan.patience_s)
            closings = [cause.at + RECONNECT_S for cause in gap.causes if cause.kind == "closed"]
            return min([self.patience_ends(gap, plan.shard, min(plan.patience_s, WAY_BACK_S)), *closings])

        if (drained_at := self._seen.drains.get(worker, math.inf)) <= at:
            return f"took no tasks from {drained_at:.3f}"
        for held_at in self._seen.held_welcomes[worker]:  # and so its hello was its last frame for a while
            is_overdue = plan.patience_s < RECONNECT_S and held_at + plan.patience_s <= at
            if is_overdue and not self.heard_between(worker, held_at, at):
                return f"said nothing after its hello at {held_at:.3f}"
        return self._ground(worker, at, ends)

    def _ground(self, worker, at, ends):
        for span in self._seen.absences[worker]:
            if span.told and span.start <= at:
                return f"told of its {span.told} at {span.start:.3f}"
        for gap in self.gaps(worker):
            is_overdue = gap.start <= at and (ran_out := ends(gap)) < gap.back_at and ran_out <= at
            if is_overdue and not self.heard_between(worker, gap.known_at - REPORT_S, at):
                return f"ran out of patience at {ran_out:.3f}"
        return ""

    def may_be_awaited(self, worker, plan, at, slack_s):
        """Whether a cluster that was in no trouble of its own may still have been patient with it."""
        if self.surely_left_at(worker) < at - SETTLE_S:
            return False
        return any(
            at < self._latest_end(gap, plan, at) + slack_s
            or any(c.kind == "loss" and c.at <= at < c.at + STRANDED_S + SETTLE_S for c in gap.causes)
            for gap in self.gaps(worker)
            if gap.start <= at < gap.known_at + SETTLE_S
        )

    def waits(self, worker, plan):
        """When it may have been awaited. The gateway that it left cannot tell when it is back."""
        grace_s = min(plan.patience_s, WAY_BACK_S)
        ends = [(gap, self._latest_end(gap, plan, gap.known_at)) for gap in self.gaps(worker)]
        waits = [(gap.start, min(gap.known_at + grace_s, end) + LATE_S) for gap, end in ends]
        return waits + [(at, at + grace_s + LATE_S) for at in self.late_partings]

    def _latest_end(self, gap, plan, at):
        causes = [cause for cause in gap.causes if cause.at <= at]
        is_closed = all(c.is_own for c in causes) and any(self._is_seen_to_close(c) for c in causes)
        wait_s = min(plan.patience_s, WAY_BACK_S) if is_closed else plan.patience_s
        seen = self._seen
        upsets = [(t.start, t.end) for t in seen.troubles(gap.start, at) + seen.relay_troubles(gap.start, at)]
        upsets += [(began - ELECTION_S, began) for began in seen.elections if began <= at]
        return _after(upsets, max([gap.start, *(cause.at for cause in causes)]), wait_s * (1 + seen.drift))

    def _is_seen_to_close(self, cause):
        return cause.kind == "closed" and self._is_quiet(cause.at - SETTLE_S, cause.at + SETTLE_S)

    def surely_left_at(self, worker, told=("drain", "exit")):
        """When it drained, or its relay saw it end, if nothing can have lost the news."""
        for span in self._seen.absences[worker]:
            at, others = span.start, [one for one in self._seen.absences[worker] if not one.told]
            unheard = [*self._seen.uploads[worker], *(one for one in others if one.end < math.inf)]
            if (
                span.told in told
                and self.surely_heard(worker, at)
                and self._is_quiet(at, at + SETTLE_S)
                and not any(one.start <= at + SETTLE_S and at <= one.end for one in unheard)
                and all(v.ended_by == "loss" for v in self._seen.visits[worker] if v.end >= at)
            ):
                return at
        return math.inf

    def _is_quiet(self, start, end):
        seen = self._seen
        elections = [at for at in seen.elections if start <= at <= end]
        return not (seen.troubles(start, end) or seen.relay_troubles(start, end) or elections)

    @cached_property
    def late_partings(self):
        """When a cut ended that had kept a gateway from learning that a worker had left it."""
        return [
            span.end
            for worker, spans in self._seen.absences.items()
            for span in spans
            if span.is_cut and any(span.start <= visit.end <= span.end for visit in self._seen.visits[worker])
        ]

    def may_have_been_deaf(self, nodes, start, end):
        """So many of a node's direct workers were silent at once that it cannot rule out its own network."""
        starts = {span.start for spans in self._seen.absences.values() for span in spans}
        return any(self._misses_many(node, at) for at in starts if start <= at <= end for node in nodes)

    def _seems_connected(self, worker, visit, at):
        """One that was out of reach as its visit ended told nobody, and is live until it is found silent."""
        unheard = (span for span in self._seen.absences[worker] if span.start < visit.end < span.end)
        return visit.start <= at <= max([visit.end, *(span.start + FOUND_SILENT_S for span in unheard)])

    def _misses_many(self, node, at):
        """Two that are all of their gateways', or one beside 30% that are late."""
        gateways = defaultdict(list)  # the absences of each direct worker
        for worker, visits in self._seen.visits.items():
            for visit in visits:
                if visit.node == node and visit.gateway and self._seems_connected(worker, visit, at):
                    gateways[visit.gateway].append(self._seen.absences[worker])
        unheard = []
        for workers in gateways.values():
            away = [[span for span in spans if span.start <= at < span.end] for spans in workers]
            unheard += away if all(away) else []
            late = sum(any(abs(span.end - at) < LATE_S for span in spans) for spans in workers)
            for spans, is_away in zip(workers, away, strict=True):
                others = late - any(abs(span.end - at) < LATE_S for span in spans)
                if is_away and others >= max(1, 0.3 * (len(workers) - 1)):
                    return True
        return len(unheard) > 1

    def heard_between(self, worker, start, end):
        return intervals.longest(intervals.within(self.audible(worker), start, end)) >= SETTLE_S - 1e-9

    def surely_heard(self, worker, at):
        return self.heard_between(worker, at - SETTLE_S, at)

    def patience_ends(self, gap, shard, patience_s):
        """The soonest that it may. One that was back and well, and lost that gateway too, has more."""
        ends, returns = math.inf, set()
        for cause in gap.causes:
            is_back = gap.start < cause.knocked < ends - HELLO_S and not cause.is_own and ends < math.inf
            is_back &= not any(one.is_own and cause.knocked < one.at <= cause.at for one in gap.causes)
            if is_back and cause.knocked not in returns and len(returns) < MOST_RETURNS:
                ends = max(ends, self._after_hearing(shard, cause.at, min(patience_s, WAY_BACK_S)))
                returns.add(cause.knocked)
            else:
                ends = min(ends, max(cause.at, self._ends(cause, shard, patience_s)))
        for began, ended in self.outages(shard):
            if began <= ends and gap.start <= ended:
                ends = max(ends, self._after_hearing(shard, ended, WAY_BACK_S))
        return ends

    def _ends(self, cause, shard, patience_s):
        least_s = STRANDED_S if cause.kind in ("loss", "move") else 0.0
        ends = self._after_hearing(shard, cause.since, max(patience_s, least_s))
        return (
            min(ends, cause.since + WAY_BACK_S * (1 - self._seen.drift)) if cause.kind == "closed" else ends
        )

    def _after_hearing(self, shard, start, seconds):
        """When the cluster may have been able to hear for so many seconds, by its own clocks."""
        left_s = seconds * (1 - 2 * self._seen.drift)  # a gateway's clock dates it, and a leader's counts
        return _after(self._deaf(shard), start, left_s)

    def _find_deaf(self, shard):
        """When the shard surely had no majority, or no node had a gateway or heard a worker."""
        halts = [(halt.start, halt.end, halt.node) for halt in self._gateway_halts()]
        unattended = intervals.where(lambda down: set(down) == set(self._seen.nodes), halts)
        return intervals.union(self._leaderless(shard) + _noticeable(unattended) + self._blackouts())

    def _blackouts(self):
        """Those in which no worker at all was heard, and every node ran to notice it."""
        heard = self._seen.heard.values()
        return [
            (start, min(end, start + BLACKOUT_S))
            for start, end in self._seen.blackouts
            if self._is_quiet(start - SETTLE_S, end)
            and all(bisect(at, start) == bisect(at, end) for at in heard)
        ]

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
        visits = [
            (w, v) for w, visits in self._seen.visits.items() for v in visits if v.start <= start < v.end
        ]
        ended = [(w, v) for w, v in visits if start + NOTICED_S <= v.end <= end and v.ended_by != "reset"]
        left = [visit for worker, visit in ended if not self._is_dead(worker, visit.end)]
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
            relays = [t for t in self._relay_trouble(visit) if t.harm == "loss"]
            losses = self._lost(visit.node) + [(t.start, t.end) for t in relays if not t.is_silence]
            stalls = [(t.start, t.end) for t in relays if t.is_silence]
            for kind, spans in ("loss", losses), ("stall", stalls):
                for start, end in intervals.within(spans, visit.knocked, visit.end):
                    back_at = end + REPORT_S * (end < visit.end)
                    yield Gap(start, back_at, end + REPORT_S, [Cause(kind, start, start, _knocked(visit))])
            if after:
                back_at = after.knocked + (REPORT_S if after.relay else HELLO_S)
                yield Gap(visit.end, back_at, after.start + REPORT_S, [self._parting(worker, visit)])
            elif visit.end < math.inf:
                resets = self._seen.resets_after_death[worker]
                closings = [Cause("closed", at, self._last_frame(worker, at)) for at in resets]
                yield Gap(visit.end, math.inf, math.inf, [self._parting(worker, visit), *closings])

    def _parting(self, worker, visit):
        if visit.closed:
            return Cause("closed", visit.end, self._last_frame(worker, visit.end))
        if self._is_dead(worker, visit.end):
            return Cause("silent", visit.end, self._last_frame(worker, visit.end))
        return Cause(visit.ended_by, visit.end, visit.end, _knocked(visit))

    def _is_dead(self, worker, at):
        return any(span.start <= at and span.end == math.inf for span in self._seen.absences[worker])

    def _last_frame(self, worker, at):
        times = self._seen.heard[worker]
        return times[max(0, bisect(times, at) - 1)]

    def _silences(self, worker):
        """Those that a fault of its own may have caused. Through a relay, the end of one is known later."""
        seen = self._seen
        back_s = REPORT_S if any(visit.relay for visit in seen.visits[worker]) else HELLO_S
        for last, then in pairwise([*seen.heard[worker], math.inf]) if seen.absences[worker] else ():
            if then - last > QUIET_S and (
                starts := [s.start for s in seen.absences[worker] if s.start < then and last < s.end]
            ):
                start = max(last, min(starts))
                yield Gap(start, then + back_s, then + REPORT_S, [Cause("silent", start, last)])

    def _relay_trouble(self, visit):
        return [trouble for trouble in self._seen.relay_trouble if trouble.node == visit.relay]

    def _find_gaps(self, worker):
        """Those times, joined where the leader had no time to hear of the worker in between."""
        pieces, gaps = [*self._without_gateway(worker), *self._silences(worker)], []
        for start, known_at in intervals.union((piece.start, piece.known_at) for piece in pieces):
            joined = [piece for piece in pieces if start <= piece.start < known_at]
            causes = [cause for piece in joined for cause in piece.causes]
            causes.sort(key=lambda cause: cause.at)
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


def _after(pauses, start, left_s):
    """When so many seconds have passed outside these pauses."""
    for began, ended in intervals.gaps(pauses, start):
        if left_s <= ended - began:
            return began + left_s
        left_s -= ended - began
    return math.inf


def _knocked(visit):
    return math.inf if visit.relay else visit.knocked


def _noticeable(spans):
    return [(start, end) for start, end in spans if end - start >= NOTICED_S]
