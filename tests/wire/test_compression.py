import asyncio
import contextlib
import math
import random

import pytest
import zstandard
from msgspec.msgpack import encode

from tallyhouse.errors import ProtocolError
from tallyhouse.wire.frames import frame
from tallyhouse.wire.transport import compression, tcp
from tallyhouse.wire.transport.compression import LEAST_BYTES, MOST_BYTES
from tallyhouse.wire.transport.link import COMPRESSED_NOTICE, Greeting, Handler, Link, dial, listen


class Keeping(Handler):
    notices = bytes
    calls = int

    def __init__(self):
        self.kept = []

    def notice(self, link, message):
        self.kept.append(message)

    async def answer(self, link, call):
        return call


@contextlib.asynccontextmanager
async def linked(role):
    with contextlib.closing(await listen(("127.0.0.1", 0), None, handler := Keeping())) as server:
        link = await dial(server.sockets[0].getsockname(), None, Greeting(token="", role=role), Handler())
        with contextlib.closing(link):
            yield link, handler


def written_bytes(role, notices):
    """For each of them, which must all arrive as they were, and in order."""

    async def run():
        async with linked(role) as (link, handler):
            sizes, write = [], link._transport.write
            link._transport.write = lambda data: sizes.append(len(data)) or write(data)
            for notice in notices:
                link.send(notice)
            await link.call(0, int)
            assert handler.kept == notices
            return sizes[: len(notices)]

    return asyncio.run(run())


def test_on_a_full_path_only_the_notices_that_gain_by_it_are_compressed(monkeypatch):
    monkeypatch.setattr(compression, "QUEUE_S", -math.inf)
    noise = random.Random(1).randbytes(50_000)
    notices = [bytes(LEAST_BYTES), bytes(100), noise, bytes(MOST_BYTES), noise * 2, bytes(MOST_BYTES - 20)]
    shrunk = [size < len(each) for size, each in zip(written_bytes("replica", notices), notices, strict=True)]
    assert shrunk == [True, False, False, False, True, True]


@pytest.mark.parametrize(("role", "queue_s"), [("replica", 60), ("client", -math.inf)])
def test_a_clear_path_and_a_client_get_notices_as_they_are(monkeypatch, role, queue_s):
    monkeypatch.setattr(compression, "QUEUE_S", queue_s)
    assert written_bytes(role, [bytes(50_000)])[0] > 50_000


@pytest.mark.parametrize("is_local", [True, False])
def test_a_long_round_trip_is_taken_for_a_queue_only_between_machines(monkeypatch, is_local):
    monkeypatch.setattr(Link, "round_trip_s", 2 * compression.QUEUE_S)
    if not is_local:
        monkeypatch.setattr(Link, "_is_local", False)
    monkeypatch.setattr(Link, "least_round_trip_s", 0.0)
    assert (written_bytes("replica", [bytes(50_000)])[0] > 50_000) == is_local


@pytest.mark.parametrize(("peer", "expected"), [("10.0.0.1", True), ("::1", True), ("10.0.0.2", False)])
def test_a_peer_is_local_on_loopback_or_at_our_own_address(peer, expected):
    transport = asyncio.BaseTransport({"sockname": ("10.0.0.1", 1), "peername": (peer, 2)})
    assert tcp.is_local(transport) == expected


SOUND = zstandard.compress(encode(bytes(9000)))


@pytest.mark.parametrize(
    ("role", "payload"),
    [
        ("client", SOUND),
        ("replica", b""),
        ("replica", SOUND[:-1]),
        ("replica", SOUND + SOUND),
        ("replica", zstandard.compress(encode(bytes(MOST_BYTES)))),
        ("replica", zstandard.ZstdCompressor(write_content_size=False).compress(encode(b"x"))),
    ],
    ids=["from a client", "empty", "cut short", "with more behind it", "too large", "of no stated size"],
)
def test_a_bad_compressed_notice_ends_its_link(role, payload):
    async def run():
        async with linked(role) as (link, handler):
            link._transport.write(frame(COMPRESSED_NOTICE, payload))
            assert isinstance(await link.ended, ProtocolError) and not handler.kept

    asyncio.run(run())
