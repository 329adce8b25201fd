"""A job's sealed rounds or their seats, as rows, a page at a time."""

from itertools import starmap
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.json import encode

from tallyhouse import values
from tallyhouse.errors import TooLarge
from tallyhouse.model.job import JobInfo
from tallyhouse.model.tables import RoundRow, SeatRow, TablePage, round_rows, seat_rows
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.jobs import find
from tallyhouse.web.shapes import Count, JobQuery
from tallyhouse.wire.api import Forward
from tallyhouse.wire.calls import ReadTable
from tallyhouse.wire.transport.link import decoder


class TableQuery(JobQuery):
    after: Annotated[Count, Meta(description="Start after this round: the `last` of the page before.")] = 0
    seats: Annotated[bool, Meta(description="A row for each seat, and not for each round.")] = False


class Rows(Struct):
    """Rounds up to `last`, but for the `expired` ones. There are more while `last` is under `sealed`."""

    last: int
    sealed: int
    expired: int


class RoundRows(Rows, tag_field="of", tag="rounds"):
    rows: list[RoundRow]


class SeatRows(Rows, tag_field="of", tag="seats"):
    rows: list[SeatRow]


async def get_table(x: Exchange) -> bytes:
    """A row for each sealed round or for each of their seats, with spend and `meta`."""
    job, after, seats = await find(x), x.query.after, x.query.seats
    if after >= job.sealed:
        return _rendered(job, after, seats, TablePage(after))
    call = ReadTable(job=job.id, after=after, until=job.sealed, seats=seats)
    call.trimmed, call.spent = job.trimmed, job.spent
    async with x.site.load.details.take(x.viewer):
        raw = await x.ask(Forward(shard=job.shard, call=call))
        return await x.convert(len(raw), lambda: _rendered(job, after, seats, decoder(TablePage).decode(raw)))


def _rendered(job: JobInfo, after: int, seats: bool, page: TablePage) -> bytes:
    """It ends before a round whose values are stored apart."""
    parts = [detail and detail.values for detail in page.details] if seats else page.seals
    if (at := next((at for at, part in enumerate(parts) if part and part.is_stored_apart), None)) is not None:
        if (last := page.seals[at].round - 1) == after:
            raise TooLarge(
                f"the values of round {after + 1} are too large for a page; go on with after={after + 1}, "
                "or use `tallyhouse job export`, which has no such limit"
            )
        page.last, page.seals, page.details = last, page.seals[:at], page.details[:at]
    counts = page.last, job.sealed, page.last - after - len(page.seals)
    reply = (
        SeatRows(*counts, list(starmap(SeatRow, seat_rows(page))))
        if seats
        else RoundRows(*counts, list(starmap(RoundRow, round_rows(page, job.spec.aggregate))))
    )
    for row in reply.rows:
        row.value = values.to_json(row.value)
    return encode(reply)
