"""Inputs and values. Each value follows from one logged number, so the checker can recompute any seal."""

import statistics

import numpy as np
import xxhash

import tallyhouse as th

MIB = 1 << 20


def mark(data):
    return xxhash.xxh3_64_hexdigest(data)


def pad(seed, size):
    return np.random.default_rng(xxhash.xxh3_64_intdigest(str(seed).encode())).bytes(size) if size else b""


def order(j, i, n=0, **conduct):
    """Input `i` of job `j`, padded with `n` bytes. workers.py says what `conduct` may hold."""
    return {"j": j, "i": i, "n": n, "pad": pad(i, n) or ""} | conduct


def aggregate(kind, size=0):
    vote = th.Vote(["a", "b"])
    if kind == "all":
        numbers = {"sum": th.Sum(), "stats": th.Stats(), "hist": th.Histogram([0, 3, 6, 9])}
        return numbers | {"vote": vote, "top": th.TopK(2), "list": th.Collect()}
    return (
        th.VectorMean(size) if kind == "vec" else {"sum": th.Sum(), "vote": vote, "list": th.Collect()}[kind]
    )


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
        case "list":
            return [v, pad(v, size)]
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
        case "vote":
            return [result.counts["a"], result.counts["b"], result.winner, result.decided]
        case "top":
            return [each.item for each in result]
        case "list":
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
        case "list":
            return [[v, mark(pad(v, size))] for v in vs]
        case "vec":
            return mark((sum(value(kind, v, size).astype("f8") for v in vs) / len(vs)).tobytes())
    return {field: expected(field, vs, size, missing) for field in FIELDS}


FIELDS = list(aggregate("all"))
