"""The back-pressure of `map`, shared by the async and the sync client."""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, Generic, Protocol, TypeVar

from tallyhouse import limits
from tallyhouse.errors import Invalid

WINDOW = 8

Keyed = Mapping[str, Any] | Iterable[tuple[str, Any]]


class _Future(Protocol):
    def done(self) -> bool: ...

    def cancel(self) -> bool: ...

    def add_done_callback(self, callback: Callable[[Any], object], /) -> None: ...


F = TypeVar("F", bound=_Future)


def pairs(inputs: Keyed) -> Iterable[tuple[str, Any]]:
    return inputs.items() if isinstance(inputs, Mapping) else inputs


class Window(Generic[F]):
    """Starts a round for each pair, and hands the futures back in order with at most `size` outstanding."""

    def __init__(self, size: int, start: Callable[[str, Any], F]) -> None:
        if not 1 <= size <= limits.QUEUED_INPUTS:
            raise Invalid(f"window must be from 1 to {limits.QUEUED_INPUTS:,}, not {size!r}")
        self._size, self._start = size, start
        self._futures: deque[F] = deque()

    def add(self, pair: tuple[str, Any]) -> Iterator[F]:
        """The futures to wait for before another pair is taken."""
        if not isinstance(pair, tuple | list) or len(pair) != 2:
            raise Invalid(f"map takes a mapping or (key, input) pairs, not a {type(pair).__name__} alone")
        self._futures.append(self._start(*pair))
        while self._futures and (len(self._futures) >= self._size or self._futures[0].done()):
            yield self._futures.popleft()

    def drain(self) -> Iterator[F]:
        while self._futures:
            yield self._futures.popleft()

    def close(self) -> None:
        """Stop waiting. Rounds already submitted go on, and their keys find them again."""
        for future in self._futures:
            future.cancel()
            future.add_done_callback(lambda done: done.cancelled() or done.exception())
