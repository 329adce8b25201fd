"""A page of seals as events, rendered once for all the streams that were given it."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, NamedTuple

from msgspec import Raw

from tallyhouse.wire.cursor import Cursor

KEPT_S = 1.0  # in which a front wakes all its streams
KEPT_BYTES = 16 << 20  # of the pages, as they came


class Events(NamedTuple):
    events: bytes
    ended: bool
    place: Cursor  # after them. Streams share it, so none may change it.


class Renderings:
    def __init__(self) -> None:
        self._kept: dict[Hashable, tuple[Raw, asyncio.Task[Events | None]]] = {}
        self._bytes = 0

    async def of(
        self, page: Raw, place: Hashable, render: Callable[[], Coroutine[Any, Any, Events | None]]
    ) -> Events | None:
        """A page is known by its identity, which is its own while it is kept here."""
        if (key := (id(page), place)) not in self._kept:
            if self._bytes > KEPT_BYTES:
                return await render()
            self._kept[key] = page, asyncio.create_task(render())
            self._bytes += len(page)
            self._kept[key][1].add_done_callback(
                lambda _: asyncio.get_running_loop().call_later(KEPT_S, self._drop, key)
            )
        _, task = self._kept[key]
        return task.result() if task.done() else await asyncio.shield(task)

    def _drop(self, key: Hashable) -> None:
        page, _ = self._kept.pop(key)
        self._bytes -= len(page)
