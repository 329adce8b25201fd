"""Gathers submits into batches, with a line for each job. A front and a shard's leader each keep such lines.

One batch at a time leaves a line, so a job's rounds are numbered in the order that its submits arrived, and a
flood makes batches larger instead of more. No job has more than one batch ahead of another job's submit.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from time import monotonic
from typing import Generic, NamedTuple, TypeVar

from tallyhouse import limits
from tallyhouse.errors import TallyhouseError
from tallyhouse.text import counted
from tallyhouse.wire.calls import BATCH_BYTES, BATCH_INPUTS, Submit

LINE_S = 1.0  # a line whose oldest submit has waited this long is full

Outcome = int | TallyhouseError  # a round's number, or why there is none
J = TypeVar("J", bound=Hashable)


class _Waiting(NamedTuple):
    call: Submit
    outcome: asyncio.Future[Outcome]
    since: float


@dataclass(slots=True)
class _Line:
    serving: asyncio.Task[None]
    waiting: deque[_Waiting] = field(default_factory=deque)
    input_bytes: int = 0

    def take_batch(self) -> list[_Waiting]:
        """Without the calls whose senders have given up."""
        batch: list[_Waiting] = []
        size = 0
        while self.waiting and len(batch) < BATCH_INPUTS and size < BATCH_BYTES:
            waiting = self.waiting.popleft()
            self.input_bytes -= len(waiting.call.input)
            if not waiting.outcome.cancelled():
                batch.append(waiting)
                size += len(waiting.call.input)
        return batch


class Lines(Generic[J]):
    def __init__(self, answer: Callable[[J, list[Submit]], Awaitable[list[Outcome]]]) -> None:
        """`answer` takes one job's batch. What it raises is raised for each submit in the batch."""
        self._answer = answer
        self._lines: dict[J, _Line] = {}

    def refusal(self, job: J) -> str:
        """Why no more should join this job's line for now, or an empty string."""
        line = self._lines.get(job)
        if line is None or not line.waiting:
            return ""
        if monotonic() - line.waiting[0].since < LINE_S and line.input_bytes < limits.JOB_INPUT_BYTES:
            return ""
        return f"the job has {counted(len(line.waiting), 'submit')} waiting; send them more slowly"

    def join(self, job: J, call: Submit) -> asyncio.Future[Outcome]:
        if job not in self._lines:
            self._lines[job] = _Line(asyncio.create_task(self._serve(job)))
        line = self._lines[job]
        outcome: asyncio.Future[Outcome] = asyncio.get_running_loop().create_future()
        line.waiting.append(_Waiting(call, outcome, monotonic()))
        line.input_bytes += len(call.input)
        return outcome

    async def _serve(self, job: J) -> None:
        try:
            while batch := self._lines[job].take_batch():
                await self._answer_batch(job, batch)
        finally:
            del self._lines[job]

    async def _answer_batch(self, job: J, batch: list[_Waiting]) -> None:
        try:
            outcomes = await self._answer(job, [waiting.call for waiting in batch])
        except Exception as error:
            for waiting in batch:
                if not waiting.outcome.done():
                    waiting.outcome.set_exception(error)
            return
        for waiting, outcome in zip(batch, outcomes, strict=True):
            if not waiting.outcome.done():
                waiting.outcome.set_result(outcome)
