"""Adds to an entry what only the leader knows of each seat, for the rounds that keep their values."""

from collections.abc import Iterable

import numpy as np
from msgspec import Raw
from msgspec.msgpack import decode

from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import Trail
from tallyhouse.rounds.leading.closing.allowance import Allowance, Stopwatch
from tallyhouse.rounds.leading.closing.samples import end_of_error
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.rounds.leading.seating.seat_table import SeatTable
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.values import BLOB
from tallyhouse.wire import bitmaps
from tallyhouse.wire.mesh import RESULT, Report, job_of

ROUND_ERRORS = 64  # further seats have only their reasons, as do those that a step has no time for
_WITH_TEXT = Code.HANDLER_ERROR.value, Code.ABSTAINED.value, Code.TOO_LARGE.value


def quote_errors(
    rounds: dict[int, Round], reports: Iterable[tuple[Report, bytes]], entry: Entry, stopwatch: Stopwatch
) -> None:
    """Of each seat's first failure, whose worker the seat will name.

    `rounds` are the open ones that keep their values. Each report comes with its outcomes.
    """
    allowance = Allowance(stopwatch)
    for report, outcomes in reports:
        rows = np.frombuffer(report.results, RESULT)[np.isin(np.frombuffer(outcomes, "<u4"), _WITH_TEXT)]
        rows = rows[rows["kind"] > BLOB]
        failed = [row for row in rows[["key", "seat", "word"]].tolist() if row[0] in rounds]
        blobs = decode(report.blobs, type=list[Raw]) if failed else []
        for key, seat, index in failed:
            trail = rounds[key].trail or Trail()
            if any(trail.times[4 * seat : 4 * seat + 4]) or not allowance.has_time(job_of(key)):
                continue
            began, errors = stopwatch(), entry.trails.setdefault(key, Trail()).errors
            if seat not in errors and len(trail.errors) + len(errors) < ROUND_ERRORS:
                errors[seat] = end_of_error(decode(blobs[index], type=bytes))
            allowance.charge(job_of(key), began)


def note_labels(key: int, labels: Labels, table: SeatTable, entry: Entry) -> None:
    """For the entry that seals it."""
    rest = {
        name: bitmaps.pack(seats) for name, seats in labels._asdict().items() if seats and name != "fresh"
    }
    if rest or table.attempts.redealt:
        offers = table.attempts.offers(table.queued)
        offers.add_one(labels.waiting | labels.unoffered)
        trail = entry.trails.setdefault(key, Trail())
        none = [0] if table.attempts.redealt else []  # with no item, the logged attempts would stand
        trail.labels, trail.attempts = rest, list(map(bitmaps.pack, offers.layers[1:] or none))
