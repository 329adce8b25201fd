"""Reads a job's sealed rounds in bulk, for `Job.table`."""

import asyncio
import contextlib
import importlib.util
from collections.abc import Awaitable, Callable
from functools import partial
from numbers import Integral
from typing import TYPE_CHECKING, Any

from msgspec import Raw, Struct
from msgspec.msgpack import Decoder
from msgspec.structs import astuple

from tallyhouse.client.details import Details
from tallyhouse.client.window import log
from tallyhouse.errors import Expired, Invalid
from tallyhouse.model.job import JobInfo
from tallyhouse.model.seal import SealRecord
from tallyhouse.model.tables import RoundRow, SeatRow, TablePage, round_rows, seat_rows
from tallyhouse.text import counted
from tallyhouse.transfers.blobs import Blobs
from tallyhouse.wire.calls import ReadTable

if TYPE_CHECKING:
    from tallyhouse.client.arrow import Columns


class _Head(Struct, array_like=True):
    last: int
    seals: list[Raw] = []


_HEAD, _PAGE = Decoder(_Head), Decoder(TablePage)


def check_table(after: object, count: object) -> None:
    if importlib.util.find_spec("pyarrow") is None:
        raise Invalid("a table needs pyarrow: pip install 'tallyhouse[parquet]'")
    for name, number, least in ("after", after, 0), ("count", 1 if count is None else count, 1):
        if isinstance(number, bool) or not isinstance(number, Integral) or int(number) < least:
            raise Invalid(f"{name} must be a whole number from {least}, not {number!r:.80}")


def warn_of_settled(info: JobInfo) -> None:
    """For a reader that has stopped at the job's last seal, and so lacks answers that others may have had."""
    if early := info.settled - info.sealed:
        log.warning(
            "this leaves out %s of job %r that settled behind round %d, which has not. "
            "Once it has, go on after round %d",
            *(counted(early, "round"), info.name, info.sealed + 1, info.sealed),
        )


class TableReader:
    """One page is read at a time, while a thread makes rows of the last."""

    def __init__(
        self,
        info: JobInfo,
        seats: bool,
        forward: Callable[..., Awaitable[Any]],
        whole: Callable[[SealRecord], Awaitable[SealRecord]],
        details: Details,
    ) -> None:
        self._info, self._seats = info, seats
        self._forward, self._whole, self._details = forward, whole, details

    async def read(self, after: int, count: int | None, load: bool) -> Any:
        columns = await asyncio.to_thread(_new_columns, SeatRow if self._seats else RoundRow)
        start, kept, coming = after, 0, self._ask(after, count)
        try:
            while coming:
                raw = await coming
                after, seals = astuple(_HEAD.decode(raw))
                kept += len(seals)
                coming = self._ask(after, None if count is None else count - kept)
                await asyncio.sleep(0)  # so that the call leaves before the thread takes the interpreter
                page = await asyncio.to_thread(_PAGE.decode, raw)
                await self._make_whole(page)
                kept -= len(seals) - len(page.seals)
                rows = seat_rows(page) if self._seats else round_rows(page, self._info.spec.aggregate)
                await asyncio.to_thread(columns.add, rows)
        finally:
            if coming:
                coming.cancel()
        if expired := after - start - kept:
            name, rounds = self._info.name, counted(expired, "expired round")
            log.warning("the table of job %r leaves out %s; start later to pass them", name, rounds)
        if count is None or kept < count:
            warn_of_settled(self._info)
        if load:
            await self._details.blobs.on_a_thread(partial(self._load, columns.values))
        table = await asyncio.to_thread(columns.table)
        return table.replace_schema_metadata({"job": self._info.name, "expired_rounds": str(expired)})

    def _ask(self, after: int, most: int | None) -> asyncio.Future[Raw] | None:
        until = self._info.sealed if most is None else min(self._info.sealed, after + most)
        call = ReadTable(job=self._info.id, after=after, until=until, seats=self._seats)
        call.trimmed, call.spent = self._info.trimmed, self._info.spent
        return asyncio.ensure_future(self._forward(call, Raw)) if after < until else None

    async def _make_whole(self, page: TablePage) -> None:
        """With what is stored apart."""
        for at, detail in enumerate(page.details):
            if detail and detail.values and detail.values.is_stored_apart:
                page.details[at] = None
                with contextlib.suppress(Expired):
                    page.details[at] = await self._details.one(page.seals[at].round, names=False, values=True)
        if not self._seats and any(seal.is_stored_apart for seal in page.seals):
            seals, page.seals = page.seals, []
            for seal in seals:
                with contextlib.suppress(Expired):
                    page.seals.append(await self._whole(seal))

    def _load(self, cells: list[Any], blobs: Blobs) -> None:
        aggregate = self._info.spec.aggregate
        for at, value in enumerate(cells):
            if value is not None:
                cells[at] = blobs.loaded(value) if self._seats else aggregate.load(value, blobs.each_loaded)


def _new_columns(row: type[Struct]) -> "Columns":
    from tallyhouse.client.arrow import Columns

    return Columns(row.__struct_fields__)
