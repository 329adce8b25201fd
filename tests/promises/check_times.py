"""Promises 3, 4 and 6: seals on time, an honest status, and the live count."""

import math
from bisect import bisect_left
from collections import Counter

from tests.promises.check_answers import CLOCK_S, share
from tests.promises.clients import ROAMING
from tests.promises.fleet import BAD
from tests.promises.record import HOLD_S, RESTART_S, Finding

GRACE_S = 1.0
COUNT_S = 2.0
SETTLE_S = 0.5  # a worker leaves one node, or finds it gone, this long before it reaches the next
SHIFT_S = 0.1
RUN = 20  # rounds in a row that must all look late before the schedule is called shifted


def overdue(record):
    """For each seal that a roaming reader had: job, round, when, and by how much it passed its deadline."""
    for reader, name, round, at, _ in record.rows["read"]:
        if reader in ROAMING and (name, round) in record.starts:
            yield name, round, at, at - record.starts[name, round] - record.jobs[name].deadline


def on_time(record):
    for name, round, at, over_s in overdue(record):
        if over_s > GRACE_S and not record.outage_in(at - GRACE_S, at):
            starved = record.starved(at - over_s, at, over_s - GRACE_S)
            yield Finding(3, "late seal", f"{name} {round}: {over_s:.3f} s past its deadline", at, starved)


def schedule_holds(record):
    for name, job in record.jobs.items():
        seals = [seal for (of, _), seal in record.seals.items() if of == name]
        if not seals:
            yield Finding(3, "no rounds", name)
        elif job.every:
            yield from _starts_are_kept(record, name, job, seals)
            yield from _starts_are_not_shifted(record, name, job, seals)


def _starts_are_kept(record, name, job, seals):
    for before, seal in zip(seals, seals[1:], strict=False):  # noqa: RUF007
        began, at = record.starts[name, before.round], record.starts[name, seal.round]
        detail = f"{name} {seal.round}: {seal.started - before.started:.3f} s on, {seal.skipped} skipped"
        if abs(seal.started - before.started - job.every * (1 + seal.skipped)) > 1e-3:
            yield Finding(3, "off the schedule", detail, at)
        skipped = (began + job.every * n for n in range(1, seal.skipped + 1))
        is_shed = all(_had_no_gateway(record, due, at) for due in skipped)
        if not (is_shed or record.outage_in(began - GRACE_S, at + GRACE_S)):
            yield Finding(3, "skipped start", detail, at, record.starved(began, at + GRACE_S, GRACE_S / 2))
    for fault in record.outages:
        missed = [
            s
            for s in seals
            if fault.began + GRACE_S < record.starts[name, s.round] < fault.ended - 2 * GRACE_S
        ]
        if len(missed) > 1:
            yield Finding(3, "missed starts replayed", f"{name}: {len(missed)} rounds", fault.ended)
    if record.starts[name, seals[-1].round] < record.ended - job.every - GRACE_S - RESTART_S:
        yield Finding(3, "rounds stopped", f"{name} after {seals[-1].round}", record.ended)


def _had_no_gateway(record, due, next_kept):
    """Every gateway was frozen when this start was due, or in the second that it had to open."""
    faults = record.faults_in(due - SETTLE_S, min(due + GRACE_S, next_kept))
    return any(fault.kind == "SIGSTOP every gateway" for fault in faults)


def shifts(record, name, seals):
    """For each round: its start, and how much later its workers saw it start."""
    rounds = [(name, seal.round) for seal in seals if (name, seal.round) in record.seen_starts]
    pairs = [(record.starts[who], record.seen_starts[who] - record.starts[who]) for who in rounds]
    return [(at, shift) for at, shift in pairs if not record.outage_in(at, at + record.jobs[name].deadline)]


def _starts_are_not_shifted(record, name, job, seals):
    found = shifts(record, name, seals)
    for n, (at, shift) in enumerate(found):
        run = [shift for _, shift in found[n : n + RUN]]
        if shift < -SHIFT_S or (len(run) == RUN and min(run) > SHIFT_S + job.slack):
            starved = shift > 0 and record.starved(at, at + RUN * job.every, SHIFT_S)
            yield Finding(3, "schedule shifted", f"{name} by {shift:.3f} s", at, starved)


def tasks_wait_for_their_start(record):
    """They are sent ahead of it."""
    for (name, round), tasks in record.tasks.items():
        began, at = record.starts.get((name, round), math.nan), min(task[2] for task in tasks)
        if record.jobs[name].every and at < began - SHIFT_S and not record.outage_in(at, began):
            yield Finding(3, "task run early", f"{name} {round}: by {began - at:.3f} s", at)


def status_adds_up(record):
    for (name, round), seal in record.seals.items():
        job = record.jobs[name]
        floor = share(job.floor, job.fanout)
        quorum = max(floor, share(job.quorum, seal.fresh + seal.owed))
        status = "complete" if seal.fresh >= quorum else "partial" if seal.fresh >= floor else "short"
        seats = [seal.fresh, seal.owed, seal.silent, seal.failed, seal.unoffered]
        fresh = sum(origin == round for _, origin, _ in seal.listed)
        rules = {
            "wrong status": (seal.floor, seal.quorum, seal.status) == (floor, quorum, status),
            "seats do not add up": sum(seats) == job.fanout and min(seats) >= 0,
            "counts differ from the list": (seal.fresh, seal.late) == (fresh, len(seal.listed) - fresh),
            "closed early": seal.elapsed > job.deadline - 1e-3
            or (status == "complete" and job.close != "deadline")
            or seal.closed_by == "exhausted"
            or seal.cancelled,
            "exhausted with seats left": seal.closed_by != "exhausted"
            or seal.cancelled
            or seal.fresh + seal.failed + (seal.unknown if job.attempts == 1 else 0) == job.fanout,
            "more waiting and unknown than owed": 0 <= seal.waiting <= seal.owed - seal.unknown <= seal.owed,
            "vote closed undecided": not _waits_for_its_winner(job)
            or seal.elapsed > job.deadline - 1e-3
            or not seal.owed
            or _lead(seal) > seal.owed,
            "short value unguarded": seal.guarded == (status == "short"),
        }
        for rule, holds in rules.items():
            if not holds:
                yield Finding(4, rule, f"{name} {round}: {seal.status}, {seats}", record.starts[name, round])


def _waits_for_its_winner(job):
    return job.aggregate == "vote" and job.close == "auto" and not job.every


def _lead(seal):
    most, second, *_ = *sorted(seal.value[1].values() if seal.value else (), reverse=True), 0, 0
    return most - second


def _votes_to_decide(record, job, seats):
    """How many of these results, taken as they were sent, left no other seats able to change the winner."""
    counts = Counter()
    for n, (_, value) in enumerate(sorted(record.results[seat] for seat in seats), 1):
        counts[value] += 1
        if 2 * counts[value] > job.fanout:
            return n
    return job.fanout


def closes_at_its_quorum(record):
    """Deaths only lower the quorum, so a round is due by the time that it has the whole fan-out's."""
    for (name, round), seal in record.seals.items():
        job, at = record.jobs[name], record.sealed_at(name, round)
        most = share(max(job.floor, job.quorum), job.fanout)
        fresh = [(worker, name, round, seat) for worker, origin, seat in seal.listed if origin == round]
        sent = sorted((record.results[seat][0], seat[0]) for seat in fresh if seat in record.results)
        if _waits_for_its_winner(job):
            most = max(most, _votes_to_decide(record, job, record.results.keys() & fresh))
        if job.close not in ("auto", "quorum") or len(sent) < most:
            continue
        due = max(sent[most - 1][0] + job.grace, record.held_until(name, round))
        if at > due + HOLD_S + CLOCK_S and all(_undisturbed(record, w, due, at) for _, w in sent[:most]):
            detail = f"{name} {round}: by {at - due:.3f} s"
            yield Finding(4, "open past its quorum", detail, at, record.starved(due, at, CLOCK_S))


def prompt_results_are_fresh(record):
    """Neither holding nor a tick may keep a result out of a round that was still open."""
    taken = {seat[1:] for seat, rounds in record.holders.items() if seat[2] in rounds}
    seated = {seat[:3] for seat, rounds in record.holders.items() if seat[2] in rounds}
    for seat, (sent, value) in record.results.items():
        if seat[1:] in taken or seat[:3] in seated or value in BAD or seat[1:3] not in record.seals:
            continue
        at = record.sealed_at(*seat[1:3])
        if sent < at - HOLD_S - CLOCK_S and _undisturbed(record, seat[0], sent, at):
            detail = f"{seat}: ready {at - sent:.3f} s before the seal"
            yield Finding(4, "prompt result not fresh", detail, at, record.starved(sent, at, CLOCK_S))


def _undisturbed(record, worker, began, ended):
    """No node had a fault, and the worker ran on one connection."""
    began, ended = began - SETTLE_S, ended + SETTLE_S
    return (
        not (record.faults_in(began, ended) or record.outage_in(began, ended))
        and not any(began <= at <= ended for at, _ in record.visits.get(worker, []))
        and any(up <= began and ended <= last for _, up, last, _ in record.spans_of(worker))
    )


def may_be_up(record, began, ended):
    return sum(
        count
        for count, spans in record.lives.values()
        if any(first <= ended and began <= last for first, _, _, last in spans)
    )


def _surely_heard(record, began, ended):
    """Workers that ran all that time, on one connection to a node that was in order."""
    faults = [f for f in record.faults_in(began - SETTLE_S, ended) if f.workers and not f.partial]
    faulty, heard = {node for fault in faults for node in fault.nodes}, 0
    for worker, visits in record.visits.items():
        n = bisect_left(visits, (ended + SETTLE_S,))
        if n and visits[n - 1][0] <= began and not visits[n - 1][1] & faulty:
            heard += any(first <= began and ended <= last for _, first, last, _ in record.spans_of(worker))
    return heard


def _surely_up(record, began, ended):
    """Workers that had connected and ran all that time, even if they were moved between nodes."""
    return sum(
        visits[0][0] <= began
        and any(up <= began and ended <= last for _, up, last, _ in record.spans_of(worker))
        for worker, visits in record.visits.items()
    )


def _is_behind(record, at):
    """Whether a process that holds workers is running, yet too far behind to say which of them live."""
    return any(
        fault.starving or (fault.kind == "freeze relay" and fault.ended < at)
        for fault in record.faults_in(at - COUNT_S, at)
    )


def live_count(record):
    """The 2 s are counted back from the answer."""
    for node, _, at, count, age in record.rows["live"]:
        faults = [fault for fault in record.faults_in(at - COUNT_S, at) if node in fault.nodes]
        outage, detail = record.outage_in(at - COUNT_S, at), f"{node} said {count}, {age} s old"
        rule = None
        if count is None:
            rule = None if faults or outage or _is_behind(record, at) else "unknown with a majority"
        elif any(f.cut_off and f.began + COUNT_S < at < f.ended for f in faults):
            rule = "cut off, but gave a count"
        elif age > COUNT_S:
            rule = "count too old"
        elif count > (most := may_be_up(record, at - COUNT_S, at)):
            rule, detail = "count too high", f"{detail}; at most {most}"
        elif count < (least := _surely_heard(record, at - COUNT_S, at)):
            rule, detail = "count too low", f"{detail}; at least {least}"
        elif not (outage or record.faults_in(at - COUNT_S - SETTLE_S, at)) and count < (
            least := _surely_up(record, at - COUNT_S, at)
        ):
            rule, detail = "a moved worker left the count", f"{detail}; at least {least}"
        if rule:
            yield Finding(6, rule, detail, at, record.starved(at - COUNT_S, at, CLOCK_S))


def counts_are_answered(record):
    """A front that runs gives a count, or says that it has none, within the second that it is given."""
    for node, asked, at in record.rows["unanswered"]:
        if not any(fault.front and node in fault.nodes for fault in record.faults_in(asked, at)):
            yield Finding(6, "count not answered", node, at, record.starved(asked, at, CLOCK_S))


CHECKS = (
    on_time,
    schedule_holds,
    tasks_wait_for_their_start,
    status_adds_up,
    closes_at_its_quorum,
    prompt_results_are_fresh,
    live_count,
    counts_are_answered,
)
