"""Matches all of a panel's vacant seats with all the workers that have had no seat in its round.

Workers are counted in **pools**, by gateway and set of tags. A tag is **scarce** if other tags' seats could
use up the workers that it needs. A seat is dealt with a **bar**: the scarce tags that its pool lacks. Its
gateway gives it to no worker with any of those. So whoever takes it, and wherever workers go meanwhile, the
other seats can be filled as well as they could before.
"""

import math
from collections import Counter
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from tallyhouse.model.matching import match
from tallyhouse.rounds.leading.presence.gateways import Session
from tallyhouse.wire.bitmaps import Bitmap

Tags = int  # a bit for each, by its place in the panel


class Pool(NamedTuple):
    session: Session
    tags: Tags
    able: int
    idle: int
    is_sure: bool  # its gateway is up to date, so they have not gone to another
    is_ready: bool  # its gateway has the round's input, or can be sent it


class Queued(NamedTuple):
    """Seats of one tag that have been dealt alike, and have no workers yet."""

    session: Session
    place: int
    bar: Tags
    seats: Bitmap

    def admits(self, pool: Pool) -> bool:
        return pool.session is self.session and bool(pool.tags >> self.place & 1) and not pool.tags & self.bar


class Merit(NamedTuple):
    """How many seats a lineup fills."""

    of_floors: int
    in_all: int
    at_once: int


class Lineup(NamedTuple):
    shares: list[Counter[Pool]]  # by tag, for the seats that were free to go anywhere
    used: Counter[Pool]  # for all seats
    merit: Merit

    @property
    def is_sure(self) -> bool:
        return all(pool.is_sure for pool in self.used)


class Vacancies(NamedTuple):
    wanted: list[int]  # by tag: its seats that need workers, dealt or not,
    floors: list[int]  # and how many of them its floor needs
    pools: list[Pool]
    queued: list[Queued]

    def scarce(self) -> Tags:
        scarce, seats = 0, sum(self.wanted)
        for place, count in enumerate(self.wanted):
            theirs = [pool for pool in self.pools if pool.is_sure and pool.tags >> place & 1]
            own = sum(pool.able for pool in theirs if pool.tags == 1 << place)
            scarce |= (own < count and sum(pool.able for pool in theirs) < seats) << place
        return scarce

    def line_up(self, staying: Sequence[Queued]) -> Lineup:
        """The best one that leaves these seats where they are."""
        pools, wanted, floors = self.pools, self.wanted.copy(), self.floors.copy()
        counts = [each.seats.bit_count() for each in staying]
        for each, count in zip(staying, counts, strict=True):
            wanted[each.place] -= count
            floors[each.place] -= count
        takes = [
            [index for index, each in enumerate(staying) if each.admits(pool)]
            + [len(staying) + place for place in places(pool.tags)]
            for pool in pools
        ]
        matched = match(counts + wanted, takes, self._stages(), counts + floors)
        shares = [Counter({pools[index]: count for index, count in taken.items()}) for taken in matched]
        filled, used = [0] * len(wanted), Counter[Pool]()
        for place, share in zip(
            [*(each.place for each in staying), *range(len(wanted))], shares, strict=True
        ):
            filled[place] += share.total()
            used.update(share)
        at_once = sum(min(count, pool.idle) for pool, count in used.items())
        merit = Merit(sum(map(min, filled, self.floors)), sum(filled), at_once)
        return Lineup(shares[len(staying) :], used, merit)

    def could_beat(self, lineup: Lineup) -> bool:
        """Whether more seats could be filled, if the queued ones were taken back."""
        return bool(self.queued) and self.line_up([]).merit._replace(at_once=0) > lineup.merit

    def _stages(self) -> list[list[int]]:
        at_hand = [pool.idle * pool.is_ready for pool in self.pools]
        share = min(1.0, sum(self.wanted) / max(1, sum(at_hand)))  # so that every gateway has its part
        return [
            [math.floor(share * count) for count in at_hand],
            at_hand,
            [pool.idle for pool in self.pools],
            [pool.able * pool.is_sure for pool in self.pools],
            [pool.able for pool in self.pools],
        ]


def places(tags: Tags) -> Iterator[int]:
    return (place for place in range(tags.bit_length()) if tags >> place & 1)
