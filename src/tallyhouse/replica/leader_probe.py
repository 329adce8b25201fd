"""Tells a leader's lost node from a slow leader, so that only the slow one gets the whole election timeout.

A leader's loop is often late by most of that timeout, but the other processes of its node are not. So when a
beat is late, a follower probes the node's front and gateways. If none answers, it goes on as if the leader's
connection had reset. That is only a hint: a follower that still hears the leader refuses to vote.
"""

import asyncio
import math
from time import monotonic

from tallyhouse.replica.app import Replica
from tallyhouse.wire.mesh import Probe
from tallyhouse.wire.transport.link import Link

ANSWER_S = 0.02  # for a probe,
ANSWER_TRIPS = 3  # plus this many of the link's shortest round trips
OWN_DELAY_S = 0.01  # a follower that wakes later than this may be the one that stalled, and asks again
PROMPT_PROBES = 4  # of one silence, back to back, since a node may be lost just after it has answered.
AGAIN_S = 0.08  # Further ones are this far apart.
BACK_S = 0.5  # a node that is heard again this soon had only stalled, as under a CPU quota,
SHY_S = 300.0  # and then no node is judged this way for so long

_PROBE = Probe(term=-1, serial=0, heard=False)  # of no leader's term, so its echo is not passed on


class LeaderProbe:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._next_at = self._shy_until = -math.inf
        self._answered = 0  # probes of this silence

    def look(self, now: float) -> None:
        """Call it after each step."""
        if now < max(self._next_at, self._shy_until) or not (node := self._replica.host.overdue_leader(now)):
            return
        links = [link for link in self._links_from(node) if link.greeting.role in ("front", "gateway")]
        for link in links:
            link.send(_PROBE)
        trip_s = max((link.least_round_trip_s for link in links), default=0.0)  # a proxy hides the rest
        wait_s = ANSWER_S + max(ANSWER_TRIPS * trip_s, self._replica.host.latency.trip_s)
        self._next_at = now + wait_s + AGAIN_S
        asyncio.get_running_loop().call_later(wait_s, self._judge, node, now, now + wait_s + OWN_DELAY_S)

    def _judge(self, node: str, asked_at: float, by: float) -> None:
        now, host = monotonic(), self._replica.host
        if host.overdue_leader(now) != node:
            self._next_at, self._answered = now, 0
        elif self._is_heard(node, asked_at):
            self._answered += 1
            if self._answered < PROMPT_PROBES:
                self._next_at = now
                self.look(now)
        elif now > by:
            self._next_at = now
            self.look(now)
        else:
            self._answered = 0
            host.disconnected(node)
            asyncio.get_running_loop().call_later(BACK_S, self._review, node, asked_at)

    def _review(self, node: str, asked_at: float) -> None:
        if self._is_heard(node, asked_at):
            self._shy_until = monotonic() + SHY_S

    def _is_heard(self, node: str, since: float) -> bool:
        return any(link.heard > since for link in self._links_from(node))

    def _links_from(self, node: str) -> list[Link]:
        return [link for link in self._replica.links if link.greeting.node == node]
