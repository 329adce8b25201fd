"""Answers a backup's reads, a bounded page at a time. Any replica that is far enough along may."""

import asyncio
from collections.abc import Callable, Iterator
from functools import partial

from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.errors import Conflict, Unavailable
from tallyhouse.formats.older import as_of
from tallyhouse.replica.history.archive import Archive
from tallyhouse.replica.history.captures import Captures, shelved_inputs
from tallyhouse.replica.history.large_pages import PIECE_BYTES, LargePages
from tallyhouse.rounds.replicated.following.links import family
from tallyhouse.rounds.replicated.records import is_input, job_of, may_replace
from tallyhouse.rounds.replicated.rewind import rewound, unsealed
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.rounds.shard import Shard
from tallyhouse.storage.history_file import LAST_SEQ
from tallyhouse.wire.backup import (
    ChangePage,
    Export,
    ExportChanges,
    ExportHistory,
    ExportIds,
    ExportInputs,
    ExportJobs,
    ExportMoreChanges,
    ExportPiece,
    HistoryPage,
    InputPage,
    JobIds,
    JobPage,
    LargePage,
)
from tallyhouse.wire.history import Copy, Record
from tallyhouse.wire.mesh import round_key

PAGE_JOBS = 256
PAGE_BYTES = limits.MIB  # passed by at most one job or input
PAGE_INPUTS = 4096
READ_PATIENCE_S = 30.0  # one record can have all of a round's values
BEHIND_S = 0.1  # long enough for the leader's next beat
HOLDER_WAITS = 15  # of those, by the replica with a capture, since any other would send every job again

Reply = InputPage | JobPage | LargePage | bytes | HistoryPage | JobIds | ChangePage


class Exports:
    def __init__(self, shard: Shard, archive: Archive, applied: Callable[[], int], node: str) -> None:
        self._shard, self._archive, self._applied = shard, archive, applied
        self._large_pages, self._captures = LargePages(), Captures(shard, archive, node)

    async def answer(self, call: Export) -> Reply:
        if isinstance(call, ExportPiece):
            return self._large_pages.piece(call.name, call.offset)
        for _ in range(HOLDER_WAITS if isinstance(call, ExportChanges) and call.since else 1):
            if self._applied() < call.index:
                await asyncio.sleep(BEHIND_S)
        if self._shard.machine.epoch != call.epoch:
            raise Conflict(f"shard {call.shard} was recovered by force during the backup; take it again")
        if self._applied() < call.index:
            raise Unavailable("this replica is behind")
        if isinstance(call, ExportHistory):
            return await self._history(call)
        if isinstance(call, ExportIds):
            return JobIds(shard=call.shard, ids=self._ids_above(0))
        if isinstance(call, ExportChanges):
            state = partial(self._job_page, call.shard, [], 0, True)
            return await self._captures.begin(call.since, self._families(), state)
        if isinstance(call, ExportMoreChanges):
            return await self._captures.page(call.capture, call.page)
        if isinstance(call, ExportInputs):
            return await self._inputs(call)
        page = self._jobs(call)
        return page if sum(map(len, page.jobs)) <= PIECE_BYTES else self._large_pages.keep(encode(page))

    def _families(self) -> Iterator[list[Job]]:
        """Each as it is by its turn. A follower comes with its source, as in `_jobs`."""
        for id in self._ids_above(0):
            jobs = self._shard.machine.jobs
            if (job := jobs.get(id)) and job.state != "deleted" and not job.following:
                yield list(family(jobs, job))

    async def _inputs(self, call: ExportInputs) -> InputPage:
        page, rounds = self._inputs_in_memory(call), self._shard.machine.open
        shelved = [key for key in page.inputs if key in rounds and rounds[key].shelved_bytes]
        page.inputs |= await shelved_inputs(self._archive, shelved)
        return page

    def _inputs_in_memory(self, call: ExportInputs) -> InputPage:
        """Shelved inputs are empty, and the page has room for them."""
        machine, inputs, size = self._shard.machine, {}, 0
        for job_id in sorted(job_id for job_id in machine.jobs if round_key(job_id + 1, 0) > call.after):
            job = machine.jobs[job_id]
            first = max(round_key(job_id, job.sealed), call.after) + 1
            queue = unsealed(machine, job, first - round_key(job_id, 0), PAGE_INPUTS)
            is_resumed = round_key(job_id, 0) < call.until < round_key(job_id + 1, 0)
            until = call.until if is_resumed else round_key(job_id, job.opened + len(job.queue))
            for key, asked in enumerate(queue, first):
                if key <= until:
                    inputs[key] = asked.input
                    size += len(asked.input) + (machine.open[key].shelved_bytes if key in machine.open else 0)
                    if size > PAGE_BYTES or len(inputs) == PAGE_INPUTS:
                        return InputPage(shard=call.shard, inputs=inputs, last=key, until=until, done=False)
        return InputPage(shard=call.shard, inputs=inputs, last=call.after, until=call.until, done=True)

    def _ids_above(self, after: int) -> list[int]:
        jobs = self._shard.machine.jobs
        return sorted(id for id, job in jobs.items() if id > after and job.state != "deleted")

    def _jobs(self, call: ExportJobs) -> JobPage:
        """A follower comes with its source, so that its cursor is of the same moment."""
        machine = self._shard.machine
        ids = [id for id in self._ids_above(call.after) if not machine.jobs[id].following]
        jobs, size, last = [], 0, call.after
        for last in ids[:PAGE_JOBS]:
            for job in family(machine.jobs, machine.jobs[last]):
                jobs.append(encode(as_of(rewound(machine, job), machine.format)))
                size += len(jobs[-1])
            if size > PAGE_BYTES:
                break
        return self._job_page(call.shard, jobs, last, not ids or last == ids[-1])

    def _job_page(self, shard: int, jobs: list[bytes], last: int, done: bool) -> JobPage:
        machine = self._shard.machine
        return JobPage(
            shard=shard,
            jobs=jobs,
            format=machine.format,
            clock=machine.clock,
            stood_still=machine.stood_still,
            keep_names=machine.names.keep,
            index=self._applied(),
            last=last,
            done=done,
            inputs_apart=True,
            seq=machine.seq,
            epoch=machine.epoch,
        )

    async def _history(self, call: ExportHistory) -> HistoryPage:
        seq, first = self._shard.machine.seq, call.after + 1
        reply = await self._archive.answer(Copy(((first, LAST_SEQ),)), READ_PATIENCE_S)
        if self._archive.has_strays:
            raise Unavailable(f"this replica of shard {call.shard} is mending its history")
        last = reply.held[0][1] - 1 if reply.held and reply.held[0][0] == first else call.after
        head = max(seq, reply.head)
        done = last >= head
        if last == call.after and not done:
            raise Unavailable(f"this replica of shard {call.shard} lacks part of its history")
        rows = [row for row in reply.rows if row.seq <= last and not self._is_deleted(row)]
        records = [Record(row.seq, row.key, row.body, row.expires) for row in rows if not is_input(row.key)]
        if call.only_replacements:
            records = list(filter(may_replace, records))
        return HistoryPage(
            shard=call.shard,
            records=records,
            last=last,
            done=done,
            after=call.after,
            head=head,
            only_replacements=call.only_replacements,
        )

    def _is_deleted(self, record: Record) -> bool:
        """A deleted job's records stay in the history for a few minutes, and a backup lasts for longer."""
        machine = self._shard.machine
        job = machine.jobs.get(job_of(record.key) or 0)
        return job.state == "deleted" if job else machine.is_orphan(record)
