"""Connections whose messages take one tick, and can be held up or lost in each direction."""

from collections import deque

from tallyhouse.wire.spans import Spans

TICK_S = 0.01
CLOSED = None  # follows the last bytes in a pipe


class Pipe:
    """One direction of a connection."""

    def __init__(self):
        self.held_until = 0.0
        self._messages = deque()  # each after the time at which it was sent

    def send(self, message, now):
        self._messages.append((now, message))

    def has_arrivals(self, now):
        return bool(self._messages) and self._messages[0][0] < now and self.held_until <= now

    def take(self, now):
        """The messages that have arrived, up to the end of the connection."""
        messages = []
        while self.has_arrivals(now) and self._messages[0][1] is not CLOSED:
            messages.append(self._messages.popleft()[1])
        return messages

    def read(self, now):
        """The bytes that have arrived. As on a socket, the end comes in a read of its own."""
        return (b"".join(self.take(now)) or CLOSED) if self.has_arrivals(now) else b""

    def clear(self):
        self._messages.clear()
        self.held_until = 0.0


class Connection:
    """From a worker or a relay, `up` to the `server` that it dialled."""

    def __init__(self, server):
        self.server = server
        self.up, self.down = Pipe(), Pipe()
        self.number = 0  # the server's, once it has accepted
        self.is_open = True

    def hang_up(self, now):
        self.is_open = False
        self.up.send(CLOSED, now)

    def reset(self, now):
        """What is on its way is lost, and both ends are told."""
        self.is_open = False
        for pipe in self.up, self.down:
            pipe.clear()
            pipe.send(CLOSED, now)


class Port:
    """The sockets of a gateway or relay. As in a kernel, a frozen process's port still takes connections."""

    def __init__(self, numbers, on_open, on_close):
        self.connections = {}
        self.backlog = []
        self._numbers, self._on_open, self._on_close = numbers, on_open, on_close

    def is_readable(self, now):
        return any(connection.up.has_arrivals(now) for connection in self.connections.values())

    def poll(self, now):
        for connection in self.backlog:
            connection.number = self._numbers.take()
            self.connections[connection.number] = connection
            self._on_open(connection.number, now)
        self.backlog = []
        reads = {number: connection.up.read(now) for number, connection in self.connections.items()}
        self.close([number for number, data in reads.items() if data is CLOSED], now)
        return Spans.of([(number, data) for number, data in reads.items() if data])

    def write(self, writes, now):
        for spans in writes:
            for number, data in spans:
                if data and number in self.connections:
                    self.connections[number].down.send(bytes(data), now)

    def close(self, numbers, now):
        for number in numbers:
            if connection := self.connections.pop(number, None):
                connection.is_open = False
                connection.down.send(CLOSED, now)
                self._on_close(number, now)
                self._numbers.give_back(number)

    def reset(self, now):
        for connection in *self.connections.values(), *self.backlog:
            connection.reset(now)
