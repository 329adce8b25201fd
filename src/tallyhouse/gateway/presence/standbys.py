"""Spreads relays' standby links over the gateways, and tells them of a node that is lost.

A relay picks its standby once. Those that picked while a node was away would all switch to the same node at
the next fault, and greeting them there would take twice as long.

A lost node's rounds wait for the gateway that has most of its relays to greet, and by chance one has about
40% more than the mean. So a gateway with more than its share of one node's standbys passes the rest on.
"""

import math
import random
from collections import defaultdict
from collections.abc import Collection, Mapping, Sized

from msgspec.msgpack import encode

from tallyhouse.gateway.presence.relays import Relays
from tallyhouse.wire.frames import frame
from tallyhouse.wire.relay import DEPOSED, OLDEST_RELAY_PROTOCOL
from tallyhouse.wire.worker import MOVE

AWAY_S = 2.0  # which is longer than the catalog takes to count every node again after an election
SHARE_TIMES = 1.05  # an even share, that a gateway keeps, so that those passed on soon find room
ASKED_S = 60.0  # in which it asks no more often than it has links, since they may reach no other gateway


class Standbys:
    def __init__(self, node: str, relays: Relays, rng: random.Random) -> None:
        self._node, self._relays, self._rng = node, relays, rng
        self._seen_at: dict[str, float] = {}
        self._asked_at: list[float] = []
        self._steady: tuple[set[str], float] = set(), 0.0  # the nodes that are taking workers, and since when

    def note_deposed(self, node: str) -> None:
        for link, hello in self._relays.hellos.items() if node != self._node else ():
            if hello.protocol > OLDEST_RELAY_PROTOCOL and not self._relays.has_arrived(link):
                self._relays.tell(link, frame(DEPOSED, encode([node])))

    def even_out(self, gateways: Mapping[str, Sized], relays: Mapping[str, int], now: float) -> None:
        """Both are by node. It waits for calm, since a relay is briefly without a standby."""
        if set(gateways) != self._steady[0]:
            self._steady = set(gateways), now
        if now < self._steady[1] + AWAY_S:
            return
        self._asked_at = [at for at in self._asked_at if now < at + ASKED_S]
        hellos, by_node = self._relays.hellos, defaultdict[str, list[int]](list)
        for link, hello in hellos.items():
            if hello.standby_for in relays and not self._relays.has_arrived(link):
                by_node[hello.standby_for].append(link)
        for node, links in by_node.items():
            others = [each for each in gateways if each != node for _ in range(len(gateways[each]))]
            if len(others) < 2 or node == self._node:
                continue
            surplus = len(links) - math.ceil(SHARE_TIMES * relays[node] / len(others))
            for link in links[: max(0, min(surplus, len(hellos) - len(self._asked_at)))]:
                self._asked_at.append(now)
                self._relays.tell(link, frame(MOVE, encode([self._rng.choice(others)])))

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
