"""Inputs and values. Each value follows from one logged number, so the checker can recompute any seal."""

import statistics
from fractions import Fraction

import numpy as np
import xxhash

import tallyhouse as th

MIB = 1 << 20
STATE_BYTES = 1 << 16
WEIGHTS, HEAVIEST = [0.1, 0.2, 0.3, 1, 2.5, 2.5, 3], 3


def mark(data):
    return xxhash.xxh3_64_hexdigest(data)


def pad(seed, size):
    return np.random.default_rng(xxhash.xxh3_64_intdigest(str(seed).encode())).bytes(size) if size else b""


def order(j, i, n=0, **conduct):
    """Input `i` of job `j`, padded with `n` bytes. workers.py says what `conduct` may hold."""
    return {"j": j, "i": i, "n": n, "pad": pad(i, n) or ""} | conduct


def has_stored_results(conduct):
    return conduct.get("size", 0) > MIB or conduct.get("kind") in ("put", "passed", "tensors")


def follower_id(name, source_id):
    return f"{name}#{source_id.split('#')[1]}"


def weight(v):
    return WEIGHTS[v // 30 % len(WEIGHTS)]


def tensors(v, size):
    draw = np.random.default_rng(v)
    return {"bias": draw.random(4, np.float32), "layer": draw.random(size, np.float32)}


def aggregate(kind, size=0):
    vote = th.Vote(["a", "b"])
    match kind:
        case "all":
            numbers = {"sum": th.Sum(), "stats": th.Stats(), "hist": th.Histogram([0, 3, 6, 9])}
            return numbers | {"vote": vote, "top": th.TopK(2), "list": th.Collect()}
        case "vec":
            return th.VectorMean(size)
        case "list" | "put" | "passed":
            return th.Collect()
        case "tensors":
            return th.TensorMean(like=tensors(0, size))
        case "ballots":
            return th.Vote(["a", "b"], max_weight=HEAVIEST)
    return {"sum": th.Sum(), "vote": vote, "scores": th.Stats()}[kind]


def value(kind, v, size):
    """What a worker sends."""
    match kind:
        case "sum":
            return v
        case "stats" | "hist":
            return v % 10
        case "vote":
            return "aab"[v % 3]
        case "top":
            return th.Scored(v % 7, v)
        case "list" | "put":
            return [v, pad(v, size)]
        case "ballots":
            return th.Weighted(value("vote", v, size), weight(v))
        case "scores":
            return th.Weighted(v % 10, weight(v))
        case "tensors":
            return th.Weighted(tensors(v, size), 1 + v % 5)
        case "vec":
            return np.random.default_rng(v).random(size, np.float32)
    return {field: value(field, v, size) for field in FIELDS}


def brief(kind, result):
    """A seal's value, small enough to log."""
    if result is None or kind == "sum":
        return result
    match kind:
        case "stats":
            return [result.count, result.mean, result.min, result.max]
        case "hist":
            return [int(count) for count in result.counts]
        case "passed":  # its own number, and its source's number and blob
            return [
                [v, len(data) > 0 and data == pad(of, len(data))] for v, of, data in (x.item for x in result)
            ]
        case "scores":
            return [result.count, round(result.mean + 1e-7 / 3, 9), result.min, result.max]
        case "tensors":
            return mark(result["bias"].tobytes() + result["layer"].tobytes())
        case "vote" | "ballots":
            return [result.counts["a"], result.counts["b"], result.winner, result.decided]
        case "top":
            return [each.item for each in result]
        case "list" | "put":
            return [[each.item[0], mark(each.item[1])] for each in result]
        case "vec":
            return mark(result.tobytes())
    return {field: brief(field, result[field]) for field in FIELDS}


def expected(kind, vs, size, missing):
    """What `brief` must give for these contributions, with `missing` seats not fresh."""
    if not vs:
        return None
    digits = [v % 10 for v in vs]
    match kind:
        case "sum":
            return sum(vs)
        case "stats":
            return [len(vs), statistics.mean(digits), min(digits), max(digits)]
        case "hist":
            return [sum(min(digit // 3, 2) == k for digit in digits) for k in range(3)]
        case "vote":
            b = sum(v % 3 == 2 for v in vs)
            a = len(vs) - b
            return [a, b, None if a == b else "ab"[b > a], abs(a - b) > missing or not missing]
        case "top":
            return sorted(vs, key=lambda v: (-(v % 7), v))[:2]
        case "ballots":
            a, b = (
                sum(Fraction(str(weight(v))) for v in vs if (v % 3 == 2) == side) for side in (False, True)
            )
            is_decided = abs(a - b) > HEAVIEST * missing or not missing
            return [float(a), float(b), None if a == b else "ab"[b > a], is_decided]
        case "passed":
            return [[v, True] for v in vs]
        case "scores":
            mean = sum(weight(v) * (v % 10) for v in vs) / sum(map(weight, vs))
            return [len(vs), round(mean + 1e-7 / 3, 9), min(digits), max(digits)]  # never rounded from a tie
        case "tensors":
            total = sum(1 + v % 5 for v in vs)
            flat = (np.concatenate(list(tensors(v, size).values())).astype("f8") for v in vs)
            mean = sum(each * ((1 + v % 5) / total) for v, each in zip(vs, flat, strict=True))
            return mark(mean.astype("f4").tobytes())
        case "list" | "put":
            return [[v, mark(pad(v, size))] for v in vs]
        case "vec":
            return mark((sum(value(kind, v, size).astype("f8") for v in vs) / len(vs)).tobytes())
    return {field: expected(field, vs, size, missing) for field in FIELDS}


FIELDS = list(aggregate("all"))
