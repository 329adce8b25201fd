"""Has a job's changes go one at a time, and lets a caller whose calls keep arriving stale have a turn.

It holds others back only for a while, and is not logged: stamps alone keep late copies harmless.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import NamedTuple
from weakref import WeakValueDictionary

from tallyhouse.wire.calls import ChangeJob, Submit, TakeTurn


class _Turn(NamedTuple):
    client: bytes
    lock: asyncio.Lock
    timer: asyncio.TimerHandle
    keys: dict[bytes, str]  # by request


class Turns:
    def __init__(self) -> None:
        self._locks = WeakValueDictionary[int, asyncio.Lock]()  # by job, so that a burst delays no other
        self._queue_locks = WeakValueDictionary[int, asyncio.Lock]()
        self._turns: dict[int, _Turn] = {}

    @contextlib.asynccontextmanager
    async def changing(self, call: ChangeJob) -> AsyncIterator[None]:
        async with contextlib.nullcontext() if self._has_turn(call) else self._lock(call.job):
            may_change_judges = "version" in call.spec or "needs" in call.spec
            async with self.at_queue(call.job) if may_change_judges else contextlib.nullcontext():
                yield

    def at_queue(self, job: int) -> asyncio.Lock:
        """Held from comparing queued or new inputs with their keys' rounds until the outcome commits."""
        return self._queue_locks.setdefault(job, asyncio.Lock())

    def bars(self, call: Submit) -> bool:
        """Whether it would replace a key in another call's turn. Held, it would block its front's line."""
        turn = self._turns.get(call.job)
        return turn is not None and call.key in turn.keys.values() and call.request not in turn.keys

    async def take(self, call: TakeTurn) -> None:
        """After the changes that came before it."""
        if self._has_turn(call):
            self._end(call.job)
        if call.seconds:
            await (lock := self._lock(call.job)).acquire()
            timer = asyncio.get_running_loop().call_later(call.seconds, self._end, call.job)
            self._turns[call.job] = _Turn(call.client, lock, timer, call.keys)

    def _has_turn(self, call: ChangeJob | TakeTurn) -> bool:
        return call.job in self._turns and self._turns[call.job].client == call.client

    def _lock(self, job: int) -> asyncio.Lock:
        return self._locks.setdefault(job, asyncio.Lock())

    def _end(self, job: int) -> None:
        turn = self._turns.pop(job)
        turn.timer.cancel()
        turn.lock.release()
