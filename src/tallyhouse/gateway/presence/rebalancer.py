"""Sends workers to other gateways: a few at a time to even out the load, or all when this one is closing.

A node's fair share of the workers is in proportion to its speed.
The workers of a relay move together, by asking the relay to. Relays also move to mix zones: see zone_mix.py.
A silent relay is not moved for balance: closing its link would strand its workers, which may well be dead.
"""

import math
import random
from collections.abc import Mapping
from statistics import fmean

import numpy as np

from tallyhouse.gateway.presence.connections import Connections
from tallyhouse.gateway.presence.relays import Relays
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.presence.zone_mix import ZoneMix
from tallyhouse.wire.columns import true_at

UNEVEN = 0.1  # of its fair share; a node or gateway that leads the emptiest by more gives some workers up
UNEVEN_LEAST = 20
SIBLINGS_LEAST = 500  # between a node's gateways, where only their CPU is at stake
BALANCE_SHARE = 0.04  # of its workers, that a gateway moves in a second to even out
EMPTY_S = 3.0  # and the time in which it moves them all when it is closing
RELAY_LEAD = 1.5  # times a relay's workers, that this gateway or node must lead by for a move to help
SIBLING_RELAY_LEAD = 0.5  # of its workers. A relay's move has every open round described again.
RUSH_SHARE = 0.02  # of its workers; while more join between two counts, moves would only lengthen the queue


class Rebalancer:
    def __init__(
        self, node: str, roster: Roster, connections: Connections, relays: Relays, rng: random.Random
    ) -> None:
        self._node, self._roster, self._connections, self._rng = node, roster, connections, rng
        self._relays = relays
        self.slowness: Mapping[str, float] = {}  # the view's
        self._lead = 0.0  # workers, over the emptiest of those that it is compared with
        self._targets: dict[str, float] = {}  # nodes to move workers to, with weights
        self._zone: str | None = None  # whose workers should be those that move
        self._moves_per_s = self._moves_due = self._looked = 0.0
        self._greeted = 0  # at the last count

    def balance(self, workers: dict[str, list[int]], zones: dict[str, dict[str, int]] | None = None) -> None:
        """Move this node's excess to emptier nodes, or else this gateway's to the others on its node."""
        live = int(np.count_nonzero(self._roster.live))
        self._relays.budget.share(live, workers.get(self._node, ()))
        if self._connections.shut:
            return
        if (
            workers and self._node in self.slowness
        ):  # it may be too starved to be counted, and must still shed
            workers = {self._node: [live] * max(map(len, workers.values()))} | workers
        if self._node not in workers:
            self._moves_per_s = 0.0
            return
        excess = self._compare_nodes({node: sum(counts) for node, counts in workers.items()})
        self._zone = None
        if zones:
            excess = self._mix_zones(ZoneMix(zones), excess, sum(workers[self._node]))
        if not excess:  # a gateway that has restarted is dealt only new connections
            siblings = workers[self._node]
            self._targets, self._lead = {self._node: 1.0}, live - min(siblings)
            excess = _excess(live, fmean(siblings), self._lead, SIBLINGS_LEAST)
        joined, self._greeted = self._connections.greeted - self._greeted, self._connections.greeted
        is_rush = joined > max(UNEVEN_LEAST, RUSH_SHARE * live)
        self._moves_per_s = 0.0 if is_rush else min(BALANCE_SHARE, excess / 2) * live

    def close_up(self, reason: str, at_once: bool) -> None:
        """Send every worker elsewhere, and take no more. An empty reason takes them again."""
        if reason == self._connections.shut:
            return
        self._connections.shut, self._targets = reason, {}
        workers = len(self._roster.hellos)
        if not reason:
            self._moves_per_s = 0.0
        else:
            self._moves_per_s = 20.0 * workers if at_once else max(200.0, workers / EMPTY_S)

    def upkeep(self, now: float) -> None:
        roster, rate = self._roster, self._moves_per_s
        self._moves_due = min(self._moves_due + rate * (now - self._looked), max(1.0, rate / 4))
        self._looked = now
        if self._moves_due < 1:
            return
        if not (self._connections.shut or self._may_move_any):
            self._moves_due %= 1
            return
        movable = true_at(roster.worker[: roster.top] != 0)
        if not self._connections.shut:
            movable = movable[roster.able()[movable]]
            if self._zone is not None:
                zone = roster.zones.index(self._zone) if self._zone in roster.zones else -1
                movable = movable[roster.zone[movable].astype(int) == zone]
        for connection in self._rng.sample(movable.tolist(), min(len(movable), int(self._moves_due))):
            if self._moves_due < 1:
                return
            if self._relays.is_relayed[connection]:
                self._moves_due -= self._move_with_relay(connection, now)
            else:
                self._connections.move(connection, self._pick_target(), now)
                self._moves_due -= 1
        self._moves_due = min(self._moves_due, self._moves_due % 1)

    @property
    def _may_move_any(self) -> bool:
        """A lead over a sibling can last, where no relay is worth moving for it."""
        workers = len(self._roster.hellos)
        is_small_lead = self._node in self._targets and self._lead < SIBLING_RELAY_LEAD * workers
        return workers > self._relays.carried or not is_small_lead

    def _compare_nodes(self, totals: dict[str, int]) -> float:
        """Picks the targets, and returns the share of this node's workers that should go to them."""
        speeds = {node: 1 / self.slowness.get(node, 1.0) for node in totals}
        each = sum(totals.values()) / sum(speeds.values())
        over = {node: total - each * speeds[node] for node, total in totals.items()}
        self._targets = {node: -extra for node, extra in over.items() if extra < 0}
        self._lead = over[self._node] - min(over.values())
        return _excess(totals[self._node], each * speeds[self._node], self._lead, UNEVEN_LEAST)

    def _mix_zones(self, mix: ZoneMix, excess: float, workers: int) -> float:
        """Narrows the moves to one target and one zone. Returns the excess, which a zone may be alone."""
        if excess and (targets := self._pick_target()):
            zone = mix.to_spare(self._node, targets[0], self._rng)
            roster = self._roster
            if zone in roster.zones and roster.live[roster.zone == roster.zones.index(zone)].any():
                self._targets, self._zone = {targets[0]: 1.0}, zone
        elif (move := mix.needed(self._node, self.slowness)) and move.lead > self._least_lead():
            self._targets, self._zone, self._lead = {move.node: 1.0}, move.zone, move.lead
            return move.lead / 2 / max(1, workers)
        return excess

    def _least_lead(self) -> float:
        """By which moving one of its relays, as they are on average, would help."""
        relays = len(self._relays.carriers(self._roster.live[: self._roster.top]))
        return RELAY_LEAD * self._relays.carried / relays if relays else math.inf

    def _move_with_relay(self, member: int, now: float) -> int:
        """Returns the moves that this counts as.

        To even out, a relay of n workers moves for one pick in n. Gateways that all lead by a little then
        seldom move a relay at the same moment, which would only make another node lead.
        """
        if self._roster.moving[member]:
            return 0
        link, shut = self._relays.carrier(member), self._connections.shut
        workers = len(self._relays.members(link))
        least = RELAY_LEAD * workers
        if self._node in self._targets:
            least = max(least, SIBLING_RELAY_LEAD * len(self._roster.hellos))
        if shut or (self._lead >= least and self._rng.randrange(workers) == 0):
            self._connections.move_relay(link, self._pick_target(), now)
            self._lead -= 2 * workers
        return workers if shut else 1

    def _pick_target(self) -> list[str]:
        """One node, or none to let the worker choose."""
        return self._rng.choices(list(self._targets), list(self._targets.values())) if self._targets else []


def _excess(own: int, fair: float, lead: float, least: int) -> float:
    """The part of its own workers that is over its fair share, if that is worth moving."""
    return (own - fair) / own if own > fair and lead > max(least, UNEVEN * fair) else 0.0
