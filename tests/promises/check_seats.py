"""Promise 4: each seal's seats, held to the tasks that workers wrote down and to the faults.

A seat may leave the base when its worker has been stopped or away for the round's patience. Moving or
reconnecting excuses nothing, and a time without a majority only makes the wait longer. Every way back must
fit in 3 s, so a round with that much patience loses no seat of a live worker, whatever else fails.
"""

import math
from collections import defaultdict

from tests.promises.check_answers import CLOCK_S
from tests.promises.check_times import COUNT_S, GRACE_S, SETTLE_S, may_be_up
from tests.promises.fleet import BAD
from tests.promises.record import RESTART_S, Finding

OUTAGE_GRACE_S = 3.0
MOST_GRACE_S = 3.0  # for every way back, and for a worker whose own connection closed
LAST_FRAME_S = 0.35  # by which a worker's last frame may come before it is stopped


def patience_s(job):
    patience = min(60, max(job.deadline / 10, min(job.deadline - 2, max(3, job.deadline / 4))))
    joins = job.every and job.late == "carry" and job.late_share and job.late_window >= 3
    return patience if joins else max(3, patience)


class SealedRound:
    """A round as it stood when it was sealed, which was between `at` and `read_at`."""

    def __init__(self, record, name, round):
        self.record, self.who, self.seal = record, (name, round), record.seals[name, round]
        self.began, self.at = record.starts[name, round], record.sealed_at(name, round)
        self.read_at = record.first_read.get((name, round), math.inf)
        self.patience_s = patience_s(record.jobs[name])
        self.grace_s = min(self.patience_s, MOST_GRACE_S)
        self.fresh = {seat for _, origin, seat in self.seal.listed if origin == round}
        self.holders, self.seats_of = defaultdict(dict), defaultdict(set)
        for worker, seat, arrived, _, _ in record.tasks[name, round]:
            self.holders[seat].setdefault(worker, arrived)
            self.seats_of[worker].add(seat)

    def failing(self):
        return {
            seat
            for seat, holders in self.holders.items()
            if any(self.record.results.get((w, *self.who, seat), [0, 0])[1] in BAD for w in holders)
        }

    def surely_held(self):
        """Open seats whose tasks had reached workers that the cluster had no ground to give up."""
        return {
            seat
            for seat, holders in self.holders.items()
            for worker, arrived in holders.items()
            if seat not in self.fresh
            and arrived < self.at
            and len(self.seats_of[worker]) == 1
            and (self._ran_throughout(worker) or self._is_awaited(worker))
            and not self._grace_ran_out(worker)
        }

    def surely_candidates(self):
        """Live workers with no seat in the round, which had let down no work like it."""
        record, deadline = self.record, self.record.jobs[self.who[0]].deadline
        return {
            worker
            for worker, visits in record.visits.items()
            if worker not in self.seats_of
            and visits[0][0] < self.began - COUNT_S
            and self.read_at <= record.spans_of(worker)[0][2]
            and not self._grace_ran_out(worker)
            and not any(at < self.read_at and deadline <= most for at, most in record.let_downs[worker])
        }

    def most_holders(self, holders):
        """A fault of the coordinator uses up no attempt, unless the job has only one.

        It must fall between the first holder's task and the last's. One of a node may have caused an
        election, but one of a relay must have struck a holder's.
        """
        attempts = self.record.jobs[self.who[0]].attempts
        first, last = min(holders.values()) - RESTART_S, max(holders.values())
        faults = self.record.faults_in(max(self.began, first), min(self.read_at, last))
        touching = [fault for fault in faults if any(self._touched(fault, worker) for worker in holders)]
        return attempts if attempts == 1 else attempts + len(touching)

    def _touched(self, fault, worker):
        relays = {relay for relay, _, _ in self.record.rows["linked"]}
        return relays.isdisjoint(fault.nodes) or not self._ways_during(fault, worker).isdisjoint(fault.nodes)

    def _ways_during(self, fault, worker):
        visits = self.record.visits.get(worker, [])
        before = [way for at, way in visits if at < fault.began][-1:]
        return set().union(*before, *(way for at, way in visits if fault.began <= at <= fault.ended))

    def maybe_running(self):
        """Open seats, but for those whose workers had all been stopped for longer than they may count."""
        dead = {seat for seat, holders in self.holders.items() if all(map(self._is_long_dead, holders))}
        return set(range(self.seal.fanout)) - self.fresh - dead

    def has_cause_for_doubt(self):
        record, since = self.record, self.at - self.patience_s - COUNT_S
        arrivals = [at for _, _, at in record.rows["connected"] + record.rows["linked"]]
        stops = [at for _, _, _, at, _ in record.rows["fleet"]]
        return (
            record.faults_in(since - RESTART_S, self.read_at)
            or record.outage_in(self.at - max(OUTAGE_GRACE_S, self.patience_s), self.read_at)
            or any(since <= at <= self.read_at + COUNT_S for at in arrivals + stops)
        )

    def may_have_outrun_a_grace(self):
        """A node that stops in good order only moves its workers."""
        if self.grace_s == MOST_GRACE_S:
            return False
        faults = self.record.faults_in(self.began - COUNT_S, self.read_at)
        return any(fault.workers and fault.kind != "terminate" for fault in faults)

    def _ran_throughout(self, worker):
        spans = self.record.spans_of(worker)
        return any(
            (n == 0 or up <= self.at - COUNT_S) and self.read_at <= last
            for n, (_, up, last, _) in enumerate(spans)
        )

    def _is_awaited(self, worker):
        """It was frozen or killed, but too lately to be given up. A relay sees a death at once."""
        fleet = worker.partition("-")[0]
        is_relayed = any(len(way) > 1 for _, way in self.record.visits[worker])
        waits_s = {"freeze": self.patience_s, "kill": 0 if is_relayed else self.grace_s}
        ends = [
            at - LAST_FRAME_S + waits_s.get(action, 0)
            for name, _, action, at, _ in self.record.rows["fleet"]
            if name == fleet and action not in ("start", "thaw") and at < self.read_at
        ]
        return bool(ends) and self.read_at < min(ends)

    def _is_long_dead(self, worker):
        spans = self.record.spans_of(worker)
        return not any(
            first <= self.at + CLOCK_S and self.at - COUNT_S <= last for first, _, _, last in spans
        )

    def _grace_ran_out(self, worker):
        """A ground for giving it up stands until it has been back for as long as a live count may take."""
        if self.grace_s == MOST_GRACE_S:
            return False
        visits = self.record.visits.get(worker, [])
        for fault in self.record.faults_in(self.at - COUNT_S - RESTART_S, self.read_at):
            if not fault.workers or fault.partial or self._ways_during(fault, worker).isdisjoint(fault.nodes):
                continue
            if fault.outage:
                ran_out = fault.ended - SETTLE_S + OUTAGE_GRACE_S
            else:
                ran_out = fault.began + max(self.grace_s, SETTLE_S * (fault.kind == "terminate"))
            left = [at for at, way in visits if at > fault.began and way.isdisjoint(fault.nodes)]
            back = min([fault.ended + RESTART_S, *(left[-1:] if left and left[-1] < fault.ended else [])])
            if fault.outage:
                back = max([back, *(at for at, _ in visits if at < self.read_at + COUNT_S)])
            if ran_out < min(self.read_at, back + SETTLE_S) and self.at < back + COUNT_S:
                return True
        return False


def seats_are_true(record):
    for name, round in record.seals:
        it = SealedRound(record, name, round)
        if math.isnan(it.began) or it.seal.cancelled:
            continue
        seal, held, failing = it.seal, it.surely_held(), it.failing()
        stopped = any(
            action in ("kill", "freeze") and it.began - COUNT_S <= at <= it.read_at
            for _, _, action, at, _ in record.rows["fleet"]
        ) or may_be_up(record, 0, it.at) > may_be_up(record, it.at, it.at)
        seen = {seat for seat, holders in it.holders.items() if min(holders.values()) < it.at - CLOCK_S}
        rules = {
            "failures invented": seal.failed <= len(failing),
            "a held seat left the base": seal.owed >= max(len(held - failing), len(held) - seal.failed),
            "running seats of the dead": seal.owed - seal.waiting - seal.unknown <= len(it.maybe_running()),
            "waiting for nobody": seal.waiting <= may_be_up(record, it.at - COUNT_S, it.read_at) - seal.fresh
            or stopped,
            "unknown without a cause": not seal.unknown or it.has_cause_for_doubt(),
            "offered seats called unoffered": seal.unoffered <= seal.fanout - len(seen)
            or it.may_have_outrun_a_grace(),
            "unoffered beside a worker that could take it": not seal.unoffered
            or seal.owed >= len(held - failing) + len(it.surely_candidates()),
            "silent though nothing was lost": not seal.silent or stopped or it.may_have_outrun_a_grace(),
            "silent though no worker had it": seal.silent <= len(it.holders.keys() - it.fresh)
            or stopped
            or it.grace_s < MOST_GRACE_S,
            "too many attempts": all(len(ws) <= it.most_holders(ws) for ws in it.holders.values()),
        }
        for rule in [rule for rule, holds in rules.items() if not holds]:
            names = "fresh", "owed", "waiting", "unknown", "silent", "failed", "unoffered"
            counts = ", ".join(f"{getattr(seal, name)} {name}" for name in names)
            starved = _is_excused(record, rule, it.began - GRACE_S, it.read_at)
            yield Finding(
                4, rule, f"{name} {round}: {seal.status}, {counts}; {len(held)} held", it.at, starved
            )


def _is_excused(record, rule, began, ended):
    """A starved node may doubt a seat, but only a starved worker may cost one its place in the base."""
    if rule in ("running seats of the dead", "waiting for nobody", "unknown without a cause"):
        return record.starved(began, ended, CLOCK_S)
    is_final = rule in ("silent though no worker had it", "too many attempts")
    return not is_final and record.starved(began, ended, CLOCK_S, of="workers")


CHECKS = (seats_are_true,)
