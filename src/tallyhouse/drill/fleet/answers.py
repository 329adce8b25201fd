"""The synthetic handler: how long a task takes, and what comes of it."""

import math
from collections.abc import Callable, Iterator
from functools import lru_cache

import numpy as np

from tallyhouse.drill import workload
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.scenario import JobKind, Pool
from tallyhouse.wire import values
from tallyhouse.wire.worker import ERROR
from tallyhouse.worker.results import Result, of_text, of_value

FAILURE = of_text(ERROR, "RuntimeError: the drill failed this task on purpose")
Z_99 = 2.3263478740408408
DRAWS = 1024  # made at a time


def fates(pool: Pool, random: np.random.Generator) -> Iterator[tuple[float, bool, bool]]:
    """For each task: its seconds of work, whether it fails, and whether its result is sent twice."""
    median = pool.work_ms.median
    sigma = math.log(pool.work_ms.p99 / median) / Z_99 if median else 0
    while True:
        work_s = median / 1000 * random.lognormal(0, sigma, DRAWS)
        fails, resends = random.random(DRAWS) < pool.error_rate, random.random(DRAWS) < pool.resend_rate
        yield from zip(work_s.tolist(), fails.tolist(), resends.tolist(), strict=True)


def answerer(kind: JobKind) -> Callable[[int], Result]:
    """From a seat's draw to its encoded result."""
    if kind.aggregate in ("sum", "stats", "histogram"):
        return lambda bits: values.split(workload.number(bits))
    if count := workload.variants(kind):
        encoded = [of_value(workload.value(kind, bits)) for bits in range(count)]
        return lambda bits: encoded[bits % count]
    return lambda bits: of_value(workload.value(kind, bits))


class Questions:
    """What the tasks of one round have in common, worked out once."""

    def __init__(self, plan: Plan) -> None:
        self._jobs = plan.jobs
        self._answerers = {kind: answerer(kind) for kind in plan.scenario.jobs}
        self.lookup = lru_cache(maxsize=2 * len(plan.jobs) + 64)(self._work_out)

    def _work_out(self, name: str, origin: int) -> tuple[int, bytes, Callable[[int], Result]]:
        """The job's number, the input that the round should have, and its answerer."""
        job = self._jobs[workload.job_number(name)]
        input = values.encode(workload.round_input(job.kind, job.number, origin))
        return job.number, input, self._answerers[job.kind]
