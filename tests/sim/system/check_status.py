"""Promise 4: the status of each seal, failed values, attempts, versions and the ways back of workers."""

from itertools import pairwise

from tests.sim.system import intervals, story
from tests.sim.system.evidence import SETTLE_S, WAY_BACK_S, Evidence
from tests.sim.system.fleet import ANY_VERSION, Fleet
from tests.sim.system.sealed_panel import SealedPanel
from tests.sim.system.sealed_round import LIVE_S, SealedRound, coordinators_faults, share

LATE_REFUSALS = "late_refused", "other_question"


def honest_status(seen):
    evidence = Evidence(seen)
    fleet = Fleet(seen, evidence)
    for (job, number), reads in seen.seals.items():
        seal, sealed = reads[0][2], None
        facts = _arithmetic(seen.jobs[job], seal)
        if seal.cancelled:
            is_untouched = seal.unoffered == seal.fanout and not seen.assignments.get((job, number))
            facts["being withdrawn"] = is_untouched and not seal.late and number in seen.jobs[job].stopped
        for people in seen.contributors.get((job, number), [])[: not seal.cancelled]:
            sealed = (SealedPanel if seal.panel else SealedRound)(seen, evidence, fleet, seal, people)
            facts |= sealed.facts()
        for fact in [fact for fact, holds in facts.items() if not holds]:
            lines = [f"a seal is wrong about {fact}: {story.of_seal(seen, seal)}"]
            yield "\n    ".join(lines + (sealed.explain() if sealed else []))
    for work, outcomes in seen.outcomes.items():
        (at, told), fault = outcomes[0], seen.sent[work].fault
        is_late = work[:2] not in seen.seals or at > seen.sealed_at(seen.seal(*work[:2]))
        late_refusals = LATE_REFUSALS + ("job_closed",) * seen.jobs[work.job].deleted
        if fault and told == "seat_taken" and _has_every_seat(seen, work):
            late_refusals += (told,)
        if fault and told not in (fault, "too_old", *late_refusals * is_late):
            yield f"a bad value was not failed: {work} should be {fault}, and was told {told}"
    yield from _attempts(seen, evidence)
    yield from _versions(seen)
    yield from _ways_back(seen, evidence)


def _has_every_seat(seen, work):
    """Its round can then take no value, so like one that takes no late work, it need not judge any."""
    return work[:2] in seen.seals and (seal := seen.seal(*work[:2])).fresh == seal.fanout


def _arithmetic(plan, seal):
    floor = share(plan.spec.floor, seal.fanout)
    if plan.spec.panel:
        tags = [(share(plan.spec.floor, n), seal.panel[tag].fresh) for tag, n in plan.spec.panel.items()]
        is_short = any(fresh < least for least, fresh in tags)
        floor = sum(map(max, tags)) if is_short else sum(least for least, _ in tags)
    quorum = max(floor, share(plan.spec.quorum, seal.fresh + seal.owed))
    status = "complete" if seal.fresh >= quorum else "partial" if seal.fresh >= floor else "short"
    seats = [seal.fresh, seal.owed, seal.silent, seal.failed, seal.unoffered]
    rules = {"deadline": [], "decided": ["quorum", "decided"]}.get(plan.spec.close, ["quorum"])
    rules += ["decided"] * bool(plan.spec.wave)
    rules += ["cancelled"] * (plan.deleted or seal.round in plan.stopped)
    return {
        "its floor, quorum and status": (seal.floor, seal.quorum, seal.status) == (floor, quorum, status),
        "its seats": sum(seats) == seal.fanout and min(seats) >= 0,
        "the parts of its owed seats": 0 <= seal.waiting <= seal.owed - seal.unknown <= seal.owed,
        "its zones' totals": [sum(column) for column in zip(*seal.zones.values(), strict=True)] == seats,
        "having every worker": not plan.is_whole or seal.fresh == seal.fanout,
        "its fan-out": seal.fanout in plan.sizes,
        "its failures": sum(seal.failures.values()) == seal.failed,
        "its quorum": seal.closed_by != "quorum" or status == "complete",
        "its deadline": seal.closed_by != "deadline" or seal.elapsed > seal.deadline - 1e-6,
        "its closing rule": seal.closed_by in ("deadline", "exhausted", *rules),
    }


def _second_seat_after_a_move(seen, task):
    """A worker's new gateway may offer it a second seat. That is no attempt, as the worker cannot count."""
    job, origin, worker = task.work.job, task.work.origin, task.work.worker
    first_at = min(one.issued_at for one in seen.assignments[job, origin] if one.work.worker == worker)
    has_moved = any(first_at <= visit.end <= task.issued_at for visit in seen.visits[worker])
    return {task.issued_at} if task.second and has_moved else set()


def _drain(seen, task, end):
    spans = seen.absences[task.work.worker]
    return {task.work.worker for span in spans if span.told == "drain" and span.start <= end}


def _moved(task):
    """A seat that is dealt again, as its task has twice asked to retry, uses no attempt."""
    return {task.work} if len(task.rests) > 1 else set()


def _lost_to_deafness(seen, evidence, task):
    """Its acknowledgement was held up, while its node heard so few that the fault may be the node's."""
    at, spans = task.issued_at, seen.absences[task.work.worker]
    is_unacknowledged = any(span.start <= at + SETTLE_S and at <= span.end for span in spans)
    is_doubtful = is_unacknowledged and evidence.may_have_been_deaf([task.node], at - LIVE_S, at + LIVE_S)
    return {task.work} if is_doubtful else set()


def _attempts(seen, evidence):
    """Each worker past the job's attempts must be explained by a drain, or by the coordinator's own fault."""
    for (job, number), assignments in seen.assignments.items():
        attempts = seen.jobs[job].spec.attempts
        for seat in sorted({one.work.seat for one in assignments if one.started}):
            tasks = {one.work: one for one in assignments if one.started and one.work.seat == seat}.values()
            seen.tally["seats_tried_again"] += len(tasks) > 1
            if len(tasks) <= attempts:
                continue
            last_at = max(one.issued_at for one in tasks)
            faults = [
                coordinators_faults(seen, one, last_at)
                | _second_seat_after_a_move(seen, one)
                | _drain(seen, one, last_at)
                | _moved(one)
                | _lost_to_deafness(seen, evidence, one)
                for one in tasks
            ]
            explained = min(sum(map(bool, faults)), len(set().union(*faults))) if attempts > 1 else 0
            if len(tasks) > attempts + explained:
                lines = [
                    f"a seat had too many attempts: {len(tasks)} workers ran seat {seat} of round "
                    f"{job, number}; the job allows {attempts}, and faults explain {explained} more"
                ]
                yield "\n    ".join(lines + [story.of_task(seen, one) for one in tasks])


def _ways_back(seen, evidence):
    """A well worker is back within 3 s, if a majority is well and nothing more goes wrong."""
    troubles = seen.trouble + seen.relay_trouble
    hindrances = evidence.unsteady + [(t.start, t.start + 1e-6) for t in troubles]
    hindrances += [(t.start, t.end) for t in seen.trouble if t.harm == "lag"]
    hindrances += [(t.start, t.end) for t in seen.relay_trouble if t.cut]
    for worker, visits in seen.visits.items() if seen.steady_clocks else ():
        absences = [(span.start, span.end) for span in seen.absences[worker]]
        for visit, after in pairwise(visits):
            losses = [t for t in troubles if t.harm == "loss" and t.node in (visit.node, visit.relay or "")]
            starts = [t.start for t in losses if visit.start <= t.start <= visit.end <= t.undone_at]
            lost_at = max(starts, default=visit.end) if visit.ended_by == "loss" else visit.end
            clear = intervals.gaps(hindrances + absences, lost_at, after.knocked)
            seen.tally["ways_back"] += 1
            if intervals.longest(clear) > WAY_BACK_S * (1 + seen.drift):
                yield (
                    f"a live worker was slow to find its way back: {worker} lost {story.of_place(visit)} at "
                    f"{lost_at:.3f}, left it at {visit.end:.3f}, and reached {story.of_place(after)} at "
                    f"{after.knocked:.3f}; nothing hindered it {story.of_times(clear)}"
                )


def _versions(seen):
    for (job, number), assignments in seen.assignments.items():
        spec, started = seen.jobs[job].spec, {one.work for one in assignments if one.started}
        versions = {seen.workers[work.worker].version for work in started}
        if spec.version != ANY_VERSION and versions and (job, number) in seen.seals:
            named = seen.seal(job, number).version
            if len(versions) > 1:
                yield f"a round mixed versions: {job, number} ran {versions}"
            elif versions != {named} or spec.version not in (None, named):
                yield f"a seal names the wrong version: {job, number} names {named}, and ran {versions}"
