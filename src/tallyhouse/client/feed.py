"""Reads the async inputs of `map` on a task of its own, so that an idle source holds back no seal."""

import asyncio
from collections.abc import AsyncIterable
from typing import Any

from tallyhouse.client.mapping import Mapper
from tallyhouse.client.window import Window

IDLE_S = 2.0  # after which a version is chosen from the keys so far, as the source may be waiting for a grade


class Feed:
    def __init__(self, inputs: AsyncIterable[tuple[str, Any]], window: Window, mapper: Mapper) -> None:
        self._window, self._mapper = window, mapper
        self._wanted = asyncio.Event()
        self._task = asyncio.create_task(self._read(inputs))
        self._task.add_done_callback(lambda _: mapper.wake())

    async def step(self) -> bool:
        """Wait for one more input or a seal to hand over. False once the inputs have ended."""
        self._wanted.set()
        idle = asyncio.get_running_loop().call_later(IDLE_S, self._mapper.stall)
        try:
            await self._mapper.until(
                lambda: self._task.done() or not self._wanted.is_set() or self._window.has_due
            )
        finally:
            idle.cancel()
        if self._task.done():
            self._task.result()
        return not self._task.done()

    def close(self) -> None:
        self._task.cancel()

    async def _read(self, inputs: AsyncIterable[tuple[str, Any]]) -> None:
        async for pair in inputs:
            self._mapper.add(self._window.add(pair))
            self._wanted.clear()
            self._mapper.wake()
            await self._wanted.wait()
