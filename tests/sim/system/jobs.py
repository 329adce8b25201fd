"""Random jobs, and what a handler answers for each."""

import math

from tallyhouse.aggregates import Collect, Stats, Sum, Vote
from tallyhouse.model.job import JobSpec
from tests.sim.system.seen import Plan

AGGREGATES = {"sum": Sum(), "stats": Stats(lo=0, hi=10), "vote": Vote(["a", "b"]), "collect": Collect()}
INVALID = {
    "sum": [(math.nan, "not_finite"), ("6", "wrong_type")],
    "stats": [(11, "out_of_range"), (math.inf, "not_finite"), (None, "wrong_type")],
    "vote": [("c", "not_a_choice"), (1, "wrong_type")],
    "collect": [],
}


def plan_job(random, number, shard, workers):
    kind = random.choice(list(AGGREGATES))
    spec = JobSpec(
        handler="answer",
        aggregate=AGGREGATES[kind],
        fanout=random.choice([1, 2, workers // 2, workers - 1, workers, workers + 3]),
        deadline=random.choice([0.1, 0.3, 0.6, 1.0]),
        quorum=random.choice([0.5, 0.7, 0.9, 1.0]),
        floor=random.choice([0.1, 0.5, 0.8, 1.0]),
        every=random.choice([None, 0.25, 0.4, 0.7]),
        late=random.choice(["auto", "auto", "carry", "carry", "refuse"]),
        late_window=random.choice([0.0, 0.2, 0.8, 30.0]),
        late_share=random.choice([0.0, 0.2, 1.0, 1.0]),
        close=random.choice(["quorum", "quorum", "deadline", "decided" if kind == "vote" else "quorum"]),
        grace=random.choice([0.0, 0.0, 0.05]),
        keep_values=random.random() < 0.3,
    )
    return Plan(number, shard, kind, spec, {spec.fanout})


def answer(kind, random, flaws):
    """A value, and the reason for which it must be refused, if any."""
    if random.random() < flaws:
        return random.choice([("it broke", "handler_error"), ("no view", "abstained"), *INVALID[kind]])
    if kind == "vote":
        return random.choice("aab"), None
    if kind == "stats":
        return random.choice([random.randint(0, 10), random.uniform(0, 10)]), None
    numbers = [random.randint(-(10**6), 10**6), random.uniform(-1, 1) * 1e18, random.getrandbits(70)]
    return random.choice(
        numbers + ([random.randbytes(9), "text", [1, None]] if kind == "collect" else [])
    ), None
