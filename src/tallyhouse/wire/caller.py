"""The caller's side of submitting to a job and changing it, for the client and the HTTP API alike.

A call carries the count of the job's changes that its caller has seen, and is made afresh here while the
shard finds it stale: see rounds/replicated/stamps.py. Nothing that only passes a call on may do that.
A call that is slower than another driver's changes would be stale for ever, so it then takes a turn.
"""

import asyncio
import contextlib
import itertools
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from dataclasses import dataclass
from time import monotonic
from typing import Any

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.errors import Overloaded, Stale, TallyhouseError
from tallyhouse.model.job import JobInfo
from tallyhouse.model.notes import Amounts
from tallyhouse.wire.calls import (
    LAST_ROUND,
    ChangeJob,
    DescribeJob,
    PlanTrim,
    ReadCount,
    Refusal,
    Submit,
    SubmitMany,
    Taken,
    TakeTurn,
    TrimJob,
)

Ask = Callable[[Any, Any], Awaitable[Any]]  # takes a call for the job's shard, and the type of its reply
Rebudget = Callable[[Amounts], Amounts]
CANCEL_KEYS = 1000  # of the cancels that go together
TRIES = 2  # that are stale, before a call takes a turn
TURN_S = 1.0  # besides twice the time of its last try


@dataclass(eq=False)
class _Cancel:
    keys: list[str]
    running: bool
    info: JobInfo | None = None  # once it has taken effect


@dataclass
class _Tries:
    count: int = 0
    last_s: float = 0.0


class Caller:
    """Of one job. Its methods go on until `ask` raises anything else, or they are cancelled."""

    def __init__(self, job: int) -> None:
        self._job, self._client, self._serials = job, os.urandom(16), itertools.count(1)
        self._seen = 0
        self._reading, self._changing, self._cancelling = asyncio.Lock(), asyncio.Lock(), asyncio.Lock()
        self._has_turn = False
        self._cancels: dict[_Cancel, None] = {}  # that have yet to return, in order

    @property
    def seen(self) -> int:
        """The count of the job's changes, as it was last read."""
        return self._seen

    async def submit(self, call: Submit, ask: Ask) -> int:
        tries = _Tries()
        while True:
            try:
                async with self._trying(tries, ask, [call]):
                    call = replace(call, seen=self._seen)
                    number: int = await ask(call, int)
                return number
            except Stale:
                await self._renew(call.seen, ask)
                call = replace(call, resent=True)

    async def submit_many(self, call: SubmitMany, ask: Ask) -> Taken:
        """Its submits' ids come from one `new_requests`."""
        answers: dict[bytes, int | Refusal] = {}
        left = call.submits
        taken: Taken | None = None
        tries, seen = _Tries(), self._seen
        while True:
            try:
                async with self._trying(tries, ask, left):
                    seen = self._seen
                    reply: Taken = await ask(
                        replace(call, submits=[replace(s, seen=seen) for s in left]), Taken
                    )
            except Overloaded as error:
                if taken is None:
                    raise
                reply = replace(taken, answers=[Refusal.of(error) for _ in left])  # the others were taken
            answers.update(zip((each.request for each in left), reply.answers, strict=True))
            taken = replace(reply, answers=[answers[each.request] for each in call.submits])
            left = [replace(each, resent=True) for each in left if _is_stale(answers[each.request])]
            if not left:
                return taken
            await self._renew(seen, ask)

    async def change(self, ask: Ask, budget: Rebudget | None = None, **fields: Any) -> JobInfo:
        """A shard ignores a serial that it has passed, so changes go one at a time.

        `budget` makes the new one from the present one, which is read after the count and so is no older.
        """
        began = monotonic()
        async with self._changing:
            call = ChangeJob(job=self._job, client=self._client, serial=next(self._serials), **fields)
            tries = _Tries()
            while True:
                with contextlib.suppress(Stale):
                    async with self._trying(tries, ask):
                        seen = await self._read_count(ask, ReadCount(job=self._job))
                        if budget:
                            present: JobInfo = await ask(DescribeJob(job=self._job), JobInfo)
                            call.spec = call.spec | {"budget": budget(present.spec.budget or {})}
                        start_in = call.start_in and max(0.0, call.start_in - (monotonic() - began))
                        info: JobInfo = await ask(replace(call, seen=seen, start_in=start_in), JobInfo)
                        return info

    async def cancel(self, keys: list[str] | None, ask: Ask, running: bool = False) -> JobInfo:
        """Each may go through the job's whole queue, so those of a few keys that wait here go together."""
        if keys is None:
            return await self._cancel(True, ask, running)
        mine = _Cancel(keys, running)
        self._cancels[mine] = None
        try:
            async with self._cancelling:
                if mine.info is None:
                    room, together = CANCEL_KEYS, [mine]
                    for each in self._cancels:
                        if (room := room - len(each.keys)) < 0:
                            break
                        if each.running == running:
                            together.append(each)
                    wanted = dict.fromkeys(key for each in together for key in each.keys)
                    mine.info = await self._cancel(list(wanted), ask, running)
                    for each in together:
                        each.info = mine.info
                return mine.info
        finally:
            del self._cancels[mine]

    async def trim(self, plan: PlanTrim, ask: Ask) -> JobInfo:
        """The first call fixes the last round, so that a late copy of the second takes no more."""
        info: JobInfo = await ask(TrimJob(job=self._job, last=await ask(plan, int)), JobInfo)
        return info

    async def withdraw(self, owner: bytes, ask: Ask, running: bool = False) -> None:
        """The queued inputs that only this run was given. It wants no more, so any copy is harmless."""
        await ask(
            ChangeJob(job=self._job, cancel=True, until=LAST_ROUND, owner=owner, running=running), JobInfo
        )

    async def _cancel(self, what: bool | list[str], ask: Ask, running: bool) -> JobInfo:
        """The first call shuts out earlier submits that are still on their way, and finds the last round."""
        call = ChangeJob(job=self._job, cancel=what, until=0)
        before: JobInfo = await ask(call, JobInfo)
        info: JobInfo = await ask(replace(call, until=before.submitted, running=running), JobInfo)
        return info

    @contextlib.asynccontextmanager
    async def _trying(self, tries: _Tries, ask: Ask, submits: Iterable[Submit] = ()) -> AsyncIterator[None]:
        """Around each try of a call. One turn serves all of this caller's calls that go meanwhile."""
        seconds = min(limits.WAIT_S, TURN_S + 2 * tries.last_s)
        turn = TakeTurn(job=self._job, client=self._client, seconds=seconds)
        takes_turn, began = tries.count >= TRIES and not self._has_turn, monotonic()
        try:
            if takes_turn:
                self._has_turn = True
                keys = {each.request: each.key for each in submits if each.key is not None}
                await self._read_count(ask, replace(turn, keys=keys))
                began = monotonic()
            yield
        finally:
            tries.count, tries.last_s = tries.count + 1, monotonic() - began
            if takes_turn:
                await self._end_turn(ask, turn)

    async def _end_turn(self, ask: Ask, turn: TakeTurn) -> None:
        """It would soon end by itself."""
        try:
            with contextlib.suppress(TallyhouseError, TimeoutError):
                async with asyncio.timeout(TURN_S):
                    await ask(replace(turn, seconds=0.0), int)
        finally:
            self._has_turn = False

    async def _renew(self, stale: int | None, ask: Ask) -> None:
        async with self._reading:
            if self._seen == stale:
                await self._read_count(ask, ReadCount(job=self._job))

    async def _read_count(self, ask: Ask, call: ReadCount | TakeTurn) -> int:
        count: int = await ask(call, int)
        self._seen = count
        return count


def _is_stale(answer: int | Refusal) -> bool:
    return isinstance(answer, Refusal) and answer.error == Stale.__name__
