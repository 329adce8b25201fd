"""What travels beside a task: its input's `meta`, its saved state, and what it has spent."""

import math
from collections.abc import Iterable, Mapping
from numbers import Integral, Real

from msgspec import Struct

from tallyhouse import limits, values
from tallyhouse.errors import Invalid

Amounts = dict[str, int | float]
Meta = dict[str, str]

MOST_AMOUNT = 2**63 - 1  # a whole total past this goes on as a float
SUPERSEDED = "another worker has had its seat, and has saved since"  # why a save is refused
NO_SLOT = b"The task is waiting for a slot."  # a RETRYING row with this text tells of no new error


class SeatSpend(Struct, array_like=True, gc=False):
    """Some of what one worker has spent on one seat."""

    round: int
    seat: int
    worker: str
    amounts: Amounts


def checked_meta(meta: object) -> Meta:
    if isinstance(meta, Mapping):
        meta = {values.unwrapped(name): values.unwrapped(text) for name, text in meta.items()}
    if not isinstance(meta, Mapping) or not all(
        isinstance(text, str) for pair in meta.items() for text in pair
    ):
        raise Invalid(f"meta must be a dict whose names and values are text, not {meta!r:.80}")
    limits.check_size("meta", len(meta), limits.NOTE_NAMES, "names")
    try:
        limits.check_size("meta", meta_bytes(meta), limits.META_BYTES)
    except UnicodeEncodeError as error:
        raise Invalid(f"bad meta: {values.text_fault(error)}") from None
    return dict(meta)


def meta_bytes(meta: Mapping[str, str] | None) -> int:
    return sum(len(name.encode()) + len(text.encode()) for name, text in meta.items()) if meta else 0


def checked_amounts(what: str, amounts: object) -> Amounts:
    if isinstance(amounts, Mapping):
        limits.check_size(what, len(amounts), limits.NOTE_NAMES, "names")
    sound, fault = sound_amounts(what, amounts)
    if fault:
        raise Invalid(fault)
    return sound


def sound_amounts(what: str, amounts: object) -> tuple[Amounts, str]:
    """Those that can be counted, and what is wrong with the first that cannot."""
    if not isinstance(amounts, Mapping):
        return {}, f'{what} must be named amounts, such as {{"tokens": 1000}}, not {amounts!r:.80}'
    sound: Amounts = {}
    faults = []
    for pair in amounts.items():
        name, amount = map(values.unwrapped, pair)
        if not isinstance(name, str) or not 0 < len(name) <= limits.AMOUNT_CHARS or not name.isprintable():
            faults.append(f"a name in {what} must be 1 to {limits.AMOUNT_CHARS} characters, not {name!r:.80}")
        elif isinstance(amount, bool) or not isinstance(amount, Real) or amount < 0 or not amount < 1e100:
            faults.append(f"{name!r} in {what} must be a number from 0 to 1e100, not {amount!r:.80}")
        else:
            sound[name] = _stored(int(amount) if isinstance(amount, Integral) else float(amount))
    return sound, faults[0] if faults else ""


def added(totals: Amounts, more: Amounts) -> Amounts:
    totals = totals.copy()
    for name, amount in more.items():
        totals[name] = _stored(totals.get(name, 0) + amount)
    return totals


def by_worker(parts: Iterable[SeatSpend]) -> dict[tuple[int, int], dict[str, Amounts]]:
    """Their totals, by round and seat and then by worker."""
    totals: dict[tuple[int, int], dict[str, Amounts]] = {}
    for part in parts:
        if (spenders := totals.get(seat := (part.round, part.seat))) is None:
            totals[seat] = {part.worker: part.amounts}
        else:
            spenders[part.worker] = added(spenders.get(part.worker, {}), part.amounts)
    return totals


def total_of(amounts: Iterable[float]) -> float:
    return _stored(sum(amounts))


def describe(amount: float) -> str:
    return f"{amount:,.0f}" if amount == math.floor(amount) else f"{amount:,.6g}"


def _stored(amount: float) -> float:
    return float(amount) if amount > MOST_AMOUNT else amount
