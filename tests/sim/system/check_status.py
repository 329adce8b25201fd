"""Promise 4: each seal's counts, held to what was true of its workers when the leader sealed it.

A seal gives counts and not seats. So each count is held between the seats that surely had that label and
those that may have had it.
"""

from bisect import bisect
from collections import Counter, defaultdict
from functools import cached_property

from tests.sim.system.evidence import OUTAGE_GRACE_S, SETTLE_S, Evidence, grace_s

LIVE_S = 2.0  # promise 6: no worker is live for longer after its last frame
GIVE_UP_S = 1.0  # a leader may deal seats to a gateway for this long after it fell silent
ELECTION_S = 1.0
ANY_VERSION = "*"
LATE_REFUSALS = "late_refused", "other_question"


def share(fraction, count):
    return -(-round(fraction * 100) * count // 100)


def honest_status(seen):
    evidence = Evidence(seen)
    strikes = _possible_strikes(seen)
    for (job, number), reads in seen.seals.items():
        seal = reads[0][2]
        facts = _arithmetic(seen.jobs[job], seal)
        for people in seen.contributors.get((job, number), [])[:1]:
            facts |= SealedRound(seen, evidence, strikes, seal, people).facts()
        for fact in [fact for fact, holds in facts.items() if not holds]:
            yield f"a seal is wrong about {fact}: {_describe(seen, seal)}"
    for work, outcomes in seen.outcomes.items():
        (at, told), fault = outcomes[0], seen.sent[work].fault
        is_late = work[:2] not in seen.seals or at > seen.sealed_at(seen.seal(*work[:2]))
        if fault and told not in (fault, "too_old", *LATE_REFUSALS * is_late):
            yield f"a bad value was not failed: {work} should be {fault}, and was told {told}"
    yield from _attempts_and_versions(seen)


def _describe(seen, seal):
    names = "fanout", "fresh", "owed", "waiting", "unknown", "silent", "failed", "unoffered", "version"
    counts = ", ".join(f"{name} {getattr(seal, name)}" for name in names)
    when = f"from {seen.started_at(seal):.3f} to {seen.sealed_at(seal):.3f}"
    return f"round {seal.job_id, seal.round} {when}, {seal.status} by {seal.closed_by}: {counts}"


def _arithmetic(plan, seal):
    floor = share(plan.spec.floor, seal.fanout)
    quorum = max(floor, share(plan.spec.quorum, seal.fresh + seal.owed))
    status = "complete" if seal.fresh >= quorum else "partial" if seal.fresh >= floor else "short"
    seats = [seal.fresh, seal.owed, seal.silent, seal.failed, seal.unoffered]
    rules = {"quorum": ["quorum"], "deadline": [], "decided": ["quorum", "decided"]}[plan.spec.close]
    return {
        "its floor, quorum and status": (seal.floor, seal.quorum, seal.status) == (floor, quorum, status),
        "its seats": sum(seats) == seal.fanout and min(seats) >= 0,
        "the parts of its owed seats": 0 <= seal.waiting <= seal.owed - seal.unknown <= seal.owed,
        "its zones' totals": [sum(column) for column in zip(*seal.zones.values(), strict=True)] == seats,
        "its fan-out": seal.fanout in plan.fanouts,
        "its failures": sum(seal.failures.values()) == seal.failed,
        "its quorum": seal.closed_by != "quorum" or status == "complete",
        "its deadline": seal.closed_by != "deadline" or seal.elapsed > seal.deadline - 1e-6,
        "being exhausted": seal.closed_by != "exhausted" or seal.fresh + seal.failed == seal.fanout,
        "its closing rule": seal.closed_by in ("deadline", "exhausted", *rules),
    }


def _attempts_and_versions(seen):
    for (job, number), assignments in seen.assignments.items():
        spec, started = seen.jobs[job].spec, {one.work for one in assignments if one.started}
        for seat, workers in Counter(work.seat for work in started).items():
            seen.tally["seats_tried_again"] += workers > 1
            if workers > spec.attempts:
                yield f"a seat had too many attempts: {workers} workers ran seat {seat} of {job, number}"
        versions = {seen.workers[work.worker].version for work in started}
        if spec.version != ANY_VERSION and versions and (job, number) in seen.seals:
            named = seen.seal(job, number).version
            if len(versions) > 1:
                yield f"a round mixed versions: {job, number} ran {versions}"
            elif versions != {named} or spec.version not in (None, named):
                yield f"a seal names the wrong version: {job, number} names {named}, and ran {versions}"


def _possible_strikes(seen):
    """By worker: when it may have been given a strike, of which a few bench it."""
    strikes = defaultdict(list)
    for (job, number), assignments in seen.assignments.items():
        seal = seen.seal(job, number) if (job, number) in seen.seals else None
        for one in assignments:
            told = [told for _, told in seen.outcomes.get(one.work, [])]
            failed = one.work in seen.sent and seen.sent[one.work].fault
            if number not in told and (failed or seal is None or seal.status != "complete" or seal.failed):
                strikes[one.work.worker].append(
                    (one.issued_at, seen.sealed_at(seal) if seal else float("inf"))
                )
    return strikes


class SealedRound:
    """A round as it stood when its leader sealed it."""

    def __init__(self, seen, evidence, strikes, seal, people):
        self.seen, self.evidence, self.strikes, self.seal, self.people = seen, evidence, strikes, seal, people
        self.plan, self.at = seen.jobs[seal.job_id], seen.sealed_at(seal)
        self.fresh = [work for work in people if work.origin == seal.round]
        self.open_seats = set(range(seal.fanout)) - {work.seat for work in self.fresh}
        every = seen.assignments.get((seal.job_id, seal.round), [])
        self.assignments = [one for one in every if one.issued_at <= self.at + 1e-3]
        answered = {one.work for one in self.assignments if one.work in seen.sent}
        self.answers = {work: seen.sent[work] for work in answered if seen.sent[work].at <= self.at}
        self.failing = {work.seat for work, sent in self.answers.items() if sent.fault}

    def facts(self):
        seal, zones = self.seal, Counter(self.seen.workers[work.worker].zone for work in self.fresh)
        issued = {one.work.seat for one in self.assignments}
        facts = {
            "its counts": (seal.fresh, seal.late) == (len(self.fresh), len(self.people) - len(self.fresh)),
            "its failed seats": seal.failed <= len(self.failing & self.open_seats),
            "its silent seats": seal.fresh + seal.failed + seal.silent <= len(issued),
            "its zones": zones == +Counter({zone: row[0] for zone, row in seal.zones.items()}),
        }
        if self.seen.steady_clocks:
            facts |= self._keeps_the_base() | {
                "its running seats": seal.owed - seal.waiting - seal.unknown <= len(self._maybe_running()),
                "its waiting seats": seal.waiting <= len(self._maybe_spare()),
                "its unknown seats": seal.unknown <= len(self._maybe_mislaid())
                or self._has_cause_for_doubt(),
                "its unoffered seats": seal.unoffered <= len(self.open_seats - self._surely_offered()),
                "its seats having failed for good": not self._gave_up_too_soon(),
            }
        return facts

    def _keeps_the_base(self):
        seal, tally = self.seal, self.seen.tally
        held = {one.work.seat for one in self._holding if self._is_surely_owed(one)}
        waiting = min(len(self._vacant()), len(self._surely_spare))
        tally["held_seats"] += len(held)
        tally["held_seats_in_a_grace"] += len(held) * self._in_an_outage_grace()
        tally["waiting_seats"] += waiting
        tally["seals_with_unknown_seats"] += seal.unknown > 0
        least_owed = max(len(held - self.failing), len(held) - seal.failed)
        least_quorum = share(self.plan.spec.quorum, seal.fresh + least_owed + waiting)
        return {
            "being complete": seal.status != "complete" or seal.fresh >= least_quorum,
            "the seats of the living": seal.owed >= least_owed,
            "the seats that wait for a worker": seal.owed >= least_owed + waiting or seal.owed < least_owed,
        }

    def _is_surely_owed(self, assignment):
        """A leader may not yet know of a task that has just gone out, unless its seat was already waiting."""
        worker = assignment.work.worker
        is_known = assignment.issued_at < self.at - SETTLE_S or self._could_be_waited_for(worker)
        return is_known and not self._may_be_gone(worker)

    def _could_be_waited_for(self, worker):
        return self.evidence.heard_between(worker, 0.0, self.at) and not self._may_be_benched(worker)

    def _in_an_outage_grace(self):
        outages = self.evidence.outages(self.plan.shard)
        return any(start <= self.at <= end + OUTAGE_GRACE_S for start, end in outages)

    @cached_property
    def _holding(self):
        """Tasks of open seats that a worker had, and could still answer for.

        One that expired is among them, as it ran at the deadline. Sealing late must not change a status.
        """
        return [
            one
            for one in self.assignments
            if one.started
            and not one.second
            and one.dropped_at > self.at
            and one.work.seat in self.open_seats
            and all(work == one.work for work in self.answers if work.worker == one.work.worker)
        ]

    def _was_cut_off(self, assignment):
        """Whether the task may have been lost by a fault of its worker, or of that worker's connection."""
        worker, start, end = assignment.work.worker, assignment.issued_at - LIVE_S, assignment.dropped_at
        return any(span.start <= end and span.end >= start for span in self.seen.absences[worker]) or any(
            visit.ended_by == "reset" and start <= visit.end <= end for visit in self.seen.visits[worker]
        )

    def _vacant(self):
        """Seats whose tasks, if they have had any, were lost on the way or went to workers with another."""
        tries = Counter(one.work.seat for one in self.assignments)
        had = {
            one.work.seat
            for one in self.assignments
            if (one.started and not one.second)
            or self._may_be_gone(one.work.worker)
            or self._was_cut_off(one)
        }
        vacant = self.open_seats - had - self.failing
        return {seat for seat in vacant if tries[seat] < self.plan.spec.attempts}

    @cached_property
    def _surely_spare(self):
        """Matching, unbenched workers that the cluster knew and might not call gone, with no seat here."""
        seated = {one.work.worker for one in self.assignments if one.started}
        return [
            worker
            for worker in self._matching()
            if worker not in seated and self._could_be_waited_for(worker) and not self._may_be_gone(worker)
        ]

    def _maybe_spare(self):
        seated = {work.worker for work in self.fresh} | {
            one.work.worker
            for one in self._holding
            if one.issued_at < self.at - SETTLE_S
            and one.expired_at > self.at
            and self.evidence.surely_heard(one.work.worker, self.at)
        }
        return [worker for worker in self._matching() if worker not in seated and self._may_be_live(worker)]

    def _maybe_running(self):
        return self.open_seats & {
            one.work.seat
            for one in self.assignments
            if one.dropped_at > self.at - LIVE_S and self._may_be_live(one.work.worker)
        }

    def _surely_offered(self):
        """Seats whose tasks left well gateways long before, and were not handed back."""
        since = self.seen.started_at(self.seal) - GIVE_UP_S
        hurt = {
            n
            for t in self.seen.troubles(since, self.at)
            if t.harm != "replica"
            for n in self.seen.nodes_of(t)
        }
        hurt |= self.seen.cut_off(since, self.at)
        offered = {
            one.work.seat
            for one in self.assignments
            if one.node not in hurt and one.issued_at < self.at - SETTLE_S
        }
        return offered - {
            one.work.seat
            for one in self.assignments
            if one.second or min(one.dropped_at, one.expired_at) <= self.at
        }

    def _has_cause_for_doubt(self):
        """A fault, an election or a reconnection was so recent that its grace had not long run out."""
        seen, since = self.seen, self.at - grace_s(self.seal.deadline) - LIVE_S
        visits = [visit for visits in seen.visits.values() for visit in visits]
        return (
            bool(seen.troubles(since, self.at) or seen.relay_troubles(since, self.at))
            or any(since <= at <= self.at for at in seen.elections)
            or not seen.calm(self.at - OUTAGE_GRACE_S - ELECTION_S, self.at)
            or any(
                since <= visit.end <= self.at + SETTLE_S or since <= visit.start <= self.at
                for visit in visits
            )
        )

    def _maybe_mislaid(self):
        """Seats whose attempts may have gone to lost gateways and leaders, or to workers with another seat.

        Nobody can tell whether a worker had them, and no evidence will come. So they stay unknown.
        """
        seen, since = self.seen, self.seen.started_at(self.seal) - GIVE_UP_S
        upsets = len(seen.troubles(since, self.at)) + sum(since <= at <= self.at for at in seen.elections)
        upsets += len(seen.relay_troubles(since, self.at))
        tries = Counter(one.work.seat for one in self.assignments)
        seconds = {one.work.seat for one in self.assignments if one.second}
        return {
            seat
            for seat in self.open_seats - self._surely_offered()
            if (upsets or seat in seconds) and upsets + tries[seat] >= self.plan.spec.attempts
        }

    def _gave_up_too_soon(self):
        """It closed short and early, though failed seats had attempts left and workers to go to."""
        if self.seal.closed_by != "exhausted" or self.seal.status == "complete":
            return False
        tries = Counter(one.work.seat for one in self.assignments)
        final = {work.seat for work, sent in self.answers.items() if sent.fault != "handler_error"}
        again = [seat for seat in self.open_seats - final if tries[seat] < self.plan.spec.attempts]
        in_time = self.seal.elapsed < self.seal.deadline / 2
        return in_time and self.seal.fresh + min(len(again), len(self._surely_spare)) >= self.seal.floor

    def _matching(self):
        wanted = self.plan.spec.version or self.seal.version
        return [
            name for name, profile in self.seen.workers.items() if wanted in (ANY_VERSION, profile.version)
        ]

    def _may_be_gone(self, worker):
        return self.evidence.may_be_gone(worker, self.plan, self.at)

    def _may_be_live(self, worker):
        times = self.seen.heard[worker]
        return bisect(times, self.at - LIVE_S) < bisect(times, self.at)

    def _may_be_benched(self, worker):
        """One good result ends a benching."""
        struck = [sealed_at for issued_at, sealed_at in self.strikes[worker] if issued_at <= self.at]
        return bool(struck) and not any(
            work.worker == worker
            and outcomes[0][1] == work.origin
            and max(struck) + SETTLE_S < self.seen.sent[work].at
            and outcomes[0][0] < self.at - SETTLE_S
            for work, outcomes in self.seen.outcomes.items()
        )
