"""Reads the async inputs of `map` on a task of its own, so that an idle source holds back no seal.

Cancelling a read would end the caller's generator, whose other inputs would then vanish. So seals are given
between reads where those are quick, and a read that `map` leaves behind goes on, for the next to take up.
That is only while the program still has the generator, or it would take an input meant for another reader.
"""

import asyncio
import contextlib
import inspect
import sys
from collections import deque
from collections.abc import AsyncIterable
from typing import Any
from weakref import WeakKeyDictionary

from tallyhouse.client.mapping import Mapper
from tallyhouse.client.window import Pair, log
from tallyhouse.errors import Invalid

QUICK_S = 0.25  # for which a seal waits for a read, until one has taken longer
LOOK_S = 0.02  # between looks at whether the program has dropped a generator
OWN_REFERENCES = (
    3  # to a generator that is being read: its source's, the read's, and that of the count itself
)

Pairs = AsyncIterable[Pair]


class _Source:
    """It refers to its inputs only while its task runs."""

    def __init__(self) -> None:
        self.mappers: set[Mapper] = set()
        self.arrived: deque[Pair] = deque()
        self.unsent: deque[Pair] = deque()  # of the job that last read it
        self.task: asyncio.Task[None] | None = None
        self.wanted = asyncio.Event()
        self._inputs: Any = None

    def take_up(self, unsent: deque[Pair]) -> None:
        """An input that came between two maps goes to the second, unless the program has taken it back."""
        if self.arrived and len(self.mappers) == 1:
            if kept := [at for at, pair in enumerate(self.unsent) if pair is self.arrived[0]]:
                del self.unsent[kept[0]]
            else:
                self.arrived.clear()
        self.unsent = unsent

    def ask(self, inputs: Pairs) -> asyncio.Task[None]:
        if self.task is None:
            self._inputs = aiter(inputs)
            self.wanted, self.task = asyncio.Event(), asyncio.create_task(self._read())
            self.task.add_done_callback(self._ended)
        if not self.arrived:
            self.wanted.set()
        return self.task

    def stop(self) -> None:
        if self.task:
            self.task.cancel()
        self.task = self._inputs = None

    def stop_once_dropped(self, task: asyncio.Task[None]) -> None:
        """Python would close a generator that the program has let go of, but this read keeps it alive."""
        if task is not self.task or task.done() or self.mappers:
            return
        if sys.getrefcount(self._inputs) <= OWN_REFERENCES:
            self.stop()
        else:
            asyncio.get_running_loop().call_later(LOOK_S, self.stop_once_dropped, task)

    async def _read(self) -> None:
        with contextlib.suppress(StopAsyncIteration):
            while True:
                await self.wanted.wait()
                self.arrived.append(await anext(self._inputs))
                self.wanted.clear()
                self._wake()
                if not self.mappers:
                    self.unsent.append(self.arrived[-1])
                    log.warning("an input came after its map was left; the next map or job.unsent() gets it")
                    self.task = self._inputs = None
                    return

    def _ended(self, task: asyncio.Task[None]) -> None:
        if task is self.task:
            self._inputs = None
        self._wake()

    def _wake(self) -> None:
        for mapper in self.mappers:
            mapper.wake()


_generators = WeakKeyDictionary[Pairs, _Source]()


class Feed:
    def __init__(self, inputs: Pairs, mapper: Mapper, unsent: deque[Pair]) -> None:
        self._inputs, self._window, self._mapper = inputs, mapper.window, mapper
        self._is_generator = inspect.isasyncgen(inputs)
        self._source = _generators.setdefault(inputs, _Source()) if self._is_generator else _Source()
        self._source.mappers.add(mapper)
        self._source.take_up(unsent)
        self._is_slow = not self._is_generator

    async def step(self) -> bool:
        """Wait for one more input or a seal to hand over. False once the inputs have ended."""
        source, window, loop = self._source, self._window, asyncio.get_running_loop()
        if window.has_ended and not source.arrived:
            return False
        task = source.ask(self._inputs)
        timer = loop.call_later(QUICK_S, self._note_slow)
        try:
            await self._mapper.until(
                lambda: (
                    task.done()
                    or not source.wanted.is_set()
                    or window.has_ended
                    or (self._is_slow and window.has_due)
                )
            )
        finally:
            timer.cancel()
        if not source.arrived and not task.done():
            return True
        with self._window.reading():
            if source.arrived:
                if self._mapper.add(window.add(source.arrived.popleft())):
                    self._mapper.nudge()
                return True
            source.task = None
            task.result()
        return False

    def close(self) -> None:
        """A caller that is cancelled takes the read along, as if it had made that itself.

        Neither this nor `map` may keep the inputs, or they would not show as dropped.
        """
        del self._inputs
        source, caller = self._source, asyncio.current_task()
        source.mappers.discard(self._mapper)
        while source.arrived and not source.mappers:
            with contextlib.suppress(Invalid):
                self._window.add(source.arrived.popleft())
        is_kept = self._is_generator and source.wanted.is_set() and not (caller and caller.cancelling())
        if source.task and not source.mappers:
            if is_kept:
                asyncio.get_running_loop().call_soon(source.stop_once_dropped, source.task)
            else:
                source.stop()

    def _note_slow(self) -> None:
        self._is_slow = True
        self._mapper.wake()
