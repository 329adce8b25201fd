"""Workers that join and leave through relays.

A relay that switches here brings hundreds at once. They wait in a queue and are greeted a batch at a time, so
that the results of other workers are read in between.
"""

import itertools
import math
from typing import NamedTuple

import numpy as np

from tallyhouse import limits
from tallyhouse.errors import Overloaded, ProtocolError, TallyhouseError
from tallyhouse.gateway.connections import Connections
from tallyhouse.gateway.leases import Leases
from tallyhouse.gateway.relays import Relays
from tallyhouse.gateway.roster import Roster
from tallyhouse.wire import relay as wire

BATCH = 400  # greetings in one step
QUEUED_BYTES = 64 * limits.MIB  # of hellos that wait


class _Join(NamedTuple):
    link: wire.LinkHello  # which tells its link from a later one with the same connection number
    payload: bytes
    arrived: float


class Joins:
    def __init__(self, relays: Relays, roster: Roster, leases: Leases, connections: Connections) -> None:
        self._relays, self._roster, self._leases, self._connections = relays, roster, leases, connections
        self._queue: dict[tuple[int, int], _Join] = {}  # by the link's connection and the relay's number
        self._queued_bytes = 0

    @property
    def oldest(self) -> float:
        """When the worker that has waited longest arrived. The gateway does not know its seats yet."""
        return next(iter(self._queue.values())).arrived if self._queue else math.inf

    def take(self, connection: int, kind: int, number: int, payload: bytes, now: float) -> None:
        """A frame from a link, other than STATE and ROWS."""
        if connection not in self._relays.hellos:
            return
        try:
            if kind == wire.PING:
                self._relays.pulse(connection)
            elif kind not in (wire.JOIN, wire.LEAVE) or not 0 < number <= limits.RELAY_WORKERS:
                raise ProtocolError("a frame's type or worker is not one that a relay sends")
            elif kind == wire.JOIN:
                self._join(connection, number, payload, now)
            else:
                self._leave(connection, number, may_return=payload != b"\0")
        except TallyhouseError as error:
            self._connections.reject(connection, error)

    def next_batch(self) -> list[tuple[int, bytes]]:
        """Connects some of those that wait. Returns the connection and the Hello of each, to be greeted."""
        hellos = []
        for connection, number in list(itertools.islice(self._queue, BATCH)):
            join = self._pop(connection, number)
            if join is None or join.link is not self._relays.hellos.get(connection):
                continue
            try:
                member = self._relays.attach(connection, number, *wire.SERIAL.unpack_from(join.payload))
            except Overloaded as error:
                self._connections.reject(connection, error)
                continue
            self._connections.streams.open(member)
            hellos.append((member, join.payload[wire.SERIAL.size :]))
        return hellos

    def _join(self, connection: int, number: int, payload: bytes, now: float) -> None:
        if not 0 <= len(payload) - wire.SERIAL.size <= 2 * limits.HELLO_BYTES:
            raise ProtocolError("a JOIN must hold a serial and a worker's hello")
        if self._relays.member(connection, number):
            raise ProtocolError("a relay must send LEAVE before it uses a number again")
        if self._queued_bytes > QUEUED_BYTES:
            raise Overloaded("too many workers are waiting to join")
        self._pop(connection, number)
        self._queue[connection, number] = _Join(self._relays.hellos[connection], payload, now)
        self._queued_bytes += len(payload)

    def _leave(self, connection: int, number: int, may_return: bool) -> None:
        self._pop(connection, number)
        if member := self._relays.member(connection, number):
            self._roster.moving[member] = may_return
            if may_return:  # the relay drops the tasks that were on their way
                self._leases.doubt_delivery(np.array([member]), self._relays.acknowledged(connection))
            self._connections.close(member, may_return)

    def _pop(self, connection: int, number: int) -> _Join | None:
        if join := self._queue.pop((connection, number), None):
            self._queued_bytes -= len(join.payload)
        return join
