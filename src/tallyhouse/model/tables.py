"""A job's sealed rounds as rows: one for each round, or one for each seat."""

from collections.abc import Iterator
from itertools import chain
from operator import itemgetter
from typing import Any

from msgspec import Struct

from tallyhouse.aggregates import Aggregate
from tallyhouse.model.explaining.seats import Seat, seats_of, unknown_seats
from tallyhouse.model.notes import Amounts, Meta, SeatSpend, added, by_worker
from tallyhouse.model.seal import ClosedBy, Detail, SealRecord, Status

_fields_of = itemgetter(*Seat.__annotations__)


class TablePage(Struct, array_like=True):
    """What history has of some rounds in a row. Those that have expired are left out."""

    last: int  # the round that it reaches
    seals: list[SealRecord] = []
    details: list[Detail | None] = []  # of each seal, if seats were asked for. None has expired.
    names: dict[int, str] = {}  # of all their workers
    metas: dict[int, Meta] = {}  # by round
    spend: list[list[SeatSpend]] = []  # with some of other rounds


class RoundRow(Struct, gc=False):
    """A short round has no `value`."""

    round: int
    key: str | None
    status: Status
    value: Any
    seconds: float  # from its start to its seal
    fresh: int
    late: int
    fanout: int
    closed_by: ClosedBy
    cancelled: bool
    version: str | None
    sealed_at: float | None
    spend: Amounts | None
    meta: Meta | None


class SeatRow(Struct, gc=False):
    """What is not known is null. Any other worker that spent on a seat has a row, as `replaced`."""

    round: int
    key: str | None
    status: Status  # the round's
    seat: int
    tag: str | None
    worker: str | None
    state: str | None
    value: Any
    seconds: float | None
    attempts: int | None
    error: str | None
    version: str | None
    spend: Amounts | None
    meta: Meta | None


def round_rows(page: TablePage, aggregate: Aggregate) -> Iterator[tuple[Any, ...]]:
    """The fields of each `RoundRow`. The page's results must be whole."""
    spend: dict[int, Amounts] = {}
    for part in chain.from_iterable(page.spend):
        spend[part.round] = added(spend[part.round], part.amounts) if part.round in spend else part.amounts
    for seal in page.seals:
        result = None if seal.status == "short" else seal.result
        yield (
            seal.round,
            seal.key,
            seal.status,
            None if result is None else aggregate.read(result, seal.names),
            seal.elapsed,
            seal.fresh,
            seal.late,
            seal.fanout,
            seal.closed_by,
            seal.cancelled,
            seal.version,
            seal.sealed_at,
            spend.get(seal.round),
            page.metas.get(seal.round),
        )


def seat_rows(page: TablePage) -> Iterator[tuple[Any, ...]]:
    """Likewise of each `SeatRow`. The page's kept values must be whole."""
    spend = by_worker(chain.from_iterable(page.spend))
    for seal, detail in zip(page.seals, page.details, strict=True):
        if detail:
            detail.names = page.names
        number, key, status, version = seal.round, seal.key, seal.status, seal.version
        meta = page.metas.get(number)
        for each in seats_of(seal, detail) if detail else unknown_seats(seal):
            seat, tag, worker, state, attempts, seconds, value, error = _fields_of(each)
            own = None
            if spenders := spend.get((number, seat)):
                worker = next(iter(spenders)) if worker is None and len(spenders) == 1 else worker
                own = spenders.pop(worker, None)
            yield (
                number,
                key,
                status,
                seat,
                tag,
                worker,
                state,
                value,
                seconds,
                attempts,
                error,
                version,
                own,
                meta,
            )
            for other, amounts in sorted(spenders.items()) if spenders else ():
                yield number, key, status, seat, tag, other, "replaced", *[None] * 4, version, amounts, meta
