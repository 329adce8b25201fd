"""Runs every check on a record, and says what they found."""

import math
import statistics
from collections import Counter, defaultdict

from tests.promises import check_answers, check_queues, check_seats, check_times

EXAMPLES = 5


def check(record):
    checks = check_answers.CHECKS + check_times.CHECKS + check_seats.CHECKS + check_queues.CHECKS
    return [finding for run in checks for finding in run(record)]


def broken(record):
    """The findings that a starved machine cannot explain, as lines of text."""
    return describe(record, [finding for finding in check(record) if not finding.starved])


def describe(record, findings):
    groups, lines = defaultdict(list), []
    for finding in sorted(findings, key=lambda finding: finding.at):
        groups[finding.promise, finding.rule].append(finding)
    for (promise, rule), group in sorted(groups.items()):
        lines.append(f"promise {promise}, {rule}: {len(group)}")
        examples = group[:: math.ceil(len(group) / EXAMPLES)]
        lines += [
            f"    {finding.detail} (at {finding.at:.2f}{_cause(record, finding)})" for finding in examples
        ]
    return lines


def _cause(record, finding):
    before = record.faults_in(0, finding.at)
    if not before:
        return ""
    last = before[-1]
    return (
        f", {finding.at - last.began:.2f} s into {last.kind} {last.nodes} of {last.ended - last.began:.1f} s"
    )


def failovers(record):
    """By kind of aimed fault: the longest wait for a commit that each caused, and whether it was starved."""
    commits, found = defaultdict(list), defaultdict(list)
    for shard, began, ended in record.rows["commit"]:
        commits[shard].append((began, ended))
    for fault in record.faults:
        if fault.aim:
            spans = commits[record.jobs[fault.aim[0]].shard]
            began, ended = max(
                (span for span in spans if fault.began < span[1] and span[0] < fault.began + 0.5),
                key=lambda span: span[1] - span[0],
            )
            kind = fault.kind.partition("-")[0]
            found[kind].append((ended - max(began, fault.began), record.starved(began, ended, 0.1)))
    return found


def summary(record):
    seconds = record.ended - min(job.first for job in record.jobs.values())
    outcomes = Counter(told[0][3] or told[0][1] for told in record.outcomes.values())
    overdue = [over for _, _, at, over in check_times.overdue(record) if not record.outage_in(at - 1, at)]
    stalls = [last - first for what, first, last in record.rows["stall"] if what != "workers"]
    yield f"{seconds:.0f} s, {len(record.results):,} results ({len(record.results) / seconds:,.0f} a second)"
    yield f"faults: {dict(Counter(fault.kind for fault in record.faults))}"
    yield f"worker processes: {dict(Counter(row[2] for row in record.rows['fleet']))}"
    yield f"outcomes: {dict(outcomes.most_common())}"
    yield f"counted late: {sum(seal.late for seal in record.seals.values()):,}"
    yield f"seals: {dict(Counter(seal.status for seal in record.seals.values()))}"
    yield ", ".join(f"{len(record.rows[kind]):,} {kind}" for kind in ("read", "copy", "submitted", "live"))
    yield f"latest seal with a majority: {max(overdue) * 1000:.0f} ms past its deadline"
    yield f"the machine held a process up {len(stalls)} times, for {max(stalls, default=0):.2f} s at most"
    yield from check_queues.summary(record)
    aimed = [(record.first_read.get(tuple(fault.aim), 0), fault) for fault in record.faults if fault.aim]
    if aimed:
        caught = sum(at > fault.began + 0.005 for at, fault in aimed)
        yield f"{caught} of {len(aimed)} aimed faults struck before the seal had reached any reader"
    for kind, waits in sorted(failovers(record).items()):
        calm = [wait * 1000 for wait, starved in waits if not starved] or [0]
        yield (
            f"failover after {kind}: {len(waits)} times, median {statistics.median(calm):.0f} ms, "
            f"worst {max(calm):.0f} ms; with the {sum(starved for _, starved in waits)} starved, "
            f"{max(waits)[0] * 1000:.0f} ms"
        )
