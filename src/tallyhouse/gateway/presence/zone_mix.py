"""Which zone's relays should move, so that every node has about the fleet's mix of zones.

A round stays on one node only if that gives each zone its share: see rounds/leading/seating/zones.py. Relays
pick their nodes at random, so with a few dozen to a node most nodes would lack some zone. Their rounds would
then be on two nodes, and the loss of either would delay them.

A node that has none of a zone may be out of that zone's reach, so nothing here sends it one.
"""

import random
from collections import Counter
from collections.abc import Container
from typing import NamedTuple

LACKING_SHARE = 0.85  # of its due, under which a node is sent more of a zone. Rounds need three quarters.


class Move(NamedTuple):
    lead: float  # in that zone's workers, of the giving node's surplus over the taking node's
    zone: str
    node: str


class ZoneMix:
    def __init__(self, zones: dict[str, dict[str, int]]) -> None:
        """Each node's live workers, by zone."""
        self._zones = zones
        fleet = sum(map(Counter, zones.values()), Counter[str]())
        self._shares = {zone: count / fleet.total() for zone, count in fleet.items()}
        self._totals = {node: sum(counts.values()) for node, counts in zones.items()}

    def needed(self, giver: str, slow: Container[str]) -> Move | None:
        """The most useful move to a node that lacks a zone, of which the giver has the largest surplus."""
        moves = [
            move
            for node in self._zones
            if node not in slow
            for move in self._moves(giver, node)
            if self._zones[node][move.zone] < LACKING_SHARE * self._due(node, move.zone)
            and giver == max(self._zones, key=lambda each: self._surplus(each, move.zone))
        ]
        return max(moves, default=None)

    def to_spare(self, giver: str, node: str, rng: random.Random) -> str | None:
        """For a move that is made anyway. With None, any zone will do."""
        theirs = self._zones.get(node, {})
        if not all(map(theirs.get, self._zones.get(giver, ()))) or not (moves := self._moves(giver, node)):
            return None
        return rng.choices(moves, [move.lead for move in moves])[0].zone

    def _moves(self, giver: str, node: str) -> list[Move]:
        zones = filter(self._zones.get(node, {}).get, self._zones.get(giver, ()))
        moves = (Move(self._surplus(giver, zone) - self._surplus(node, zone), zone, node) for zone in zones)
        return [move for move in moves if move.lead > 0]

    def _due(self, node: str, zone: str) -> float:
        return self._shares.get(zone, 0.0) * self._totals[node]

    def _surplus(self, node: str, zone: str) -> float:
        return self._zones[node].get(zone, 0) - self._due(node, zone)
