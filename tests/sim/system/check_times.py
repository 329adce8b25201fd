"""Promises 3, 6 and 7: seals and starts on time, the live count, and nothing before its time."""

import math
from bisect import bisect
from itertools import product

from tests.sim.system import intervals, story
from tests.sim.system.evidence import BLACKOUT_S, ELECTION_S, QUIET_S, RECONNECT_S, WAY_BACK_S, Evidence
from tests.sim.system.fleet import ANY_VERSION, Fleet
from tests.sim.system.sealed_round import (
    LIVE_S,
    PROMPT_S,
    lacking_by_tag,
    lead_of,
    share,
    unsettled_by,
    waits_for_winner,
)
from tests.sim.system.seen import FRONT

SLACK_S = 0.35  # between a deadline as a task states it and as the leader reckons it
DOWN_S = 4.0  # the longest for which a rebooted machine may stay without the time
RECOVERY_S = 5.0  # after an overload's end, in which a shard may still shed new work
THROTTLING_INPUTS = 4
BEHIND_S = 0.5  # a gateway or relay that has stalled for less must still be able to say who is live,
CATCH_UP_S = 0.75  # and any must be again this long after it returns


def deadline_of(seen, job, number):
    """In true time: the earliest that any task stated as it left its gateway, or else the leader's own."""
    stated = [*seen.deadlines.get((job, number), [])]
    if (job, number) in seen.seals:
        seal = seen.seal(job, number)
        stated.append(seen.started_at(seal) + seal.deadline)
    return min(stated, default=math.inf)


def _drift_s(seen, seconds):
    return 2 * seen.drift * seconds


def on_time(seen):
    for (job, number), reads in seen.seals.items():
        seal, plan = reads[0][2], seen.jobs[job]
        yield from _read_in_time(seen, seal, reads)
        yield from _closes_when_it_can(seen, plan, seal)
        yield from _answered_promptly(seen, seal)
        if number > 1:
            yield from _schedule(seen, plan, seen.seal(job, number - 1), seal)
    fleet = Fleet(seen, Evidence(seen))
    for plan in seen.jobs.values():
        yield from _inputs_wait_only_for_slots(seen, fleet, plan)
        yield from _backlog_waits_for_its_floor(seen, fleet, plan)
    for at, job in seen.overloads if seen.steady_clocks else ():
        if not seen.may_be_overloaded(at - RECOVERY_S, at):
            yield f"a call was refused as Overloaded with no overload: job {job} at {at:.3f}"


def _read_in_time(seen, seal, reads):
    round_ = seal.job_id, seal.round
    due = deadline_of(seen, *round_)
    start, limit = due - seal.deadline, due + 1 + _drift_s(seen, seal.deadline)
    if seen.calm(start, limit):
        troubled = seen.troubled(start, limit)
        seen.tally["timed_under_fault" if troubled else "timed"] += 1
        # A client leaves a node that cannot reach the leader, so there the first reader stands for it.
        excused = {None, *troubled, *seen.cut_off(start, limit)}
        for at, node, _ in [reads[0], *(read for read in reads if read[1] not in excused)]:
            if at > limit:
                yield f"a seal was late: round {round_}, due at {due:.3f}, reached node {node} at {at:.3f}"
        return
    for back in sorted({limit - 1, *(trouble.end for trouble in seen.trouble if trouble.end > limit - 1)}):
        if seen.calm(back + 1e-9, back + 1):
            seen.tally["timed_after_an_outage"] += 1
            if (at := reads[0][0]) > back + 1 + seal.deadline * _may_have_stood_still(seen, start, back):
                yield f"a seal was late after an outage: round {round_}, due at {due:.3f}, read at {at:.3f}"
            return


def _answered_promptly(seen, seal):
    closed_at = seen.sealed_at(seal)
    for at, node, _ in seen.answers.get((seal.job_id, seal.round), []):
        is_well = seen.steady_clocks and not seen.troubled(closed_at - PROMPT_S, at)
        if is_well and at > closed_at + PROMPT_S:
            yield f"an answer was held up: it reached node {node} at {at:.3f}; {story.of_seal(seen, seal)}"


def _may_have_stood_still(seen, start, end):
    """When every machine was off, only wall clocks can tell for how long."""
    return {node for at, node in seen.reboots if start - DOWN_S <= at <= end} == set(seen.nodes)


def _closes_when_it_can(seen, plan, seal):
    """It can once it has the whole fan-out's quorum, or every seat has answered or abstained."""
    spec, round_ = plan.spec, (seal.job_id, seal.round)
    told = {work: outcomes[0] for work, outcomes in seen.outcomes.items() if work[:2] == round_}
    receipts = sorted((at, work) for work, (at, outcome) in told.items() if outcome == seal.round)
    final = _abstained_at(seen, plan, seen.assignments.get(round_, []), told)
    final |= {work.seat: at for at, work in receipts}
    most, ready = share(max(spec.floor, spec.quorum), seal.fanout), math.inf
    for count in range(most, len(receipts) + 1) if spec.close in ("auto", "quorum") and not spec.wave else ():
        votes = [seen.sent[work].value for _, work in receipts[:count]]
        if lacking_by_tag(spec, {work.seat for _, work in receipts[:count]}):
            continue
        if not waits_for_winner(plan) or lead_of(votes) > seal.fanout - count + seal.late:
            ready = min(ready, receipts[count - 1][0] + spec.grace)
    if spec.close != "deadline" and len(final) == seal.fanout:
        ready = min(ready, max(final.values()))
    ready = max(ready, seen.held_until(seal))
    if stop := plan.stopped.get(seal.round):
        ready = min(ready, max(stop.end, seen.started_at(seal)))
    if seen.sealed_at(seal) > ready + PROMPT_S and seen.calm(ready, ready + PROMPT_S):
        yield f"a round stayed open: it could close at {ready:.3f}; {story.of_seal(seen, seal)}"


def _abstained_at(seen, plan, tasks, told):
    """By seat with an abstention: when every worker that was given it had its outcome, or had lost it."""
    final = {work.seat: at for work, (at, outcome) in told.items() if outcome == "abstained"}
    for task in [task for task in tasks if task.work.seat in final]:
        ended_at = told[task.work][0] if task.work in told else _known_lost_at(seen, plan, task)
        final[task.work.seat] = max(final[task.work.seat], ended_at)
    return final


def _known_lost_at(seen, plan, task):
    """When its worker had died or given it up, and could no longer be awaited."""
    deaths = [span.start for span in seen.absences[task.work.worker] if span.end == math.inf]
    known_at = min([task.dropped_at, task.expired_at, *deaths]) + LIVE_S
    waits = Evidence(seen).waits(task.work.worker, plan)
    return max([known_at, *(end for start, end in waits if start <= known_at)])


def _schedule(seen, plan, before, seal):
    if not plan.inputs or plan.rescheduled:
        return
    round_, gap_s = (plan.id, seal.round), plan.spec.every * (1 + seal.skipped)
    first, second = seen.started_at(before), seen.started_at(seal)
    if abs(seal.started - before.started - gap_s) > 1e-6:
        yield f"a start was off the schedule: {round_} came {seal.started - before.started} s after the last"
    if not seen.calm(first - ELECTION_S, second + seal.deadline):
        return
    if seal.skipped and not (
        seen.may_be_overloaded(first - RECOVERY_S, second) or _was_held(seen, plan, seal, first)
    ):
        yield f"starts were skipped with a majority: {seal.skipped} before round {round_}, at {second:.3f}"
    if abs(second - first - gap_s) > SLACK_S:
        yield f"a schedule shifted: round {round_} started {second - first:.3f} s after the last, not {gap_s}"


def _was_held(seen, plan, seal, last_start):
    """Whether this round's input is of a backlog, and may have lacked its floor at every skipped start."""
    if not (plan.is_backlog and seal.round in plan.accepted):
        return False
    lacks = _under_floor(seen, Fleet(seen, Evidence(seen)), plan)
    starts = (last_start + plan.spec.every * (1 + number) for number in range(seal.skipped))
    return all(intervals.within(lacks, at - LIVE_S, at + SLACK_S) for at in starts)


def _inputs_wait_only_for_slots(seen, fleet, plan):
    if plan.spec.every or not seen.steady_clocks:
        return
    for number, accepted in plan.accepted.items():
        opened = min(
            plan.ended_at, seen.last_opened.get((plan.id, number), plan.ended_at)
        )  # if nobody read it
        if (plan.id, number) in seen.seals:
            opened = seen.started_at(seen.seal(plan.id, number))
        seen.tally["inputs_that_waited"] += opened > accepted + SLACK_S
        if opened > accepted + PROMPT_S:
            reasons = _other_reasons_to_wait(seen, plan) + _short_of_slots(seen, fleet, plan)
            reasons += _under_floor(seen, fleet, plan) if plan.is_backlog else []
            idle = intervals.gaps(reasons + _awaiting_workers(seen, fleet, plan, number), accepted, opened)
            if long := [(start, end) for start, end in idle if end - start > PROMPT_S]:
                yield (
                    f"an input waited for no busy slot that it needed: round {plan.id, number}, of fan-out "
                    f"{max(plan.fanouts)}, was accepted at {accepted:.3f} and opened at {opened:.3f}; "
                    f"it could have started {story.of_times(long)}"
                )


def _backlog_waits_for_its_floor(seen, fleet, plan):
    for number in plan.accepted if plan.is_backlog else ():
        if (plan.id, number) not in seen.seals or (seal := seen.seal(plan.id, number)).cancelled:
            continue
        seen.tally["backlog_rounds"] += 1
        started, workers = seen.started_at(seal), fleet.matching(plan, seal.version)
        since = started - LIVE_S - WAY_BACK_S  # a lagging gateway's last count may stand for so long
        heard = [worker for worker in workers if max(seen.heard[worker], default=-math.inf) > since]
        lately = sum(seen.workers[worker].places(plan.spec) for worker in heard)
        if seal.eligible * plan.spec.seats_per_worker < seal.floor or (
            lately < seal.floor and seen.steady_clocks and seen.calm(since, started)
        ):
            yield f"a backlog was used up: {lately} workers were heard lately; {story.of_seal(seen, seal)}"


def _under_floor(seen, fleet, plan):
    """When a version that the backlog may have may have lacked its floor."""
    reasons = []
    for version, (tag, fanout) in _needs(seen, plan):
        spans = [span for each in fleet.matching(plan, version, tag) for span in fleet.presence(each, plan)]
        served = intervals.where(
            lambda states, n=fanout: states.count("able") >= share(plan.spec.floor, n), spans
        )
        reasons += intervals.gaps(served)
    return reasons


def _needs(seen, plan):
    """Each version that one of its rounds could use, with each tag and its seats."""
    versions = [plan.spec.version] if plan.spec.version else {one.version for one in seen.workers.values()}
    return product(versions, (plan.spec.panel or {None: max(plan.fanouts)}).items())


def _short_of_slots(seen, fleet, plan):
    """When a matching worker was busy, and the idle ones of that version were too few for a round."""
    reasons = []
    for version, (tag, fanout) in _needs(seen, plan):
        spans = []
        for worker in fleet.matching(plan, version, tag):
            live_until = max(seen.heard[worker], default=0.0) + LIVE_S
            slots = min(seen.workers[worker].slots, seen.workers[worker].places(plan.spec))
            busy = intervals.within(fleet.busy(worker, slots), 0.0, live_until)
            spans += [(*span, "busy") for span in busy]
            spans += [(*span, "idle") for n in range(slots) for span in fleet.idle(worker, plan, n + 1)]
        reasons += intervals.where(
            lambda states, n=fanout: "busy" in states and states.count("idle") < n, spans
        )
    return reasons


def _awaiting_workers(seen, fleet, plan, number):
    """When an earlier round of the job was open, and its floor needed workers that were awaited."""
    earlier = [seen.seal(plan.id, each) for each in range(1, number) if (plan.id, each) in seen.seals]
    open_until = max(map(seen.sealed_at, earlier), default=0.0) if len(earlier) == number - 1 else math.inf
    reasons, grace_s = [], min(plan.patience_s, WAY_BACK_S)
    upsets = [span for t in seen.trouble if t.harm != "replica" for span in unsettled_by(t, 0.0)]
    losses = [(start, end + grace_s, "awaited") for start, end in upsets]
    losses += [(at, at + grace_s, "awaited") for at in seen.elections]  # it cannot tell whom those hide
    for _, (tag, fanout) in _needs(seen, plan):
        workers = fleet.matching(plan, plan.spec.version or ANY_VERSION, tag)
        reasons += intervals.where(
            lambda states, n=fanout: "awaited" in states and states.count("able") < share(plan.spec.floor, n),
            losses + [span for worker in workers for span in fleet.presence(worker, plan)],
        )
    return intervals.within(intervals.union(reasons), 0.0, open_until)


def _other_reasons_to_wait(seen, plan):
    """The job was paused or throttled, or the cluster was in trouble or could not yet count its workers."""
    reasons = [(span.start, span.end) for span in plan.pauses] + _throttled(seen, plan)
    reasons += [(at, at + ELECTION_S) for at in seen.elections]
    reasons += [(v.end, v.end + PROMPT_S) for visits in seen.visits.values() for v in visits]
    reasons += [span for trouble in seen.relay_trouble for span in unsettled_by(trouble, plan.patience_s)]
    for trouble in seen.trouble:
        if seen.calm(trouble.start, trouble.end):
            reasons += unsettled_by(trouble, plan.patience_s)
        else:
            end = trouble.end + (RECOVERY_S if trouble.overload else WAY_BACK_S)
            for began, ended in seen.blackouts:  # their time to return runs only while they can be heard
                end += min(ended - began, BLACKOUT_S) * (trouble.undone_at < ended and began < end)
            reasons.append((trouble.start, end))
    return reasons


def _throttled(seen, plan):
    """From when tasks of several of its inputs had asked to retry, until it has recovered from the last."""
    rounds = [tasks for (job, _), tasks in seen.assignments.items() if job == plan.id]
    asked = [min((task.rests[0][0] for task in tasks if task.rests), default=math.inf) for tasks in rounds]
    last = max((end for tasks in rounds for task in tasks for _, end in task.rests), default=0.0)
    return [(at, last + RECOVERY_S) for at in sorted(asked)[THROTTLING_INPUTS - 1 :]]


def live_count(seen):
    for _, at, node, count, age in seen.counts if seen.steady_clocks else ():
        since = at - LIVE_S
        if count is None:
            seen.tally["counts_unknown"] += 1
            is_well = seen.calm(since, at) and node not in seen.troubled(since, at)
            if is_well and not (_has_a_gateway_behind(seen, at) or _has_a_relay_behind(seen, at)):
                yield f"a node had no count: {node} at {at:.3f}; {story.of_faults(seen, since, at)[0]}"
            continue
        most = [who for who, times in seen.heard.items() if bisect(times, since) < bisect(times, at)]
        least = _surely_live(seen, node, since, at)
        seen.tally["counts"] += 1
        if not len(least) <= count <= len(most) or not 0 <= age <= LIVE_S:
            yield (
                f"a count was wrong: {node} said {count}, {age:.2f} s old at {at:.3f}; surely live: {least}, "
                f"maybe live: {most}; {story.of_faults(seen, since, at)[0]}"
            )


def _has_a_gateway_behind(seen, at):
    """Whether a machine could be heard, while one of its gateways had no recent news of its workers.

    A machine that is dead, frozen or cut off is no excuse: its workers must leave the count.
    """
    # What a gateway reads after one wait may be as old as that, and it is reported through the next.
    if any(2 * trouble.wait_s > LIVE_S for trouble in seen.troubles(at - LIVE_S, at)):
        return True
    cuts = [(trouble.start, trouble.undone_at) for trouble in seen.trouble if trouble.cut]
    if _is_behind([(start, end) for start, end in intervals.union(cuts) if end <= at], at):
        return True
    lately = seen.troubles(at - LIVE_S - CATCH_UP_S, at)
    ran_late = any(trouble.undone_at <= at or trouble.harm == "lag" for trouble in lately)
    for node in seen.nodes:
        catch_up_s = CATCH_UP_S + BEHIND_S * _misses_workers(seen, node, at)  # which may have left it
        halts = [halt for halt in seen.halts if halt.node == node and not halt.killed]
        is_silent = any(halt.part == FRONT and halt.start <= at < halt.end for halt in halts)
        freezes = [(halt.start, halt.end) for halt in halts if halt.part[0] == "gateway"]
        is_deserted = any(start + WAY_BACK_S < at < end for start, end in intervals.union(freezes))
        if ran_late and not (is_silent or is_deserted) and _is_behind(freezes, at, catch_up_s):
            return True
    return False


def _has_a_relay_behind(seen, at):
    """Whether one was catching up after a long stall, or was in another just after it had run late."""
    for relay in {trouble.node for trouble in seen.relay_trouble}:
        head_start_s = QUIET_S * _misses_workers(seen, relay, at)  # whose last news is older than the stall
        troubles = [trouble for trouble in seen.relay_trouble if trouble.node == relay]
        ran_late = any(at - LIVE_S - CATCH_UP_S <= trouble.undone_at <= at for trouble in troubles)
        stalls = [
            (t.start - head_start_s, t.undone_at) for t in troubles if t.harm == "loss" and t.start <= at
        ]
        # One that stalls again before it has caught up has not had its time for that.
        unfinished = [(start - BEHIND_S, end) for start, end in stalls if _is_behind(stalls, start)]
        if ran_late and _is_behind(stalls + unfinished, at):
            return True
    return False


def _misses_workers(seen, place, at):
    workers = [
        worker
        for worker, visits in seen.visits.items()
        if any(visit.knocked <= at and place in (visit.node, visit.relay) for visit in visits)
    ]
    spans = [span for worker in workers for span in seen.absences[worker] if span.end < math.inf]
    return any(span.start <= at and at - LIVE_S <= span.end for span in spans)


def _is_behind(stalls, at, catch_up_s=CATCH_UP_S):
    """Whether one of these has lasted long, and has not long ended."""
    return any(
        start + BEHIND_S <= min(at, end) and at <= end + catch_up_s for start, end in intervals.union(stalls)
    )


def _surely_live(seen, node, since, at):
    """Workers that were well, on gateways that were at worst slow, even if they were sent between them."""
    if node in seen.troubled(since, at) or not seen.calm(since, at):
        return []
    troubles = [trouble for trouble in seen.troubles(since, at) if trouble.harm in ("loss", "cut")]
    lost = {one for trouble in troubles for one in seen.nodes_of(trouble)}
    lost |= {trouble.node for trouble in seen.relay_troubles(since, at) if trouble.harm == "loss"}
    live = []
    for worker, visits in seen.visits.items():
        stays = [
            (v.start, v.end + RECONNECT_S * (v.ended_by == "move"))
            for v in visits
            if not {v.node, v.relay} & lost
        ]
        well = not any(span.start <= at and span.end >= since for span in seen.absences[worker])
        if well and not intervals.gaps(stays, since, at):
            live.append(worker)
    return live


def nothing_expires_early(seen):
    """Whatever the wall clocks say. No run lasts as long as anything is kept."""
    for expired in seen.expired:
        yield f"a round expired early: {expired}"
    if not seen.steady_clocks:
        return
    for round_, reads in seen.seals.items():
        seal, due = reads[0][2], deadline_of(seen, *round_)
        early = due - SLACK_S - _drift_s(seen, seal.deadline)
        if seal.closed_by == "deadline" and (at := seen.sealings[seal.digest].at) < early:
            yield f"a deadline came early: round {round_} was due at {due:.3f}, and sealed at {at:.3f}"
    for work, outcomes in seen.outcomes.items():
        (at, told), spec = outcomes[0], seen.jobs[work.job].spec
        if told == "too_old" and work[:2] in seen.seals:
            early = deadline_of(seen, *work[:2]) + spec.late_window - SLACK_S
            if at < early - _drift_s(seen, spec.deadline + spec.late_window):
                yield f"a result was called too old early: {work} at {at:.3f}"
