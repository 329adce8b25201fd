"""One checker for each promise. They judge what was seen from outside, and import nothing of the product.

Promise 7 is that the other six hold under faults, and that all settles once the faults are undone.
"""

import math
import statistics
from bisect import bisect
from collections import Counter
from fractions import Fraction

SLACK_S = 0.35  # between a deadline as a task states it and as the leader reckons it
GIVE_UP_S = 1.0  # a leader may deal seats to a gateway for this long after it fell silent


class Broken(AssertionError):
    def __init__(self, promise, text):
        super().__init__(f"promise {promise}: {text}")
        self.promise = promise


def check(seen):
    for promise, checker in enumerate(
        (exactly_once, one_seal, on_time, honest_status, late_work, live_count), 1
    ):
        for text in checker(seen):
            raise Broken(promise, text)


def check_so_far(seen):
    """What can be judged of a run that was cut short."""
    for text in same_seals(seen):
        raise Broken(2, text)


def exactly_once(seen):
    holders = {}
    for (_, number), reads in seen.contributors.items():
        for work in reads[0]:
            if work not in seen.sent:
                yield f"{work} is in round {number}, and was never sent"
            if holders.setdefault(work, number) != number:
                yield f"{work} is in rounds {holders[work]} and {number}"
    for what, place in ("seat", lambda w: w[:3]), ("worker", lambda w: (w.job, w.origin, w.worker)):
        for twice in [key for key, count in Counter(map(place, holders)).items() if count > 1]:
            yield f"{what} {twice} counts twice"
    for work, outcomes in seen.outcomes.items():
        told = outcomes[0][1]
        seen.tally["resends_answered"] += len(outcomes) - 1
        seen.tally["receipts" if isinstance(told, int) else f"refused_{told}"] += 1
        if any(other != told for _, other in outcomes) or told in ("unknown", "not_offered"):
            yield f"{work} was told {outcomes}"
        if isinstance(told, str):
            if work in holders:
                yield f"{work} was refused as {told}, and is in round {holders[work]}"
        elif holders.get(work) != told and _is_readable(seen, work.job, told):
            yield f"{work} has a receipt for round {told}, and is in round {holders.get(work)}"


def one_seal(seen):
    for missing in seen.missing:
        yield f"a sealed round was reported missing: {missing}"
    yield from same_seals(seen)
    yield from _results(seen)
    yield from _inputs(seen)


def same_seals(seen):
    for (job, number), reads in seen.seals.items():
        seal = reads[0][2]
        seen.tally[f"seals_{seal.status}"] += 1
        if (seal.job_id, seal.round) != (job, number) or any(other != seal for *_, other in reads):
            yield f"round {job, number} was read as {[other for *_, other in reads]}"


def _results(seen):
    for (job, number), reads in seen.contributors.items():
        if any(other != reads[0] for other in reads):
            yield f"round {job, number} has the contributors {reads}"
        plan, seal = seen.jobs[job], _seal(seen, job, number)
        got = seal.result and _result(plan.kind, plan.spec.aggregate.read(seal.result, seal.names))
        if got != (wanted := _expected(plan.kind, [(w, seen.sent[w].value) for w in reads[0]])):
            yield f"round {job, number} has the result {got}, not {wanted}"


def _inputs(seen):
    for job, number in seen.dropped:  # closing a job drops only the inputs that are still queued
        if not seen.jobs[job].deleted and number <= seen.jobs[job].rounds:
            yield f"a repeated submit was refused, though its round {job, number} had opened"
    submitted = {}
    for (job, key, request, value), rounds in seen.submits.items():
        if (
            len(set(rounds)) > 1
            or submitted.setdefault((job, rounds[0]), (key, value, request))[2] != request
        ):
            yield f"a submit to job {job} was given rounds {rounds}, or shares its round"
    for (job, number), offers in seen.offers.items():
        inputs = {value for value, _ in offers}
        key, value, _ = submitted.get((job, number), (None, None, None))
        if len(inputs) > 1 or not inputs <= set(seen.jobs[job].inputs if value is None else [value]):
            yield f"round {job, number} was offered with the inputs {inputs}"
        if (job, number) in seen.seals and _seal(seen, job, number).key != key:
            yield f"round {job, number} has another key than was submitted"
        if (job, number) not in seen.seals and not seen.jobs[job].deleted:
            yield f"round {job, number} was offered and never sealed"


def on_time(seen):
    for (job, number), reads in seen.seals.items():
        seal, due = reads[0][2], _deadline(seen, job, number)
        if due is not None and seen.calm(due - seal.deadline, due + 1):
            troubled = seen.troubled(due - seal.deadline, due + 1)
            seen.tally["timed_under_fault" if troubled else "timed"] += 1
            # A client leaves a node that cannot reach the leader, so there the first reader stands for it.
            cut = {
                span.who for span in seen.doubts if span.start <= due + 1 and span.end >= due - seal.deadline
            }
            for at, node, _ in [
                reads[0],
                *(read for read in reads if read[1] not in {None, *troubled, *cut}),
            ]:
                if at > due + 1:
                    yield f"round {job, number}, due at {due:.3f}, reached node {node} at {at:.3f}"
        if number > 1:
            yield from _schedule(seen, seen.jobs[job], _seal(seen, job, number - 1), seal)


def _schedule(seen, plan, before, seal):
    if not plan.inputs or plan.rescheduled:
        return
    gap_s = plan.spec.every * (1 + seal.skipped)
    if abs(seal.started - before.started - gap_s) > 1e-6:
        yield f"round {plan.id, seal.round} started {seal.started - before.started} s after the last"
    first, due = _deadline(seen, plan.id, before.round), _deadline(seen, plan.id, seal.round)
    if first is None or due is None or not seen.calm(first - seal.deadline - 1, due):
        return
    if seal.skipped:
        yield f"{seal.skipped} starts were skipped before round {plan.id, seal.round}, with a majority"
    if due - first < gap_s - SLACK_S and not _may_be_late(seen, first, seal.deadline):
        yield f"round {plan.id, seal.round} was due {due - first:.3f} s after the last, not {gap_s}"


def honest_status(seen):
    for (job, number), reads in seen.seals.items():
        plan, seal = seen.jobs[job], reads[0][2]
        floor = _share(plan.spec.floor, seal.fanout)
        quorum = max(floor, _share(plan.spec.quorum, seal.fresh + seal.owed))
        status = "complete" if seal.fresh >= quorum else "partial" if seal.fresh >= floor else "short"
        bad = {w.seat for w, sent in seen.sent.items() if w[:2] == (job, number) and sent.fault}
        facts = {
            "its floor, quorum and status": (seal.floor, seal.quorum, seal.status) == (floor, quorum, status),
            "its seats": seal.fresh + seal.owed + seal.silent + seal.failed + seal.unoffered == seal.fanout,
            "its fan-out": seal.fanout in plan.fanouts,
            "its failed seats": sum(seal.failures.values()) == seal.failed <= len(bad),
            "its quorum": seal.closed_by != "quorum" or status == "complete",
            "its deadline": seal.closed_by != "deadline" or seal.elapsed > seal.deadline - 1e-6,
            "its closing rule": seal.closed_by in ("deadline", plan.spec.close)
            or plan.spec.close == "decided"
            or (seal.closed_by == "exhausted" and seal.fresh + seal.failed == seal.fanout),
        }
        for people in seen.contributors.get((job, number), [])[:1]:
            fresh = sum(work.origin == number for work in people)
            facts["its counts"] = (seal.fresh, seal.late) == (fresh, len(people) - fresh)
            facts["the seats of the living"] = _keeps_the_living(seen, seal, people, reads[0][0])
            facts["its silent seats"] = _silent_were_offered(seen, seal, reads[0][0])
            facts["its unoffered seats"] = _unoffered_were_not(seen, seal, people, reads[0][0])
        for fact in [fact for fact, holds in facts.items() if not holds]:
            yield f"a seal is wrong about {fact}: {seal}"
    for work, outcomes in seen.outcomes.items():
        told, fault = outcomes[0][1], seen.sent[work].fault
        if fault and told not in (fault, "too_old"):
            yield f"{work} should fail as {fault}, and was told {told}"


def _keeps_the_living(seen, seal, people, read_at):
    """No seat is silent while its worker is surely heard, nor unoffered once it has long had the task."""
    held = seen.held.get((seal.job_id, seal.round), [])
    if not held or not seen.steady_clocks:
        return True
    due = _deadline(seen, seal.job_id, seal.round)
    since, sealed_at = due - seal.deadline - 1, due - seal.deadline + seal.elapsed
    heard = _surely_heard(seen, since, read_at)
    doubtful = {seat for seat, span in held if span.who not in heard or span.end < read_at}
    fresh = {work.seat for work in people if work.origin == seal.round}
    living = {seat for seat, _ in held} - doubtful - fresh
    early = living & {seat for seat, span in held if span.start < sealed_at - SLACK_S}
    cut = any(span.cut and span.start <= read_at and span.end >= since for span in seen.trouble)
    seen.tally["living_seats_in_a_cut" if cut else "living_seats"] += len(living)
    return seal.owed + seal.failed + seal.unoffered >= len(living) and seal.owed + seal.failed >= len(early)


def _silent_were_offered(seen, seal, read_at):
    """A seat is silent or failed only if its task left a gateway."""
    issued = {task.seat for task in seen.issued[seal.job_id, seal.round] if task.at < read_at}
    seen.tally["seats_without_a_task"] += seal.fanout - len(issued)
    return seal.fresh + seal.failed + seal.silent <= len(issued)


def _unoffered_were_not(seen, seal, people, read_at):
    """No seat is unoffered long after its task left a well gateway, unless its worker gave it up."""
    tasks, held = seen.issued[seal.job_id, seal.round], seen.held.get((seal.job_id, seal.round), [])
    if not held or not seen.steady_clocks:
        return True
    start = _start(seen, seal)
    well = _well_gateways(seen, start - GIVE_UP_S, read_at)
    offered = {task.seat for task in tasks if task.node in well and task.at < start + seal.elapsed - SLACK_S}
    offered -= {a.seat for a in tasks for b in tasks if a.worker == b.worker and a.seat != b.seat}
    offered -= {seat for seat, span in held if span.end < read_at}
    offered -= {work.seat for work in people if work.origin == seal.round}
    seen.tally["offered_seats"] += len(offered)
    return seal.owed + seal.failed + seal.silent >= len(offered)


def _well_gateways(seen, since, at):
    """The nodes whose gateways ran, and could talk with every node."""
    spans = [span for span in seen.trouble if span.start <= at and span.end >= since and not span.replica]
    hurt = {node for span in spans for node in ([span.who] if span.who else seen.nodes)}
    return set(seen.nodes) - hurt - {node for span in spans for pair in span.cut for node in pair}


def _start(seen, seal):
    """In true time. If no task reached a worker, that of an earlier round."""
    for number in range(seal.round, 0, -1):
        if (due := _deadline(seen, seal.job_id, number)) is not None:
            return due - seal.deadline
    return 0.0


def _surely_heard(seen, since, at):
    """Workers that stayed well, on a well node that could talk with a majority or amid well gateways."""
    if _well_gateways(seen, since, at) == set(seen.nodes):
        return _stayed(seen, seen.nodes, since, at)
    spans = [span for span in seen.trouble if span.start <= at and span.end >= since]
    hurt = {node for span in spans if not span.cut for node in ([span.who] if span.who else seen.nodes)}
    well, cut = set(seen.nodes) - hurt, {frozenset(pair) for span in spans for pair in span.cut}
    heard = {a for a in well if 2 * sum({a, b} not in cut for b in well) > len(seen.nodes)}
    return _stayed(seen, heard, since, at)


def _stayed(seen, nodes, since, at):
    stayed = {v.who for host, v in seen.visits if host in nodes and v.start < since and v.end > at}
    return stayed - {
        span.who for span in seen.absences + seen.doubts if span.start <= at and span.end >= since
    }


def late_work(seen):
    for (job, number), reads in seen.contributors.items():
        spec, seal = seen.jobs[job].spec, _seal(seen, job, number)
        if seal.late > _share(spec.late_share, seal.fanout):
            yield f"round {job, number} holds {seal.late} late results"
        for work in [work for work in reads[0] if work.origin != number]:
            seen.tally["late_results"] += 1
            origin, due = _seal(seen, job, work.origin), _deadline(seen, job, work.origin)
            asked = {offer[0] for n in (number, work.origin) for offer in seen.offers.get((job, n), [])}
            same = len(asked) == 1 and origin.key is None and seal.key is None
            if work.origin > number or spec.late == "refuse" or (spec.late == "auto" and not same):
                yield f"{work} joined round {number} against the policy {spec.late}"
            sent_at = seen.sent[work].at
            if sent_at > due + spec.late_window + SLACK_S and seen.calm(due - seal.deadline, sent_at):
                yield f"{work} was too old for round {number}"
    counted = [work for reads in seen.contributors.values() for work in reads[0]]
    for work, outcomes in seen.outcomes.items():
        at, told = outcomes[0]
        if (
            isinstance(told, str)
            and told != seen.sent[work].fault
            and not _is_just(seen, work, told, at, counted)
        ):
            yield f"{work} was refused as {told} at {at:.3f} without cause"


def _is_just(seen, work, reason, at, counted):
    plan = seen.jobs[work.job]
    spec, due = plan.spec, _deadline(seen, work.job, work.origin)
    rivals = [other for other in counted if other[:2] == work[:2]]
    return {
        "too_old": at > due + spec.late_window - SLACK_S or _may_be_late(seen, due, spec.deadline),
        "late_refused": spec.late == "refuse",
        "other_question": spec.late == "auto",
        "late_share": spec.late != "refuse",
        "job_closed": at > plan.ended_at,
        "seat_taken": plan.deleted or any(other.seat == work.seat for other in rivals),
        "second_seat": plan.deleted or any(other.worker == work.worker for other in rivals),
    }.get(reason, False)  # fmt: skip


def live_count(seen):
    for _, at, node, count, age in seen.counts if seen.steady_clocks else ():
        since = at - 2
        if count is None:
            if seen.calm(since, at) and node not in seen.troubled(since, at):
                yield f"node {node} had no count at {at:.3f}"
            continue
        most = [who for who, times in seen.heard.items() if bisect(times, since) < bisect(times, at)]
        least = _surely_live(seen, node, since, at)
        seen.tally["counts"] += 1
        if not len(least) <= count <= len(most) or not 0 <= age <= 2:
            yield f"node {node} counted {count}, aged {age}, at {at:.3f}, not {len(least)} to {len(most)}"


def _surely_live(seen, node, since, at):
    troubled = seen.troubled(since, at)
    if node in troubled or not seen.calm(since, at):
        return set()
    return _stayed(seen, set(seen.nodes) - troubled, since, at)


def _may_be_late(seen, due, deadline_s):
    """Whether a node may have held tasks up, so that they stated too late a deadline."""
    return not seen.steady_clocks or bool(seen.troubled(due - deadline_s, due))


def _is_readable(seen, job, number):
    return not seen.jobs[job].deleted or (job, number) in seen.contributors


def _seal(seen, job, number):
    return seen.seals[job, number][0][2]


def _deadline(seen, job, number):
    """In true time, the earliest that any task stated as it left its gateway. None if no worker was asked."""
    return min((deadline for _, deadline in seen.offers.get((job, number), [])), default=None)


def _share(share, count):
    return -(-round(share * 100) * count // 100)


def _result(kind, value):
    if kind == "stats":
        return value.count, value.min, value.max, value.mean
    if kind == "vote":
        return {choice: count for choice, count in value.counts.items() if count}
    if kind == "collect":
        return [(item.origin, item.seat, item.worker, item.item) for item in value]
    return value


def _expected(kind, contributions):
    values = [value for _, value in contributions]
    if not values:
        return None
    if kind == "stats":
        return len(values), min(values), max(values), float(statistics.mean(values))
    if kind == "vote":
        return dict(Counter(values))
    if kind == "collect":
        return sorted((work.origin, work.seat, work.worker, value) for work, value in contributions)
    total = sum(map(Fraction, values))
    return math.floor(total) if all(isinstance(value, int) for value in values) else float(total)
