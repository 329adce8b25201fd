"""The definition of what a replica records of single results. _sheet.c does the same, faster.

The log holds results as *runs*. A run is some results of one origin round that got the same outcome.
Recording a run does two things. Its origin remembers what each worker was told, so that a resend gets the
same answer. If the outcome is a receipt, the round that it names keeps the values until its seal.

Invariants, which the leader's verdicts keep and recording relies on:

- A (seat, worker) pair of one origin is in at most one run, ever.
- At most one worker has a receipt for a seat.

Tests hold the C to this module on generated batches, and only tests call it: see journal/rules-in-python.md.
"""

import struct
from collections.abc import Container, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.msgpack import encode

from tallyhouse.model.outcome import FIRST_CODE
from tallyhouse.model.seal import name_lines
from tallyhouse.values import BLOB

ARRIVAL_BINS = 20

RUN = struct.Struct("<QIIHB")  # origin, outcome, bytes of blobs, count of rows, arrival bin
ROW = struct.Struct("<QQHB")  # worker, word, seat, kind
PERSON = struct.Struct("<IIQ")  # an origin's number or an outcome, then seat and worker


class Row(NamedTuple):
    """A refused result keeps no value: its word and kind are 0."""

    worker: int
    word: int  # a number's bits, or a blob's length
    seat: int
    kind: int
    blob: bytes = b""


class Run(NamedTuple):
    origin: int  # a round's key
    outcome: int
    arrival_bin: int  # the twentieth of the origin's deadline in which it was decided
    rows: list[Row]

    @property
    def target(self) -> int | None:
        """The key of the round that counts these results, if any does."""
        return target_of(self.origin, self.outcome) if is_receipt(self.outcome) else None


class SeatOutcome(NamedTuple):
    worker: int
    outcome: int


@dataclass
class Load:
    """What a round has accepted of fresh work, or of late work."""

    count: int = 0
    blob_bytes: int = 0


@dataclass
class RoundResults:
    # For each seat, the worker that has its receipt, or else the first that was refused.
    seats: dict[int, SeatOutcome] = field(default_factory=dict)
    others: dict[tuple[int, int], int] = field(default_factory=dict)  # further outcomes, by seat and worker
    accepted_runs: list[Run] = field(default_factory=list)  # fresh and late, until the seal
    fresh: Load = field(default_factory=Load)
    late: Load = field(default_factory=Load)
    sealed: bool = False

    def seal(self) -> int:
        freed = sum(len(pack_run(run)) for run in self.accepted_runs)
        self.sealed, self.accepted_runs = True, []
        return freed

    def ledger(self, number: int) -> bytes:
        """A row for each seat whose outcome is not this receipt, which the contributor list shows."""
        rest = [(seat, told) for seat, told in sorted(self.seats.items()) if told.outcome != number]
        return b"".join(PERSON.pack(told.outcome, seat, told.worker) for seat, told in rest)


def is_receipt(outcome: int) -> bool:
    return 0 < outcome < FIRST_CODE


def number_of(key: int) -> int:
    return key % 2**32


def target_of(origin: int, receipt: int) -> int:
    """The key of the round that a receipt names, which is in its origin's job."""
    return origin - number_of(origin) + receipt


def pack_run(run: Run) -> bytes:
    """A head, then the rows, then their blobs end to end."""
    blobs = b"".join(row.blob for row in run.rows)
    head = RUN.pack(run.origin, run.outcome, len(blobs), len(run.rows), run.arrival_bin)
    return head + b"".join(ROW.pack(row.worker, row.word, row.seat, row.kind) for row in run.rows) + blobs


def unpack_runs(data: bytes) -> Iterator[Run]:
    at = 0
    while at < len(data):
        origin, outcome, _, count, arrival_bin = RUN.unpack_from(data, at)
        rows_at = at + RUN.size
        at = rows_at + count * ROW.size
        rows = []
        for worker, word, seat, kind in ROW.iter_unpack(data[rows_at:at]):
            size = word if kind == BLOB else 0
            rows.append(Row(worker, word, seat, kind, data[at : at + size]))
            at += size
        yield Run(origin, outcome, arrival_bin, rows)


def record(rounds: dict[int, RoundResults], runs: bytes) -> dict[int, int]:
    added: dict[int, int] = {}
    for run in unpack_runs(runs):
        for row in run.rows:
            _note_outcome(rounds[run.origin], row.seat, SeatOutcome(row.worker, run.outcome))
        if run.target is not None:
            _accept(rounds[run.target], run)
            added[run.origin >> 32] = added.get(run.origin >> 32, 0) + len(pack_run(run))
    return added


def _note_outcome(origin: RoundResults, seat: int, new: SeatOutcome) -> None:
    old = origin.seats.get(seat)
    if old is None:
        origin.seats[seat] = new
    elif is_receipt(new.outcome):
        origin.seats[seat] = new
        origin.others[seat, old.worker] = old.outcome
    else:
        origin.others[seat, new.worker] = new.outcome


def _accept(target: RoundResults, run: Run) -> None:
    target.accepted_runs.append(run)
    load = target.fresh if run.target == run.origin else target.late
    load.count += len(run.rows)
    load.blob_bytes += sum(len(row.blob) for row in run.rows)


def gather(
    key: int, accepted_runs: bytes, more_runs: bytes, skip: int, room_bytes: int
) -> tuple[bytes, bytes, bytes, list[bytes], list[int]]:
    """What a round counts, by origin and then seat, whatever the order of arrival.

    Returns its contributors, their kinds and words, some blobs, and how many fresh results came in each bin.
    The blobs are those after the first `skip`, up to the one that takes them past `room_bytes`.
    """
    runs = [run for run in unpack_runs(accepted_runs + more_runs) if run.target == key]
    counted = [(number_of(run.origin), row) for run in runs for row in run.rows]
    counted.sort(key=lambda each: (each[0], each[1].seat))
    people = b"".join(PERSON.pack(origin, row.seat, row.worker) for origin, row in counted)
    kinds = bytes(row.kind for _, row in counted)
    words = b"".join(row.word.to_bytes(8, "little") for _, row in counted)
    blobs = []
    for blob in [row.blob for _, row in counted if row.kind == BLOB][skip:]:
        if room_bytes >= 0:
            blobs.append(blob)
        room_bytes -= len(blob)
    arrivals = [0] * ARRIVAL_BINS
    for run in runs:
        if run.origin == key:
            arrivals[run.arrival_bin] += len(run.rows)
    return people, kinds, words, blobs, arrivals


def gather_whole(
    key: int, fanout: int, runs: bytes, names: Mapping[int, str], room_bytes: int
) -> tuple[bytes, bytes, bytes, list[bytes], bytes, bytes | None] | None:
    """For one round. None unless it counts every seat fresh and nothing else, and its blobs fit.

    It has no `name_lines` if any name is empty.
    """
    people, kinds, words, blobs, arrivals = gather(key, runs, b"", 0, len(runs))
    if not len(kinds) == sum(arrivals) == fanout or sum(map(len, blobs)) > room_bytes:
        return None
    named = [names[worker] for _, _, worker in PERSON.iter_unpack(people)]
    return people, kinds, words, blobs, encode(arrivals), name_lines(named) if all(named) else None


def seats_by_outcome(runs: bytes, wanted: Container[int]) -> list[tuple[int, int, bytes]]:
    """The origin, the outcome and a little-endian bitmap of the seats, of each run with a wanted origin."""
    found = []
    for run in unpack_runs(runs):
        if run.origin in wanted:
            bitmap = sum(1 << row.seat for row in run.rows)
            found.append((run.origin, run.outcome, bitmap.to_bytes((bitmap.bit_length() + 7) // 8, "little")))
    return found


def rounds_given_blobs(runs: bytes) -> list[int]:
    """For each run that holds blobs, the key of the round that counts it."""
    return [run.target for run in unpack_runs(runs) if run.target and any(row.blob for row in run.rows)]


def spans_by_target(runs: bytes) -> dict[int, tuple[int, int]]:
    """For each round that counts any of the runs: where the first of those starts and the last ends."""
    spans: dict[int, tuple[int, int]] = {}
    end = 0
    for run in unpack_runs(runs):
        start, end = end, end + len(pack_run(run))
        if run.target is not None:
            spans[run.target] = spans.get(run.target, (start, end))[0], end
    return spans


def origins(runs: bytes) -> list[int]:
    return [run.origin for run in unpack_runs(runs)]
