"""Gateways are where all shards meet, so each tells every shard who else is waiting for its workers.

A claim comes from a shard's leader (see rounds/leading/starting/rivals.py), or from seats that wait in the
dispatcher's queue. It lapses unless it is renewed, so one that a lost leader made holds up nothing for long.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from itertools import zip_longest

import numpy as np
from msgspec.structs import replace

from tallyhouse.model.job import Need
from tallyhouse.wire.columns import Column
from tallyhouse.wire.mesh import CLAIM_S, Claim

MOST_CLAIMS = 32  # that shards are told of, which bounds the work of counting the supply

_Group = tuple[str, int, int]  # a team, a priority, and a bitmap of workers


class Claims:
    def __init__(self) -> None:
        self._of_shards: dict[int, tuple[float, list[Claim]]] = {}  # each with the time at which they lapse
        self._of_queue: dict[Claim, float] = {}  # likewise

    def replace(self, shard: int, claims: list[Claim], until: float) -> None:
        self._of_shards[shard] = until, claims

    def note_waiting(self, claim: Claim, now: float) -> None:
        self._of_queue[claim] = now + CLAIM_S

    def strongest(self, now: float, matches: Callable[[Need], Column]) -> list[Claim]:
        """`matches` gives the workers of a need."""
        self._of_shards = {shard: held for shard, held in self._of_shards.items() if held[0] > now}
        self._of_queue = {key: until for key, until in self._of_queue.items() if until > now}
        claims = [claim for _, claims in self._of_shards.values() for claim in claims]
        claims += self._of_queue
        claims.sort(key=lambda claim: (-claim.priority, claim.turn))
        return claims if len(claims) <= MOST_CLAIMS else _abridged(claims, matches)


def _abridged(claims: list[Claim], matches: Callable[[Need], Column]) -> list[Claim]:
    """Teams take turns, and so do each one's priorities and sets of workers. So no crowd hides another."""
    groups: dict[_Group, list[Claim]] = defaultdict(list)
    for claim in claims:
        workers = int.from_bytes(np.packbits(matches(claim.need)).tobytes())
        groups[claim.need.team, claim.priority, workers].append(claim)
    teams: dict[str, list[list[tuple[_Group, Claim]]]] = defaultdict(list)
    for group, members in groups.items():
        if group[2]:
            teams[group[0]].append([(group, claim) for claim in members])
    kept = _in_turns(map(_in_turns, teams.values()))[: max(MOST_CLAIMS, 2 * len(teams))]
    sums = {group: _sums(group, groups) for group in dict(kept)}
    return [replace(claim, team=sums[group]) for group, claim in kept]


def _in_turns(lists: Iterable[list[tuple[_Group, Claim]]]) -> list[tuple[_Group, Claim]]:
    return [each for row in zip_longest(*lists) for each in row if each]


def _sums(own: _Group, groups: dict[_Group, list[Claim]]) -> tuple[float, float]:
    """Over the team's lines that want any of the same workers. A panel's line has several claims."""
    near = (claims for group, claims in groups.items() if group[:2] == own[:2] and group[2] & own[2])
    lines = {claim.job: claim for claims in near for claim in claims}.values()
    return sum(claim.weight for claim in lines), sum(claim.held for claim in lines)
