"""Stand-ins for the few parts of a node that touch threads, sockets or the system's clocks."""

import asyncio
import itertools
import logging
import math
import random
import sys
import time
from contextlib import ExitStack, contextmanager
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

from tallyhouse import limits
from tallyhouse.gateway import server as gateway_server
from tallyhouse.gateway.core import Gateway
from tallyhouse.gateway.presence import uploads
from tallyhouse.gateway.seating import assignments, news
from tallyhouse.relay import server as relay_server
from tallyhouse.replica import anchor
from tallyhouse.replica import server as replica_server
from tallyhouse.replica import shard as replica_shard
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.leading.pace import PACE_S, Pacer
from tallyhouse.rounds.leading.presence import bystanders, cells, gateways
from tallyhouse.rounds.leading.seating import homes
from tallyhouse.rounds.replicated.spooling import spools
from tallyhouse.wire.mesh import job_of
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.transport import link
from tests.sim.replica import SimReplica

SHELLS = tuple(
    f"tallyhouse.{name}"
    for name in (
        "replica.",
        "gateway.",
        "cluster.",
        "front.",
        "relay.",
        "store.sweeper",
        "wire.transport.link",
    )
)
SLOTS = 1024
AS_IF_LARGE = (
    (bystanders, "SMALL_CLUSTER", 0),
    (bystanders, "RECALL_S", 0.1),
    (bystanders, "REVIEW_S", 0.02),
    (bystanders, "POLLED_PER_S", 1),
    (cells, "LEAST_WORKERS", 1),
    (cells, "LEAST_NODES", 1),
    (gateways, "STAKE_S", 0.1),
    (gateways, "SMALL_CLUSTER", 2),
    (homes, "LEAST_WORKERS", 8),
    (homes, "LEAST_RELAYS", 2),
    (assignments, "GATHER_ROWS", 4),
)
AS_IF_THRONGED = ((news, "GATHER_WORKER_S", news.GATHER_S),)
AS_IF_BACKLOGGED = (limits, "QUEUED_INPUTS", 1), (spools, "BLOCK_INPUTS", 2)

here = asyncio.get_running_loop


class Host(SimReplica):
    """The real member and store on a fake disk. It outlives its processes, as the disk does."""

    def __init__(self, name, group, nodes, random, tuning):
        wiring = SimpleNamespace(endpoints={}, send=self._send_maybe_twice)
        super().__init__(name, group, nodes, None, None, wiring, random, tuning, nodes)
        self.on_step = lambda: None
        self.duplicates = 0.0  # the share of messages that are sent again, up to a second later

    @property
    def now(self):
        return self.process.time()

    def boot(self, service, send, after_step):
        self.process, self._send, self.after_step = here(), send, after_step
        self._clock, self._make_service, self._poked = _LoopClock(here()), lambda: service, False
        self.caught_up_at = -math.inf  # when it had last applied all that it knew to be committed
        self.start()
        return self

    async def run(self):
        await here().create_future()

    def receive(self, node, message):
        self.member.receive(node, message, self.now)
        if not self.member.is_waiting:
            self.poke()

    def disconnected(self, node):
        self.member.disconnected(node, self.now)
        self.poke()

    def hear_of(self, later_epoch, now):
        self.member.hear_of(later_epoch, now)
        self.poke()

    def __getattr__(self, name):
        """Settings, such as `set_nodes`, go straight to the member."""
        return getattr(self.member, name)

    def poke(self):
        if not self._poked:
            self._poked = True
            self.process.call_soon(self._run, self._life, self._step)

    def soon(self, action):
        """As if each turn of the loop took a while, so that a commit can overtake it."""
        self.process.call_later(0.002, self._run, self._life, action)

    def _run(self, life, action, *arguments):
        if self.process.alive:
            super()._run(life, action, *arguments)

    def _step(self):
        self._poked = False
        super()._step()
        self.on_step()
        if not self.member._machine.backlog:
            self.caught_up_at = self.now

    def _send_maybe_twice(self, _, node, message):
        self._send(node, message)
        if self.duplicates and self._random.random() < self.duplicates:
            self.process.call_later(self._random.random(), self._send, node, message)


class _LoopClock:
    def __init__(self, process):
        self.at, self.after, self._process = process.call_at, process.call_later, process

    @property
    def now(self):
        return self._process.time()


class InlineArchive(Archive):
    """The real history in SQLite, without its thread."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._disk = SimpleNamespace(submit=here().run_at_once, shutdown=lambda: None)
        self._heal, self.healer.step = self.healer.step, self._heal_unless_slow

    async def _heal_unless_slow(self):
        return not here().machine.slow_copies and await self._heal()

    async def _on_disk(self, work, *arguments):
        await asyncio.sleep(0.001)
        return work(*arguments)

    def _measure_disk(self):
        self.free_bytes = 1 << 40


def _gateway(*arguments):
    here().gateway = Gateway(*arguments, size=SLOTS)
    here().gateway.relays.offer = partial(_offer_to_relays, here().gateway, here().gateway.relays.offer)
    return here().gateway


def _offer_to_relays(gateway, offer, given, offers):
    """Tell each relayed worker's stand-in of its task as that leaves the gateway."""
    machine = here().machine
    for seat, _, place, connection in given[gateway.relays.is_relayed[given["connection"]]].tolist():
        key, worker = offers[place][1], machine.world.network.machines[gateway.roster.names[connection]]
        worker.note_issued(job_of(key), key & 0xFFFFFFFF, seat, machine.name)
    return offer(given, offers)


class Listener:
    def __init__(self, where, shared=False):
        self.port, self.on_knock = where[1], None

    def fileno(self):
        return 0


class Sockets:
    """A gateway's or a relay's worker connections. Bytes gather here even while its process is paused."""

    busy, backlogged, unwelcomed, room, has_handshakes = False, (), 0, math.inf, False
    is_dropping = False

    def __init__(self, listener, tls, numbers, opened, closed):
        self._listener, self._numbers = listener, numbers
        self._opened, self._closed, self._process = opened, closed, here()
        self._open, self._waiting, self._watcher = {}, [], None
        here().network.listen(here(), listener.port, self._accept, lambda action, *more: action(*more))

    def queued_since(self, now, awaited_s):
        return math.inf  # each poll opens every connection that waits

    def poll(self, now):
        reads, lost = [], []
        for slot, socket in list(self._open.items()):
            if socket.unread:
                reads.append((slot, socket.unread))
                socket.unread = b""
            elif socket.end.closed:
                self.close(slot)
                lost.append(slot)
        if lost:
            self._closed(lost)
        while self._waiting:
            slot = self._numbers.take()
            self._open[slot] = self._waiting.pop(0)
            self._opened(slot, now)
        return Spans.of(reads)

    read = poll

    def shake_hands(self):
        """There is no TLS here."""

    def write(self, writes):
        for slot, data in writes:
            if slot in self._open:
                self._open[slot].end.write(data)

    def close(self, slot):
        if socket := self._open.pop(slot, None):
            socket.end.close()
            self._numbers.give_back(slot)

    def peek_descriptors(self, slot):
        return []

    def stop_listening(self):
        self._process.network.stop_listening(self._process)

    def watch(self, action):
        self._watcher = action
        if self._waiting or any(socket.unread or socket.end.closed for socket in self._open.values()):
            self.stir()

    def stir(self):
        if self._watcher:
            self._process.call_soon(self._watcher)

    def _accept(self):
        self._waiting.append(_Socket(self))
        if self._listener.on_knock:
            self._process.call_soon(self._listener.on_knock)
        return self._waiting[-1]


class _Socket:
    def __init__(self, sockets):
        self.unread, self._stir = b"", sockets.stir

    def connection_made(self, end):
        self.end, end.splits = end, True
        self._stir()

    def data_received(self, data):
        self.unread += data
        self._stir()

    def connection_lost(self, _):
        self._stir()


class _Failures(logging.Handler):
    """A link logs an unexpected exception and goes on. Here it must end the run."""

    def emit(self, record):
        if record.exc_info:
            here().clock.at(0, _raise, record.exc_info[1])


def _raise(error):
    raise error


def _host(data, marks, cluster, group, me, nodes, service, send, after_step):
    return here().machine.boot(group, service, send, after_step)


def _busy_pace(pacer, clock):
    return min(PACE_S, pacer._slowest) if pacer._machine.open else 0.0


def _stand_ins(module):
    def seeded():
        return random.Random(here().random.random())

    def monotonic():
        return here().time()

    def thread_time():
        """Work takes no time here, so a process that stalls has not been running."""
        return 0.0

    for name, value in vars(module).items():
        if value is time.monotonic:
            yield name, monotonic
        elif value is time.thread_time:
            yield name, thread_time
        elif value is time:
            yield (
                name,
                SimpleNamespace(
                    monotonic=monotonic,
                    thread_time=thread_time,
                    time=lambda: here().wall_time(),
                    sleep=lambda seconds: None,
                ),
            )
        elif value is random.Random:
            yield name, seeded
        elif value is random:
            yield name, SimpleNamespace(Random=seeded, SystemRandom=seeded)


async def _as_named(host):
    """The simulated network knows machines by name."""
    return [host]


async def _connect_to_group(where, group):
    """There is no porter, and each group has a port of its own."""
    return where[0], where[1] + group


def _group_listener(where, group, factory, tls, handshake_s):
    process = here()
    process.network.listen(process, where[1] + group, factory, process.feed)
    return SimpleNamespace(close=lambda: process.network.stop_listening(process))


@contextmanager
def simulated(ticking=False, large=False, spooling=False, thronged=False):
    """While this lasts, the product's shells run only inside a Process.

    `ticking` makes shards act busy, and `large` makes a small cluster take the paths of a large one.
    With `spooling`, all but the first of a job's queued inputs wait on disk. With `thronged`, each gateway
    gathers its news for as long as one with thousands of workers does.
    """
    serials = itertools.count()

    def serial(thing):  # in place of its address, which differs from run to run
        return thing.__dict__.get("serial") or thing.__dict__.setdefault("serial", next(serials) + 1)

    log = logging.getLogger("tallyhouse")
    changes = [
        (replica_server, "Host", _host),
        (anchor, "boot_id", lambda: repr(here().machine.origin)),  # which each loss of power changes
        (replica_shard, "Archive", InlineArchive),
        (replica_shard.Strain, "measure", lambda strain: None),  # it reads the real machine
        (gateway_server, "Sockets", Sockets),
        (gateway_server, "listen_tcp", Listener),
        (relay_server, "listen_tcp", Listener),
        (relay_server, "Sockets", Sockets),
        (relay_server.socket, "gethostname", lambda: "worker"),  # or seeds would differ between machines
        (relay_server, "relay_uses_tls", lambda where: False),
        (
            relay_server,
            "load_profile",
            lambda nodes: SimpleNamespace(nodes=nodes, token="", tls=lambda: None),
        ),
        (gateway_server, "Gateway", _gateway),
        (limits, "RELAY_KEPT_BYTES", limits.RELAY_KEPT_BYTES),  # which a fault lowers
        (uploads, "UNPACED_S", math.inf),  # its workers add frames of their own, and so cannot pace them
        (link, "_strangers", {}),  # or the last run's would be left in it
        (link, "resolve", _as_named),
        (link, "connect_to_group", _connect_to_group),
        (link, "GroupListener", _group_listener),
        (link.Link, "__hash__", serial),
        (link.Link, "resends", 0),  # there is no kernel to ask
        (relay_server, "is_undelivered", lambda transport: False),
        (link.Link, "round_trip_s", 0.0),
        (link.Link, "least_round_trip_s", 0.0),
        (link.Link, "_is_local", False),
        (asyncio.Timeout, "__hash__", serial),
        (log, "handlers", [_Failures()]),
        (log, "propagate", False),
    ]
    if ticking:
        changes.append((Pacer, "pace", _busy_pace))
    if large:
        changes += AS_IF_LARGE
    if thronged:
        changes += AS_IF_THRONGED
    if spooling:
        changes += AS_IF_BACKLOGGED
    for name, module in sys.modules.items():
        if name.startswith(SHELLS):
            changes += [(module, *change) for change in _stand_ins(module)]
    with ExitStack() as stack:
        for change in changes:
            stack.enter_context(patch.object(*change))
        yield
