"""How often a large message is copied on its way. Each copy is alive at once, so the peak counts them."""

import asyncio
import contextlib
import tracemalloc
from random import Random

import pytest

from tallyhouse import values
from tallyhouse.errors import ProtocolError
from tallyhouse.wire.frames import LARGE_BYTES, SMALL_READ_BYTES, Splitter, frame, joined
from tallyhouse.wire.transport.link import Greeting, Handler, dial, listen
from tests.wire.test_link import Echo

SIZE = 1_000_000


@contextlib.contextmanager
def copies_at_most(count):
    tracemalloc.start()
    try:
        yield
        assert tracemalloc.get_traced_memory()[1] < (count + 0.6) * SIZE  # a buffer grows by half
    finally:
        tracemalloc.stop()


def cut(data, size):
    return [data[at : at + size] for at in range(0, len(data), size)]


@pytest.mark.parametrize("seed", range(30))
def test_frames_of_any_size_may_be_cut_anywhere(seed):
    rng = Random(seed)
    sizes = 0, 5, LARGE_BYTES - 1, LARGE_BYTES, 3 * LARGE_BYTES
    frames = [(kind, kind + 1, rng.randbytes(rng.choice(sizes))) for kind in range(12)]
    data, splitter, found, at = joined(frames), Splitter(SIZE), [], 0
    while at < len(data):
        size = rng.choice([0, 1, 7, 8, SMALL_READ_BYTES, LARGE_BYTES, LARGE_BYTES + 8, 5 * LARGE_BYTES])
        found += splitter.feed(data[at : at + size])
        at = min(len(data), at + size)
        assert splitter.held_bytes == at - len(joined(found))
        assert bool(splitter.rest) == bool(splitter.held_bytes)
    assert found == frames and {type(payload) for *_, payload in found} == {bytes}


def test_an_oversize_frame_behind_a_large_one_is_refused_at_its_header():
    splitter, data = Splitter(LARGE_BYTES), frame(1, bytes(LARGE_BYTES))
    splitter.feed(data[:100])
    with pytest.raises(ProtocolError, match="over the limit"):
        splitter.feed(data[100:] + frame(1, bytes(LARGE_BYTES + 1))[:8])


@pytest.mark.parametrize(("read_bytes", "copies"), [(64_000, 1), (50, 2)])
def test_a_payload_is_copied_once_unless_it_drips(read_bytes, copies):
    reads, splitter = cut(frame(1, bytes(SIZE)), read_bytes), Splitter(SIZE)
    with copies_at_most(copies):
        assert [len(payload) for read in reads for *_, payload in splitter.feed(read)] == [SIZE]


def test_a_call_is_copied_once_even_behind_a_small_one():
    async def run():
        with contextlib.closing(await listen(("127.0.0.1", 0), None, Echo())) as server:
            link = await dial(server.sockets[0].getsockname(), None, Greeting(token=""), Handler())
            writes, large = [], bytes(SIZE)
            link._transport.write = writes.append
            with copies_at_most(1):
                calls = [asyncio.create_task(link.call(each)) for each in (0, large)]
                await asyncio.sleep(0)
            assert sum(map(len, writes)) > SIZE
            link.close()
            await asyncio.gather(*calls, return_exceptions=True)

    asyncio.run(run())


@pytest.mark.parametrize("value", ["x" * SIZE, bytes(SIZE)], ids=["text", "bytes"])
def test_a_long_text_is_its_own_canonical_form(value):
    data = values.encode(value)
    assert values.canonical(data) is data


@pytest.mark.parametrize("size", [255, 256, 65_535, 65_536])
@pytest.mark.parametrize(("tag", "width"), [(0xDA, 2), (0xC5, 2), (0xDB, 4), (0xC6, 4)])
def test_a_header_that_is_wider_than_need_be_is_not_canonical(size, tag, width):
    size = min(size, 256**width - 1)
    data = bytes([tag]) + size.to_bytes(width) + b"x" * size
    assert values.canonical(data) == values.encode(values.decode(data))
