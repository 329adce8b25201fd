"""Work that the hub's thread hands to another, since it might take longer than the gap between heartbeats."""

import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

T = TypeVar("T")


class Errands:
    """Calls made in order on one thread.

    It is no ThreadPoolExecutor, which would refuse work once the program's main thread has ended, and would
    hold up the exit for a call that hangs.
    """

    def __init__(self, name: str) -> None:
        self._name = name
        self._calls: deque[tuple[Future[Any], Callable[[], object]]] = deque()
        self._changed = threading.Condition()
        self._thread: threading.Thread | None = None
        self._is_closed = False

    def __len__(self) -> int:
        return len(self._calls)

    def submit(self, function: Callable[..., T], *args: object) -> Future[T]:
        result: Future[T] = Future()
        with self._changed:
            self._calls.append((result, partial(function, *args)))
            self._changed.notify()
            if self._thread:
                return result
            self._thread = thread = threading.Thread(target=self._main, name=self._name, daemon=True)
        try:
            thread.start()
        except RuntimeError:  # the container allows no more threads, and late is better than never
            self._thread = None
            while self._calls:
                _call(*self._calls.popleft())
        return result

    def close(self, wait_s: float) -> None:
        with self._changed:
            self._is_closed, thread = True, self._thread
            self._changed.notify()
        if thread:
            with suppress(RuntimeError):  # it has yet to start
                thread.join(wait_s)

    def _main(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._calls or self._is_closed)
                if not self._calls:
                    return
                call = self._calls.popleft()
            _call(*call)


def _call(result: Future[Any], function: Callable[[], object]) -> None:
    if result.set_running_or_notify_cancel():
        try:
            result.set_result(function())
        except BaseException as error:
            result.set_exception(error)
