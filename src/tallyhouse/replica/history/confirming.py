"""Shows that a replica may answer a reader, without a write to the log and without comparing clocks.

A leader is current as of the time when it sent a beat that a majority then answered. A follower asks it.
"""

import asyncio
import contextlib
import math
from collections.abc import Awaitable
from time import monotonic
from typing import TypeVar

from tallyhouse.errors import NotLeader, TallyhouseError, Unavailable
from tallyhouse.replica.app import Replica
from tallyhouse.replica.history.peers import Peers
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.calls import ConfirmJob

LEADER_PATIENCE_S = 0.15  # then the reader's front looks for the leader itself, and follows an election

T = TypeVar("T")


class Confirmer:
    def __init__(self, replica: Replica, shard: Shard, peers: Peers) -> None:
        self._replica, self._shard, self._peers = replica, shard, peers
        self._waiting: list[tuple[float, asyncio.Future[None]]] = []
        self._beat_at = -math.inf
        self._stepped = asyncio.Event()

    async def leads(self, since: float) -> None:
        """Returns once this replica has shown that it led at that time or later, or raises NotLeader."""
        if not self._shard.leader:
            raise _not_leader()
        if self._replica.host.confirmed_at < since:
            future: asyncio.Future[None] = asyncio.get_running_loop().create_future()
            self._waiting.append((since, future))
            self._beat()
            await future

    async def follows(self, job_id: int) -> None:
        """Returns if the leader has the job, and this replica's state is of the leader's epoch."""
        if link := self._peers.link(self._replica.host.status().leader):
            with contextlib.suppress(TimeoutError, Unavailable):
                async with asyncio.timeout(LEADER_PATIENCE_S):
                    if await link.call(ConfirmJob(job=job_id), int) == self._shard.machine.epoch:
                        return
        raise _not_leader()

    async def once_compared(self, answering: Awaitable[T]) -> T:
        """Holds a reply or an error until the state that gave it has been compared with other replicas'."""
        try:
            reply = await answering
        except NotLeader:
            raise
        except TallyhouseError:
            await self._compared()
            raise
        await self._compared()
        return reply

    async def _compared(self) -> None:
        """A leader's has been, while it serves. A follower's is by the leader's next beat or entry."""
        host = self._replica.host
        if self._shard.leader or not (index := host.uncompared()):
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LEADER_PATIENCE_S):
                while host.uncompared() == index:
                    self._stepped.clear()
                    await self._stepped.wait()
                return
        raise NotLeader("this replica cannot show that its state is its shard's")

    def flush(self) -> None:
        """Call it after each step of consensus."""
        self._stepped.set()
        if not self._waiting:
            return
        waiting, self._waiting = self._waiting, []
        for since, future in waiting:
            if future.done():
                continue
            if not self._shard.leader:
                future.set_exception(_not_leader())
            elif self._replica.host.confirmed_at >= since:
                future.set_result(None)
            else:
                self._waiting.append((since, future))
        if self._waiting:
            self._beat()

    def _beat(self) -> None:
        """One at a time, which all the readers that came meanwhile share."""
        host = self._replica.host
        if host.confirmed_at >= self._beat_at:
            self._beat_at = monotonic()
            host.beat(self._beat_at)
            host.poke()


def _not_leader() -> NotLeader:
    return NotLeader("this replica cannot show that it is current")
