"""A sealed round, seat by seat."""

from typing import Any, TypedDict

import numpy as np
from numpy.typing import NDArray

from tallyhouse.model.contributors import kept_values
from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import SEAT_STATES, Detail, SealRecord, Trail


class Seat(TypedDict):
    """What is not known is None."""

    seat: int
    tag: str | None  # of a panel
    worker: str | None  # whose result took the seat, or else the first that failed it
    state: str | None  # one of SEAT_STATES
    attempts: int | None  # the workers that it was offered to
    seconds: float | None  # from the round's start to its last answer
    value: Any
    error: str | None  # of a failed seat


def seats_of(seal: SealRecord, detail: Detail) -> list[Seat]:
    """`detail` has its names and values. Late work has no seat in the round that it joined."""
    others = [state for state in SEAT_STATES[1:] if getattr(seal, state)]
    state = others[0] if len(others) == 1 else None
    error = next(iter(seal.failures)) if state == "failed" and len(seal.failures) == 1 else None
    tags: list[str | None] = [tag for tag, part in (seal.panel or {}).items() for _ in range(part.seats)]
    seats = [
        Seat(
            seat=seat, tag=tag, worker=None, state=state, attempts=None, seconds=None, value=None, error=error
        )
        for seat, tag in enumerate(tags or [None] * seal.fanout)
    ]
    if detail.trail:
        _follow(detail.trail, detail.names, seats)
    rows = detail.rows().tolist()
    values = kept_values(detail.values) if detail.values else [None] * len(rows)
    for (origin, seat, worker), value in zip(rows, values, strict=True):
        if origin == seal.round:
            seats[seat].update(
                {"worker": detail.names[worker], "state": "fresh", "value": value, "error": None}
            )
    return seats


def no_input(seal: SealRecord) -> str:
    why = (
        "it was withdrawn before it started"
        if seal.cancelled
        else "it has expired, or its job lacked keep_inputs=True"
    )
    return f"round {seal.round} of {seal.job!r} has no kept input; {why}"


def _follow(trail: Trail, names: dict[int, str], seats: list[Seat]) -> None:
    attempts = 1 + sum((_mask(layer, len(seats)) for layer in trail.attempts), np.zeros(len(seats), int))
    for label, packed in trail.labels.items():
        mask = _mask(packed, len(seats))
        attempts -= mask * (label in ("waiting", "unoffered"))
        for seat in np.flatnonzero(mask).tolist():
            seats[seat]["state"] = label if label in SEAT_STATES else "owed"
    for each, count in zip(seats, attempts.tolist(), strict=True):
        each["attempts"] = count
    for each, milliseconds in zip(seats, np.frombuffer(trail.times, "<u4").tolist(), strict=False):
        each["seconds"] = (milliseconds - 1) / 1000 if milliseconds else None
    for seat, worker, code in trail.failures:
        if seats[seat]["state"] == "failed":
            seats[seat].update(
                {"worker": names[worker], "error": trail.errors.get(seat) or Code(code).reason}
            )


def _mask(packed: bytes, count: int) -> NDArray[np.uint8]:
    return np.unpackbits(
        np.frombuffer(packed.ljust(count // 8 + 1, b"\0"), "u1"), count=count, bitorder="little"
    )
