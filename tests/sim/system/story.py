"""What was seen, in words, for findings and traces."""

import math


def of_seal(seen, seal):
    names = "fanout", "fresh", "owed", "waiting", "unknown", "silent", "failed", "unoffered", "version"
    counts = ", ".join(f"{name} {getattr(seal, name)}" for name in names)
    when = f"from {seen.started_at(seal):.3f} to {seen.sealed_at(seal):.3f}"
    return f"round {seal.job_id, seal.round} {when}, {seal.status} by {seal.closed_by}: {counts}"


def of_times(spans):
    return ", ".join(f"from {start:.3f} to {end:.3f}" for start, end in spans) or "never"


def of_place(visit):
    return f"node {visit.node}" + (f" through {visit.relay}" if visit.relay else "")


def of_task(seen, task):
    work = task.work
    moments = {"finished": task.finished_at, "dropped": task.dropped_at, "expired": task.expired_at}
    if work in seen.sent:
        moments[f"sent {seen.sent[work].fault or 'its value'}"] = seen.sent[work].at
    for at, told in seen.outcomes.get(work, [])[:1]:
        moments[f"was told {told}"] = at
    parts = [f"seat {work.seat} left {task.node} for {work.worker} at {task.issued_at:.3f}"]
    parts += ["started" if task.started else "never started", *["a second seat"] * task.second]
    parts += ["handed back"] * task.declined
    return ", ".join(parts + [f"{what} at {at:.3f}" for what, at in moments.items() if at < math.inf])


def of_worker(seen, evidence, worker, plan, at):
    """Where it was, whether anything can be held against it, and its last time out of reach."""
    here = [of_place(visit) for visit in seen.visits[worker] if visit.start <= at < visit.end]
    text = f"{worker} is {f'on {here[0]}' if here else 'on no node'}"
    if ground := evidence.ground_against(worker, plan, at):
        return f"{text}, and may be called gone: it {ground}"
    for gap in [gap for gap in evidence.gaps(worker) if gap.start <= at][-1:]:
        text += (
            f"; it lost its way at {gap.start:.3f} ({', '.join(cause.kind for cause in gap.causes)}), had "
            f"patience until {evidence.patience_ends(gap, plan.shard, plan.patience_s):.3f}, and was back by "
            f"{gap.back_at:.3f}"
        )
    return f"{text}; there is no ground against it"


def of_faults(seen, start, end):
    troubles = seen.troubles(start, end) + seen.relay_troubles(start, end)
    events = [(t.start, f"{t.harm} {t.node or 'everywhere'} {t.start:.3f}-{t.end:.3f}") for t in troubles]
    events += [(at, f"new leader {at:.3f}") for at in seen.elections if start <= at <= end]
    return [f"faults: {'; '.join(text for _, text in sorted(events)) or 'none'}"]
