"""Gathers submits into batches, with a line for each job. A front and a shard's leader each keep such lines.

One batch at a time leaves a line, so a job's rounds are numbered in the order that its submits arrived, and a
flood makes batches larger instead of more. No job has more than one batch ahead of another job's submit.

A flood is refused quickly instead of being answered slowly. One job's is seen in its own line. One that is
spread over many jobs is seen only in all of a shard's lines together. Jobs that hold little go on.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from itertools import islice
from time import monotonic
from typing import Generic, NamedTuple, TypeVar

from tallyhouse import limits
from tallyhouse.errors import TallyhouseError
from tallyhouse.text import counted
from tallyhouse.wire.calls import BATCH_BYTES, BATCH_INPUTS, Submit

FLOOD_INPUTS = 256  # fewer are never a flood
LEAVING_BYTES = 3 * BATCH_BYTES  # in one batch, passed by one sender's. A log entry takes about as much.
LINE_S = 1.0  # a line of so many is full once its oldest submit has waited this long
JUDGED_S = 0.4  # of waiting, after which the pace of answers foretells a new submit's wait
SMALL_SHARE = 0.5  # of the average line; a job with fewer submits is not refused for the others' flood

Outcome = int | TallyhouseError  # a round's number, or why there is none
J = TypeVar("J", bound=Hashable)


class _Waiting(NamedTuple):
    calls: list[Submit]  # of one sender, which stay together
    input_bytes: int
    outcomes: asyncio.Future[list[Outcome]]
    since: float
    answered_before: int  # submits of any job


@dataclass(slots=True)
class _Line:
    serving: asyncio.Task[None]
    waiting: deque[_Waiting] = field(default_factory=deque)
    count: int = 0  # of the submits in those
    input_bytes: int = 0
    unanswered: int = 0  # waiting, or in the batch that has left

    @property
    def is_full(self) -> bool:
        """A few leave all at once, so their long wait shows a stall and not a flood."""
        fills_a_batch = self.count >= FLOOD_INPUTS or self.input_bytes >= BATCH_BYTES
        is_slow = fills_a_batch and monotonic() - self.waiting[0].since >= LINE_S
        return is_slow or self.input_bytes >= limits.JOB_INPUT_BYTES

    def take_batch(self) -> list[_Waiting]:
        """Without the calls whose senders have given up."""
        batch: list[_Waiting] = []
        count = size = 0
        while self.waiting and count + len(self.waiting[0].calls) <= BATCH_INPUTS and size < LEAVING_BYTES:
            waiting = self.waiting.popleft()
            self.count, self.input_bytes = (
                self.count - len(waiting.calls),
                self.input_bytes - waiting.input_bytes,
            )
            if not waiting.outcomes.cancelled():
                batch.append(waiting)
                count, size = count + len(waiting.calls), size + waiting.input_bytes
        return batch


class Lines(Generic[J]):
    def __init__(self, answer: Callable[[J, list[Submit]], Awaitable[list[Outcome]]]) -> None:
        """`answer` takes one job's batch. What it raises is raised for each submit in the batch."""
        self._answer = answer
        self._lines: dict[J, _Line] = {}
        self._arrivals: deque[_Waiting] = deque()  # of all jobs, from the oldest that has no answer
        self._joined = self._answered = 0

    def refusal(self, job: J) -> str:
        """Why no more should join this job's line for now, or an empty string."""
        line = self._lines.get(job)
        if line is None:
            return ""
        if line.is_full:
            return f"the job has {counted(line.count, 'submit')} waiting; send them more slowly"
        unanswered = self._joined - self._answered
        if line.unanswered >= SMALL_SHARE * unanswered / len(self._lines) and self._is_flooded(unanswered):
            return f"the job's shard has {unanswered:,} submits waiting; send them more slowly"
        return ""

    def join(self, job: J, calls: list[Submit]) -> asyncio.Future[list[Outcome]]:
        """No more than a batch."""
        if job not in self._lines:
            self._lines[job] = _Line(asyncio.create_task(self._serve(job)))
        line, count = self._lines[job], len(calls)
        outcomes: asyncio.Future[list[Outcome]] = asyncio.get_running_loop().create_future()
        size = sum([len(call.input) for call in calls])
        waiting = _Waiting(calls, size, outcomes, monotonic(), self._answered)
        line.waiting.append(waiting)
        line.count += count
        line.input_bytes += size
        line.unanswered += count
        self._joined += count
        self._arrivals.append(waiting)
        outcomes.add_done_callback(lambda _: self._note_answers(line, count))
        return outcomes

    def outcomes(self, job_id: int) -> list[asyncio.Future[list[Outcome]]]:
        """Of a job's submits, with all that have yet to be answered."""
        return [waiting.outcomes for waiting in self._arrivals if waiting.calls[0].job == job_id]

    def _note_answers(self, line: _Line, count: int) -> None:
        line.unanswered -= count
        self._answered += count
        while self._arrivals and self._arrivals[0].outcomes.done():
            self._arrivals.popleft()

    def _is_flooded(self, unanswered: int) -> bool:
        """Whether they would take over LINE_S, at the pace of answers since the oldest of them came."""
        if unanswered < FLOOD_INPUTS or not self._arrivals:
            return False
        oldest = self._arrivals[0]
        waited_s, answers = monotonic() - oldest.since, self._answered - oldest.answered_before
        return waited_s >= JUDGED_S and unanswered * waited_s > LINE_S * answers

    async def _serve(self, job: J) -> None:
        try:
            while batch := self._lines[job].take_batch():
                await self._answer_batch(job, batch)
        finally:
            del self._lines[job]

    async def _answer_batch(self, job: J, batch: list[_Waiting]) -> None:
        try:
            outcomes = iter(await self._answer(job, [call for waiting in batch for call in waiting.calls]))
        except Exception as error:
            for waiting in batch:
                if not waiting.outcomes.done():
                    waiting.outcomes.set_exception(error)
            return
        for waiting in batch:
            theirs = list(islice(outcomes, len(waiting.calls)))
            if not waiting.outcomes.done():
                waiting.outcomes.set_result(theirs)
