"""Turns the auditors' findings and the fleet's logs into the report."""

import csv
import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import astuple

from tallyhouse.drill.audit.findings import Findings, RoundRow
from tallyhouse.drill.audit.live import LiveFigures
from tallyhouse.drill.audit.recovery import longest_recovery_s
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.records import RELAYED, SESSION, SPELL, Logs, added
from tallyhouse.drill.report import NEVER, Report


def make_report(
    plan: Plan, found: Findings, live: LiveFigures, logs: Logs, measured: dict[str, float]
) -> Report:
    """`measured` has the figures that come from watching the cluster."""
    duration_s = plan.scenario.duration_s
    starts = [row for row in found.rounds if plan.scenario.is_timed(row.start_s)]
    unskipped = [row for row in starts if row.status != "skipped"]
    rounds = unskipped if plan.scenario.starves_a_node else starts
    coverage = sorted(row.fresh / row.fanout for row in rounds)
    answers_ms = sorted(found.answers_ms)
    worker_s = float(plan.worker_seconds().sum())
    total = found.totals.get
    figures: dict[str, Any] = {
        "promises_broken": sum(breach.count for breach in found.breaches.values()),
        "answer_ms_p50": _rank(answers_ms, 0.5),
        "answer_ms_p99": _rank(answers_ms, 0.99),
        "answer_ms_p999": _rank(answers_ms, 0.999),
        "answer_ms_max": _rank(answers_ms, 1),
        "overdue_ms_max": found.overdue_ms,
        "complete_share": _ratio(sum(row.status == "complete" for row in rounds), len(rounds)),
        "short_share": _ratio(sum(row.status == "short" for row in rounds), len(rounds)),
        "skipped_share": _ratio(len(starts) - len(unskipped), len(starts)),
        "recovery_ms_max": longest_recovery_s(plan, found.rounds) * 1000,
        "coverage_mean": _ratio(sum(coverage), len(rounds)),
        "coverage_p1": _rank(coverage, 0.01),
        "tasks_per_seat": _ratio(total("tasks", 0), sum(row.fanout for row in unskipped)),
        "slow_worker_load": _slow_load(plan, found.tasks_by_class),
        "false_suspicion_share": max(
            live.shortfall_share, _ratio(total("seats_suspected", 0), total("seats_steady", 0)) or 0
        ),
        "late_counted_share": total("late_counted", 0) / total("late_sent", 0) if total("late_sent") else 1.0,
        "late_flood_max": _busiest_second(found.late_sent_cs),
        "receipt_ms_p99": _level(found.receipt_ms, 0.99),
        "live_stale_ms_max": live.stale_ms_max,
        "live_unknown_share": live.unknown_share,
        "results_per_s": sum(row.fresh + row.late for row in rounds) / duration_s,
        "rounds": len(rounds),
        "skipped_starts": total("skipped", 0),
        "seals_excused_by_stalls": total("seals_excused_by_stalls", 0),
        "contributions_audited": total("audited", 0),
        "relayed_share": _relayed_share(logs, duration_s),
        "frames_in_per_worker_s": _ratio(sum(log.frames_sent for log in logs.fleets), worker_s),
        "frames_out_per_worker_s": _ratio(sum(log.frames_received for log in logs.fleets), worker_s),
        "generator_lag_ms_p99": _level(added(log.lag_ms for log in logs.fleets), 0.99),
        "relay_lag_ms_p99": _level(added(log.lag_ms for log in logs.relays), 0.99) or 0.0,
        "reader_lag_ms_p99": _level(found.reader_lag_ms, 0.99),
        "fleet_cores": sum(log.cpu_s for log in logs.fleets) / duration_s,
        "relay_cores": sum(log.cpu_s for log in logs.relays) / duration_s,
        "clock_error_ms": logs.clock_error_s * 1000,
        **measured,
    }
    return Report(**{name: _tidy(figure) for name, figure in figures.items()})


def _tidy(figure: Any) -> Any:
    return float(f"{min(figure, NEVER):.7g}") if isinstance(figure, float) else figure


def _ratio(part: float, whole: float) -> float | None:
    return part / whole if whole else None


def _rank(ordered: Sequence[float], level: float) -> float | None:
    """The nearest-rank percentile, which stays meaningful beside infinities."""
    return ordered[max(math.ceil(level * len(ordered) - 1e-9), 1) - 1] if ordered else None


def _level(histogram: dict[int, int], level: float) -> float | None:
    bins = sorted(histogram)
    below = np.cumsum([histogram[each] for each in bins])
    return float(bins[np.searchsorted(below, level * below[-1])]) if bins else None


def _busiest_second(by_centisecond: dict[int, int]) -> int:
    moments = np.array(sorted(by_centisecond))
    before = np.cumsum([0, *(by_centisecond[moment] for moment in moments.tolist())])
    return int((before[np.searchsorted(moments, moments + 100)] - before[:-1]).max(initial=0))


def _relayed_share(logs: Logs, duration_s: float) -> float | None:
    """Of the time that workers spent connected."""
    spells = np.frombuffer(b"".join(log.spells for log in logs.fleets), SPELL)
    lasted_s = spells["end"].clip(0, duration_s) - spells["start"].clip(0, duration_s)
    relayed_s, direct_s = (float(lasted_s[spells["kind"] == kind].sum()) for kind in (RELAYED, SESSION))
    return _ratio(relayed_s, relayed_s + direct_s)


def _slow_load(plan: Plan, tasks: dict[int, int]) -> float:
    """Slow workers' tasks, over what they would have had at the rate of the rest of their pools."""
    classes = plan.workers["pool"].astype(int) * 2 + plan.workers["slow"]
    lived_s = np.bincount(classes, plan.worker_seconds(), 2 * len(plan.scenario.workers)).tolist()
    pools = [usual for usual in range(0, len(lived_s), 2) if lived_s[usual]]
    fair = sum(tasks.get(usual, 0) / lived_s[usual] * lived_s[usual + 1] for usual in pools)
    return float(sum(tasks.get(usual + 1, 0) for usual in pools) / fair) if fair else 1.0


def write_rounds(path: Path, rounds: list[RoundRow]) -> None:
    with path.open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(RoundRow.__struct_fields__)
        for row in sorted(rounds, key=lambda row: row.start_s):
            writer.writerow(round(cell, 3) if isinstance(cell, float) else cell for cell in astuple(row))
