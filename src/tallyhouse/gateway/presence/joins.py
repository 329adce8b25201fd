"""Workers that join and leave through relays. A leave takes effect at once, and a join waits to be taken."""

import math
from collections.abc import Iterable
from itertools import groupby
from operator import itemgetter

import numpy as np

from tallyhouse import limits
from tallyhouse.errors import ProtocolError, TallyhouseError
from tallyhouse.gateway.presence.connections import Connections
from tallyhouse.gateway.presence.leases import Cause
from tallyhouse.gateway.presence.relays import REUSED, Note, Relays
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.wire import relay as wire

MOST = limits.RELAY_WORKERS

_KINDS = wire.JOIN, wire.LEAVE
_CAUSES = {wire.ENDED: Cause.DEATH, wire.CLOSED: Cause.OWN}
_JOIN_BYTES = range(wire.SERIAL.size, wire.SERIAL.size + 2 * limits.HELLO_BYTES + 1)


class Joins:
    def __init__(self, relays: Relays, roster: Roster, connections: Connections) -> None:
        self._relays, self._roster, self._connections = relays, roster, connections
        # By link, the earliest first: since when, and each JOIN by its worker's number.
        self.waiting: dict[int, tuple[float, dict[int, bytes]]] = {}

    @property
    def waiting_since(self) -> float:
        return min(since for since, _ in self.waiting.values()) if self.waiting else math.inf

    def read(self, notes: list[Note], now: float) -> None:
        """Links' frames, other than STATE and ROWS."""
        left: dict[int, Cause] = {}
        for link, run in groupby(notes, itemgetter(0)):
            if link in self._relays.hellos:
                try:
                    self._read(link, run, left, now)
                except TallyhouseError as error:
                    self._connections.reject(link, error)
        for cause in (Cause.EXCUSED, *_CAUSES.values()) if left else ():
            if members := [member for member in left if left[member] is cause]:
                self._roster.leaving[members] &= ~self._roster.moving[members]  # which was no drain
                self._roster.moving[members] = cause is Cause.EXCUSED
                self._connections.close_all(members, cause)

    def take(self, link: int) -> dict[int, bytes]:
        """The hellos of the workers that wait on a link, by their new connections."""
        _, joins = self.waiting.pop(link)
        size, payloads = wire.SERIAL.size, joins.values()
        serials = np.frombuffer(b"".join([payload[:size] for payload in payloads]), "<u4")
        try:
            members = self._relays.attach(link, list(joins), serials)
        except TallyhouseError as error:
            self._connections.reject(link, error)
            return {}
        self._connections.streams.open_carried(members)
        return dict(zip(members, [payload[size:] for payload in payloads], strict=True))

    def _read(self, link: int, notes: Iterable[Note], left: dict[int, Cause], now: float) -> None:
        # The workers that a relay brings have been waiting for as long as its link may have.
        since = now if self._relays.has_arrived(link) else min(now, self._connections.opened_until)
        _, joins = self.waiting.setdefault(link, (since, {}))
        for _, kind, number, payload in notes:
            if kind == wire.PING:
                self._relays.pulse(link)
            elif kind not in _KINDS or not 0 < number <= MOST:
                raise ProtocolError("a frame's type or worker is not one that a relay sends")
            elif kind == wire.LEAVE:
                if not joins.pop(number, None) and (member := self._relays.member(link, number)):
                    left.setdefault(member, _CAUSES.get(payload, Cause.EXCUSED))
            elif len(payload) not in _JOIN_BYTES:
                raise ProtocolError("a JOIN must hold a serial and a worker's hello")
            elif number in joins:
                raise ProtocolError(REUSED)
            else:
                joins[number] = payload
        if not joins:
            del self.waiting[link]
