"""The leader's sessions with gateways, and how a round's seats are dealt among them."""

import math
import random
from dataclasses import dataclass, field

from tallyhouse.model.job import Need
from tallyhouse.wire.mesh import Update

Name = tuple[int, str]  # a gateway's index and node; in this order, neighbours are on different nodes

SPREAD = 8  # gateways that a shard prefers in a large cluster, at least
SMALL_CLUSTER = 12  # with no more gateways than this, every shard uses all


@dataclass(slots=True)
class Session:
    name: Name
    id: tuple[int, int]
    number: int  # stands for it in the seats' column, and passes to a session that replaces it
    heard: float
    update: Update | None  # being filled, to be sent after this step
    stamp: float | None = None  # of its last report
    silent: bool = False
    open: bool = True
    supply: dict[Need, tuple[int, int]] = field(default_factory=dict)

    @property
    def next_update(self) -> Update:
        if self.update is None:
            self.update = Update(self.id)
        return self.update

    def offers(self, need: Need) -> tuple[int, int]:
        """Its live workers that match, and how many of them have room."""
        return self.supply.get(need, (0, 0)) if self.open and not self.silent else (0, 0)


def preferred(sessions: list[Session], need: Need, seats: int, place: tuple[int, int]) -> list[Session]:
    """Each shard keeps to an arc of the circle of gateways, so that batches stay large.

    `place` is its index among so many shards. Arcs end where others start, so all gateways lie in as many.
    """
    able = [session for session in sessions if session.offers(need)[1]]
    if len(able) <= SMALL_CLUSTER:
        return able
    index, shards = place
    layers = math.ceil(SPREAD * shards / len(able))
    start, end = index * len(able) // shards, (index + layers) * len(able) // shards
    chosen, supply = [], 0
    for session in able[start:] + able[:start]:
        chosen.append(session)
        supply += session.offers(need)[1]
        if len(chosen) >= end - start and supply >= 2 * seats:
            break
    return chosen


def deal(room: list[int], seats: int, rng: random.Random) -> list[int]:
    """Shares in proportion to the room and never above it, rounded at random to be fair to all."""
    total = sum(room)
    if total <= seats:
        return room
    shares, carry = [], rng.randrange(total)
    for some in room:
        share, carry = divmod(carry + some * seats, total)
        shares.append(share)
    return shares
