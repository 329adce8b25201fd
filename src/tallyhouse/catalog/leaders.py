"""Which hand-overs would make shards' leaders quicker, given their loads and the nodes' speeds.

A leader's **cost** is its own load and a part of the others' on its node, times that node's slowness.
Each plan lowers one sum over all nodes, so while the loads stand still the moves come to an end.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

SHARED = 0.4  # of a neighbour's load. Each leader has its own process, but they share cores and gateways.
GAIN = 0.2  # of a leader's cost, that a plan must save


class Led(NamedTuple):
    load: float
    leader: str
    heirs: Sequence[str]  # the nodes that could take it over


class Move(NamedTuple):
    shard: int
    heir: str


def plan(shards: Mapping[int, Led], slowness: Mapping[str, float]) -> list[Move]:
    """The hand-overs that save most, in order, or none.

    There are several where a leader's only heirs are busy, and must first pass their own shards on.
    """
    search = _Search(shards, slowness)
    chains = (chain for shard in shards for chain in search.chains(shard))
    worthwhile = (chain for chain in chains if chain.saving > GAIN * chain.stake)
    best = max(worthwhile, key=lambda chain: chain.saving / len(chain.moves), default=None)
    return best.moves[::-1] if best else []


class _Chain(NamedTuple):
    moves: list[Move]
    saving: float  # the fall in each moved shard's cost, times its load
    stake: float  # the greatest of their costs before, likewise


class _Search:
    def __init__(self, shards: Mapping[int, Led], slowness: Mapping[str, float]) -> None:
        self._shards, self._slowness = shards, slowness
        self._led: dict[str, list[int]] = defaultdict(list)
        self._loads: dict[str, float] = defaultdict(float)
        for shard, led in shards.items():
            self._led[led.leader].append(shard)
            self._loads[led.leader] += led.load

    def chains(self, first: int) -> Iterator[_Chain]:
        """Each starts with that shard, and goes on with one that its heir leads. No node is met twice."""
        seen = {self._shards[first].leader}
        queue = [(_Chain([], 0.0, 0.0), [first], 0.0)]
        for before, shards, arrived in queue:
            heirs = {heir for shard in shards for heir in self._shards[shard].heirs} - seen
            seen |= heirs
            for heir in sorted(heirs):
                able = (shard for shard in shards if heir in self._shards[shard].heirs)
                options = (self._extend(before, Move(shard, heir), arrived) for shard in able)
                chain = max(options, key=lambda chain: chain.saving)
                yield chain
                queue.append((chain, self._led[heir], self._shards[chain.moves[-1].shard].load))

    def _extend(self, chain: _Chain, move: Move, arrived: float) -> _Chain:
        """`arrived` is the load that the chain has brought to the shard's leader."""
        load, leader, _ = self._shards[move.shard]
        here = load * self._cost(leader, load, self._loads[leader] + arrived - load)
        there = load * self._cost(move.heir, load, self._loads[move.heir])
        stake = load * self._cost(leader, load, self._loads[leader] - load)
        return _Chain([*chain.moves, move], chain.saving + here - there, max(chain.stake, stake))

    def _cost(self, node: str, load: float, others: float) -> float:
        return self._slowness.get(node, 1.0) * (load + SHARED * others)
