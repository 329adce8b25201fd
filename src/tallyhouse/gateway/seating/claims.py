"""Gateways are where all shards meet, so each tells every shard who else is waiting for its workers.

A claim comes from a shard's leader (see rounds/leading/starting/rivals.py), or from seats that wait in the
dispatcher's queue. It lapses unless it is renewed, so one that a lost leader made holds up nothing for long.
"""

import heapq

from tallyhouse.model.job import Need
from tallyhouse.wire.mesh import CLAIM_S, Claim

MOST_CLAIMS = 32  # that shards are told of, which bounds the work of counting the supply


class Claims:
    def __init__(self) -> None:
        self._of_shards: dict[int, tuple[float, list[Claim]]] = {}  # each with the time at which they lapse
        self._of_queue: dict[tuple[Need, int], float] = {}  # likewise, by need and priority

    def replace(self, shard: int, claims: list[Claim], until: float) -> None:
        self._of_shards[shard] = until, claims

    def note_waiting(self, need: Need, priority: int, now: float) -> None:
        self._of_queue[need, priority] = now + CLAIM_S

    def strongest(self, now: float) -> list[Claim]:
        self._of_shards = {shard: held for shard, held in self._of_shards.items() if held[0] > now}
        self._of_queue = {key: until for key, until in self._of_queue.items() if until > now}
        claims = [claim for _, claims in self._of_shards.values() for claim in claims]
        claims += [Claim(need, priority) for need, priority in self._of_queue]
        return heapq.nsmallest(MOST_CLAIMS, claims, key=lambda claim: (-claim.priority, claim.turn))
