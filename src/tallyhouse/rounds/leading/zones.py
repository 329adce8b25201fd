"""Gives each zone its share of a round, and puts an answered seat under the zone of its worker.

A gateway spreads its seats over its own zones. But a relay puts a whole machine on one gateway, so a round
that is dealt to few gateways can miss a zone. Such a round goes to them all.

Gateways say in which zone they offered each seat. That is not enough for a seat that has had several workers,
or whose gateway was lost before it said so. For those few, the zone is read from the result itself.
"""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from tallyhouse.model.job import Need
from tallyhouse.model.outcome import LAST_FAILURE
from tallyhouse.rounds.leading.gateways import Session
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.columns import among, true_at
from tallyhouse.wire.mesh import RESULT, Report

LEAST_SHARE = 0.75  # of its fair number of seats, that a zone must expect, to the nearest seat


def slights_a_zone(sessions: list[Session], need: Need, idle: list[int], counts: list[int]) -> bool:
    """Whether so many seats for each gateway would, beside a deal in proportion to their idle workers."""
    if not (seats := sum(counts)):
        return False
    least_each, lacks = LEAST_SHARE * seats / sum(idle), defaultdict[str, float](float)
    for session, workers, count in zip(sessions, idle, counts, strict=True):
        supply = session.offers(need)
        if supply.able:
            sizes = np.frombuffer(supply.zones, "<u2").tolist() or [supply.able]
            for zone, size in zip(session.zones, sizes, strict=False):
                lacks[zone] += (least_each * workers - count) * size / supply.able
    return max(lacks.values(), default=0.0) > 0.5


def answers_zones(
    wanted: dict[int, Bitmap], session: Session, report: Report, outcomes: bytes
) -> Iterator[tuple[int, int, int, str]]:
    """The round's key, seat, outcome and zone of each result that has answered one of the wanted seats."""
    rows, told = np.frombuffer(report.results, RESULT), np.frombuffer(outcomes, "<u4")
    is_near = among(rows["key"], np.array(sorted(wanted), "u8")) & (told <= LAST_FAILURE)
    is_near &= among(rows["seat"], bitmaps.numbers(bitmaps.union(wanted.values())))
    for row in true_at(is_near).tolist():
        key, seat = int(rows["key"][row]), int(rows["seat"][row])
        if wanted[key] >> seat & 1:
            yield key, seat, int(told[row]), session.zones[report.result_zones[row]]
