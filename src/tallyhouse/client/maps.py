"""The maps that are running, so that a cancel, a close or a later call can find them."""

import asyncio
from collections import deque
from functools import partial

from tallyhouse.client.connection import Connection
from tallyhouse.client.mapping import Mapper
from tallyhouse.client.window import Pair, log
from tallyhouse.text import counted

CLOSING_TURNS = 3  # of the event loop, after which Python has begun to close a dropped async generator

_running: dict[Mapper, "Maps"] = {}
_tasks: set[asyncio.Task[None]] = set()  # theirs, which the loop alone would not keep


async def leave_maps(connection: Connection) -> None:
    """Before it is closed."""
    await asyncio.gather(*(each.leave() for each, of in list(_running.items()) if of.job[0] is connection))


class Maps:
    """Those of one job through one client, by any of its handles."""

    def __init__(self, connection: Connection, job_id: int, name: str) -> None:
        self.job, self._name = (connection, job_id), name
        self.unsent: deque[Pair] = deque()  # by this handle's

    @property
    def running(self) -> list[Mapper]:
        return [each for each, of in list(_running.items()) if of.job == self.job]

    def start(self, mapper: Mapper) -> None:
        earlier = partial(_after_those_left, self.running)
        _running[mapper] = self
        _tasks.add(task := asyncio.create_task(mapper.run(earlier, partial(self._end, mapper))))
        task.add_done_callback(_tasks.discard)

    async def after_those_left(self) -> None:
        await _after_those_left(self.running)

    def take_unsent(self) -> list[Pair]:
        return [self.unsent.popleft() for _ in range(len(self.unsent))]

    def _end(self, mapper: Mapper) -> None:
        del _running[mapper]
        if unsent := mapper.unsent:
            self.unsent += unsent
            log.warning(
                "map of job %r took %s that may not run, from key %r; job.unsent() gives them back",
                *(self._name, counted(len(unsent), "input"), unsent[0][0]),
            )


async def _after_those_left(mappers: list[Mapper]) -> None:
    """Their inputs came first. After a `break`, an async map is closed only in the background."""
    if mappers:
        for _ in range(CLOSING_TURNS):
            await asyncio.sleep(0)
        for mapper in mappers:
            await mapper.wait_if_left()
