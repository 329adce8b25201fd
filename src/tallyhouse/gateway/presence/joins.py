"""Workers that join and leave through relays."""

from itertools import groupby, repeat
from operator import itemgetter

import numpy as np

from tallyhouse import limits
from tallyhouse.errors import ProtocolError, TallyhouseError
from tallyhouse.gateway.presence.connections import Connections, Greeting
from tallyhouse.gateway.presence.leases import Cause
from tallyhouse.gateway.presence.relays import Note, Relays
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.wire import relay as wire
from tallyhouse.wire.worker import HELLO

MOST = limits.RELAY_WORKERS


class Joins:
    def __init__(self, relays: Relays, roster: Roster, connections: Connections) -> None:
        self._relays, self._roster, self._connections = relays, roster, connections

    def take(self, notes: list[Note]) -> list[Greeting]:
        """Links' frames, other than STATE and ROWS. Returns the workers that are to be greeted."""
        greetings: list[Greeting] = []
        for (link, kind), run in groupby(notes, itemgetter(0, 1)):
            if link not in self._relays.hellos:
                continue
            _, _, numbers, payloads = map(list, zip(*run, strict=True))
            try:
                if kind == wire.PING:
                    self._relays.pulse(link)
                elif kind not in (wire.JOIN, wire.LEAVE) or not 0 < min(numbers) <= max(numbers) <= MOST:
                    raise ProtocolError("a frame's type or worker is not one that a relay sends")
                elif kind == wire.JOIN:
                    greetings += self._join(link, numbers, payloads)
                else:
                    for number, payload in zip(numbers, payloads, strict=True):
                        self._leave(link, number, may_return=payload != b"\0")
            except TallyhouseError as error:
                self._connections.reject(link, error)
        return greetings

    def _join(self, link: int, numbers: list[int], payloads: list[bytes]) -> list[Greeting]:
        """A relay that switches here brings all of its workers at once."""
        size, sizes = wire.SERIAL.size, list(map(len, payloads))
        if not size <= min(sizes) <= max(sizes) <= size + 2 * limits.HELLO_BYTES:
            raise ProtocolError("a JOIN must hold a serial and a worker's hello")
        serials = np.frombuffer(b"".join([payload[:size] for payload in payloads]), "<u4")
        members = self._relays.attach(link, numbers, serials)
        self._connections.streams.open_carried(members)
        return list(zip(members, repeat(HELLO), [payload[size:] for payload in payloads]))

    def _leave(self, link: int, number: int, may_return: bool) -> None:
        if member := self._relays.member(link, number):
            self._roster.moving[member] = may_return
            self._connections.close(member, Cause.EXCUSED if may_return else Cause.DEATH)
