"""Awkward numbers, which workers of the load's own echo. It works out each result in fractions."""

import asyncio
import math
import random
import statistics
import sys
from fractions import Fraction

import numpy as np
from driver import expect, patiently

import tallyhouse as th

MOST, LEVELS, EDGES = sys.float_info.max, (0, 0.1, 1 / 3, 0.5, 0.99, 1), (-1e300, -1, 0, 5e-324, 2.0**53)
AWKWARD = [0, 0.0, 5e-324, 0.1, 1, 1.0, 1e308, MOST, 2**53 + 1, 2.0**53, 2**63 - 1, 2**63, 2**64, 10**308]
AGGREGATES = {
    "sum": th.Sum(),
    "stats": th.Stats(quantiles=LEVELS),
    "trimmed": th.Stats(quantiles=LEVELS, trim=0.29),
    "hist": th.Histogram([-MOST, *EDGES, MOST]),
    "top": th.TopK(3),
    "list": th.Collect(),
    "vec": th.VectorMean(1),
}


def numbers(count):
    centre = random.choice(AWKWARD[2:7])
    draws = [
        lambda: random.choice(AWKWARD) * random.choice([1, -1]),
        lambda: math.ldexp(random.uniform(-1, 1), random.randint(-1074, 1023)),
        lambda: random.getrandbits(random.choice([7, 53, 63, 64, 900])) * random.choice([1, -1]),
        lambda: random.randrange(-(2**63), 2**63),
        lambda: centre + math.ulp(centre) * random.randrange(3),
    ]
    some = random.sample(draws, random.choice([1, 1, 2, 5]))
    return [random.choice(some)() for _ in range(count)]


def dressed(kind, x):
    if kind == "all":
        return {field: dressed(field, x) for field in AGGREGATES}
    return th.Scored(x, 0) if kind == "top" else [x] if kind == "vec" else x


def quantile(x, level):
    i, f = divmod((len(x) - 1) * level, 1)
    a, b = x[int(i)], x[math.ceil(i + f)]
    return a * (1 - f) + b * f if math.isinf(b - a) else min(a + (b - a) * f, b)


def is_right(kind, got, sent):
    exact, x = sum(map(Fraction, sent)), sorted(float(each) + 0.0 for each in sent)
    match kind:
        case "sum" if all(type(each) is int for each in sent):
            return repr(got) == repr(sum(sent))
        case "sum" if abs(exact) >= 2**1024 - 2**970:
            return got == (math.inf if exact > 0 else -math.inf)
        case "sum":
            return repr(got) == repr(float(exact))
        case "stats" | "trimmed":
            cut = len(x) * 29 // 100 * (kind == "trimmed")
            kept = x[cut : len(x) - cut]
            wanted = len(x), statistics.mean(kept), x[0], x[-1], [quantile(x, level) for level in LEVELS]
            is_near = math.isclose(got.std, statistics.pstdev(kept), rel_tol=1e-12, abs_tol=5e-324)
            return is_near and (got.count, got.mean, got.min, got.max, [*got.quantiles.values()]) == wanted
        case "hist":
            bins = [sum(edge <= each for edge in EDGES) for each in x]
            return got.counts == [bins.count(n) for n in range(len(EDGES) + 1)]
        case "top":
            return repr([each.score for each in got]) == repr(sorted(sent, reverse=True)[:3])
        case "list":
            return repr([each.item for each in got]) == repr(sent)
        case "vec":
            with np.errstate(all="ignore"):
                plain = np.cumsum([float(each) for each in sent])[-1] / len(x)
            return got[0] == plain if math.isfinite(plain) else abs(got[0] - float(exact / len(x))) < 1e296
    return all(is_right(field, got[field], sent) for field in AGGREGATES)


async def arithmetic(d):
    """Each aggregate alone, and all in a dict, in rounds of 1 to 100 seats."""

    async def echo(task):
        return dressed(task.input["kind"], task.input["numbers"][task.seat])

    async def asking(kind, aggregate, fanout):
        spec = {"handler": "echo", "aggregate": aggregate, "fanout": fanout, "deadline": 10, "late": "refuse"}
        job = await patiently(lambda: d.client.job(f"{kind}-{fanout}", **spec))
        for _ in d.count():
            order = {"kind": kind, "numbers": numbers(fanout)}
            seal = await (await patiently(lambda x=order: job.submit(x))).result()
            sent = [order["numbers"][seat] for _, _, seat in await patiently(seal.contributors)]
            held = not seal.record.failed and (not sent or is_right(kind, seal.unchecked_value, sent))
            shown = "" if held else f"{kind} {seal.unchecked_value!r} of {sent!r}"
            expect("A2 to A5, A8, A9, A15 arithmetic", bool(held), [True], shown=shown)
            await asyncio.sleep(0.2 + fanout / 50)

    workers = [th.Worker(str(d.home / "fleet.toml"), name=f"echo-{n}", relay="") for n in range(100)]
    for worker in workers:
        worker.handler("echo")(echo)
    d.serving = asyncio.gather(*(worker.serve() for worker in workers))
    for kind, aggregate in (AGGREGATES | {"all": AGGREGATES}).items():
        for fanout in 1, 3, 8, 100:
            d.go(asking(kind, aggregate, fanout))
