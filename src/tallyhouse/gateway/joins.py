"""Workers that join and leave through relays."""

from tallyhouse import limits
from tallyhouse.errors import ProtocolError, TallyhouseError
from tallyhouse.gateway.connections import Connections, Greeting
from tallyhouse.gateway.leases import Cause
from tallyhouse.gateway.relays import Note, Relays
from tallyhouse.gateway.roster import Roster
from tallyhouse.wire import relay as wire
from tallyhouse.wire.worker import HELLO


class Joins:
    def __init__(self, relays: Relays, roster: Roster, connections: Connections) -> None:
        self._relays, self._roster, self._connections = relays, roster, connections

    def take(self, notes: list[Note]) -> list[Greeting]:
        """Links' frames, other than STATE and ROWS. Returns the workers that are to be greeted."""
        greetings = []
        for link, kind, number, payload in notes:
            if link not in self._relays.hellos:
                continue
            try:
                if kind == wire.PING:
                    self._relays.pulse(link)
                elif kind not in (wire.JOIN, wire.LEAVE) or not 0 < number <= limits.RELAY_WORKERS:
                    raise ProtocolError("a frame's type or worker is not one that a relay sends")
                elif kind == wire.JOIN:
                    greetings.append(self._join(link, number, payload))
                else:
                    self._leave(link, number, may_return=payload != b"\0")
            except TallyhouseError as error:
                self._connections.reject(link, error)
        return greetings

    def _join(self, link: int, number: int, payload: bytes) -> Greeting:
        if not 0 <= len(payload) - wire.SERIAL.size <= 2 * limits.HELLO_BYTES:
            raise ProtocolError("a JOIN must hold a serial and a worker's hello")
        if self._relays.member(link, number):
            raise ProtocolError("a relay must send LEAVE before it uses a number again")
        member = self._relays.attach(link, number, *wire.SERIAL.unpack_from(payload))
        self._connections.streams.open(member)
        return member, HELLO, payload[wire.SERIAL.size :]

    def _leave(self, link: int, number: int, may_return: bool) -> None:
        if member := self._relays.member(link, number):
            self._roster.moving[member] = may_return
            self._connections.close(member, Cause.EXCUSED if may_return else Cause.DEATH)
