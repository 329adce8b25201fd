"""The caller's side of submitting to a job and changing it, for the client and the HTTP API alike.

A call carries the count of the job's changes that its caller has seen, and is made afresh here while the
shard finds it stale: see rounds/replicated/stamps.py. Nothing that only passes a call on may do that.
"""

import asyncio
import itertools
import os
from collections.abc import Awaitable, Callable
from typing import Any

from msgspec.structs import replace

from tallyhouse.errors import Stale
from tallyhouse.model.job import JobInfo
from tallyhouse.wire.calls import LAST_ROUND, ChangeJob, ReadCount, Refusal, Submit, SubmitMany, Taken

Ask = Callable[[Any, Any], Awaitable[Any]]  # takes a call for the job's shard, and the type of its reply


class Caller:
    """Of one job. Its methods go on until `ask` raises anything else, or they are cancelled."""

    def __init__(self, job: int) -> None:
        self._job, self._client, self._serials = job, os.urandom(16), itertools.count(1)
        self._seen = 0
        self._reading, self._changing = asyncio.Lock(), asyncio.Lock()

    async def submit(self, call: Submit, ask: Ask) -> int:
        while True:
            call = replace(call, seen=self._seen)
            try:
                number: int = await ask(call, int)
                return number
            except Stale:
                await self._renew(call.seen, ask)
                call = replace(call, resent=True)

    async def submit_many(self, call: SubmitMany, ask: Ask) -> Taken:
        """Its submits' ids come from one `new_requests`."""
        answers: dict[bytes, int | Refusal] = {}
        left = call.submits
        while True:
            seen = self._seen
            taken: Taken = await ask(
                replace(call, submits=[replace(each, seen=seen) for each in left]), Taken
            )
            answers.update(zip((each.request for each in left), taken.answers, strict=True))
            left = [replace(each, resent=True) for each in left if _is_stale(answers[each.request])]
            if not left:
                return replace(taken, answers=[answers[each.request] for each in call.submits])
            await self._renew(seen, ask)

    async def change(self, ask: Ask, **fields: Any) -> JobInfo:
        """A shard ignores a serial that it has passed, so changes go one at a time."""
        async with self._changing:
            call = ChangeJob(job=self._job, client=self._client, serial=next(self._serials), **fields)
            while True:
                seen = self._seen = await ask(ReadCount(job=self._job), int)
                try:
                    info: JobInfo = await ask(replace(call, seen=seen), JobInfo)
                    return info
                except Stale:
                    continue

    async def cancel(self, keys: list[str] | None, ask: Ask) -> JobInfo:
        """The first call shuts out earlier submits that are still on their way, and finds the last round."""
        call = ChangeJob(job=self._job, cancel=True if keys is None else keys, until=0)
        info: JobInfo = await ask(call, JobInfo)
        if info.submitted > info.opened:
            info = await ask(replace(call, until=info.submitted), JobInfo)
        return info

    async def withdraw(self, owner: bytes, ask: Ask) -> None:
        """The queued inputs that only this run was given. It submits no more, so any copy is harmless."""
        await ask(ChangeJob(job=self._job, cancel=True, until=LAST_ROUND, owner=owner), JobInfo)

    async def _renew(self, stale: int | None, ask: Ask) -> None:
        async with self._reading:
            if self._seen == stale:
                self._seen = await ask(ReadCount(job=self._job), int)


def _is_stale(answer: int | Refusal) -> bool:
    return isinstance(answer, Refusal) and answer.error == Stale.__name__
