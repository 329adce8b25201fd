"""Fake TCP: ordered bytes that a partition holds back, and that a reset or a crash cuts short."""

from collections import Counter, deque

SYN_RETRY_S = 1.0
RESEND_S = 0.2  # the most that held bytes wait once their path is open again
BACKOFF_S = 0.2, 0.6, 1.4, 3.0, 6.2, 12.6  # after bytes are lost, when a real kernel sends them again
LOCAL_S = 0.00005
PIECE_BYTES = 4096  # in which a slow uplink sends
CLOSED = None  # in place of bytes


class End:
    """One end of a connection, as an asyncio transport. `post` runs its protocol's callbacks."""

    def __init__(self, network, process, post):
        self.process, self.protocol, self.peer = process, None, None
        self.closed = False
        self.broken = False  # by a fault of the connection itself
        self.local = False  # both ends are on one machine
        self.splits = False  # what it writes may arrive in pieces
        self.bytes_per_s = None  # of a slow uplink
        self.sent_by = 0.0  # when that will have sent all that has been written
        self.held = deque()  # arrivals behind a partition
        self.held_since = 0.0
        self.written_at = 0.0  # in true time, of the bytes that are being read
        self.on_arrival = lambda: None  # bytes have reached its machine
        self.on_write = lambda data: None  # whether or not the bytes will arrive
        self._network, self._post = network, post
        self._arrival = 0.0
        self._early = []  # arrivals from before it had a protocol
        process.ends[self] = None

    def attach(self, protocol):
        self.protocol = protocol
        protocol.connection_made(self)
        if self.closed:
            self.process.call_soon(protocol.connection_lost, None)
        for arrival in self._early:
            self._read(*arrival)

    def write(self, data):
        self.on_write(data)
        if self.closed or not data or (self.process.on_write and not self.process.on_write()):
            return
        self._network.on_write(self, data)
        if not self.bytes_per_s:
            self._depart(data)
            return
        clock = self._network.clock
        for at in range(0, len(data), PIECE_BYTES):
            piece = data[at : at + PIECE_BYTES]
            self.sent_by = max(self.sent_by, clock.now) + len(piece) / self.bytes_per_s
            clock.at(self.sent_by, self._depart, piece)

    def _depart(self, data):
        if self.closed:
            return
        random = self._network.random
        while self.splits and len(data) > 1 and random.random() < 0.2:
            cut = random.randrange(1, len(data))
            self._send(data[:cut])
            data = data[cut:]
        self._send(data)

    def close(self, tells_peer=True):
        if not self.closed:
            self.closed = True
            del self.process.ends[self]
            if tells_peer:
                self._send(CLOSED)
            if self.protocol and self.process.alive:
                self.process.call_soon(self.protocol.connection_lost, None)

    abort = close

    def reset(self):
        """Lose whatever is on its way, in both directions."""
        for end in self, self.peer:
            end.break_off()

    def break_off(self):
        self.broken = not self.closed
        self.close(tells_peer=False)

    def is_closing(self):
        return self.closed

    def get_write_buffer_size(self):
        return 0

    def release(self):
        held, self.held = self.held, deque()
        for arrival in held:
            self._arrive(*arrival)

    def _send(self, data):
        network = self._network
        trip_s = network.trip_s(self.process.machine.name, self.peer.process.machine.name)
        took_s = LOCAL_S if self.local else network.delay() + trip_s / 2
        self._arrival = max(self._arrival, network.clock.now + took_s)
        network.clock.at(self._arrival, self.peer._arrive, data, network.clock.now)

    def _arrive(self, data, written_at):
        network = self._network
        if self.held or network.cut[self.peer.process.machine.name, self.process.machine.name]:
            if not self.held:
                network.stuck.append(self)
                self.held_since = network.clock.now
            self.held.append((data, written_at))
        elif not self.closed:
            if data is not CLOSED:
                self.on_arrival()
            self._post(self._read, data, written_at)
        elif data is not CLOSED and self.process.machine.powered:
            self._send(CLOSED)

    def _read(self, data, written_at):
        if self.closed:
            return
        if self.protocol is None:
            self._early.append((data, written_at))
        elif data is CLOSED:
            self.close(tells_peer=False)
        else:
            self.written_at = written_at
            self.protocol.data_received(data)


class Network:
    def __init__(self, clock, random, delay_s):
        self.clock, self.random, self.delay_s = clock, random, delay_s
        self.machines = {}
        self.trips_s = {}  # by the set of two nodes that are far apart
        self.cut = Counter()  # by sending and receiving machine: how many faults block that way
        self.stuck = []
        self.on_write = lambda end, data: None  # for a trace
        self._listeners = {}

    def delay(self):
        return self.delay_s * (0.5 + self.random.random())

    def trip_s(self, *names):
        return self.trips_s.get(frozenset(names), 0.0)

    def block(self, pairs):
        self.cut.update(pairs)

    def unblock(self, pairs):
        self.cut.subtract(pairs)
        stuck, self.stuck = self.stuck, []
        for end in stuck:
            self.clock.after(self.random.uniform(0, RESEND_S), end.release)

    def unblock_with_backoff(self, pairs):
        """Each connection wakes in its own time."""
        self.cut.subtract(pairs)
        stuck, self.stuck = self.stuck, []
        for end in stuck:
            resends = (end.held_since + wait_s for wait_s in BACKOFF_S)
            self.clock.at(next((at for at in resends if at >= self.clock.now), self.clock.now), end.release)

    def listen(self, process, port, factory, post):
        self._listeners.setdefault((process.machine.name, port), []).append((process, factory, post))

    def stop_listening(self, process):
        for listeners in self._listeners.values():
            listeners[:] = [listener for listener in listeners if listener[0] is not process]

    def forget(self, process, resets):
        """A crash closes its connections, and a power cut tells nobody."""
        self.stop_listening(process)
        for end in list(process.ends):
            end.close(tells_peer=resets)

    def connect(self, process, host, port, given_up, done):
        """Calls `done` in the process with an End, or with None if nobody listens."""

        def finish(end):
            if not given_up():
                done(end)
            elif end:
                end.close()

        def attempt():
            me = process.machine.name
            if not process.alive or given_up():
                return
            has_power = process.machine.powered and self.machines[host].powered
            if self.cut[me, host] or self.cut[host, me] or not has_power:
                self.clock.after(SYN_RETRY_S, attempt)
            else:
                process.feed(finish, self._accept(process, host, port))

        self.clock.after(2 * self.delay() + self.trip_s(process.machine.name, host), attempt)

    def _accept(self, process, host, port):
        if not (listeners := self._listeners.get((host, port))):
            return None
        server, factory, post = self.random.choice(listeners)
        near, far = End(self, process, process.feed), End(self, server, post)
        near.peer, far.peer = far, near
        post(lambda: far.attach(factory()))
        return near
