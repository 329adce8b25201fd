"""The definition of each result's outcome. _verdicts.c does the same, faster.

A batch is decided from the state that the last entry left, and changes none of it. The new outcomes come back
as runs, which the next entry logs. Results of one origin are taken together, and the first rule that applies
gives the outcome:

1. A seat past the fan-out was not offered.
2. A resend gets the outcome that it got before.
3. A result for a round that is being sealed, or a second in this batch for one seat, is to be sent again.
4. A handler's error, an abstention or an invalid value fails the seat.
5. Late work that no round may take is refused. If no round is open, it waits.
6. A seat counts once. This also refuses work that would otherwise wait.
7. A worker counts once for an origin, or as often as its job's `seats_per_worker`.
8. A round takes only what it has room for.
9. The rest get a receipt.

Rules 2, 6 and 7 are the promise that a contribution counts exactly once. "Again" and "wait" decide nothing,
and are not logged, so a batch may give them to any new result and stay correct.

Tests hold the C to this module on generated batches, and only tests call it: see journal/rules-in-python.md.
"""

import math
import struct
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass, replace
from typing import NamedTuple

from tallyhouse.model.outcome import Code
from tallyhouse.rounds.replicated.run_rules import (
    ARRIVAL_BINS,
    Load,
    RoundResults,
    Row,
    Run,
    is_receipt,
    number_of,
    pack_run,
    target_of,
)
from tallyhouse.values import BLOB, FLOAT, INT
from tallyhouse.wire.worker import ERROR, OVERSIZE_TEXTS

ERRORS_LOOKED_AT = 8  # for samples, of one round in one entry

Route = Callable[[int], int]  # where a good result goes whose origin is not open: a round's number, or a code
Judge = Callable[[int, bytes], int]  # for an origin and a value: a failure's code, AGAIN, or 0 if it is good

Sample = tuple[int, int, bytes]  # an origin, a failure's code, and an error's text or an invalid value


class Terms(NamedTuple):
    """What a round's job said when it opened."""

    fanout: int
    started: float
    deadline: float
    expires: float  # the end of its window for late work
    bounds: tuple[float, float] | None  # of plain numbers; None where they are the wrong type
    late_room: int  # in results
    blob_room: int  # in bytes, as are the next two
    result_room: int
    growth: int  # what each value adds to the result besides its own size; 0 if values add nothing
    rounded_bounds: tuple[float, ...] = ()  # accepted besides: see aggregates/base.py
    seats_each: int = 1


@dataclass
class Result:
    origin: int
    worker: int
    word: int  # a number's bits
    seat: int
    kind: int
    blob: bytes | None  # a value or an error's text; None for a number, or if the report lacks it
    outcome: int = 0
    is_new: bool = False  # no earlier entry decided it, and this one may

    @property
    def would_count(self) -> bool:
        return self.is_new and is_receipt(self.outcome)

    @property
    def is_logged(self) -> bool:
        return self.is_new and self.outcome < Code.UNKNOWN

    @property
    def value_bytes(self) -> int:
        return len(self.blob or b"") if self.kind == BLOB else 0


@dataclass
class Batch:
    """What one entry's results are decided against."""

    rounds: Mapping[int, RoundResults]
    terms: Mapping[int, Terms]
    sealing: Container[int]  # rounds whose seal is being worked out
    route: Route
    judge: Judge
    clock: float


def decide(batch: Batch, results: list[Result]) -> tuple[bytes, list[Sample]]:
    """Sets each result's outcome. Returns the runs to log, and samples of what failed seats.

    Origins go from the newest down, so a job's fresh results are judged before its late ones.
    """
    by_origin = defaultdict(list)
    for result in results:
        by_origin[result.origin].append(result)
    late_loads: dict[int, Load] = {}  # what each round would hold of late work after this entry
    runs, errors = [], []
    for origin, some in sorted(by_origin.items(), reverse=True):
        decide_origin(batch, origin, some, late_loads)
        if origin in batch.rounds:
            runs += runs_of(batch, origin, some)
            errors += [] if batch.rounds[origin].sealed else error_samples(some)
    return b"".join(map(pack_run, runs)), errors


def decide_origin(batch: Batch, origin: int, results: list[Result], late_loads: dict[int, Load]) -> None:
    """Starts from where the origin's results would go, and takes away what may not go there."""
    goes = route(batch, origin)
    for result in results:
        result.outcome = goes
    if origin not in batch.rounds:
        return
    check_seats(batch, origin, goes, results)
    if is_receipt(goes):
        check_workers(batch.rounds[origin], batch.terms[origin].seats_each, results)
        target = target_of(origin, goes)
        held, late = batch.rounds[target], target != origin
        load = late_loads.setdefault(target, replace(held.late)) if late else replace(held.fresh)
        check_room(batch.terms[target], load, results, late)


def route(batch: Batch, origin: int) -> int:
    if origin not in batch.rounds:
        return batch.route(origin)
    if not batch.rounds[origin].sealed:
        goes = number_of(origin)
    elif batch.clock > batch.terms[origin].expires:
        goes = Code.TOO_OLD
    else:
        goes = batch.route(origin)
    return Code.AGAIN if is_receipt(goes) and target_of(origin, goes) in batch.sealing else goes


def check_seats(batch: Batch, origin: int, goes: int, results: list[Result]) -> None:
    held, seen = batch.rounds[origin], set()
    for result in results:
        if result.seat >= batch.terms[origin].fanout:
            result.outcome = Code.NOT_OFFERED
        elif told := told_before(held, result):
            result.outcome = told
        elif goes == Code.AGAIN or result.seat in seen:
            result.outcome = Code.AGAIN
        else:
            seen.add(result.seat)
            result.is_new = True
            result.outcome = fault_of(batch, result) or goes
            is_taken = result.seat in held.seats and is_receipt(held.seats[result.seat].outcome)
            if is_taken and (is_receipt(result.outcome) or result.outcome == Code.WAIT):
                result.outcome = Code.SEAT_TAKEN


def told_before(held: RoundResults, result: Result) -> int:
    """What this worker was told about this seat, or 0."""
    first = held.seats.get(result.seat)
    if first and first.worker == result.worker:
        return first.outcome
    return held.others.get((result.seat, result.worker), 0)


def fault_of(batch: Batch, result: Result) -> int:
    """Why the value fails its seat, or 0."""
    if result.kind in (FLOAT, INT):
        [number] = struct.unpack("<d" if result.kind == FLOAT else "<q", result.word.to_bytes(8, "little"))
        return _fault_of_number(float(number), batch.terms[result.origin])
    if result.blob is None:
        return Code.MALFORMED
    if result.kind == BLOB:
        return batch.judge(result.origin, result.blob)
    return fault_of_error(result.blob) if result.kind == ERROR else Code.ABSTAINED


def fault_of_error(text: bytes) -> int:
    """A result that its worker could not send for its size is refused as if it had come."""
    return Code.TOO_LARGE if text.startswith(OVERSIZE_TEXTS) else Code.HANDLER_ERROR


def _fault_of_number(number: float, terms: Terms) -> int:
    """Infinite bounds let NaN in too."""
    if terms.bounds is None:
        return Code.WRONG_TYPE
    low, high = terms.bounds
    if low <= number <= high or high == math.inf or number in terms.rounded_bounds:
        return 0
    return Code.OUT_OF_RANGE if math.isfinite(number) else Code.NOT_FINITE


def check_workers(held: RoundResults, seats_each: int, results: list[Result]) -> None:
    """One that earlier results of this batch may leave no room for is sent again, once they are recorded."""
    counted = Counter(told.worker for told in held.seats.values() if is_receipt(told.outcome))
    seen = Counter[int]()
    for result in results:
        if not result.would_count:
            continue
        if counted[result.worker] + seen[result.worker] >= seats_each:
            result.outcome = Code.AGAIN if seen[result.worker] else Code.SECOND_SEAT
        seen[result.worker] += 1


def check_room(target: Terms, load: Load, results: list[Result], late: bool) -> None:
    for result in results:
        if not result.would_count:
            continue
        if not has_room(target, load, result.value_bytes, late):
            result.outcome = Code.LATE_SHARE if late else Code.ROUND_FULL
            continue
        load.blob_bytes += result.value_bytes
        load.count += 1


def has_room(target: Terms, load: Load, more_bytes: int, late: bool) -> bool:
    """Late work has room of its own, half as large, so that it takes none from fresh work."""
    if late and load.count >= target.late_room:
        return False
    share = 0.5 if late else 1
    blob_bytes = load.blob_bytes + more_bytes
    if blob_bytes > share * target.blob_room:
        return False
    result_bytes = blob_bytes + (load.count + 1) * target.growth
    return not target.growth or result_bytes <= share * target.result_room


def runs_of(batch: Batch, origin: int, results: list[Result]) -> list[Run]:
    """One run for each new outcome, in the order in which they first appear."""
    terms = batch.terms[origin]
    progress = (batch.clock - terms.started) / terms.deadline
    arrival_bin = int(min(max(progress * ARRIVAL_BINS, 0), ARRIVAL_BINS - 1))
    rows = defaultdict(list)
    for result in results:
        if result.is_logged:
            rows[result.outcome].append(_row_of(result))
    return [Run(origin, outcome, arrival_bin, some) for outcome, some in rows.items()]


def _row_of(result: Result) -> Row:
    if not is_receipt(result.outcome):
        return Row(result.worker, 0, result.seat, 0)
    if result.blob is None:
        return Row(result.worker, result.word, result.seat, result.kind)
    return Row(result.worker, len(result.blob), result.seat, BLOB, result.blob)


def error_samples(results: list[Result]) -> list[Sample]:
    samples = [(each.origin, each.outcome, sample) for each in results if (sample := sample_of(each))]
    return samples[:ERRORS_LOOKED_AT]


def sample_of(result: Result) -> bytes | None:
    """An error's text, or an invalid value. A number is given as MessagePack, like any other value."""
    is_invalid = Code.WRONG_TYPE <= result.outcome <= Code.NOT_A_CHOICE
    if not result.is_logged or not (is_invalid or result.kind > BLOB):
        return None
    if result.kind >= BLOB:
        return result.blob
    return (b"\xcb" if result.kind == FLOAT else b"\xd3") + result.word.to_bytes(8)
