"""A sealed round, seat by seat."""

import struct
from typing import Any, TypedDict

from tallyhouse.model.contributors import kept_values
from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import SEAT_STATES, Detail, SealRecord, Trail

_TIME = struct.Struct("<I")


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
    others = [state for state in SEAT_STATES[1:] if getattr(seal, state)] if seal.fresh < seal.fanout else []
    state = others[0] if len(others) == 1 else None
    error = next(iter(seal.failures)) if state == "failed" and len(seal.failures) == 1 else None
    seats = _blank(seal, state, error)
    if detail.trail:
        _follow(detail.trail, detail.names, seats)
    rows = list(detail.listed())
    values = kept_values(detail.values) if detail.values else [None] * len(rows)
    for (origin, number, worker), value in zip(rows, values, strict=True):
        if origin == seal.round:
            seat = seats[number]
            seat["worker"], seat["value"] = detail.names[worker], value
            seat["state"], seat["error"] = "fresh", None
    return seats


def unknown_seats(seal: SealRecord) -> list[Seat]:
    """Of a round whose contributors have expired."""
    return _blank(
        seal, next((each for each in SEAT_STATES if getattr(seal, each) == seal.fanout), None), None
    )


def _blank(seal: SealRecord, state: str | None, error: str | None) -> list[Seat]:
    tags = [tag for tag, part in seal.panel.items() for _ in range(part.seats)] if seal.panel else None
    return [
        {
            "seat": seat,
            "tag": tags[seat] if tags else None,
            "worker": None,
            "state": state,
            "attempts": None,
            "seconds": None,
            "value": None,
            "error": error,
        }
        for seat in range(len(tags) if tags else seal.fanout)
    ]


def no_input(seal: SealRecord) -> str:
    why = (
        "it was withdrawn before it started"
        if seal.cancelled
        else "it has expired, or its job lacked keep_inputs=True"
    )
    return f"round {seal.round} of {seal.job!r} has no kept input; {why}"


def _follow(trail: Trail, names: dict[int, str], seats: list[Seat]) -> None:
    attempts = [1] * len(seats)
    for layer in trail.attempts:
        for seat in _numbers(layer, len(seats)):
            attempts[seat] += 1
    for label, packed in trail.labels.items():
        for seat in _numbers(packed, len(seats)):
            attempts[seat] -= label in ("waiting", "unoffered")
            seats[seat]["state"] = label if label in SEAT_STATES else "owed"
    for each, count in zip(seats, attempts, strict=True):
        each["attempts"] = count
    for each, (milliseconds,) in zip(seats, _TIME.iter_unpack(trail.times), strict=False):
        each["seconds"] = (milliseconds - 1) / 1000 if milliseconds else None
    for seat, worker, code in trail.failures:
        if seats[seat]["state"] == "failed":
            seats[seat].update(
                {"worker": names[worker], "error": trail.errors.get(seat) or Code(code).reason}
            )


def _numbers(packed: bytes, count: int) -> list[int]:
    """Of the first so many seats."""
    bits = f"{int.from_bytes(packed, 'little'):b}"[::-1]
    return [seat for seat, bit in enumerate(bits[:count]) if bit == "1"]
