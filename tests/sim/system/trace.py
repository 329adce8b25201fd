"""Prints every message about one round's seats as it is sent, until a reader has the seal.

On workers' and relays' connections it looks for the round's tickets. Between gateways and replicas it looks
for any record that has the round's key.
"""

import struct
from collections import defaultdict
from contextlib import contextmanager
from unittest.mock import patch

import msgspec
import numpy as np

from tallyhouse.wire import bitmaps, relay, worker
from tallyhouse.wire.frames import Splitter
from tallyhouse.wire.mesh import RESULT, round_key
from tallyhouse.wire.transport.link import Link
from tests.sim.system.seams import here

BITMAP_BYTES = 2  # no simulated round has more seats than these hold
ALWAYS_SHOWN = "HELLO", "WELCOME", "REJECT", "MOVE", "DRAIN", "LINK", "JOIN", "LEAVE"
# The frames whose rows hold tickets: the size of a row, and where in it the ticket is.
ROWS = {
    "TASKS": (worker.TICKET_BYTES, 0),
    "NUMBERS": (worker.ROW_BYTES, 0),
    "VALUES": (worker.ROW_BYTES, 0),
    "OUTCOMES": (16, 0),
    "OFFERS": (relay.TASK.size, 4),
    "ROWS": (relay.SENT.size, 0),
    "ANSWERS": (relay.ANSWER.size, 2),
}
ROW_KINDS = {worker.HELD: "held", worker.RELEASED: "released", worker.ERROR: "error"}
FRAMES = {}  # a frame's type is the first constant that has its number
for _name, _value in [*vars(worker).items(), *vars(relay).items()]:
    if _name.isupper() and isinstance(_value, int):
        FRAMES.setdefault(_value, _name)


@contextmanager
def tracing(world, job, number):
    trace, send = Trace(world, job, number), Link.send

    def traced_send(link, message):
        trace.notice(link, message)
        send(link, message)

    world.network.on_write, world.on_entry = trace.frames, trace.entry
    with patch.object(Link, "send", traced_send):
        yield


class Trace:
    def __init__(self, world, job, number):
        self._world, self._round, self._key = world, (job, number), round_key(job, number)
        self._splitters = defaultdict(lambda: Splitter(1 << 30))

    def entry(self, node, entry):
        for seal in entry.all_seals():
            if (seal.job_id, seal.round) == self._round:
                self._note(f"{node} proposes the seal: {seal.status} by {seal.closed_by}")

    def _note(self, text):
        if self._round not in self._world.seen.seals:
            self._world.note(f"  {text}")

    def frames(self, end, data):
        if not end.splits:  # a link between nodes
            return
        route = f"{end.process.machine.name} -> {end.peer.process.machine.name}"
        for kind, count, payload in self._splitters[end].feed(data):
            name = FRAMES.get(kind, kind)
            seats = ", ".join(self._seats(name, count, payload)) if name in ROWS else ""
            if seats:
                self._note(f"{route}: {name}, seats {seats}")
            elif name in ALWAYS_SHOWN:
                self._note(f"{route}: {name}")

    def _seats(self, name, count, payload):
        size, offset = ROWS[name]
        if name == "VALUES":
            payload = msgspec.msgpack.decode(payload)[0]
        elif name == "OFFERS":  # its rows come last
            payload = payload[len(payload) % size :]
        elif name in ("TASKS", "ROWS"):
            payload = payload[: count * size]
        for at in range(offset, len(payload), size):
            job, origin, seat = struct.unpack_from("<III", payload, at)
            if (job, origin) == self._round:
                kind = (
                    ROW_KINDS.get(worker.ROW.unpack_from(payload, at)[1])
                    if size >= worker.ROW_BYTES
                    else None
                )
                yield f"{seat} ({kind})" if kind else str(seat)

    def notice(self, link, message):
        if found := list(self._mentions(message)):
            greeting = link.greeting
            route = (
                f"{here().machine.name} ({greeting.role} {greeting.node}{greeting.index} <-> {greeting.to})"
            )
            self._note(f"{route}: {type(message).__name__} {'; '.join(found)}")

    def _mentions(self, thing):
        if isinstance(thing, list | tuple):
            for item in thing:
                yield from self._mentions(item)
        elif isinstance(thing, msgspec.Struct):
            fields = msgspec.structs.asdict(thing)
            if fields.pop("key", None) == self._key:
                shown = " ".join(f"{name}={_show(value)}" for name, value in fields.items() if value)
                yield f"{type(thing).__name__}({shown})"
                return
            for name, value in fields.items():
                if name == "results" and isinstance(value, bytes):
                    rows = np.frombuffer(value, RESULT)
                    if seats := rows["seat"][rows["key"] == self._key].tolist():
                        yield f"results of seats {seats}"
                elif isinstance(value, list) and self._key in [item for item in value if type(item) is int]:
                    yield f"names it in `{name}`"
                else:
                    yield from self._mentions(value)


def _show(value):
    if isinstance(value, bytes) and len(value) <= BITMAP_BYTES:
        return bitmaps.numbers(bitmaps.unpack(value)).tolist()
    if isinstance(value, list | tuple):
        return f"[{', '.join(str(_show(item)) for item in value)}]"
    return "..." if isinstance(value, msgspec.Struct | dict) else f"{value!r:.80}"
