"""What jobs ask and workers answer. An answer is a function of job, round and seat alone."""

import hashlib
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tallyhouse import aggregates
from tallyhouse.drill.scenario import JobKind
from tallyhouse.values import Scored

HANDLER = "drill"
EDGES = tuple(float(edge) for edge in range(11))
QUANTILES = (0.5, 0.9, 0.99)
TOP_K = 10
CHOICES = 5
VECTORS = 251  # distinct vectors of one kind of job
LISTED_CHOICE_BYTES = 256  # longer choices cannot be listed in a Vote


def job_prefix(run: str) -> str:
    return f"drill-{run}-"


def job_name(run: str, number: int) -> str:
    return f"{job_prefix(run)}{number}"


def job_number(name: str) -> int:
    return int(name.rpartition("-")[2])


def round_input(kind: JobKind, job: int, number: int) -> bytes:
    """It starts with the round's number, so that even the shortest inputs differ."""
    filler = hashlib.shake_128(f"{job} {number}".encode()).digest(kind.input_bytes)
    return (number.to_bytes(4, "little") + filler)[: max(1, kind.input_bytes)]


def salt(job: int, origin: Any) -> Any:
    return (job * 0x1E3779B1 + origin * 0x05EBCA6B) & 0x1FFFFFFF


def draw(salt: Any, seat: Any) -> Any:
    """32 scrambled bits that differ for each seat of a round. It takes integers or uint64 columns."""
    return (salt + seat) * 0x9E3779B1 & 0xFFFFFFFF


def number(bits: Any) -> Any:
    """From 0 up to 10, with all 53 bits in use, so that a careless sum rounds differently."""
    return bits / 429_496_729.7


def choice(kind: JobKind, index: int) -> str:
    return "abcde"[index] * kind.value_bytes


def item(kind: JobKind, bits: int) -> bytes:
    return (bits.to_bytes(4, "little") * (kind.value_bytes // 4 + 1))[: kind.value_bytes]


def vector(kind: JobKind, index: int) -> NDArray[np.float32]:
    return np.sin(np.arange(kind.value_bytes // 4) + index).astype(np.float32)


def variants(kind: JobKind) -> int:
    """How many distinct values there are, if they are few enough to encode once; otherwise 0."""
    return {"vote": CHOICES, "vector_mean": VECTORS}.get(kind.aggregate, 0)


def value(kind: JobKind, bits: int) -> object:
    match kind.aggregate:
        case "vote":
            return choice(kind, bits % CHOICES)
        case "vector_mean":
            return vector(kind, bits % VECTORS)
        case "top_k":
            return Scored(number(bits), item(kind, bits))
        case "collect":
            return item(kind, bits)
    return number(bits)


def aggregate(kind: JobKind) -> aggregates.Aggregate:
    match kind.aggregate:
        case "sum":
            return aggregates.Sum()
        case "stats":
            return aggregates.Stats(0, 10, QUANTILES)
        case "histogram":
            return aggregates.Histogram(EDGES)
        case "vote":
            listed = kind.value_bytes <= LISTED_CHOICE_BYTES
            return aggregates.Vote([choice(kind, index) for index in range(CHOICES)] if listed else None)
        case "top_k":
            return aggregates.TopK(TOP_K)
        case "collect":
            return aggregates.Collect()
    return aggregates.VectorMean(kind.value_bytes // 4)
