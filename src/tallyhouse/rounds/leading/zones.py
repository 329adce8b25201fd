"""Puts an answered seat under the zone of the worker that answered it.

Gateways say in which zone they offered each seat. That is not enough for a seat that has had several workers,
or whose gateway was lost before it said so. For those few, the zone is read from the result itself.
"""

from collections.abc import Iterator

import numpy as np

from tallyhouse.model.outcome import LAST_FAILURE
from tallyhouse.rounds.leading.gateways import Session
from tallyhouse.wire import bitmaps
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.columns import among, true_at
from tallyhouse.wire.mesh import RESULT, Report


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
