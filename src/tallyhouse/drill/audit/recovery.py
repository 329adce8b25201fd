"""How long service took to come back after each fault."""

import math
from collections.abc import Iterator

from tallyhouse.drill import scenario as keys
from tallyhouse.drill.audit.findings import RoundRow
from tallyhouse.drill.audit.timing import GRACE_S
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.records import Interval

NOT_FAULTS = keys.AddWorkers, keys.ReplaceJobs, keys.StallReaders


def longest_recovery_s(plan: Plan, rounds: list[RoundRow]) -> float:
    """Service is back from the moment after which every job has a turn with no bad round among them.

    A fault that ends during another is measured with that one, and no round that the next fault may have
    spoiled counts against it. It is infinite if the load ends before service is back.
    """
    faults = [event for event in plan.scenario.timeline() if not isinstance(event, NOT_FAULTS)]
    turn_s = max((kind.every_s or kind.deadline_s for kind in plan.scenario.jobs), default=0)
    bad = sorted(_bad_times(plan, rounds))
    longest_s = 0.0
    for ended in {fault.ends_s for fault in faults}:
        if any(other.at_s <= ended < other.ends_s for other in faults):
            continue
        next_fault = min((other.at_s for other in faults if other.at_s > ended), default=math.inf)
        back = ended
        for start, end in bad:
            if end <= next_fault and start <= back + turn_s:
                back = max(back, end)
        longest_s = max(longest_s, back - ended)
    return longest_s


def _bad_times(plan: Plan, rounds: list[RoundRow]) -> Iterator[Interval]:
    """From the start to the end of each round that was skipped, overdue or not complete."""
    last_starts: dict[int, float] = {}
    for row in rounds:
        last_starts[row.job] = max(row.start_s, last_starts.get(row.job, -math.inf))
    for row in rounds:
        job = plan.jobs[row.job]
        took_ms = row.elapsed_ms if math.isnan(row.answer_ms) else row.answer_ms
        if row.status == "complete" and took_ms / 1000 <= job.kind.deadline_s + GRACE_S:
            continue
        if row.start_s == last_starts[row.job] and job.closes == plan.end:
            yield row.start_s, math.inf
        else:
            yield row.start_s, row.start_s + (0 if row.status == "skipped" else took_ms / 1000)
