"""Serves all of a front's readers who ask the same of a job by one call to its leader.

Readers who have caught up all ask for the next seal, so a job costs its leader one long poll for each front.
Any reply brings its readers up to the latest seal, so those who are behind soon ask alike too.

A seal never changes, and may go to any reader who is waiting. "None yet" goes only to a reader who arrived
before the leader said so. A read that does not wait takes no reply to a call from before it arrived.
"""

import asyncio
import math
from collections import Counter
from copy import copy
from dataclasses import dataclass, field
from time import monotonic

from msgspec import Raw
from msgspec.msgpack import encode
from msgspec.structs import astuple, replace

from tallyhouse import limits
from tallyhouse.config.tokens import Token
from tallyhouse.errors import Invalid, Unauthorized
from tallyhouse.front.router import Router, on_behalf_of
from tallyhouse.wire.calls import ReadSeals, Seals

CROWD = 64  # readers of one job, past which its calls start together,
GATHER_S = 0.02  # at multiples of this, so that their replies end at the same seal
TURN_READERS = 32  # that are woken in one turn of the loop, which other jobs' seals must get through
SLACK_S = 0.05  # that a reader may wait past its time, for a reply that is then due
EARLY_S = 0.005  # by which the leader's timer may end that wait sooner

_NONE_YET = Raw(encode(Seals([], False)))


@dataclass(eq=False)
class _Call:
    token: Token  # on whose behalf it goes
    wait_s: float
    sent: float = math.inf
    readers: dict[asyncio.Future[Raw | Exception], None] = field(default_factory=dict)
    task: asyncio.Task[None] | None = None


@dataclass(eq=False)
class _Question:
    shard: int
    call: ReadSeals
    readers: int = 0
    calls: dict[bool, _Call] = field(default_factory=dict)  # in flight: one that waits, and one that does not
    none_at: float = -math.inf  # the leader had no seal for it, at this time or later


class Readers:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._questions: dict[tuple[object, ...], _Question] = {}
        self._counts: Counter[int] = Counter()  # of readers, by job
        self._tasks: set[asyncio.Task[None]] = set()

    async def read(self, shard: int, call: ReadSeals, token: Token) -> Raw:
        """Encoded Seals. Readers who share a call get the very same object."""
        if not call.wait >= 0:
            raise Invalid("wait may not be negative")
        key = shard, token.viewer, *astuple(replace(call, wait=0.0))
        question = self._questions.get(key) or self._questions.setdefault(key, _Question(shard, call))
        question.readers += 1
        self._counts[call.job] += 1
        try:
            return await self._read(question, min(call.wait, limits.WAIT_S), token)
        finally:
            question.readers -= 1
            self._counts[call.job] -= 1
            if not question.readers:
                del self._questions[key]
                for each in question.calls.values():
                    assert each.task
                    each.task.cancel()
            if not self._counts[call.job]:
                del self._counts[call.job]

    async def _read(self, question: _Question, wait_s: float, token: Token) -> Raw:
        arrived = monotonic()
        while wait_s and (left_s := arrived + wait_s - monotonic()) > 0:
            call = self._call(question, token, wait_s)
            is_due = min(call.sent, monotonic()) + call.wait_s < arrived + wait_s + SLACK_S
            if (reply := await _reply_to(call, token, None if is_due else left_s)) is not None:
                return reply
            if is_due and monotonic() > arrived + wait_s - EARLY_S:
                break
        while question.none_at < arrived:
            call = self._call(question, token, 0.0)
            is_current = call.sent >= arrived
            if (reply := await _reply_to(call, token, None)) is not None and is_current:
                return reply
        return _NONE_YET

    def _call(self, question: _Question, token: Token, wait_s: float) -> _Call:
        """The one in flight, or else a new one."""
        if (call := question.calls.get(wait_s > 0)) is None:
            call = question.calls[wait_s > 0] = _Call(token, wait_s)
            call.task = asyncio.create_task(self._make(question, call))
            self._tasks.add(call.task)
            call.task.add_done_callback(self._tasks.discard)
        return call

    async def _make(self, question: _Question, call: _Call) -> None:
        if self._counts[question.call.job] > CROWD:
            await asyncio.sleep(-monotonic() % GATHER_S)
        call.sent = monotonic()
        outcome: Raw | Exception
        try:
            with on_behalf_of(call.token):
                outcome = await self._router.leader(question.shard, replace(question.call, wait=call.wait_s))
        except Exception as error:  # each reader raises it
            outcome = error
        del question.calls[call.wait_s > 0]
        if outcome == _NONE_YET:  # said at the end of the wait, by a clock that may run at another rate
            question.none_at = max(question.none_at, call.sent + call.wait_s / 2)
        for count, reader in enumerate(list(call.readers), 1):
            _wake(reader, outcome)
            if not count % TURN_READERS:
                await asyncio.sleep(0)


async def _reply_to(call: _Call, token: Token, patience_s: float | None) -> Raw | None:
    """None if it has no seal, takes too long, or is refused for another reader's token."""
    loop = asyncio.get_running_loop()
    reader: asyncio.Future[Raw | Exception] = loop.create_future()
    call.readers[reader] = None
    timer = None if patience_s is None else loop.call_later(patience_s, _wake, reader, _NONE_YET)
    try:
        outcome = await reader
    finally:
        del call.readers[reader]
        if timer:
            timer.cancel()
    if isinstance(outcome, Unauthorized) and call.token != token:
        return None
    if isinstance(outcome, Exception):
        raise copy(outcome) from outcome  # or its traceback would grow with each reader
    return None if outcome == _NONE_YET else outcome


def _wake(reader: asyncio.Future[Raw | Exception], outcome: Raw | Exception) -> None:
    if not reader.done():
        reader.set_result(outcome)
