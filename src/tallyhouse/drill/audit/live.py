"""Promise 6: each sample of the live count, held between bounds from what really happened."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill import records
from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.audit.truth import STALE_S, Truth, touches
from tallyhouse.drill.records import Rows

# The stalenesses tried, in seconds. A count that fits none of them is reported as twice the last.
LADDER_S = (*(step / 20 for step in range(41)), 2.25, 2.5, 3.0, 4.0, 6.0, 10.0, 30.0)
# A count this far under the workers surely live is put down to false suspicion, and measured as that.
SLIP_WORKERS, SLIP_SHARE = 2, 0.02
JOIN_S = 0.05  # from a Welcome until the gateway has heard the worker


class LiveFigures(NamedTuple):
    stale_ms_max: float
    unknown_share: float | None
    shortfall_share: float


def slip_of(live: Any) -> Any:
    return SLIP_WORKERS + SLIP_SHARE * live


def audit_live(samples: Rows, nodes: list[str], truth: Truth, found: Findings) -> LiveFigures:
    def tell(rows: Rows, at: int) -> str:
        node, _, got, count, age = rows[at].tolist()
        return f"node {nodes[node]} said {count} (age {age:.2f} s) at {got:.2f} s"

    counted = samples["count"] >= 0
    cut_off = counted & _faulted(samples, nodes, truth, cut_off=True)
    found.broke_where(6, "a node that was cut off gave a count", cut_off, lambda at: tell(samples, at))
    judged = ~truth.in_outage(samples["asked"] - STALE_S, samples["got"])
    counts = samples[counted & judged]
    stale_s = _staleness(counts, truth)
    least, most = _bounds(counts, truth, STALE_S)
    found.broke_where(
        6, "the live count was over 2 s old", (stale_s > STALE_S) | (counts["age"] > STALE_S),
        lambda at: f"{tell(counts, at)}, when from {least[at]} to {most[at]} were live",
    )  # fmt: skip
    is_timed = truth.plan.scenario.is_timed
    in_touch = judged & is_timed(samples["asked"]) & ~_faulted(samples, nodes, truth, cut_off=False)
    in_touch &= ~touches(truth.troubles.starved, samples["asked"] - STALE_S, samples["got"])
    said = samples["count"][in_touch & (samples["count"] != records.NO_ANSWER)]
    timed = is_timed(counts["asked"])
    return LiveFigures(
        float(stale_s[timed].max(initial=0)) * 1000,
        float(np.mean(said == records.UNKNOWN)) if len(said) else None,
        _shortfall(counts[timed], truth),
    )


def _faulted(samples: Rows, nodes: list[str], truth: Truth, cut_off: bool) -> NDArray[np.bool_]:
    """Samples from a node that must say `unknown` if `cut_off`, and otherwise from one that may."""
    hit = np.zeros(len(samples), bool)
    for fault in truth.troubles.faults:
        here = samples["node"] == nodes.index(fault.node) if fault.node in nodes else not cut_off
        if not cut_off:
            hit |= (
                here
                & fault.whole
                & (samples["got"] >= fault.start)
                & (samples["asked"] <= fault.end + STALE_S)
            )
        elif fault.do == "isolate_node" and fault.whole:
            hit |= here & (samples["asked"] > fault.start + STALE_S) & (samples["got"] < fault.end)
    return hit


def _bounds(counts: Rows, truth: Truth, stale_s: float) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """How many were live all through the last `stale_s`, and how many may have been at any point of it."""
    window = counts["asked"], counts["got"] + truth.slack_s, stale_s + truth.slack_s
    return truth.steady.count(*window), len(truth.ids) - truth.gone.count(*window)


def _staleness(counts: Rows, truth: Truth) -> NDArray[np.float64]:
    """For each count, the least staleness that would explain it."""
    stale_s = np.full(len(counts), 2 * LADDER_S[-1])
    for step_s in LADDER_S:
        open_ = np.flatnonzero(stale_s > step_s)
        if not len(open_):
            break
        least, most = _bounds(counts[open_], truth, step_s)
        said = counts["count"][open_]
        stale_s[open_[(said >= least - slip_of(least)) & (said <= most)]] = step_s
    return stale_s


def _shortfall(counts: Rows, truth: Truth) -> float:
    """The share by which counts fell under the workers that were surely live over all of their age."""
    surely = truth.steady.count(counts["asked"] - counts["age"], counts["got"], JOIN_S + truth.slack_s)
    return float(np.maximum(surely - counts["count"], 0).sum() / max(surely.sum(), 1))
