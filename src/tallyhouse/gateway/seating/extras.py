"""The part of an offer that only a worker which asked for it gets: `meta`, a timeout, a state, a source."""

import math
from collections.abc import Iterator

import numpy as np
from msgspec.structs import replace

from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.model.source import unwrap
from tallyhouse.wire.columns import Column
from tallyhouse.wire.mesh import Terms
from tallyhouse.wire.worker import Extra, Offer

ALL_ITEMS = 3  # optional ones, of an offer


def extra_of(terms: Terms) -> Extra:
    return Extra(terms.meta or {}, math.ceil((terms.timeout or 0) * 1000), seats=terms.need.seats_each)


def with_source(offer: Offer) -> Offer:
    """Of a following job, whose inputs come with their sources' seals."""
    data, source = unwrap(offer.input)
    return replace(offer, input=data, extra=replace(offer.extra or Extra(), source=source))


def optional_items(offer: Offer) -> int:
    return ALL_ITEMS if offer.extra else 2 if offer.once else int(offer.key is not None)


def resumed(
    stack: list[Assignment], offers: list[Offer], given: Column
) -> Iterator[tuple[list[Assignment], list[Offer], Column]]:
    """Parts these GIVEN rows, so that each seat with a saved state has an offer of its own."""
    is_plain = np.ones(len(given), bool)
    for place, (index, seat) in enumerate(given[["offer", "seat"]].tolist()):
        if (state := (stack[index].saved or {}).pop(seat, None)) is not None:
            offer, row = offers[index], given[place : place + 1].copy()
            is_plain[place], row["offer"] = False, 0
            yield [stack[index]], [replace(offer, extra=replace(offer.extra or Extra(), saved=state))], row
    yield stack, offers, given[is_plain]
