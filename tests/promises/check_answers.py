"""Promises 1, 2 and 5: what is counted, that all read the same, and where late work goes."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from fractions import Fraction

from tests.promises.clients import EDGES
from tests.promises.fleet import BAD
from tests.promises.record import Finding

CLOCK_S = 0.25  # how far our estimate of a moment on a shard's clock may be off
OUTCOME_S = 3.0
MEMORY_S = 150  # for which an outcome is known, past the window for late work
CANCELS = ("late_refused", "other_question", "too_old", "job_closed", "seat_taken")


def share(fraction, count):
    return math.ceil(Fraction(str(fraction)) * count)


def counted_once(record):
    for seat, told in record.outcomes.items():
        rounds = record.holders.get(seat, [])
        if len({(state, round) for _, state, round, _ in told}) > 1:
            yield Finding(1, "two outcomes", f"{seat}: {told}", told[-1][0])
        for at, state, round, reason in told:
            if state == "counted" and round not in rounds:
                yield Finding(1, "receipt not kept", f"{seat}: told {round}, is in {rounds}", at)
            elif state == "refused" and rounds:
                yield Finding(1, "refused but counted", f"{seat}: {reason}, is in {rounds}", at)
            elif state == "unknown" and at < _expiry(record, *seat[1:3]) + MEMORY_S:
                yield Finding(1, "outcome forgotten", f"{seat}", at)
    seats, workers = Counter(), Counter()
    for (worker, job, origin, seat), rounds in record.holders.items():
        seats[job, origin, seat] += len(rounds)
        workers[job, origin, worker] += len(rounds)
    for who, times in (seats + workers).items():
        if times > 1:
            yield Finding(1, "counted twice", f"{who}: {times} times")


def every_result_is_answered(record):
    stopped = record.rows["stopped"][0][0]
    for seat, (at, _) in record.results.items():
        if (
            seat not in record.outcomes
            and at < stopped - OUTCOME_S
            and record.spans_of(seat[0])[-1][2] > stopped
        ):
            yield Finding(1, "no outcome", f"{seat}", at)


def one_round_a_key(record):
    for job, key, round, at in record.rows["submitted"]:
        seal = record.seals.get((job, round))
        if seal.key != key if seal else at < record.ended - 1:
            yield Finding(1, "submit not kept", f"{job} {key}: told {round}, sealed {seal and seal.key}", at)
    keys = Counter(
        (job, seal.key) for (job, _), seal in record.seals.items() if seal.key and not seal.cancelled
    )
    for who, times in keys.items():
        if times > 1:
            yield Finding(1, "key run twice", f"{who}")
    for who, tasks in record.tasks.items():
        asked, seal = {task[-1] for task in tasks}, record.seals.get(who)
        if not seal or len(asked) > 1 or (seal.key and asked != {seal.key}):
            yield Finding(
                2, "round is not the one asked", f"{who}: {asked}, {seal and seal.key}", tasks[0][2]
            )


def same_for_all(record):
    last = Counter(job for job, _ in record.seals)
    sequences = defaultdict(
        list, {(f"{node}'s history", job): kept for node, job, kept in record.rows["kept"]}
    )
    copies = list(record.rows["copy"])
    for reader, job, round, at, print in record.rows["read"]:
        sequences[reader, job].append(round)
        copies.append((reader, job, round, at, print, None))
    for (reader, job), rounds in sequences.items():
        if rounds != list(range(1, last[job] + 1)):
            yield Finding(2, "gap or repeat", f"{reader} had {len(rounds)} of {job}'s {last[job]} rounds")
    for reader, job, round, at, print, list_print in copies:
        seal = record.seals.get((job, round))
        if print is None:
            yield Finding(2, "sealed round missing", f"{job} {round} on {reader}", at)
        elif not seal or print != seal.print or list_print not in (None, seal.list_print):
            yield Finding(2, "seals differ", f"{job} {round} on {reader}", at)
    for (job, round), seal in record.seals.items():
        before = record.seals.get((job, round - 1), seal)
        asked, late = _question(record, job, round), record.jobs[job].late
        is_same = seal.key is before.key is None and asked and asked == _question(record, job, round - 1)
        may_take_late_work = not seal.cancelled and (late == "carry" or (late == "auto" and is_same))
        if may_take_late_work and seal.started + seal.elapsed < before.started + before.elapsed - 1e-3:
            yield Finding(2, "sealed out of order", f"{job} {round}", record.starts[job, round])
    for at, error in record.rows["error"]:
        yield Finding(7, "a client got an error", error, at)


def combine(aggregate, values):
    if not values:
        return None
    if aggregate == "stats":
        return [len(values), sum(values) / len(values), min(values), max(values)]
    if aggregate == "histogram":
        bins = Counter(bisect_right(EDGES, value) for value in values)
        return [bins[n] for n in range(1, len(EDGES))]
    if aggregate == "vote":
        (winner, most), *rest = Counter(values).most_common()
        return [None if rest and rest[0][1] == most else winner, Counter(values)]
    return values if aggregate == "collect" else sum(values)


def results_are_what_was_sent(record):
    for (job, round), seal in record.seals.items():
        sent = [record.results.get((w, job, origin, seat), [0, None])[1] for w, origin, seat in seal.listed]
        if any(value in BAD for value in sent):
            yield Finding(2, "counts what was never sent, or is bad", f"{job} {round}")
        elif seal.value != combine(record.jobs[job].aggregate, sent) or seal.values not in (None, sent):
            yield Finding(2, "wrong result", f"{job} {round}: {seal.value}")


def _question(record, job, round):
    return {task[-1] for task in record.tasks.get((job, round), ())}


def _expiry(record, job, origin):
    return record.starts[job, origin] + record.jobs[job].deadline + record.jobs[job].late_window


def late_work_follows_the_policy(record):
    for (name, round), seal in record.seals.items():
        job, asked = record.jobs[name], _question(record, name, round)
        late = [(worker, name, origin, seat) for worker, origin, seat in seal.listed if origin != round]
        if len(late) > share(job.late_share, job.fanout):
            yield Finding(5, "over the share", f"{name} {round}: {len(late)}")
        for seat in late:
            origin, detail = seat[2], f"{seat} is in {round}"
            other = job.late == "auto" and (seal.key or not asked <= _question(record, name, origin))
            if job.late == "refuse" or other or origin > round:
                yield Finding(5, "against the policy", detail)
                continue
            sent, told = record.results.get(seat, [0])[0], record.outcomes.get(seat, [[math.inf]])[0][0]
            if record.outage_in(record.starts[name, origin], record.first_read.get((name, round), math.inf)):
                continue
            if sent > _expiry(record, name, origin) + CLOCK_S:
                yield Finding(5, "too old to count", detail, sent)
            if job.late == "carry" and told < record.sealed_at(name, round - 1) - CLOCK_S:
                yield Finding(5, "not the earliest open round", detail, told)


def refusals_are_true(record):
    seats = {seat[1:] for seat in record.holders}
    workers = {seat[:3] for seat in record.holders}
    full = defaultdict(int)  # by job: the last round that had its whole share of late work
    for (name, round), seal in record.seals.items():
        if seal.late >= math.floor(record.jobs[name].late_share * record.jobs[name].fanout):
            full[name] = round
    for seat, ((at, state, _, reason), *_) in record.outcomes.items():
        _, name, origin, _ = seat
        if state != "refused" or seat not in record.results or (name, origin) not in record.seals:
            continue
        job, outage = record.jobs[name], record.outage_in(record.starts[name, origin], at)
        is_late = outage or not at < record.sealed_at(name, origin) - CLOCK_S
        true = {
            BAD.get(record.results[seat][1]): True,
            "late_refused": is_late and job.late == "refuse",
            "other_question": is_late and job.late == "auto",
            "late_share": is_late and full[name] > origin,
            "too_old": outage or not at < _expiry(record, name, origin) - CLOCK_S,
            "job_closed": at > record.ended,
            "seat_taken": seat[1:] in seats or _shared(record, seat, 1, seat[3]),
            "second_seat": seat[:3] in workers or _shared(record, seat, 0, seat[0]),
        }
        # A handler that had just finished may be cancelled, for any reason that would refuse its result.
        if not true.get(reason, reason == "cancelled" and any(true[why] for why in CANCELS)):
            yield Finding(5, "false reason", f"{seat}: {reason}", at)


def _shared(record, seat, column, value):
    """Whether the round had several tasks with this worker, or this seat, one of which may have failed it."""
    return sum(task[column] == value for task in record.tasks[seat[1:3]]) > 1


CHECKS = (
    counted_once,
    every_result_is_answered,
    one_round_a_key,
    same_for_all,
    results_are_what_was_sent,
    late_work_follows_the_policy,
    refusals_are_true,
)
