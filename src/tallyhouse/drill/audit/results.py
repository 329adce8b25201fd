"""Recomputes a round's result from its contributors, in the plainest way."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tallyhouse.drill import workload
from tallyhouse.drill.plan import PlannedJob
from tallyhouse.drill.records import Rows
from tallyhouse.drill.scenario import JobKind
from tallyhouse.model.seal import SealRecord
from tallyhouse.values import decode

Bits = NDArray[np.uint64]


def mismatch(job: PlannedJob, seal: SealRecord, rows: Rows) -> str | None:
    """How the seal's result differs from what its contributors sent, or None."""
    if seal.result is None or not len(rows):
        return None if seal.result is None and not len(rows) else "only an empty round has no value"
    try:
        got = decode(seal.result)
    except ValueError as error:
        return str(error)
    bits = workload.draw(workload.salt(job.number, rows["origin"].astype(np.uint64)), rows["seat"])
    expected = _combine(job.kind, bits, rows, seal.fanout - seal.fresh)
    # The last bits of a deviation, a quantile or a vector depend on the order of the arithmetic.
    rounded = job.kind.aggregate in ("stats", "vector_mean")
    same = _close(got, expected) if rounded else got == expected
    return None if same else f"got {got!r:.100}, expected {expected!r:.100}"


def _close(got: Any, expected: Any) -> bool:
    return np.shape(got) == np.shape(expected) and np.allclose(got, expected, rtol=1e-12, atol=1e-12)


def _combine(kind: JobKind, bits: Bits, rows: Rows, missing: int) -> Any:
    numbers = workload.number(bits)
    match kind.aggregate:
        case "sum":
            return math.fsum(numbers.tolist())
        case "stats":
            ordered = np.sort(numbers)
            places = np.array(workload.QUANTILES) * (len(bits) - 1)
            quantiles = np.interp(places, np.arange(len(bits)), ordered)
            return np.array(
                [len(bits), numbers.mean(), numbers.std(), ordered[0], ordered[-1], *quantiles]
            ).tolist()
        case "histogram":
            return np.histogram(numbers, workload.EDGES)[0].tolist()
        case "vote":
            return _vote(kind, bits, missing)
        case "vector_mean":
            counts = np.bincount((bits % workload.VECTORS).astype(np.intp)).tolist()
            terms = (workload.vector(kind, at).astype(np.float64) * n for at, n in enumerate(counts) if n)
            return sum(terms) / len(bits)
        case "top_k":
            best = np.argsort(-numbers, kind="stable")[: workload.TOP_K]
            return _entries(kind, bits[best], rows[best])
    return _entries(kind, bits, rows)


def _vote(kind: JobKind, bits: Bits, missing: int) -> Any:
    counts = np.bincount((bits % workload.CHOICES).astype(np.intp), minlength=workload.CHOICES).tolist()
    listed = kind.value_bytes <= workload.LISTED_CHOICE_BYTES
    second, first = sorted(counts)[-2:]
    tally = {workload.choice(kind, index): count for index, count in enumerate(counts) if count or listed}
    return [tally, missing == 0 or first - second > missing]


def _entries(kind: JobKind, bits: Bits, rows: Rows) -> Any:
    return [
        [worker, origin, seat, workload.value(kind, drawn)]
        for (origin, seat, worker), drawn in zip(rows.tolist(), bits.tolist(), strict=True)
    ]
