"""Has a replica's strays logged again, so that every replica stores them under one new number.

storage/history_strays.py says what those are. Where the leader has a record with the same key, it logs its
own instead, since the replica that offered one may lack it. A key that the log stores meanwhile is left out.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from tallyhouse.errors import NotLeader, TallyhouseError, Unavailable
from tallyhouse.replica.history.archive import RETRY_S, STEP_PAUSE_S, Archive
from tallyhouse.replica.history.peers import Peers
from tallyhouse.replica.service import StoredShard
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.spooling.blocks import rounds_in
from tallyhouse.wire.history import DROP, Record, Reinstate

log = logging.getLogger(__name__)


class Reinstater:
    def __init__(
        self, shard: StoredShard, archive: Archive, peers: Peers, barrier: Callable[[], Awaitable[None]]
    ) -> None:
        self._shard, self._archive, self._peers, self._barrier = shard, archive, peers, barrier
        self._is_needed, self._turn = asyncio.Event(), asyncio.Lock()

    def flush(self) -> None:
        if self._archive.has_strays:
            self._is_needed.set()

    async def run(self) -> None:
        while await self._is_needed.wait():
            while self._archive.has_strays:
                pause_s = RETRY_S
                with contextlib.suppress(TallyhouseError, OSError):
                    await self._offer_some()
                    pause_s = STEP_PAUSE_S
                await asyncio.sleep(pause_s)
            self._is_needed.clear()

    async def take(self, call: Reinstate) -> int:
        """On the leader. Returns a record's number by which they are all stored."""
        shard = self._shard
        async with self._turn:
            if not (leader := shard.leader) or shard.machine.epoch != call.epoch:
                raise NotLeader("only the leader can log records again")
            shard.store()
            shard.unchanged = {each.key for each in call.records}
            try:
                chosen = await self._choose(call.records)
                if shard.leader is not leader:
                    raise NotLeader("the shard's leader changed")
                shard.reinstating = chosen
                await self._barrier()
                while shard.reinstating:
                    await self._barrier()
            finally:
                shard.unchanged, shard.reinstating = set(), []
        if chosen:
            log.warning("%d records of a history that was numbered differently are stored again", len(chosen))
        return shard.machine.seq

    async def _offer_some(self) -> None:
        shard, archive = self._shard, self._archive
        if shard.is_corrupt or not archive.whole:
            raise Unavailable("this replica cannot yet tell which rows are strays")
        epoch = shard.machine.epoch
        rows = await archive.strays()
        keeping, now = archive.keeping(), archive.clock()
        kept = [row for row in rows if row.key.startswith(DROP) or not keeping.has_expired(row, now)]
        if kept:
            call = Reinstate([Record(row.seq, row.key, row.body, row.expires) for row in kept], epoch)
            link = None if shard.leader else self._peers.link(self._peers.leader)
            seq = await (link.call(call, int) if link else self.take(call))
            while shard.machine.seq < seq and shard.machine.epoch == epoch:
                await asyncio.sleep(STEP_PAUSE_S)
            shard.store()
        await archive.pass_strays(rows)

    async def _choose(self, offered: list[Record]) -> list[Record]:
        offered = [each for each in offered if _has_a_place(self._shard.machine, each)]
        found = await self._archive.in_place_of(offered)
        # A block with inputs in the spool is newer than any order to drop blocks.
        found = [replace(each, expires=math.inf) if records.is_block(each.key) else each for each in found]
        return [each for each in found if not await self._leads_to_another_key(each)]

    async def _leads_to_another_key(self, record: Record) -> bool:
        """As can that of a replica whose queue differed."""
        if not records.is_key(record.key):
            return False
        job = records.job_of(record.key) or 0
        seal_key = records.seal_key(job, records.round_of(record) or 0)
        [body] = await self._archive.get_numbered([seal_key], 0, must_exist=False)
        if body is None:
            return False
        key = records.seal_decoder.decode(body).key
        return key is None or records.label_key(job, records.key_label(key)) != record.key


def _has_a_place(machine: Machine, record: Record) -> bool:
    job_id = records.job_of(record.key)
    if job_id is None:  # a new number would make an order drop the blocks that have come since
        subject = record.key.removeprefix(DROP)
        return not (records.is_block(subject) and records.job_of(subject) in machine.jobs.spools.jobs)
    if (job := machine.jobs.get(job_id)) is None or job.state == "deleted":
        return False
    if records.is_block(record.key):
        return any(number in job.spool for number in rounds_in(record.body))
    number = records.round_of(record) or 0
    is_of_a_seal = records.is_seal(record.key) or records.is_key(record.key)
    return job.has_settled(number) if is_of_a_seal else number <= job.submitted
