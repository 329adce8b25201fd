"""An event loop on a thread of its own, which keeps the sync client's links alive between calls."""

import asyncio
import concurrent.futures
import contextlib
import os
import threading
import weakref
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, TypeVar

import uvloop

from tallyhouse.blocking import wait_unless_starving
from tallyhouse.errors import Invalid

T = TypeVar("T")


class Background:
    """The loop ends at `stop`, at exit, or once nothing refers to this object."""

    def __init__(self) -> None:
        self._pid = os.getpid()
        self._loop = uvloop.new_event_loop()
        self._lock = threading.RLock()  # nothing may be handed to the loop after its stop
        stopped = asyncio.Event()
        thread = threading.Thread(target=_serve, args=(self._loop, stopped), name="tallyhouse", daemon=True)
        thread.start()
        self._finalize = weakref.finalize(self, _stop, self._pid, self._loop, stopped, thread)

    def start(self, coroutine: Coroutine[Any, Any, T]) -> concurrent.futures.Future[T]:
        try:
            with self._open_loop() as loop:
                return asyncio.run_coroutine_threadsafe(coroutine, loop)
        except Invalid:
            coroutine.close()
            raise

    def call(self, function: Callable[[T], None], argument: T) -> None:
        """On the loop, without waiting for it."""
        with self._open_loop() as loop:
            loop.call_soon_threadsafe(function, argument)

    @contextlib.contextmanager
    def _open_loop(self) -> Iterator[asyncio.AbstractEventLoop]:
        if os.getpid() != self._pid:
            raise Invalid("a client cannot be used across a fork: call connect() again in the child")
        with self._lock:
            if not self._finalize.alive:
                raise Invalid("this client is closed")
            yield self._loop

    def run(self, coroutine: Coroutine[Any, Any, T]) -> T:
        return wait(self.start(coroutine))

    def stop(self) -> None:
        if os.getpid() == self._pid:
            with self._lock:
                self._finalize()


def wait(future: concurrent.futures.Future[T]) -> T:
    """The result. An interrupt such as Ctrl-C cancels the work, and leaves the client usable."""
    try:
        wait_unless_starving(future)
        return future.result()
    except concurrent.futures.CancelledError:
        raise Invalid("this client is closed") from None
    finally:
        future.cancel()


def _serve(loop: asyncio.AbstractEventLoop, stopped: asyncio.Event) -> None:
    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(stopped.wait())


def _stop(
    pid: int, loop: asyncio.AbstractEventLoop, stopped: asyncio.Event, thread: threading.Thread
) -> None:
    if os.getpid() == pid:
        loop.call_soon_threadsafe(stopped.set)
        if thread is not threading.current_thread():
            thread.join()
