"""Renders a seal whose result is stored apart, in a process of its own.

Its JSON can take hundreds of megabytes and many seconds, and the front's loop carries every other reader's
seals. So the front only passes pages in and bytes out. The reply is composed as usual, with `MARK` where the
seal belongs.
"""

import asyncio
import contextlib
import signal
import sys
from collections.abc import AsyncIterator, Iterator
from typing import NamedTuple

import msgspec
from msgspec import Raw, Struct

from tallyhouse.aggregates import Aggregate
from tallyhouse.errors import Unavailable
from tallyhouse.model.export import export, summary
from tallyhouse.model.seal import Detail, SealRecord
from tallyhouse.rounds.replicated.pages import with_result

MARK = b"\0"  # which JSON never holds
CHUNK_BYTES = 256 << 10
SIZE_BYTES = 8  # each side first says how much it will send


class Order(Struct):
    seal: SealRecord
    aggregate: Aggregate
    as_export: bool = False
    detail: Detail | None = None  # for an export
    asked: bytes | None = None  # likewise


class Rendered(NamedTuple):
    size: int
    stream: asyncio.StreamReader

    async def chunks(self) -> AsyncIterator[bytes]:
        for start in range(0, self.size, CHUNK_BYTES):
            with _child_ending():
                chunk = await self.stream.readexactly(min(CHUNK_BYTES, self.size - start))
            yield chunk


@contextlib.asynccontextmanager
async def rendered(order: Order, pages: AsyncIterator[bytes]) -> AsyncIterator[Rendered]:
    pipe = asyncio.subprocess.PIPE
    child = await asyncio.create_subprocess_exec(
        sys.executable, "-P", "-m", __name__, stdin=pipe, stdout=pipe, limit=CHUNK_BYTES
    )
    assert child.stdin and child.stdout
    try:
        with _child_ending():
            head = msgspec.msgpack.encode(order)
            child.stdin.write(len(head).to_bytes(SIZE_BYTES) + head)
            async for page in pages:
                child.stdin.write(page)
                await child.stdin.drain()
            child.stdin.close()
            size = int.from_bytes(await child.stdout.readexactly(SIZE_BYTES))
        yield Rendered(size, child.stdout)
    finally:
        with contextlib.suppress(ProcessLookupError):
            child.kill()
        child.stdin.close()
        await child.communicate()  # a pipe with unread bytes would stay open


@contextlib.contextmanager
def _child_ending() -> Iterator[None]:
    try:
        yield
    except (OSError, asyncio.IncompleteReadError):
        raise Unavailable("the process that renders large seals ended; try again") from None


def render(order: Order, runs: bytes) -> bytes:
    seal = with_result(order.seal, order.aggregate, [runs])
    assert seal.result is not None
    value = Raw(order.aggregate.as_json(seal.result, seal.names))
    if order.as_export:
        return msgspec.json.encode(export(seal, order.aggregate, order.detail, value, order.asked))
    return msgspec.json.encode(summary(seal, order.aggregate, value))


def _serve() -> None:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    source = sys.stdin.buffer
    order = msgspec.msgpack.decode(source.read(int.from_bytes(source.read(SIZE_BYTES))), type=Order)
    body = render(order, source.read())
    sys.stdout.buffer.writelines([len(body).to_bytes(SIZE_BYTES), body])


if __name__ == "__main__":
    _serve()
