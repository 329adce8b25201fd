"""Says which of a panel's tags made its round short, and what became of their seats."""

from collections.abc import Iterator

from tallyhouse.model.seal import SealRecord, TagSeats
from tallyhouse.text import counted

_MISSING = {"owed": "still owed", "silent": "silent", "failed": "failed", "unoffered": "never offered"}


def short_tag_causes(seal: SealRecord) -> list[str]:
    panel = seal.panel or {}
    return [_cause(tag, panel[tag]) for tag in seal.short_tags]


def tags_without_workers(seal: SealRecord, seats_each: int) -> Iterator[str]:
    for tag, seats in (seal.panel or {}).items():
        if seats.unoffered and seats.eligible * seats_each < seats.seats:
            workers = f"only {counted(seats.eligible, 'live worker')}" if seats.eligible else "no live worker"
            yield f"{workers} had tag {tag!r}"


def _cause(tag: str, seats: TagSeats) -> str:
    counts = ((getattr(seats, state), words) for state, words in _MISSING.items())
    missing = ", ".join(f"{count:,} {words}" for count, words in counts if count)
    return (
        f"Tag {tag!r} fell short, with {counted(seats.fresh, 'fresh result')} from "
        f"{counted(seats.seats, 'seat')} and a floor of {seats.floor:,}: {missing}. "
        f"The round could use {counted(seats.eligible, 'live worker')} with that tag."
    )
