"""Reads many rounds at once, for tables. A page is small, and most of it is passed on as it is stored."""

import asyncio
from collections.abc import Callable
from functools import partial

from msgspec import Raw
from msgspec.msgpack import decode, encode

from tallyhouse import limits
from tallyhouse.errors import NotFound, NotLeader
from tallyhouse.model.notes import SeatSpend, by_worker
from tallyhouse.replica.history.archive import Archive
from tallyhouse.replica.history.reads import Reads
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.beside import BLOCK_ROUNDS
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.storage.history_file import PAGE_ROWS
from tallyhouse.wire.calls import ReadTable

PAGE_ROUNDS = 512
PAGE_SEATS = 8192  # passed by at most one round
PAGE_BYTES = limits.MIB  # of each kind of record, likewise
MERGED_BYTES = 2 * PAGE_BYTES


class Tables:
    def __init__(self, archive: Archive, reads: Reads, leads: Callable[[], object]) -> None:
        self._archive, self._reads, self._leads = archive, reads, leads

    async def page(self, call: ReadTable) -> Raw:
        """A model.tables.TablePage. Each kind of record that does not all fit makes it end sooner."""
        job = await self._reads.job(call.job, call.until)
        if not self._leads() and _is_behind(job, call):
            raise NotLeader("this replica is behind")
        if call.until > job.sealed:
            raise NotFound(f"job {job.name!r} has not sealed round {call.until}")
        first = max(call.after, job.trimmed) + 1
        most = max(1, min(PAGE_ROUNDS, PAGE_SEATS // job.spec.fanout))
        seals = await self._seals(job, range(first, min(first + most, call.until + 1)))
        if not any(seals.values()):
            return Raw(encode([await self._last_expired(job, max(seals, default=call.until), call.until)]))
        numbers = [number for number, body in seals.items() if body]
        details, workers = await self._details(job, numbers) if call.seats else ([], set())
        last = numbers[len(details) - 1] if call.seats else numbers[-1]
        metas, last = await self._metas(job, numbers[0], last)
        spend, last = await self._spend(job, numbers[0], last)
        kept = [Raw(body) for number, body in seals.items() if body and number <= last]
        names = await self._reads.names(sorted(workers))
        return Raw(encode((last, kept, details[: len(kept)], names, metas, spend)))

    async def _seals(self, job: Job, numbers: range) -> dict[int, bytes | None]:
        """Of the first of them, or more."""
        keys = records.seal_keys(job.id, numbers)
        bodies = await self._archive.get_first(keys, PAGE_BYTES, must_exist=True) if keys else []
        return dict(zip(numbers, bodies, strict=False))

    async def _last_expired(self, job: Job, known: int, until: int) -> int:
        """Of the rounds that follow an expired one."""
        if known >= until:
            return until
        start, end = records.seal_key(job.id, known + 1), records.seal_key(job.id, until) + b"\0"
        kept = await self._archive.scan(start, end, 1, PAGE_BYTES)
        return records.number_in(kept[0][0]) - 1 if kept else until

    async def _details(self, job: Job, numbers: list[int]) -> tuple[list[Raw | None], set[int]]:
        """Likewise, with their workers."""
        keys, details, workers, seats = records.detail_keys(job.id, numbers), [], set[int](), 0
        for body in await self._archive.get_first(keys, PAGE_BYTES, must_exist=True):
            details.append(None if body is None else Raw(body))
            workers.update(theirs := [] if body is None else records.detail_decoder.decode(body).workers())
            if (seats := seats + len(theirs)) > PAGE_SEATS:
                break
        return details, workers

    async def _metas(self, job: Job, first: int, last: int) -> tuple[dict[int, Raw], int]:
        """With the round up to which those are all."""
        keys = [records.meta_key(job.id, number) for number in (first, last)]
        if not await self._archive.scan(keys[0], keys[1] + b"\0", 1, PAGE_BYTES):
            return {}, last
        keys = [records.meta_key(job.id, number) for number in range(first, last + 1)]
        bodies = await self._archive.get_first(keys, PAGE_BYTES, must_exist=False)
        return {n: Raw(body) for n, body in enumerate(bodies, first) if body}, first + len(bodies) - 1

    async def _spend(self, job: Job, first: int, last: int) -> tuple[list[Raw], int]:
        """Likewise."""
        if not job.spent:
            return [], last
        own, last = await self._blocks(partial(records.spend_key, job.id), 1, first, last)
        shared, last = await self._blocks(
            partial(records.shared_spend_key, job.id), BLOCK_ROUNDS, first, last
        )
        return list(map(Raw, own + shared)), last

    async def _blocks(
        self, key_of: Callable[[int], bytes], rounds: int, first: int, last: int
    ) -> tuple[list[bytes], int]:
        """Whole blocks of so many rounds. The records of tasks that spend very often are added up here."""
        found, size, most, block = list[bytes](), 0, MERGED_BYTES, first // rounds
        start, end = key_of(first), key_of(last | (rounds - 1)) + b"\xff" * 9
        while some := await self._archive.scan(start, end, PAGE_ROWS, PAGE_BYTES):
            for key, body in some:
                if (its := records.number_in(key) // rounds) > block and size > PAGE_BYTES:
                    return found, its * rounds - 1
                found.append(body)
                size, block = size + len(body), its
            if size > most:
                found = [await asyncio.to_thread(_merged, found)]
                size, most = len(found[0]), MERGED_BYTES + 2 * len(found[0])
            start = some[-1][0] + b"\0"
        return found, last


def _is_behind(job: Job, call: ReadTable) -> bool:
    lacks_spend = any(job.spent.get(name, -1) < total for name, total in call.spent.items())
    return lacks_spend or job.sealed < call.until or job.trimmed < call.trimmed


def _merged(bodies: list[bytes]) -> bytes:
    totals = by_worker(part for body in bodies for part in decode(body, type=list[SeatSpend]))
    return encode([(*seat, *spent) for seat, spenders in totals.items() for spent in spenders.items()])
