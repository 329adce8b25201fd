"""Bounds the calls and inputs that a front holds, and keeps one job or team from using up the bound."""

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass

from tallyhouse import limits
from tallyhouse.config.tokens import Token
from tallyhouse.errors import Overloaded, Unavailable
from tallyhouse.front.shares import Holdings
from tallyhouse.wire import api
from tallyhouse.wire.calls import ReadSeals, Submit, SubmitMany

CALLS = 15_000  # in flight; with its reserve, under what a replica takes from one link
INPUT_BYTES = 64 * limits.MIB  # in flight
SHARE = 2  # one job's submits, or reads, may hold this many times what is left free: alone, two thirds


@dataclass(slots=True)
class _Held:
    calls: int = 0
    input_bytes: int = 0

    def add(self, calls: int, input_bytes: int) -> None:
        self.calls += calls
        self.input_bytes += input_bytes


class Room:
    def __init__(self, node: str) -> None:
        self._node = node
        self._calls, self._input_bytes = Holdings(), Holdings()
        self._by_job: dict[tuple[int, bool], _Held] = {}  # of its submits, and apart from them its reads

    @contextlib.contextmanager
    def hold(self, call: api.ApiCall, token: Token) -> Iterator[None]:
        inner = call.call if isinstance(call, api.Forward) else call
        parts = inner.submits if isinstance(inner, SubmitMany) else [inner]
        size = sum(len(getattr(part, "input", None) or b"") for part in parts)
        is_read = isinstance(inner, ReadSeals)
        job = (inner.job, is_read) if isinstance(inner, Submit | SubmitMany | ReadSeals) else None
        own = _Held() if job is None else self._by_job.setdefault(job, _Held())
        self._calls.add(token, 1)
        self._input_bytes.add(token, size)
        own.add(1, size)
        try:
            self._check(token, own, is_read, isinstance(call, api.Forward) and call.resent)
            yield
        finally:
            self._calls.add(token, -1)
            self._input_bytes.add(token, -size)
            own.add(-1, -size)
            if job is not None and not own.calls:
                del self._by_job[job]

    def _check(self, token: Token, own: _Held, is_read: bool, resent: bool) -> None:
        free_calls, free_bytes = (
            _free(self._calls, token, CALLS),
            _free(self._input_bytes, token, INPUT_BYTES),
        )
        if own.calls > 1 and (own.calls > SHARE * free_calls or own.input_bytes > SHARE * free_bytes):
            what = "reads" if is_read else "submits"
            raise (Unavailable if is_read or resent else Overloaded)(
                f"node {self._node} holds {own.calls - 1:,} of this job's {what}; send fewer at once"
            )
        if free_calls < 0 or free_bytes < 0:
            raise Unavailable(f"node {self._node} has too many calls in flight")


def _free(held: Holdings, token: Token, limit: int) -> int:
    return limit if held.has_little(token, 0, limit) else limit - held.total
