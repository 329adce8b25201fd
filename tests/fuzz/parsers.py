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
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import Splitter, frame
from tallyhouse.wire.mesh import RESULT, FillSeats, Terms, Update, round_key
from tallyhouse.wire.spans import Spans
from tallyhouse.worker import results
from tallyhouse.worker.core import WorkerCore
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
        if slot not in core.connections.splitters:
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
TARGETS = {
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
