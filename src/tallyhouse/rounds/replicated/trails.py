"""Keeps what became of each seat, for the rounds that keep their values: see model/explaining/seats.py.

A round's trail is replaced and never changed, since a snapshot may be reading it.
"""

import struct
from collections.abc import Mapping

from msgspec.structs import replace

from tallyhouse.model.outcome import FIRST_CODE, LAST_FAILURE
from tallyhouse.model.seal import Trail
from tallyhouse.rounds.replicated import _sheet
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire import bitmaps

_CELL = struct.Struct("<QI")  # a seat's worker and outcome, on a sheet
_NO_TRAIL = Trail()


def record(rounds: dict[int, Round], entry: Entry) -> None:
    """`rounds` are the open ones that keep their values."""
    for key, outcome, seats in _sheet.seats_by_outcome(entry.runs, rounds):
        round_ = rounds[key]
        if outcome == round_.number or FIRST_CODE <= outcome <= LAST_FAILURE:
            trail = round_.trail or _NO_TRAIL
            times = bytearray(trail.times.ljust(4 * round_.spec.fanout, b"\0"))
            milliseconds = min(1 + round(1000 * max(0.0, entry.clock - round_.started)), 2**32 - 1)
            for seat in _numbers(bitmaps.unpack(seats)):
                times[4 * seat : 4 * seat + 4] = milliseconds.to_bytes(4, "little")
            round_.trail = replace(trail, times=bytes(times))
    for key, news in entry.trails.items():
        trail = rounds[key].trail or _NO_TRAIL
        rounds[key].trail = replace(
            trail, labels=news.labels, attempts=news.attempts, errors=news.errors | trail.errors
        )


def at_seal(round_: Round, sheet: _sheet.RoundResults) -> Trail:
    trail, failures = round_.trail or _NO_TRAIL, []
    if failed := bitmaps.unpack(trail.labels.get("failed", b"")):
        cells = sheet.cells
        for seat in _numbers(failed):
            worker, code = _CELL.unpack_from(cells, seat * _CELL.size)
            failures.append(_first_failure((seat, worker, code), sheet.others))
    errors = {seat: text for seat, text in trail.errors.items() if failed >> seat & 1}
    round_.trail = None
    return replace(
        trail, attempts=trail.attempts or round_.seat_log.numbers, errors=errors, failures=failures
    )


def _first_failure(cell: tuple[int, int, int], others: Mapping[tuple[int, int], int]) -> tuple[int, int, int]:
    """A seat's cell has its first refusal, which may have been for a worker's second seat."""
    if cell[2] <= LAST_FAILURE:
        return cell
    theirs = ((*pair, code) for pair, code in others.items() if pair[0] == cell[0] and code <= LAST_FAILURE)
    return min(theirs, default=cell)


def _numbers(seats: bitmaps.Bitmap) -> list[int]:
    numbers: list[int] = bitmaps.numbers(seats).tolist() if seats & seats - 1 else [seats.bit_length() - 1]
    return numbers
