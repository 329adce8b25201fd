"""Spreads relays' standby links onto a node that has come back, and tells them of one that is lost.

A relay picks its standby once. Those that picked while a node was away would all switch to the same node at
the next fault, and greeting them there would take twice as long.
"""

import random
from collections.abc import Collection

from msgspec.msgpack import encode

from tallyhouse.gateway.presence.relays import Relays
from tallyhouse.wire.frames import frame
from tallyhouse.wire.relay import DEPOSED, OLDEST_RELAY_PROTOCOL
from tallyhouse.wire.worker import MOVE

AWAY_S = 2.0  # which is longer than the catalog takes to count every node again after an election


class Standbys:
    def __init__(self, node: str, relays: Relays, rng: random.Random) -> None:
        self._node, self._relays, self._rng = node, relays, rng
        self._seen_at: dict[str, float] = {}

    def note_deposed(self, node: str) -> None:
        for link, hello in self._relays.hellos.items() if node != self._node else ():
            if hello.protocol > OLDEST_RELAY_PROTOCOL and not self._relays.has_arrived(link):
                self._relays.tell(link, frame(DEPOSED, encode([node])))

    def note_nodes(self, nodes: Collection[str], now: float) -> None:
        """Those that are taking workers."""
        returned = [node for node in nodes if self._seen_at.get(node, now) < now - AWAY_S]
        self._seen_at |= dict.fromkeys(nodes, now)
        if self._node in returned or len(nodes) < 3:
            return
        for node in returned:
            for link in self._relays.hellos:
                if not len(self._relays.members(link)) and self._rng.random() < 1 / (len(nodes) - 1):
                    self._relays.tell(link, frame(MOVE, encode([node])))
