"""An event loop on a thread of its own, which keeps the sync client's links alive between calls."""

import asyncio
import concurrent.futures
import contextlib
import os
import sys
import threading
import time
import weakref
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from typing import Any, TypeVar

import uvloop

from tallyhouse import rerun
from tallyhouse.blocking import running_loop, wait_unless_starving
from tallyhouse.errors import Invalid

STEP_S = 1.0
ENDING_S = 0.001  # between looks at whether the loop has ended

T = TypeVar("T")


class _Flag:
    """It has no lock, since gevent may never wake the waiter on one that a thread releases as it ends."""

    is_set = False


class Background:
    """The loop ends at `stop`, at exit, or once nothing refers to this object."""

    def __init__(self, last: Callable[[], Awaitable[None]] | None = None) -> None:
        """`last` runs on the loop before it ends."""
        self._pid = os.getpid()
        self._lock = threading.RLock()  # nothing may be handed to the loop after its stop
        stopped, ended = asyncio.Event(), _Flag()
        self._loop = _start_loop(stopped, ended, last)
        self._finalize = weakref.finalize(self, _stop, self._pid, self._loop, stopped, ended)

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

    def run_if_able(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """For a cleanup, which may come after `stop`, or from the collector on the loop's own thread."""
        if running_loop() is self._loop:
            coroutine.close()
        else:
            with contextlib.suppress(Invalid):
                self.run(coroutine)

    def stop(self) -> None:
        if os.getpid() == self._pid:
            with self._lock:
                self._finalize()


def wait(future: concurrent.futures.Future[T]) -> T:
    """The result. An interrupt such as Ctrl-C cancels the work, and leaves the client usable."""
    try:
        wait_unless_starving(future)
        return _result(future)
    except concurrent.futures.CancelledError:
        raise Invalid("this client is closed") from None
    finally:
        future.cancel()


def _result(future: concurrent.futures.Future[T]) -> T:
    """It waits in steps, since gevent takes an untimed wait for another thread to be a deadlock."""
    while not future.done():
        with contextlib.suppress(TimeoutError):
            future.exception(STEP_S)
    return future.result()


def _start_loop(
    stopped: asyncio.Event, ended: _Flag, last: Callable[[], Awaitable[None]] | None
) -> asyncio.AbstractEventLoop:
    """Where gevent has made threads into greenlets, it takes a real one, and a loop that yields to them."""
    made = concurrent.futures.Future[asyncio.AbstractEventLoop]()
    monkey: Any = sys.modules.get("gevent.monkey")
    is_patched = monkey is not None and monkey.is_module_patched("threading")

    async def until_stopped() -> None:
        await stopped.wait()
        if last:
            await last()

    def serve() -> None:
        try:
            factory = asyncio.SelectorEventLoop if is_patched else uvloop.new_event_loop
            with asyncio.Runner(loop_factory=factory) as runner:
                made.set_result(runner.get_loop())
                runner.run(until_stopped())
        except Exception as error:
            if made.done():
                raise
            made.set_exception(error)
        finally:
            ended.is_set = True

    if is_patched:
        sys.modules[
            "gevent"
        ].get_hub()  # two threads that each make their first would deadlock on its imports
        monkey.get_original("_thread", "start_new_thread")(serve, ())
    else:
        threading.Thread(target=serve, name="tallyhouse", daemon=True).start()
    return _result(made)


def _stop(pid: int, loop: asyncio.AbstractEventLoop, stopped: asyncio.Event, ended: _Flag) -> None:
    """Not as an isolated process ends, where calls may be held for ever."""
    if os.getpid() == pid and not (rerun.current and rerun.current.is_exiting):
        loop.call_soon_threadsafe(stopped.set)
        while running_loop() is not loop and not ended.is_set:
            time.sleep(ENDING_S)
