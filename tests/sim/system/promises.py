"""One checker for each promise. They judge what was seen from outside, and import nothing of the product.

The rest of promise 7 is that the others hold under faults, and that all settles once the faults are undone.

- 1. Exactly once: Each outcome agrees with the seals, and with the outcome of every resend. A seat and a
  worker count once, or the worker as often as its job allows.
- 2. One seal: All reads of a round are equal, from every node, and none denies it. The result is recomputed
  exactly from what workers sent.
- 3. On time: Readers have each seal by its deadline plus 1 s, or within 1 s of a majority's return. No start
  is shifted. None is skipped, and no input refused, except after an overload of most nodes. A round closes
  within 1 s of being able to, and an input starts within 1 s of having its workers. One of a backlog
  never starts without its floor of them, so a periodic job then skips its starts.
- 4. Honest status: The floor, quorum and status follow from the counts, and the counts are true. A vote waits
  for its winner. A seat is run by more workers than `attempts` only as far as drains and the coordinator's
  own faults explain, and never if the job has one attempt. No round is run by two versions. A live worker
  finds its way back in 3 s, while a majority is well and nothing more goes wrong.
- 5. Late work: It obeys the policy, the window and the share, and each refusal has a cause.
- 6. Live count: It lies between the workers surely live for the last 2 s, moving ones and those on starved
  gateways included, and those whose bytes reached a gateway or relay in that time. A well node may say
  unknown only in a split, or around a stall of a gateway or relay that leaves its news too old.
  `check_times.py` lists the cases.
- 7. Faults cost only time: No seal expires, no deadline comes and no result is too old before its true time.
  Nothing raises. Once the faults are undone, each of these takes under 15 s and the deadlines of the queued
  inputs: every replica votes with whole history, every round seals, every result has an outcome, every
  replica has applied every entry. `copies.py` also looks inside, for records that are on too few disks.

Times are judged only where rates are out by at most 1%, and promises 3 and 6 only where one majority of nodes
was well. The other nodes may be suffering any fault. A rebooted node is well once its peers have confirmed
it. When every machine has rebooted, the shard's clock may not count the time that they were off, so a round
may then take the rest of its deadline.

By the grounds in evidence.py, each count of seats is held to these bounds:

- owed: At least the seats held by workers with no ground against them, and as many of the seats that never
  had a worker as there are such workers to spare.
- running: At most the seats given to workers that were heard in the last 2 s.
- waiting: At most the matching workers heard in the last 2 s that have no seat in the round, and none beside
  a worker that has been idle for 1.5 s.
- unknown: One for each worker whose patience may still run, unless the cluster was lately in trouble or a
  worker was reconnecting.
- silent, failed: At most the seats whose tasks left a gateway; at most those that were answered badly.
- unoffered: None whose task left a well gateway 0.5 s before, unless its worker handed it back.

With `seats_per_worker`, a worker is spare once for each seat that it may still take.
`sealed_round.py` has each rule's allowances.
"""

import math
import statistics
from collections import Counter
from fractions import Fraction
from itertools import chain

from tests.sim.system.check_status import honest_status
from tests.sim.system.check_times import SLACK_S, deadline_of, live_count, nothing_expires_early, on_time
from tests.sim.system.sealed_round import share


class Broken(AssertionError):
    """`findings` has the number of a promise and a text for each breach. The first names the error."""

    def __init__(self, *findings):
        self.findings, (self.promise, text) = findings, findings[0]
        super().__init__(f"promise {self.promise}: {text}")


def check(seen):
    checkers = exactly_once, one_seal, on_time, honest_status, late_work, live_count, nothing_expires_early
    findings = []
    for promise, checker in enumerate(checkers, 1):
        findings += [(promise, text) for text in checker(seen)]
        if findings and checker is one_seal:
            break  # the others take each round's one seal for granted
    findings += [(7, text) for text in seen.too_few_copies.values()]
    if findings:
        raise Broken(*findings)


def check_so_far(seen):
    """What can be judged of a run that was cut short."""
    for text in same_seals(seen):
        raise Broken((2, text))


def exactly_once(seen):
    holders = {}
    for (_, number), reads in seen.contributors.items():
        for work in reads[0]:
            if work not in seen.sent:
                yield f"{work} is in round {number}, and was never sent"
            if holders.setdefault(work, number) != number:
                yield f"{work} is in rounds {holders[work]} and {number}"
    for seat, count in Counter(work[:3] for work in holders).items():
        if count > 1:
            yield f"seat {seat} counts twice"
    for worker, count in Counter((work.job, work.origin, work.worker) for work in holders).items():
        seen.tally["workers_with_several_seats"] += count > 1
        if count > (most := seen.jobs[worker[0]].spec.seats_per_worker):
            yield f"worker {worker} counts {'twice' if most == 1 else f'over {most} times'}"
    for work, outcomes in seen.outcomes.items():
        told = outcomes[0][1]
        seen.tally["resends_answered"] += len(outcomes) - 1
        seen.tally["receipts" if isinstance(told, int) else f"refused_{told}"] += 1
        if any(other != told for _, other in outcomes) or told in ("unknown", "not_offered"):
            yield f"an outcome changed, or was none: {work} was told {outcomes}"
        if isinstance(told, str):
            if work in holders:
                yield f"{work} was refused as {told}, and is in round {holders[work]}"
        elif holders.get(work) != told and _is_readable(seen, work.job, told):
            yield f"{work} has a receipt for round {told}, and is in round {holders.get(work)}"


def one_seal(seen):
    for missing in seen.missing:
        yield f"a sealed round was reported missing: {missing}"
    yield from same_seals(seen)
    yield from _settled(seen)
    yield from true_results(seen)
    yield from _inputs(seen)


def same_seals(seen):
    for (job, number), reads in seen.seals.items():
        seal = reads[0][2]
        seen.tally[f"seals_{seal.status}"] += 1
        if (seal.job_id, seal.round) != (job, number) or any(other != seal for *_, other in reads):
            yield f"round {job, number} was read as {[other for *_, other in reads]}"


def _settled(seen):
    """A reader in any order gets each round once, as its seal. One that could take late work waits."""
    for (job, number), reads in seen.answers.items():
        seals = [seal for *_, seal in reads + seen.seals.get((job, number), [])]
        if len(reads) > 1 or any(other != seals[0] for other in seals):
            yield f"round {job, number} settled and sealed as {seals}"
    for (job, number), reads in seen.seals.items():
        seal, plan = reads[0][2], seen.jobs[job]
        if (job, number) not in seen.answers and not plan.deleted:
            yield f"round {job, number} never reached the reader in any order"
        before = seen.seal(job, max(1, number - 1))
        if seal.started + seal.elapsed < before.started + before.elapsed - 1e-6:
            seen.tally["settled_early"] += 1
            asked = [seen.offers.get((job, one.round)) for one in (before, seal)]
            is_same = seal.key is before.key is None and asked[0] and asked[0] == asked[1]
            if seen.could_take_late_work(seal) and (plan.spec.late == "carry" or is_same):
                yield f"round {job, number} could take late work, and closed before the one before it"


def true_results(seen):
    for (job, number), reads in seen.contributors.items():
        if any(other != reads[0] for other in reads):
            yield f"round {job, number} has the contributors {reads}"
        if not all(work in seen.sent for work in reads[0]):
            continue  # which breaks promise 1
        plan, seal = seen.jobs[job], seen.seal(job, number)
        got = seal.result and _result(plan.kind, plan.spec.aggregate.read(seal.result, seal.names))
        if got != (wanted := _expected(plan.kind, [(w, seen.sent[w].value) for w in reads[0]])):
            yield f"round {job, number} has the result {got!r:.500}, not {wanted!r:.500}"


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
    for (job, number), inputs in seen.offers.items():
        key, value, _ = submitted.get((job, number), (None, None, None))
        if len(inputs) > 1 or not inputs <= set(seen.jobs[job].inputs if value is None else [value]):
            yield f"round {job, number} was offered with the inputs {inputs}"
        if (job, number) in seen.seals and seen.seal(job, number).key != key:
            yield f"round {job, number} has another key than was submitted"
        if (job, number) not in seen.seals and not seen.jobs[job].deleted:
            yield f"round {job, number} was offered and never sealed"


def late_work(seen):
    for (job, number), reads in seen.contributors.items():
        spec, seal = seen.jobs[job].spec, seen.seal(job, number)
        if seal.late > share(spec.late_share, seal.fanout):
            yield f"round {job, number} holds {seal.late} late results"
        for work in [work for work in reads[0] if work.origin != number]:
            seen.tally["late_results"] += 1
            origin, due = seen.seal(job, work.origin), deadline_of(seen, job, work.origin)
            asked = {value for n in (number, work.origin) for value in seen.offers.get((job, n), [])}
            same = len(asked) == 1 and origin.key is seal.key is None and origin.version == seal.version
            same &= not spec.aggregate.votes
            if work.origin > number or spec.late == "refuse" or (spec.late == "auto" and not same):
                yield f"{work} joined round {number} against the policy {spec.late}"
            if origin.version != seal.version:
                yield f"{work} of version {origin.version} joined round {number} of version {seal.version}"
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
    spec = plan.spec
    rivals = [other for other in counted if other[:2] == work[:2]]
    own = sum(other.worker == work.worker for other in rivals)
    return {
        "too_old": True,  # its time is held to promise 7
        "late_refused": spec.late == "refuse" or work.origin in plan.stopped,
        "other_question": spec.late == "auto" or (spec.late == "carry" and _changed_version(seen, work)),
        "late_share": spec.late != "refuse",
        "job_closed": at > plan.ended_at,
        "seat_taken": plan.deleted or any(other.seat == work.seat for other in rivals),
        "second_seat": plan.deleted or own >= spec.seats_per_worker,
    }.get(reason, False)  # fmt: skip


def _changed_version(seen, work):
    """Whether a round after its origin used another version, or may have and cannot be read."""
    plan, version = seen.jobs[work.job], seen.workers[work.worker].version
    later = [seen.seal(job, n).version for job, n in seen.seals if job == work.job and n > work.origin]
    return plan.spec.version is None and (plan.deleted or any(other != version for other in later))


def _is_readable(seen, job, number):
    return not seen.jobs[job].deleted or (job, number) in seen.contributors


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
        copies = ([each] if isinstance(each, str) else [each.value] * each.weight for each in values)
        return dict(Counter(chain.from_iterable(copies)))
    if kind == "collect":
        return sorted((work.origin, work.seat, work.worker, value) for work, value in contributions)
    total = sum(map(Fraction, values))
    return math.floor(total) if all(isinstance(value, int) for value in values) else float(total)
