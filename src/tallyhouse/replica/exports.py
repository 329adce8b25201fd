"""Answers a backup's reads, a bounded page at a time. Any replica that is far enough along may."""

import asyncio
from collections.abc import Callable

from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.errors import Unavailable
from tallyhouse.replica.archive import Archive
from tallyhouse.rounds.replicated.entry import FORMAT
from tallyhouse.rounds.replicated.rewind import rewound
from tallyhouse.rounds.shard import Shard
from tallyhouse.storage.history_work import LAST_SEQ
from tallyhouse.wire.backup import ExportHistory, ExportJobs, HistoryPage, JobPage
from tallyhouse.wire.history import Copy, Record

PAGE_JOBS = 256
PAGE_BYTES = limits.MIB  # passed by at most one job
JOB_BYTES = limits.LINK_FRAME_BYTES - 2 * PAGE_BYTES
BEHIND_S = 0.1  # long enough for the leader's next beat


class Exports:
    def __init__(self, shard: Shard, archive: Archive, applied: Callable[[], int]) -> None:
        self._shard, self._archive, self._applied = shard, archive, applied

    async def answer(self, call: ExportJobs | ExportHistory) -> JobPage | HistoryPage:
        if self._applied() < call.index:
            await asyncio.sleep(BEHIND_S)
        if self._applied() < call.index:
            raise Unavailable("this replica is behind")
        return self._jobs(call) if isinstance(call, ExportJobs) else await self._history(call)

    def _jobs(self, call: ExportJobs) -> JobPage:
        machine = self._shard.machine
        ids = sorted(id for id, job in machine.jobs.items() if id > call.after and job.state != "deleted")
        jobs, size, last = [], 0, call.after
        for last in ids[:PAGE_JOBS]:
            jobs.append(encode(rewound(machine, machine.jobs[last])))
            limits.check_size(f"job {machine.jobs[last].name!r} with its inputs", len(jobs[-1]), JOB_BYTES)
            size += len(jobs[-1])
            if size > PAGE_BYTES:
                break
        return JobPage(
            shard=call.shard,
            jobs=jobs,
            format=FORMAT,
            clock=machine.clock,
            keep_names=machine.names.keep,
            index=self._applied(),
            last=last,
            done=len(jobs) == len(ids),
        )

    async def _history(self, call: ExportHistory) -> HistoryPage:
        seq, first = self._shard.machine.seq, call.after + 1
        reply = await self._archive.answer(Copy(((first, LAST_SEQ),)))
        last = reply.held[0][1] - 1 if reply.held and reply.held[0][0] == first else call.after
        done = last >= max(seq, reply.head)
        if last == call.after and not done:
            raise Unavailable(f"this replica of shard {call.shard} lacks part of its history")
        records = [Record(row.seq, row.key, row.body, row.expires) for row in reply.rows if row.seq <= last]
        return HistoryPage(shard=call.shard, records=records, last=last, done=done)
