"""The storm's fleet without its workers: NumPy relays that speak the real relay protocol over TLS.

40,000 workers cost under a core, so real nodes can carry the full load on a small machine. It has calm.toml's
work times, holds, errors and turnover, and audits nothing. A relay whose link closes switches to its standby
with its inventory and its last few ticks of results.
"""

import collections
import contextlib
import math
import select
import socket
import ssl
from time import monotonic

import numpy as np
from msgspec.msgpack import Decoder, encode

from tallyhouse import limits
from tallyhouse.drill.workload import HANDLER
from tallyhouse.wire import relay, worker
from tallyhouse.wire.frames import PROTOCOL, Splitter, frame
from tallyhouse.wire.mesh import TICK_S

TASK = np.dtype([("number", "<u2"), ("offer", "<u2"), ("ticket", "V22")])
SENT = np.dtype([("ticket", "V22"), ("kind", "<u2"), ("word", "<u8"), ("sender", "<u4")])
STATE = np.dtype([("done", "<u2"), ("received", "<u2"), ("silence", "u1"), ("flags", "u1")])
RING = 1 << 20  # tasks in hand
ERROR, FLOAT = b"ValueError: synthetic", 1
SIGMA = math.log(5) / 2.3263  # so that p99 is five times the median
TASK_S = 2.3  # from a task's arrival to its deadline
NEVER = 1e9  # when a dead worker finishes. Its relay keeps its tasks.
COUNTED = RESULTS, OUTCOMES, REPORTS, HURRIES = range(4)

offer_of, welcome_of = Decoder(worker.Offer).decode, Decoder(worker.Welcome).decode


class Link:
    def __init__(self, where, profile, name, index=None):
        raw = socket.create_connection(where)
        raw.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.sock = profile.tls().wrap_socket(raw, server_hostname=where[0])
        hello = relay.LinkHello(protocol=relay.RELAY_PROTOCOL, token=profile.token, name=name)
        self.sock.sendall(frame(relay.LINK, encode(hello)))
        self.index = index  # of its relay; None for a standby
        self.splitter, self.unsent, self.reported, self.summary = Splitter(1 << 26), b"", -math.inf, 0
        self.splitter.feed(self.sock.recv(1 << 16))
        self.sock.setblocking(False)

    def send(self, data):
        self.unsent += data
        with contextlib.suppress(OSError):  # it is full, or the next read finds it closed
            while self.unsent:
                self.unsent = self.unsent[self.sock.send(self.unsent) :]

    def read(self):
        pieces = []
        with contextlib.suppress(ssl.SSLWantReadError):
            while piece := self.sock.recv(1 << 16):
                pieces.append(piece)
            raise ConnectionResetError
        return self.splitter.feed(b"".join(pieces))


class Fleet:
    """Some relays of `size` workers each. Times are seconds from its start.

    `wave_at` is a shared double: from then 30% die over 10 s, and 5 s in, 35% are cut off for 4 s.
    """

    def __init__(self, numbers, size, nodes, profile, wave_at, counts):
        self.numbers, self.size, self.token = numbers, size, profile.token
        self.wave_at, self.counts = wave_at, counts
        self.rng, self.zero = np.random.default_rng(numbers[0]), monotonic()
        self.links, self.standbys = [], []
        for index, number in enumerate(numbers):
            spare = (number + 1 + number // 3 % 2) % len(nodes)
            self.links.append(Link(nodes[number % len(nodes)], profile, f"relay-{number}", index))
            self.standbys.append(Link(nodes[spare], profile, f"relay-{number}"))
        self.tick, self.serial, self.head = 0.0, 0, 0
        self.offered, self.welcomes, self.recent = [], {}, collections.deque(maxlen=4)
        # By task.
        self.finish, self.urgent, self.born = np.full((3, RING), np.inf, "f4")
        self.lull, self.owner = np.zeros(RING, bool), np.zeros(RING, "i4")
        self.tickets = np.zeros(RING, "V22")
        # By worker.
        count, random = len(numbers) * size, self.rng.random
        self.done, self.received, self.unread = np.zeros((3, count), "i8")  # the last is of the dead's tasks
        self.joined, self.hurried = np.zeros((2, count))
        self.welcomed, self.spoke = np.zeros(count, bool), self.now - random(count) * 0.25
        self.slowness = np.where(random(count) < 0.05, 3.0, 1.0)
        self.dies, self.is_cut = (
            np.where(random(count) < 0.3, random(count) * 10, np.inf),
            random(count) < 0.35,
        )

    @property
    def now(self):
        return monotonic() - self.zero

    def run(self, seconds):
        poller, look_at = select.epoll(), 0.0
        by_descriptor = {link.sock.fileno(): link for link in (*self.links, *self.standbys)}
        for descriptor in by_descriptor:
            poller.register(descriptor, select.EPOLLIN)
        for index, link in enumerate(self.links):
            link.send(b"".join(self.join(index, number + 1) for number in range(self.size)))
        while self.now < seconds:
            for descriptor, _ in poller.poll(max(0, look_at - self.now - 0.0005)):
                link = by_descriptor[descriptor]
                try:
                    frames = link.read()
                except OSError:
                    poller.unregister(descriptor)
                    frames = []
                    if link.index is not None:
                        self.switch(link.index, self.now)
                for each in frames if link.index is not None else ():
                    self.obey(link.index, *each)
            if (now := self.now) >= look_at - 0.0005:
                look_at = now + TICK_S / 2 + (self.tick - 0.003 - now - TICK_S / 2) % TICK_S
                self.look(now)

    def join(self, index, number, **returning):
        self.serial += 1
        machine = self.numbers[index]
        hello = worker.Hello(
            protocol=PROTOCOL, token=self.token, name=f"worker-{machine}-{number}",
            handlers=[(HANDLER, None)], zone=f"zone-{machine // 3 % 4}", slots=limits.SLOTS, **returning,
        )  # fmt: skip
        return frame(relay.JOIN, relay.SERIAL.pack(self.serial) + encode(hello), number)

    def obey(self, index, kind, count, payload):
        if kind == relay.PULSE and math.isfinite(named := relay.PULSE_BODY.unpack(payload)[1]):
            self.tick = named - self.zero
        elif kind == relay.ANSWERS:
            self.counts[OUTCOMES] += len(payload) // relay.ANSWER.size
        elif kind == relay.TELL:
            told, which = payload[8], index * self.size + count - 1
            if told == worker.WELCOME:
                self.welcomed[which], self.welcomes[which] = True, payload[12:]
            elif told == worker.HURRY:
                self.hurried[which] = self.now
                self.counts[HURRIES] += 1
        elif kind == relay.OFFERS:
            at, times, now = 0, [], self.now
            for _ in range(count):
                length, _ = relay.OFFER_HEAD.unpack_from(payload, at)
                at += relay.OFFER_HEAD.size + length
                offer = offer_of(payload[at - length : at])
                times.append((now + offer.start_ms / 1e3, offer.hold_ms / 1e3, offer.lull_ms / 1e3))
            rows = np.frombuffer(payload, TASK, offset=at)
            owners = rows["number"] + np.int32(index * self.size - 1)
            self.offered.append((rows["ticket"], owners, np.array(times).take(rows["offer"], axis=0)))

    def switch(self, index, now):
        self.start_tasks(now)
        link = self.links[index] = self.standbys[index]
        link.index, first = index, index * self.size
        held = np.flatnonzero((self.finish < np.inf) & (self.owner // self.size == index))
        held = held[self.born[held] > np.maximum(now - TASK_S, self.joined[self.owner[held]])]
        tasks = np.bincount(self.owner[held] - first, minlength=self.size)
        self.done[first : first + self.size], self.received[first : first + self.size] = 0, tasks
        joins = [
            self.join(index, at + 1, identity=welcome_of(self.welcomes[first + at]).identity, busy=count)
            for at, count in enumerate(tasks.tolist())
        ]
        rows = np.empty(len(held), SENT)
        rows["ticket"], rows["sender"] = self.tickets[held], self.owner[held] - first + 1
        rows["kind"], rows["word"] = worker.HELD, (self.born[held] + TASK_S - now) * 1000
        rows = np.concatenate([rows, *(old[at[index] : at[index + 1]] for old, at in self.recent)])
        rows = rows[rows["kind"] != worker.ERROR]
        link.send(b"".join(joins) + frame(relay.ROWS, rows.tobytes(), len(rows)))

    def look(self, now):
        self.start_tasks(now)
        since = now + self.zero - self.wave_at.value
        is_audible = (since < self.dies) & ~(self.is_cut & (5 < since < 9))
        if since >= 9 and self.is_cut.any():
            self.reconnect(np.flatnonzero(self.is_cut & is_audible & self.welcomed).tolist())
            self.is_cut[:] = False
        self.report(self.end_tasks(is_audible, since >= self.dies, now), now)
        for link in self.standbys:
            if link.index is None and now - link.reported > 0.9:
                link.reported = now
                link.send(frame(relay.STATE, relay.STATE_HEAD.pack(now + self.zero, 1.0, 0)))
        for each in self.rng.integers(len(self.done), size=self.rng.poisson(len(self.done) * TICK_S / 600)):
            if self.welcomed[each] and is_audible[each]:
                index, number = divmod(int(each), self.size)
                self.welcomed[each] = self.done[each] = self.received[each] = 0
                self.joined[each] = now + 0.001
                self.links[index].send(frame(relay.LEAVE, b"\0", number + 1) + self.join(index, number + 1))

    def reconnect(self, workers):
        """Those that were cut off have given their connections up."""
        frames = collections.defaultdict(list)
        for each in workers:
            index, at = divmod(each, self.size)
            busy = int(self.received[each] - self.done[each])
            self.done[each], self.received[each] = 0, busy
            identity = welcome_of(self.welcomes[each]).identity
            join = self.join(index, at + 1, identity=identity, busy=busy, held=0)
            frames[index] += frame(relay.LEAVE, b"\0", at + 1), join
        for index, theirs in frames.items():
            self.links[index].send(b"".join(theirs[::2] + theirs[1::2]))

    def start_tasks(self, now):
        if not self.offered:
            return
        tickets, owners, times = map(np.concatenate, zip(*self.offered, strict=True))
        start, hold, lull = times.T
        first = self.head if self.head + len(tickets) <= RING else 0
        self.offered, self.head = [], first + len(tickets)
        rows = slice(first, self.head)
        took = np.minimum(
            0.3 * np.exp(SIGMA * self.rng.standard_normal(len(owners))) * self.slowness[owners], 5
        )
        self.finish[rows] = np.where(self.welcomed[owners], start + took, np.inf)
        self.urgent[rows], self.lull[rows] = start + np.maximum(took, hold), took >= lull
        self.owner[rows], self.tickets[rows], self.born[rows] = owners, tickets, now
        given = np.bincount(owners, minlength=len(self.done)) * self.welcomed
        self.received += given
        self.unread += given * (now + self.zero - self.wave_at.value >= self.dies)

    def end_tasks(self, is_audible, is_dead, now):
        """Those whose results are sent now, by worker. A worker speaks for an urgent one, or at its beat."""
        ended = np.flatnonzero(self.finish <= now)
        owners = self.owner[ended]
        self.finish[ended[is_dead[owners]]] = NEVER
        is_urgent = (self.urgent[ended] <= now) & (
            ~self.lull[ended] | (self.born[ended] < self.hurried[owners])
        )
        speaks = self.spoke <= now - 0.25
        speaks[owners[is_urgent]] = True
        speaks &= is_audible
        self.spoke[speaks] = now - self.rng.random(np.count_nonzero(speaks)) * TICK_S
        ended = ended[speaks[owners]]
        self.finish[ended] = np.inf
        ended = ended[self.born[ended] > self.joined[self.owner[ended]]]
        return ended[self.owner[ended].argsort(kind="stable")]

    def report(self, ended, now):
        owners, rows, shape = self.owner[ended], np.empty(len(ended), SENT), (len(self.links), self.size)
        self.done += np.bincount(owners, minlength=len(self.done))
        fails = self.rng.random(len(rows)) < 0.001
        rows["ticket"], rows["sender"] = self.tickets[ended], owners % self.size + 1
        rows["kind"] = np.where(fails, worker.ERROR, FLOAT)
        rows["word"] = np.where(fails, np.uint64(len(ERROR)), (self.rng.random(len(rows)) * 10).view("u8"))
        self.counts[RESULTS] += len(rows)
        bounds = np.searchsorted(owners, np.arange(len(self.links) + 1) * self.size).tolist()
        self.recent.append((rows, bounds))
        errors = np.bincount(owners[fails] // self.size, minlength=len(self.links)).tolist()
        flags = self.welcomed * (relay.WELCOMED | relay.READY | (self.spoke > now - 0.45) * relay.LIVE)
        columns = self.done, self.received - self.unread, np.clip((now - self.spoke) * 100, 0, 255), flags
        states = np.zeros((len(self.links), self.size + 1), STATE)
        for name, column in zip(STATE.names, columns, strict=True):
            states[name][:, 1:] = column.reshape(shape)
        summaries = (self.done + self.received + flags * 1000).reshape(shape).sum(axis=1).tolist()
        head = relay.STATE_HEAD.pack(now + self.zero, 0.1, 1)
        for index, link in enumerate(self.links):
            own = rows[bounds[index] : bounds[index + 1]]
            if len(own) or summaries[index] != link.summary or now - link.reported > 0.05:
                link.reported, link.summary = now, summaries[index]
                data = frame(relay.ROWS, own.tobytes() + ERROR * errors[index], len(own)) if len(own) else b""
                link.send(data + frame(relay.STATE, head + states[index].tobytes(), self.size + 1))
                self.counts[REPORTS] += 1


def run(seconds, *arguments):
    Fleet(*arguments).run(seconds)
