"""The pure parsers as functions of bytes, each with good inputs to start from. None may ever raise.

For a run guided by coverage, install atheris: `python -m tests.fuzz.parsers gateway -max_total_time=60`.
"""

import contextlib
import json
import random
import sys
import tempfile
from itertools import chain, count
from pathlib import Path

import numpy as np

import tallyhouse as th
from tallyhouse import values
from tallyhouse.aggregates import Values, coerce
from tallyhouse.gateway.core import Gateway
from tallyhouse.model.job import Need
from tallyhouse.wire import relay as link_wire
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import Splitter, frame
from tallyhouse.wire.mesh import RESULT, FillSeats, Terms, Update, round_key
from tallyhouse.wire.spans import Spans
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore
from tests.relay.bench import LINK_HELLO, Machine
from tests.worker.scripted import frames, outcomes, pack, tasks, welcome

CUT = b"~~"  # parts an input into separate reads
ARRAY = np.arange(3, dtype="f4")
SAMPLES = [
    1.5,
    2**70,
    "yes",
    [None, b"x"],
    ARRAY,
    th.Scored(1, "x"),
    th.Weighted(ARRAY, 2),
    {"a": 1, "b": "yes"},
]
AGGREGATES = [
    *(th.Sum(), th.Stats(), th.Histogram([0, 1, 2]), th.Vote(), th.TopK(2), th.Collect(), th.VectorMean(3)),
    coerce({"a": th.Stats(), "b": th.Vote(["yes"])}),
]


def hello(token="t", handler="h"):
    return wire.Hello(
        protocol=1, token=token, name="w", handlers=[(handler, None)], tags=["t"], zone="z", busy=1
    )


def split(data):
    """However the bytes are cut, the frames are the same."""
    whole, pieces = Splitter(300), Splitter(300)
    try:
        expected = whole.feed(data)
    except th.ProtocolError:
        return
    assert [each for at in range(0, len(data), 7) for each in pieces.feed(data[at : at + 7])] == expected
    assert len(whole.rest) < 308


def value(data):
    """What decodes can be encoded and shown, and what an aggregate takes it can combine and read."""
    taken = [aggregate for aggregate in AGGREGATES if aggregate.check(data) is None]
    try:
        decoded = values.decode(data)
    except ValueError:
        assert not taken
        return
    values.encode(decoded)
    json.dumps(values.to_json(decoded), allow_nan=False)
    two = np.arange(2, dtype=np.uint64)
    for aggregate in taken:
        result = aggregate.combine(
            Values(np.full(2, values.BLOB, np.uint8), two, two, two, two, [data] * 2), 1
        )
        json.dumps(values.to_json(aggregate.read(result, {0: "v", 1: "w"})), allow_nan=False)


def json_value(data):
    with contextlib.suppress(ValueError, RecursionError):
        decoded = values.from_json(json.loads(data))
        with contextlib.suppress(TypeError):
            values.encode(decoded)


def worker(data):
    core = WorkerCore(hello(), lambda _: None)
    core.connect(1)
    for now, read in enumerate(data.split(CUT)):
        started, _ = core.receive(read, now)
        for task in started[::2]:
            core.finish(task, results.of_value(now), now)
        core.expire(now)
        core.flush(now)
        assert core.running == sum(not task.row for task in core.tasks.values())
        if core.hangup:
            core.disconnect()
            core.connect(now + 1)


def gateway(data):
    """Slots 1 and 2 are workers that hold seats, and 3 is a stranger. Each read starts with its slot.

    22 bytes of T stand for the sender's ticket, which nobody could guess. Worker 4 must come to no harm.
    """
    core, tickets, need = (
        Gateway("a", bytes(32), lambda _: None, random.Random(0), 8),
        {},
        Need("h", None, ()),
    )
    for slot in 1, 2, 3, 4:
        core.connections.connect(slot, 0)
    for read in frame(wire.HELLO, pack(hello())), frame(wire.BEAT):
        core.receive(Spans.of([(slot, read) for slot in (1, 2, 4)]), 0)
        core.step(0)
    core.step(0.05)
    fill = FillSeats(round_key(7, 1), b"\x07", Terms(need, "j", None, b"\xc0", 0, 9, 0, 30))
    core.update(1, Update((1, 1), start=[], needs=[need], opened=[fill.key], fills=[fill]), 0.05)
    core.step(0.1)
    core.send(0.1)
    for slot, written in chain(*core.outbox.writes):
        tickets.update((slot, body[:22]) for kind, _, body in frames(written) if kind == wire.TASKS)
    assert tickets.keys() == {1, 2, 4}
    serials = count(2)
    for step, read in enumerate(filter(None, data.split(CUT)[:50])):
        slot, now = read[0] % 3 + 1, 0.11 + step / 50
        if slot not in core.connections.streams:
            core.connections.connect(slot, now)
        core.receive(
            Spans.of([(4, frame(wire.BEAT)), (slot, read[1:].replace(b"T" * 22, tickets.get(slot, b"")))]),
            now,
        )
        for shard, report in core.step(now):
            pack(report)
            if rows := len(report.results) // RESULT.itemsize:
                core.update(
                    shard, Update((1, 1), next(serials), outcomes=[np.ones(rows, "<u4").tobytes()]), now
                )
        core.send(now)
        pack(core.census(now))
    assert 4 not in core.connections.drops and core.roster.live[4]


def relay(data):
    """Each read starts with its source: worker 1, a stranger or the gateway. Only it may harm worker 2."""
    machine, harmed = Machine(workers=2), False
    core, ticket = machine.relay, machine.ask(1, 2)[1].ticket
    for read in filter(None, data.split(CUT)[:20]):
        source, read = read[0] % 3, read[1:].replace(b"T" * 22, ticket)
        if source == 2 and core.links.active:
            core.receive(core.links.active, read, machine.now)
            harmed = True
        else:
            machine.send(1 if source == 0 and 1 in machine.workers else machine.join(), read)
        machine.run(0.01)
    assert harmed or (machine.active.live() and core.workers.live[2])


def link(data):
    """Reads from a second relay. The first one's workers must come to no harm."""
    machine = Machine(workers=2)
    ticket, node = machine.ask(1, 2)[1].ticket, machine.active
    connection = node.gateway.numbers.take()
    node.gateway.connections.connect(connection, machine.now)
    for read in [frame(link_wire.LINK, pack(LINK_HELLO)), *filter(None, data.split(CUT)[:20])]:
        node.unread[connection] = read.replace(b"T" * 22, ticket)
        machine.run(0.01)
        pack(node.gateway.census(machine.now))
    assert node.seats(1, "running") == [0, 1]


def row(kind, ticket=b"T" * 22, word=bytes(8)):
    return ticket + kind.to_bytes(2, "little") + word


_SENT = [
    *(frame(wire.NUMBERS, row(kind), 1) for kind in (values.FLOAT, values.INT, wire.HELD, wire.RELEASED)),
    *(frame(wire.VALUES, pack([row(kind), [b"\x01"]])) for kind in (values.BLOB, wire.ERROR, wire.ABSTAINED)),
    frame(wire.DRAIN),
    frame(wire.HELLO, pack(hello())),
]
_TOLD = [
    *(outcomes(number, 1, 2) for number in (1, 0xFFFFFF41)),
    frame(wire.MOVE, pack(["b"])),
    frame(wire.REJECT, pack(wire.Reject(error="Overloaded", message="m"))),
]
_JOIN = frame(link_wire.JOIN, bytes(4) + pack(hello()), 1)
_UP = [
    _JOIN,
    frame(link_wire.LEAVE, b"\0", 1),
    frame(link_wire.PING),
    frame(link_wire.STATE, link_wire.STATE_HEAD.pack(101, 0.1, 1) + bytes(11) + b"\7", 2),
    frame(link_wire.ROWS, link_wire.SENT.pack(b"T" * 22, wire.HELD, 9, 1), 1),
    frame(link_wire.ROWS, link_wire.SENT.pack(b"T" * 22, values.BLOB, 2, 1) + b"\xa1x", 1),
]
_OFFER = pack(wire.Offer("j", "h", None, b"\x01", 0, 9, 0, 30, 9))
_DOWN = [
    frame(
        link_wire.OFFERS,
        link_wire.OFFER_HEAD.pack(len(_OFFER), 9) + _OFFER + link_wire.TASK.pack(1, 0, bytes(22)),
        1,
    ),
    frame(link_wire.ANSWERS, link_wire.ANSWER.pack(1, bytes(16))),
    frame(link_wire.PULSE, link_wire.PULSE_BODY.pack(101, 101, 0.032, 0.06, 0)),
    *(frame(link_wire.TELL, bytes(4) + told, 1) for told in (welcome(), *_TOLD)),
    welcome(),
    *_TOLD[2:],
]
TARGETS = {
    "relay": (
        relay,
        [CUT.join([b"\0" + a, b"\1" + a, b"\2" + b]) for a in _SENT for b in _DOWN]
        + [CUT.join([b"\0" + a + b, b"\1" + b]) for a in _SENT for b in _SENT],
    ),
    "link": (link, [CUT.join([_JOIN, _UP[3] + a, b]) for a in _UP for b in _UP]),
    "split": (split, [b"".join(_SENT), b"".join(_TOLD)]),
    "value": (value, [values.encode(each) for each in SAMPLES]),
    "json_value": (json_value, [json.dumps(values.to_json(each)).encode() for each in SAMPLES]),
    "worker": (worker, [CUT.join([welcome(), tasks(1, 2), each, welcome(), tasks(3)]) for each in _TOLD]),
    "gateway": (
        gateway,
        [CUT.join([b"\0" + a, b"\1" + b + a, b"\2" + b, b"\0" + b]) for a in _SENT for b in _SENT],
    ),
}

if __name__ == "__main__":
    import atheris

    target, seeds = TARGETS[sys.argv.pop(1)]
    for name, module in list(sys.modules.items()):
        for thing in vars(module).values() if name.startswith("tallyhouse.") else ():
            for member in vars(thing).values() if isinstance(thing, type) else [thing]:
                if hasattr(member, "__code__") and member.__module__ == name:
                    atheris.instrument_func(member)
    corpus = tempfile.mkdtemp()
    for number, seed in enumerate(seeds):
        Path(corpus, str(number)).write_bytes(seed)
    atheris.Setup([*sys.argv, "-timeout=5", f"-artifact_prefix={corpus}/", corpus], target)
    atheris.Fuzz()
