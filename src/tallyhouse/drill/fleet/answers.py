"""The synthetic handler: how long a task takes, and what comes of it."""

import math
from collections.abc import Callable, Iterator
from itertools import chain, count
from typing import NamedTuple

import numpy as np

from tallyhouse import values
from tallyhouse.drill import workload
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.scenario import JobKind, Pool
from tallyhouse.wire.worker import ERROR
from tallyhouse.worker.results import Result, of_text, of_value

FAILURE = of_text(ERROR, "RuntimeError: the drill failed this task on purpose")
Z_99 = 2.3263478740408408
KNOWN = 512  # rounds remembered; a round's tasks all come within moments
DRAWS = 4096  # made at a time

Answer = Callable[[int], Result] | int  # from a seat; or the round's salt, if its answers are plain numbers


def fates(pool: Pool, random: np.random.Generator) -> Iterator[float]:
    """For each task, its seconds of work: negative if it then fails."""
    median = pool.work_ms.median
    sigma = math.log(pool.work_ms.p99 / median) / Z_99 if median else 0

    def draw(_: int) -> Iterator[float]:
        work_s = median / 1000 * random.lognormal(0, sigma, DRAWS)
        return iter(np.where(random.random(DRAWS) < pool.error_rate, -work_s, work_s).data)

    return chain.from_iterable(map(draw, count()))


def fail(seat: int) -> Result:
    return FAILURE


def answerer(kind: JobKind) -> Callable[[int], Answer]:
    """From a round's salt to its answers."""
    draw = workload.draw
    if kind.aggregate in ("sum", "stats", "histogram"):
        return lambda salt: salt
    if variants := workload.variants(kind):
        encoded = [of_value(workload.value(kind, bits)) for bits in range(variants)]
        return lambda salt: lambda seat: encoded[draw(salt, seat) % variants]
    return lambda salt: lambda seat: of_value(workload.value(kind, draw(salt, seat)))


class Question(NamedTuple):
    """What the tasks of one round have in common."""

    job: int
    input: bytes  # that the round should have
    answer: Answer


class Questions:
    def __init__(self, plan: Plan) -> None:
        self.known: dict[bytes, Question] = {}  # by job and origin
        self._jobs = plan.jobs
        self._answerers = {kind: answerer(kind) for kind in plan.scenario.jobs}

    def work_out(self, name: str, key: bytes) -> Question:
        if len(self.known) >= KNOWN:
            self.known.clear()
        job, origin = self._jobs[workload.job_number(name)], int.from_bytes(key[4:], "little")
        input = values.encode(workload.round_input(job.kind, job.number, origin))
        answer = self._answerers[job.kind](workload.salt(job.number, origin))
        question = self.known[key] = Question(job.number, input, answer)
        return question
