"""The thread that carries the connections of all workers on one event loop.

Heartbeats have to go on while an async handler blocks its loop, so they cannot be sent from that loop.
Nor may this thread run the program's code, such as its log handlers, or do anything else that takes long.
"""

import asyncio
import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any, ClassVar, Protocol, TypeVar

import uvloop

from tallyhouse.blocking import running_loop
from tallyhouse.worker import orphans, turns
from tallyhouse.worker.errands import Errands
from tallyhouse.worker.process import log
from tallyhouse.worker.stalls import blocked_by_program, describe
from tallyhouse.worker.task import Task

TICK_S = 0.5
STALL_S = 1.0
TRANSFERS = 16  # to and from the store, at once
UNWRITTEN_LOGS = 1000  # past which more are dropped

T = TypeVar("T")


class Mailbox:
    """Calls for another thread's loop, which is woken once for a batch. Workers' slots bound it."""

    def __init__(self, loop: asyncio.AbstractEventLoop, before: Callable[[], object] = lambda: None) -> None:
        self.loop = loop
        self._before = before
        self._calls: deque[tuple[Callable[..., object], tuple[Any, ...]]] = deque()
        self._woken = False

    def post(self, function: Callable[..., object], *args: object) -> None:
        self._calls.append((function, args))
        if not self._woken:
            self._woken = True
            try:
                self.loop.call_soon_threadsafe(self._deliver)
            except RuntimeError:  # the loop has closed: a handler outlived its worker
                self._calls.clear()

    def call(self, function: Callable[..., object], *args: object) -> None:
        """At once if this is the loop's own thread, so that what the caller does next cannot overtake it."""
        if running_loop() is self.loop:
            function(*args)
        else:
            self.post(function, *args)

    async def run(self, coroutine: Coroutine[Any, Any, T]) -> T:
        """Run it on the loop, from another. Cancelling the wait does not stop it."""
        return await asyncio.shield(
            asyncio.wrap_future(asyncio.run_coroutine_threadsafe(coroutine, self.loop))
        )

    def _deliver(self) -> None:
        self._woken = False
        self._before()
        try:
            for _ in range(len(self._calls)):
                function, args = self._calls.popleft()
                function(*args)
        except BaseException:
            self.loop.call_soon(self._deliver)
            raise


class Member(Protocol):
    def running(self) -> list[Task]: ...
    def expire(self) -> None: ...


class Hub:
    """`io` leads to the hub's own loop, and `app` to the loop that the workers were served on."""

    _by_loop: ClassVar[dict[asyncio.AbstractEventLoop, "Hub"]] = {}

    def __init__(self, app_loop: asyncio.AbstractEventLoop) -> None:
        self.app = Mailbox(app_loop)
        self.io = Mailbox(uvloop.new_event_loop(), self._notice_stall)
        self.members: set[Member] = set()  # touched on the hub's thread only
        self.on_app_loop: set[Task] = set()  # the tasks of async handlers, started or about to be
        self.errands = Errands("tallyhouse-errands")
        self.transfers = Errands("tallyhouse-transfers", TRANSFERS)
        self._logs = Errands("tallyhouse-log")
        self._app_thread = threading.get_ident()
        self._users = 0
        self._closing = asyncio.Event()
        self._awake_at = time.monotonic()
        self._stalled = False
        self._pinged_at: float | None = None  # while the app's loop has not answered
        self._block_logged = False
        self._thread = threading.Thread(target=self._main, name="tallyhouse-io", daemon=True)
        self._thread.start()

    @classmethod
    @contextmanager
    def shared(cls) -> Iterator["Hub"]:
        """The running loop's hub, which lasts as long as anyone uses it."""
        loop = asyncio.get_running_loop()
        hub = cls._by_loop[loop] = cls._by_loop.get(loop) or cls(loop)
        hub._users += 1
        try:
            yield hub
        finally:
            hub._users -= 1
            if not hub._users:
                del cls._by_loop[loop]
                hub.io.post(hub._closing.set)
                hub._thread.join(STALL_S)
                hub.errands.close(TICK_S)
                hub.transfers.close(0)
                hub._logs.close(TICK_S)

    def log(self, level: int, message: str, *args: object) -> None:
        if len(self._logs) < UNWRITTEN_LOGS:
            self._logs.submit(log.log, level, message, *args)

    def warn(self, message: str, *args: object) -> None:
        self.log(logging.WARNING, message, *args)

    def _main(self) -> None:
        with turns.kept_short(), asyncio.Runner(loop_factory=lambda: self.io.loop) as runner:
            self.io.loop.set_exception_handler(partial(self._logs.submit, _log_error))
            self.io.loop.call_later(TICK_S, self._tick)
            if orphans.are_inherited():
                self._clear_orphans(set())
            runner.run(self._closing.wait())

    def _tick(self) -> None:
        """Expire old tasks, but not around a stall: the handler that caused it may be about to answer."""
        self.io.loop.call_later(TICK_S, self._tick)
        self._notice_stall()
        turns.fit()
        stalled, self._stalled = self._stalled, False
        if self._pinged_at is None:
            self._pinged_at, self._block_logged = self._awake_at, False
            self.app.post(self._answer_ping)
            if not stalled:
                for member in self.members:
                    member.expire()
        elif not stalled:
            self._notice_block()

    def _clear_orphans(self, dead: set[int]) -> None:
        """Not while the program's loop is blocked, since that may be about to wait for its own children."""
        if self._pinged_at is not None and time.monotonic() - self._pinged_at > TICK_S:
            dead.clear()
        again = partial(self.io.post, self.io.loop.call_later, orphans.LOOK_S, self._clear_orphans, dead)
        self.errands.submit(orphans.clear, dead).add_done_callback(lambda _: again())

    def _answer_ping(self) -> None:
        self._pinged_at = None

    def _notice_stall(self) -> None:
        """Runs before any result is taken in, so that the task to blame still counts as running."""
        before, self._awake_at = self._awake_at, time.monotonic()
        if self._awake_at - before > TICK_S + STALL_S:
            self._stalled = True
            self._blame(
                f"the process was blocked for {self._awake_at - before:.1f} s and sent no heartbeats",
                "give a handler that holds the GIL isolate=True",
            )

    def _notice_block(self) -> None:
        blocked_s = self._awake_at - (self._pinged_at or self._awake_at)
        if blocked_s > STALL_S - TICK_S / 2 and not self._block_logged:
            self._block_logged = True
            what = f"the event loop has been blocked for {blocked_s:.1f} s"
            if not (place := blocked_by_program(self._app_thread)):
                self._blame(what, "make a handler that blocks a plain function")
            elif self.on_app_loop:
                advice = "async handlers need it, so await there or serve the worker on another thread"
                self.warn("%s, not by a handler but at %s; %s", what, place, advice)

    def _blame(self, what: str, advice: str) -> None:
        tasks = [task for member in self.members for task in member.running()]
        if tasks:
            self.warn("%s; %s; %s", what, describe(tasks), advice)


def _log_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    log.error("%s", context["message"], exc_info=context.get("exception"))
