"""Gives each zone its share of a round, and puts an answered seat under the zone of its worker.

A gateway spreads its seats over its own zones. But a relay puts a whole machine on one gateway, so a round
that is dealt to few gateways can miss a zone. Such a round goes to them all. But one that has a home (see
homes.py) first tries a few more, since each costs as much as hundreds of seats.

Gateways say in which zone they offered each seat. That is not enough for a seat that has had several workers,
or whose gateway was lost before it said so. For those few, the zone is read from the result itself.
"""

from collections.abc import Iterable, Iterator
from itertools import accumulate, compress
from operator import ge, mul
from random import Random

import numpy as np

from tallyhouse.model.job import Need
from tallyhouse.model.outcome import FIRST_CODE, LAST_FAILURE
from tallyhouse.rounds.leading.presence.gateways import Session, deal
from tallyhouse.rounds.leading.seating.homes import tasks_each
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.columns import among, true_at
from tallyhouse.wire.mesh import RESULT, Report

LEAST_SHARE = 0.75  # of its fair number of seats, that a zone must expect, to the nearest seat
MOST_ADDED = 3  # gateways, to a home


class Spread:
    """How the zones of a need's idle workers lie over the gateways, and what each is due of so many seats."""

    def __init__(self, sessions: list[Session], need: Need, idle: list[int], seats: int) -> None:
        self._sessions, self._idle, self._seats = sessions, idle, seats
        self._shares: dict[str, list[float]] = {}  # by zone: of each gateway's workers
        for place, session in enumerate(sessions):
            supply = session.offers(need)
            for zone, size in zip(
                session.zones, memoryview(supply.zones).cast("H") or [supply.able], strict=False
            ):
                if zone not in self._shares:
                    self._shares[zone] = [0.0] * len(sessions)
                self._shares[zone][place] += size / (supply.able or 1)
        fair = LEAST_SHARE * seats / max(1, sum(idle))
        self._least = [fair * workers - 0.5 for workers in self._by_zone(idle)]

    def is_fair(self, counts: list[int]) -> bool:
        """Whether every zone can expect its share, with so many seats for each gateway."""
        return all(map(ge, self._by_zone(counts), self._least))

    def _by_zone(self, counts: list[int]) -> list[float]:
        """It is asked in most entries, where NumPy's cold code would cost more than the sums."""
        return [sum(map(mul, counts, shares)) for shares in self._shares.values()]

    def widen(self, counts: list[int], rng: Random) -> list[int] | None:
        """A fair deal among these gateways and a few more: if it can be, the least busy of the same node."""
        sessions, idle, is_used = self._sessions, np.array(self._idle), np.array(counts) > 0
        workers, nodes = (
            (idle * np.array(list(self._shares.values()))).T,
            {each.name[1] for each in compress(sessions, counts)},
        )
        others = [place for place, count in enumerate(counts) if idle[place] and not count]
        others.sort(key=lambda place: (sessions[place].name[1] not in nodes, tasks_each([sessions[place]])))
        for _ in others[:MOST_ADDED]:
            with_each = (is_used @ workers + workers[others]) / (is_used @ idle + idle[others])[:, None]
            lacks = (self._least - self._seats * with_each).max(axis=1, initial=0.0)
            is_used[others.pop(int(lacks.argmin()))] = True
            if not lacks.min() and self.is_fair(counts := deal((idle * is_used).tolist(), self._seats, rng)):
                return counts
        return None


def answered_by_zone(
    wanted: dict[int, Bitmap], reports: Iterable[tuple[tuple[Session, Report], bytes]]
) -> Iterator[tuple[int, Bitmap, bool, str]]:
    """The wanted seats that these results have answered: each round's, by whether they count, and by zone."""
    numbers: dict[str, int] = {}  # of zones, which each gateway numbers in its own way
    parts = []
    for (session, report), outcomes in reports:
        ours = np.array([numbers.setdefault(zone, len(numbers)) for zone in session.zones], "i8")
        parts.append(
            (report.results, outcomes, ours.take(np.frombuffer(report.result_zones, "u1")).tobytes())
        )
    results, outcomes, numbered = map(b"".join, zip(*parts, strict=True))
    rows, told = np.frombuffer(results, RESULT), np.frombuffer(outcomes, "<u4")
    zones, names = np.frombuffer(numbered, "i8"), list(numbers)
    keys = sorted(wanted)
    ordered, packed = np.array(keys, "u8"), [bitmaps.pack(wanted[key]) for key in keys]
    starts = np.array([0, *accumulate(map(len, packed))])  # of each round's bytes, in one bitmap of them all
    picked = true_at(among(rows["key"], ordered) & (told <= LAST_FAILURE))
    rounds, seats = np.searchsorted(ordered, rows["key"][picked]), rows["seat"][picked].astype("i8")
    places, bits = starts[rounds] + (seats >> 3), (1 << (seats & 7)).astype("u1")
    every = np.frombuffer(b"".join([*packed, b"\0"]), "u1")
    kept = true_at((places < starts[rounds + 1]) & (every.take(places, mode="clip") & bits != 0))
    picked = picked[kept]
    kinds = (told[picked] < FIRST_CODE) * len(names) + zones[picked]
    for kind in sorted(set(kinds.tolist())):
        theirs, answered = kept[kinds == kind], np.zeros_like(every)
        np.bitwise_or.at(answered, places[theirs], bits[theirs])
        for at in sorted(set(rounds[theirs].tolist())):
            part = answered[starts[at] : starts[at + 1]].tobytes()
            yield keys[at], bitmaps.unpack(part), kind >= len(names), names[kind % len(names)]
