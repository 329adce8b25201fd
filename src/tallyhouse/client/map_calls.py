"""The calls of one `map`. They wait for the cluster for as long as it takes, and say so."""

import asyncio
from collections.abc import Awaitable, Callable
from time import monotonic
from typing import Any

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.client.connection import Deadline
from tallyhouse.client.stowing import sent_bytes
from tallyhouse.client.window import log
from tallyhouse.errors import Overloaded
from tallyhouse.model.job import JobInfo
from tallyhouse.wire.caller import Caller
from tallyhouse.wire.calls import BATCH_BYTES, LAST_ROUND, ChangeJob, Refusal, Submit, SubmitMany, Taken

QUIET_S = 1.0  # a shorter wait is not worth a message
SLOW_CALL_S = 2.0
REMIND_S = 60.0


class MapCalls:
    def __init__(
        self,
        job_id: int,
        name: str,
        caller: Caller,
        forward: Callable[[Any, Any, Deadline], Awaitable[Any]],
        deadline: Callable[[float | None], Deadline],
        most_bytes: int = limits.INPUT_BYTES,
    ) -> None:
        """A larger input goes to the store."""
        self.job_id, self.name, self.most_bytes = job_id, name, most_bytes
        self._caller, self._forward, self._deadline = caller, forward, deadline
        self._waiting_since: float | None = None
        self._told_at: float | None = None
        self._is_cut_off = False

    @property
    def seen(self) -> int:
        return self._caller.seen

    async def poll(self, call: Any, reply: Any) -> Any:
        return await self._forward(call, reply, self._deadline(None))

    async def ask(self, call: Any, reply: Any) -> Any:
        """For a call that should be answered at once."""
        deadline, loop = self._deadline(None), asyncio.get_running_loop()
        timer: asyncio.TimerHandle

        def tell() -> None:
            nonlocal timer
            timer = loop.call_later(SLOW_CALL_S, tell)
            if not self._is_cut_off:
                self._is_cut_off, self._told_at = True, None
            cause = deadline.cause and f" ({deadline.cause})"
            self.note_wait(f"the cluster does not answer{cause}. It goes on when that does")

        timer = loop.call_later(SLOW_CALL_S, tell)
        try:
            return await self._forward(call, reply, deadline)
        finally:
            timer.cancel()
            if self._is_cut_off:
                self._is_cut_off, self._told_at = False, None

    async def submit(self, call: SubmitMany, seen: int | None = None) -> Taken:
        """Large inputs go in several calls at once, so that one is sent while another is logged.

        With `seen`, an input is refused as Stale if it has been cancelled since.
        """
        parts, room = [list[Submit]()], BATCH_BYTES
        beside = call.submits[0].shared_bytes if call.submits else 0  # a map's are all the same
        for submit in call.submits:
            size = sent_bytes(submit.input, self.most_bytes) + len((submit.key or "").encode()) + beside
            if (room := room - size) < 0 and parts[-1]:
                parts.append([])
                room = BATCH_BYTES - size
            parts[-1].append(submit)
        if len(parts) == 1:
            return await self._submit(call, seen)
        sent = (self._submit(replace(call, submits=part), seen) for part in parts)
        replies = await asyncio.gather(*sent, return_exceptions=True)
        answers: list[int | Refusal] = []
        for part, reply in zip(parts, replies, strict=True):
            if isinstance(reply, BaseException) and not isinstance(reply, Overloaded):
                raise reply
            answers += [Refusal.of(reply)] * len(part) if isinstance(reply, Overloaded) else reply.answers
        if not (news := [reply for reply in replies if isinstance(reply, Taken)]):
            raise Overloaded(str(replies[0]))
        return replace(max(news, key=lambda taken: taken.submitted), answers=answers)

    async def _submit(self, call: SubmitMany, seen: int | None) -> Taken:
        if seen is None:
            return await self._caller.submit_many(call, self.ask)
        taken: Taken = await self.ask(
            replace(call, submits=[replace(s, seen=seen) for s in call.submits]), Taken
        )
        return taken

    async def stop(self, owner: bytes) -> None:
        await self._caller.withdraw(owner, self.ask, running=True)

    async def stop_later(self, owner: bytes, seconds: float) -> None:
        stop_in = min(max(0.0, seconds), 1e9)
        await self.ask(ChangeJob(job=self.job_id, until=LAST_ROUND, owner=owner, stop_in=stop_in), JobInfo)

    def note_wait(self, reason: str) -> None:
        """Tells the user why the map waits, through the `tallyhouse` logger. With no reason, it does not."""
        now = monotonic()
        if not reason:
            self._waiting_since = self._told_at = None
            return
        if self._waiting_since is None:
            self._waiting_since = now
        is_news = self._told_at is None or now - self._told_at > REMIND_S
        if is_news and now - self._waiting_since > QUIET_S:
            self._told_at = now
            log.warning("job %r is waiting: %s", self.name, reason)
