"""The futures that `task.save` and `task.spend` return.

Whoever is to end one holds it weakly, so one that the handler ignores is gone at once, and leaves nothing to
queue through an outage. One that has a callback keeps itself until it ends.
"""

import asyncio
import threading
import weakref
from collections import deque
from collections.abc import Callable, Generator
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, Self, TypeVar

from msgspec import Struct

from tallyhouse.errors import Unavailable
from tallyhouse.transfers.store import StoreDown
from tallyhouse.worker.errands import Errands
from tallyhouse.worker.process import log

PRUNE_AT = 16  # in a line, when those that are gone are first cleared out

T = TypeVar("T")


class Answer(Struct, frozen=True, array_like=True):
    """What became of a save or a spend."""

    refusal: str = ""  # why it is not confirmed
    has_budget: bool | None = None  # for a spend: whether its job has any left
    is_outage: bool = False  # of the store


LEFT = Answer("the worker left before the cluster confirmed it")

_watched: set["Confirmation[Any]"] = set()
_callbacks = Errands("tallyhouse-callbacks")  # the thread that settles them must not run the program's code
_settling = threading.Lock()


class Confirmation(Future[T]):
    """Ends when a majority has synced a save or a spend, or raises `Unavailable`.

    An async handler awaits it, and a plain one calls `result()`. It cannot be cancelled.
    """

    def __init__(self, hurry: Callable[[], None] | None = None) -> None:
        super().__init__()
        self.set_running_or_notify_cancel()
        self.parts = 1  # answers to come: a command may save and spend in one line
        self.answer = Answer()
        self._hurry = hurry  # has the note sent now, and not with the next heartbeat

    def settle(self, answer: Answer) -> None:
        """From any thread. Answers after the last, or after a refusal, are ignored."""
        with _settling:
            if not self.parts:
                return
            self.parts = 0 if answer.refusal else self.parts - 1
            if answer != Answer():
                self.answer = answer
            if self.parts:
                return
        if answer.refusal:
            self.set_exception((StoreDown if answer.is_outage else Unavailable)(answer.refusal))
        else:
            self.set_result(self.answer.has_budget)  # type: ignore[arg-type]

    def when_settled(self, callback: Callable[[Answer], object]) -> None:
        """For the library's own quick calls, on the thread that settles it. The caller must keep it."""
        super().add_done_callback(lambda settled: callback(settled.answer))  # type: ignore[attr-defined]
        self._ask()

    def add_done_callback(self, fn: Callable[[Self], object]) -> None:
        if self.done():
            _call(fn, self)
        else:
            self._watch(lambda _: _callbacks.submit(_call, fn, self))

    def result(self, timeout: float | None = None) -> T:
        self._ask()
        return super().result(timeout)

    def exception(self, timeout: float | None = None) -> BaseException | None:
        self._ask()
        return super().exception(timeout)

    def __await__(self) -> Generator[Any, None, T]:
        if not self.done():
            loop, settled = asyncio.get_running_loop(), asyncio.Event()

            def wake(_: object) -> None:
                with suppress(RuntimeError):  # the loop has closed
                    loop.call_soon_threadsafe(settled.set)

            self._watch(wake)
            yield from settled.wait().__await__()
        return self.result()

    def _watch(self, callback: Callable[[Any], object]) -> None:
        _watched.add(self)
        super().add_done_callback(_watched.discard)
        super().add_done_callback(callback)
        self._ask()

    def _ask(self) -> None:
        hurry, self._hurry = self._hurry, None
        if hurry and not self.done():
            hurry()


def _call(callback: Callable[[T], object], future: T) -> None:
    try:
        callback(future)
    except Exception:
        log.exception("a callback of a save or a spend failed")


class Awaited:
    """The confirmations of one seat's saves, or one job's spend, each with a rising serial."""

    __slots__ = ("_line", "_prune_at")

    def __init__(self) -> None:
        self._line: deque[tuple[float, weakref.ref[Confirmation[Any]]]] = deque()
        self._prune_at = PRUNE_AT

    def __len__(self) -> int:
        return len(self._line)

    def add(self, serial: float, confirmation: Confirmation[Any]) -> None:
        if len(self._line) >= self._prune_at:
            self._line = deque(each for each in self._line if each[1]() is not None)
            self._prune_at = PRUNE_AT + 2 * len(self._line)
        self._line.append((serial, weakref.ref(confirmation)))

    def settle(self, up_to: float, answer: Answer) -> None:
        while self._line and self._line[0][0] <= up_to:
            if confirmation := self._line.popleft()[1]():
                confirmation.settle(answer)
