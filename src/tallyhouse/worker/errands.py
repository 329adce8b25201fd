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
    """Calls begun in order, on one thread or on as many as they need up to `most_threads`.

    It is no ThreadPoolExecutor, which would refuse work once the program's main thread has ended, and would
    hold up the exit for a call that hangs.
    """

    def __init__(self, name: str, most_threads: int = 1) -> None:
        self._name, self._most_threads = name, most_threads
        self._calls: deque[tuple[Future[Any], Callable[[], object]]] = deque()
        self._changed = threading.Condition()
        self._threads: list[threading.Thread] = []
        self._idle = 0
        self._is_closed = False

    def __len__(self) -> int:
        return len(self._calls)

    def submit(self, function: Callable[..., T], *args: object) -> Future[T]:
        result: Future[T] = Future()
        with self._changed:
            self._calls.append((result, partial(function, *args)))
            self._changed.notify()
            if len(self._threads) == self._most_threads or len(self._calls) <= self._idle:
                return result
            self._threads.append(thread := threading.Thread(target=self._main, name=self._name, daemon=True))
        try:
            thread.start()
        except RuntimeError:  # the container allows no more threads, and late is better than never
            self._threads.remove(thread)
            while self._calls and not self._threads:
                _call(*self._calls.popleft())
        return result

    def close(self, wait_s: float) -> None:
        with self._changed:
            self._is_closed, threads = True, list(self._threads)
            self._changed.notify_all()
        for thread in threads:
            with suppress(RuntimeError):  # it has yet to start
                thread.join(wait_s)

    def _main(self) -> None:
        while True:
            with self._changed:
                self._idle += 1
                self._changed.wait_for(lambda: self._calls or self._is_closed)
                self._idle -= 1
                if not self._calls:
                    return
                call = self._calls.popleft()
            _call(*call)
            del call  # which may hold a large file


def _call(result: Future[Any], function: Callable[[], object]) -> None:
    if result.set_running_or_notify_cancel():
        try:
            result.set_result(function())
        except BaseException as error:
            result.set_exception(error)
