"""The synthetic handler: how long a task takes, and what comes of it."""

import math
from collections.abc import Callable, Iterator

import numpy as np
from msgspec import Struct

from tallyhouse import values
from tallyhouse.drill import records, workload
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.scenario import JobKind, Pool
from tallyhouse.wire.worker import ERROR
from tallyhouse.worker.results import Result, of_text, of_value

FAILURE = of_text(ERROR, "RuntimeError: the drill failed this task on purpose")
Z_99 = 2.3263478740408408
KNOWN = 512  # rounds remembered; a round's tasks all come within moments
DRAWS = 1024  # made at a time


def fates(pool: Pool, random: np.random.Generator) -> Iterator[tuple[float, int, bool]]:
    """For each task: its seconds of work, its flags, and whether its result is sent twice."""
    median = pool.work_ms.median
    sigma = math.log(pool.work_ms.p99 / median) / Z_99 if median else 0
    while True:
        work_s = median / 1000 * random.lognormal(0, sigma, DRAWS)
        fails, resends = random.random(DRAWS) < pool.error_rate, random.random(DRAWS) < pool.resend_rate
        yield from zip(work_s.tolist(), (fails * records.FAILED).tolist(), resends.tolist(), strict=True)


def answerer(kind: JobKind) -> Callable[[int], Result]:
    """From a seat's draw to its encoded result."""
    if kind.aggregate in ("sum", "stats", "histogram"):
        return lambda bits: values.split(workload.number(bits))
    if count := workload.variants(kind):
        encoded = [of_value(workload.value(kind, bits)) for bits in range(count)]
        return lambda bits: encoded[bits % count]
    return lambda bits: of_value(workload.value(kind, bits))


class Question(Struct, gc=False):
    """What the tasks of one round have in common."""

    name: str
    job: int
    input: bytes  # that the round should have
    salt: int
    encode: Callable[[int], Result]

    def answer(self, seat: int) -> Result:
        return self.encode(workload.draw(self.salt, seat))


class Questions:
    def __init__(self, plan: Plan) -> None:
        self._jobs = plan.jobs
        self._answerers = {kind: answerer(kind) for kind in plan.scenario.jobs}
        self._known: dict[bytes, Question] = {}

    def lookup(self, job_and_origin: bytes, name: str) -> Question:
        return self._known.get(job_and_origin) or self._work_out(job_and_origin, name)

    def _work_out(self, job_and_origin: bytes, name: str) -> Question:
        if len(self._known) >= KNOWN:
            self._known.clear()
        job, origin = self._jobs[workload.job_number(name)], int.from_bytes(job_and_origin[4:], "little")
        input = values.encode(workload.round_input(job.kind, job.number, origin))
        question = Question(
            name, job.number, input, workload.salt(job.number, origin), self._answerers[job.kind]
        )
        self._known[job_and_origin] = question
        return question
