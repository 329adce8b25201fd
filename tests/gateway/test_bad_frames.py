"""What one worker sends, forged or malformed, harms no other."""

from random import Random

import pytest
from msgspec.msgpack import encode

from tallyhouse.errors import ProtocolError, Unauthorized
from tallyhouse.model.outcome import Code
from tallyhouse.values import BLOB, INT
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import HEADER, frame
from tallyhouse.worker.results import NO_WORD, pack_row
from tests.gateway.bench import Bench


@pytest.mark.parametrize("at", [0, 4, 8, 12, 14, 21])
def test_a_changed_ticket_never_reaches_a_shard(at):
    bench = Bench()
    ticket = bytearray(bench.ask(1, 3)[1].ticket)
    ticket[at] ^= 1
    bench.receive(1, frame(wire.NUMBERS, pack_row(bytes(ticket), INT, NO_WORD)))
    bench.run(0.05)
    assert not bench.rows
    assert ticket[:12] + int(Code.NOT_OFFERED).to_bytes(4, "little") in bench.heard[1]


def test_a_worker_cannot_answer_for_another():
    bench = Bench()
    ticket = bench.ask(1, 3)[1].ticket
    bench.receive(2, frame(wire.NUMBERS, pack_row(ticket, INT, NO_WORD)))
    bench.run(0.05)
    assert not bench.rows


def test_a_made_up_identity_is_refused():
    bench = Bench(1, identity=bytes(24))
    assert isinstance(bench.workers[1].hangup, Unauthorized)
    assert not bench.live()


BAD_FRAMES = {
    "unknown type": lambda ticket: frame(99),
    "oversize": lambda ticket: HEADER.pack(1 << 30, wire.VALUES, 0),
    "part of a row": lambda ticket: frame(wire.NUMBERS, ticket),
    "a blob's row without it": lambda ticket: frame(wire.NUMBERS, pack_row(ticket, BLOB, NO_WORD)),
    "a number with a blob": lambda t: frame(wire.VALUES, encode([pack_row(t, INT, NO_WORD), [b"x"]])),
    "too few blobs": lambda ticket: frame(wire.VALUES, encode([pack_row(ticket, BLOB, NO_WORD), []])),
    "not msgpack": lambda ticket: frame(wire.VALUES, b"\xc1"),
    "a second hello": lambda ticket: frame(wire.HELLO, b"\x80"),
}


@pytest.mark.parametrize("name", BAD_FRAMES)
def test_a_bad_frame_harms_only_its_sender(name):
    bench = Bench()
    tasks = bench.ask(1, 3)
    bench.receive(1, BAD_FRAMES[name](tasks.pop(1).ticket))
    bench.finish(tasks, "text")
    assert sorted(slot for rows in bench.rows for slot in rows["connection"].tolist()) == [2, 3]
    bench.answer(1)
    assert (bench.dropped, [task.outcome for task in tasks.values()]) == ([1], [1, 1])
    assert isinstance(bench.workers[1].hangup, ProtocolError)


@pytest.mark.parametrize("seed", range(40))
def test_random_rows_with_good_tickets_harm_nobody_else(seed):
    bench, random = Bench(2), Random(seed)
    tasks = bench.ask(1, 2)
    rows = b"".join(pack_row(tasks[1].ticket, random.randrange(9), random.randbytes(8)) for _ in range(2))
    frames = [
        frame(wire.NUMBERS, rows),
        frame(wire.VALUES, encode([rows, [b"", b"\xc1"]])),
        frame(wire.DRAIN),
    ]
    bench.receive(1, b"".join(random.choices(frames, k=2)))
    bench.finish({2: tasks[2]}, "text")
    bench.answer(1)
    assert tasks[2].outcome == 1
