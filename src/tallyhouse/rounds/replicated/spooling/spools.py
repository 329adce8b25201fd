"""Moves inputs into jobs' spools and out again, on every replica.

An input is spooled if its job has no room for it in memory, or already has a spool. Applying an entry reads
no disk, so the leader reads the next inputs back, and logs them a second time in an `Unspool`.
"""

import math

import numpy as np
from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.errors import Overloaded
from tallyhouse.formats.older import as_of
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.cancels import shared_with
from tallyhouse.rounds.replicated.entry import Unspool
from tallyhouse.rounds.replicated.job_table import JobTable
from tallyhouse.rounds.replicated.parts.spool import Spool, Terms
from tallyhouse.rounds.replicated.spooling.blocks import BLOCK_BYTES, BLOCK_INPUTS, Block, with_terms
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.rounds.replicated.versions import binding
from tallyhouse.wire.calls import ChangeJob, Submit
from tallyhouse.wire.history import DROP

MOST_TERMS = 4096  # of one spool


class Spools:
    def __init__(self) -> None:
        self.jobs: set[int] = set()  # that have one
        self._filling: dict[int, tuple[Block, int]] = {}  # by job, with its size. Each entry stores its own.

    def add(self, jobs: JobTable, job: Job, queued: Queued, withdraws: bool = False) -> None:
        number = job.submitted + 1
        if not job.spool:
            job.spool = Spool(number)
            self.jobs.add(job.id)
        block, size = self._filling.pop(job.id, (Block(number, []), 0))
        job.spool.append(queued.label, len(queued.input), len(block.inputs), queued.terms)
        if withdraws:
            job.spool.amend(slice(-1, None), lambda _: None)
        block.inputs.append(queued)
        size += len(queued.input)
        if size < BLOCK_BYTES and len(block.inputs) < BLOCK_INPUTS:
            self._filling[job.id] = block, size
        else:
            _store(jobs, job.id, block)

    def finish_entry(self, jobs: JobTable) -> None:
        for job_id, (block, _) in self._filling.items():
            _store(jobs, job_id, block)
        self._filling.clear()

    def take(self, jobs: JobTable, command: Unspool, clock: float) -> int:
        """Returns how many inputs it moved. The leader has found room for them."""
        job, count = jobs.find(command.job), len(command.inputs)
        spool = job.spool
        if command.first != spool.first or count > len(spool):
            return 0
        blocks = dict.fromkeys(map(spool.block_of, range(spool.first, spool.first + count)))
        for number, stored in enumerate(command.inputs, spool.first):
            queued = with_terms(stored, None if stored.is_withdrawn else spool.terms_of(number))
            job.queue.append(queued)
            jobs.held.add(job.id, jobs.held.cost_of_asked(queued))
            jobs.unopened_bytes += len(queued.input)
            if queued.label:
                job.labels[queued.label] = number, queued.input_hash
            else:
                jobs.remember(job, stored.request, stored.input_hash, number, clock)
        spool.remove_first(count)
        if spool:
            blocks.pop(spool.block_of(spool.first), None)
        else:
            self._forget(job)
        for first in blocks:  # this frees their space at once
            jobs.store(records.block_key(job.id, first), b"", math.inf)
        if blocks and jobs.format > 6:
            _drop_spent(jobs, job, min(blocks), clock)
        return count

    def drop(self, jobs: JobTable, job: Job, clock: float, spared: int) -> None:
        if spared > 0:
            job.spool.keep_first(spared)
        elif job.spool:
            jobs.store(DROP + records.blocks_prefix(job.id), b"", clock)
            self._forget(job)

    def _forget(self, job: Job) -> None:
        job.spool = Spool()
        self.jobs.remove(job.id)
        self._filling.pop(job.id, None)


def _store(jobs: JobTable, job_id: int, block: Block) -> None:
    """An old entry must store the bytes that it did, since the next has their digest."""
    stored = as_of(block, jobs.format, may_drop=True)
    jobs.store(records.block_key(job_id, block.first), encode(stored), math.inf)


def _drop_spent(jobs: JobTable, job: Job, block: int, clock: float) -> None:
    """The empty records of all blocks once the spool is empty, or of the 65,536 rounds that it has passed."""
    prefix = records.block_key(job.id, block)[:-2] if job.spool else records.blocks_prefix(job.id)
    if not job.spool or not records.block_key(job.id, job.spool.block_of(job.spool.first)).startswith(prefix):
        jobs.store(DROP + prefix, b"", clock)


def check_room(job: Job, size_bytes: int) -> None:
    spool, queued = job.spool, job.submitted - job.opened
    if len(spool) >= limits.SPOOLED_INPUTS:
        raise Overloaded(f"job {job.name!r} has {queued:,} inputs queued; wait for some rounds")
    if spool.size_bytes + size_bytes > limits.SPOOLED_BYTES:
        raise Overloaded(
            f"job {job.name!r} has {spool.size_bytes:,} bytes of inputs queued on disk, and may have "
            f"{limits.SPOOLED_BYTES:,}; wait for some rounds"
        )
    _check_terms(job)


def _check_terms(job: Job) -> None:
    if job.spool.has_terms(MOST_TERMS):
        raise Overloaded(f"job {job.name!r} has inputs queued from {MOST_TERMS:,} runs; wait for some rounds")


def share(job: Job, number: int, call: Submit) -> None:
    """Gives a submit a queued round, spooled or not."""
    shared = shared_with(job, job.queued(number), call)
    if number in job.spool:
        _check_terms(job)
        place = number - job.spool.first
        job.spool.amend(slice(place, place + 1), lambda _: shared.terms)
    else:
        job.queue[number - job.opened - 1] = shared
    if shared.is_chosen:
        binding.note_chosen(job, shared.version)


def withdraw(spool: Spool, call: ChangeJob) -> None:
    def change(terms: Terms) -> Terms | None:
        if not call.owner or terms.owners == (call.owner,):
            return None
        return terms._replace(owners=tuple(each for each in terms.owners if each != call.owner))

    count = len(spool) if call.until is None else min(len(spool), call.until + 1 - spool.first)
    if count <= 0:
        return
    if isinstance(call.cancel, bool):
        spool.amend(slice(count), change)
    else:
        places = spool.places_of(list(map(records.key_label, call.cancel)))
        spool.amend(places[(places < count) & ~np.isin(spool.first + places, call.spares)], change)
