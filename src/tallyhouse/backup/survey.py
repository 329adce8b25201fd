"""Reads a whole backup, to check it and to find the jobs that it holds."""

import hashlib
import math
from array import array
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import numpy as np

from tallyhouse.backup import file
from tallyhouse.backup.continuous.moment import Moment
from tallyhouse.errors import Invalid
from tallyhouse.formats.strict import decode_stored
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.entry import check_shard_format
from tallyhouse.rounds.replicated.following import links
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.parts.held import held_decoder
from tallyhouse.rounds.replicated.rewind import as_restored, put_back
from tallyhouse.rounds.replicated.spooling.blocks import rounds_in
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.text import counted
from tallyhouse.wire.backup import HistoryPage, InputPage, JobIds, JobPage
from tallyhouse.wire.history import Record
from tallyhouse.wire.objects import Reference

LAST_READS_S = 3600.0  # after a backup has read its jobs, within which it has read their last seals

Source = Path | Moment  # a backup file, or a continuous backup as of some time
Blocks = dict[int | None, list[range]]  # by job: the rounds in each block of its spool


@dataclass
class Contents:
    """All of a backup but its history."""

    head: file.Head
    machines: dict[int, Machine] = field(default_factory=dict)  # by shard
    seals: dict[int, "array[int]"] = field(default_factory=dict)  # by job: the rounds that are in the history
    samples: dict[int, list[tuple[int, float]]] = field(default_factory=dict)  # rounds, and when they settled
    tokens: file.Tokens | None = None
    losses: dict[int, file.Loss] = field(default_factory=dict)  # by job
    epochs: set[int] = field(default_factory=lambda: {0})  # of its shards
    marks_states: bool = True  # with the workers that saved them
    pins: dict[bytes, tuple[int, Record]] = field(default_factory=dict)  # objects' records, with their shards
    objects: set[bytes] = field(default_factory=set)  # the references of those that it has whole

    @property
    def jobs(self) -> list[tuple[int, Job]]:
        return [(shard, job) for shard, machine in self.machines.items() for job in machine.jobs.values()]

    @property
    def with_unmarked_states(self) -> list[Job]:
        return [
            job for _, job in self.jobs if not self.marks_states and any(each.saved for each in job.queue)
        ]

    @cached_property
    def needed_objects(self) -> dict[int, set[bytes]]:
        """By job."""
        needed = {
            job.id: {each.reference for each in job.objects.values() if each.is_whole} for _, job in self.jobs
        }
        for shard, record in self.pins.values():
            if as_restored(self.machines[shard], record):
                needed[records.job_of(record.key) or 0].add(held_decoder.decode(record.body).reference)
        return needed

    @property
    def holes(self) -> list[str]:
        """Of seals that cannot have expired or that a follower needs, and of stored objects."""
        holes = []
        for shard, job in self.jobs:
            first = max(
                self._first_kept(self.machines[shard], job), job.last_of_unknown_keep + 1, job.trimmed + 1
            )
            if missing := self._count_missing(job, range(first, job.sealed + 1)):
                holes.append(f"job {job.name!r} lacks {missing:,} of its {counted(job.sealed, 'seal')}")
            jobs, fed = self.machines[shard].jobs, job.following.cursor if job.following else 0
            source, unfed = next(links.upstream(jobs, job), None), links.unfed(jobs, job)
            if source and (missing := self._count_missing(source, range(fed + 1, fed + unfed + 1))):
                holes.append(
                    f"job {job.name!r} needs {counted(missing, 'seal')} that job {source.name!r} "
                    "lost to a trim or to its `keep` while the backup ran, so take it again"
                )
            if missing := len(self.needed_objects[job.id] - self.objects):
                holes.append(
                    f"job {job.name!r} lacks {counted(missing, 'stored object')}, missing or damaged"
                )
        return holes

    def _count_missing(self, job: Job, rounds: range) -> int:
        """A restore leaves out those that were trimmed."""
        found, first = np.unique(self.seals.get(job.id, ())), max(rounds.start, job.trimmed + 1)
        return len(rounds) - int(((found >= first) & (found < rounds.stop)).sum())

    def _first_kept(self, machine: Machine, job: Job) -> int:
        """Rounds seal in order, so all that follow one which settled lately enough must be kept too."""
        keep_s = min(job.spec.keep or math.inf, job.first_spec.keep or math.inf)
        if job.has_had_keep:
            return job.sealed + 1
        if keep_s > machine.clock + LAST_READS_S:
            return 1
        since = machine.clock + machine.stood_still + LAST_READS_S - keep_s
        return min((n for n, at in self.samples.get(job.id, ()) if at > since), default=job.sealed + 1)


def parts_of(source: Source) -> Iterator[file.Part]:
    return file.read(source) if isinstance(source, Path) else source.parts()


def pieces_of(source: Source, contents: Contents) -> Iterator[file.ObjectPiece]:
    """Of the objects that those contents need."""
    shards = {each: shard for shard, job in contents.jobs for each in contents.needed_objects[job.id]}
    if not isinstance(source, Path):
        return source.pieces(shards)
    return (
        part for part in file.read(source) if isinstance(part, file.ObjectPiece) and part.reference in shards
    )


def survey(source: Source) -> Contents:
    inputs: dict[int, bytes] = {}
    blocks: Blocks = defaultdict(list)
    copied: Counter[int] = Counter()  # by shard: its history is there this far
    wanted: dict[int, int] = {}  # and its jobs need it this far. A shard is here until its ids come.
    checker = _ObjectChecker()
    for part in parts_of(source):
        if isinstance(part, file.Head):
            contents = Contents(part, {shard: Machine() for shard in range(1, part.shards + 1)})
        elif isinstance(part, InputPage):
            inputs |= part.inputs
        elif isinstance(part, JobPage):
            _take_jobs(contents, part, inputs, blocks)
            wanted[part.shard], contents.marks_states = part.seq, part.format > 6
            contents.epochs.add(part.epoch)
        elif isinstance(part, HistoryPage):
            _note_seals(contents, part)
            contents.pins |= {
                each.key: (part.shard, each) for each in part.records if records.is_object(each.key)
            }
            for record in (each for each in part.records if each.body and records.is_block(each.key)):
                blocks[records.job_of(record.key)].append(rounds_in(record.body))
            if part.after == copied[part.shard]:
                copied[part.shard] = part.last
        elif isinstance(part, file.ObjectPiece):
            checker.take(part)
        elif isinstance(part, file.Tokens):
            contents.tokens = part
        elif isinstance(part, file.Loss):
            contents.losses[part.job] = part.after(contents.losses.get(part.job))
        elif isinstance(part, JobIds) and copied[part.shard] >= wanted.get(part.shard, 0):
            jobs = contents.machines[part.shard].jobs
            for deleted in jobs.keys() - set(part.ids):
                del jobs[deleted]
            wanted.pop(part.shard, None)
    if wanted and contents.head.ends_with_ids:
        raise Invalid(f"{source} lacks part of the history of shard {min(wanted)}")
    newest = {(job.spec.team, job.name): job for _, job in sorted(contents.jobs, key=lambda pair: pair[1].id)}
    for shard, job in sorted(contents.jobs, key=lambda pair: pair[1].id):
        jobs = contents.machines[shard].jobs
        is_replaced = (
            newest[job.spec.team, job.name] is not job
        )  # deleted and made again while the backup ran
        if is_replaced or (job.following and job.following.source not in jobs):  # a follower is deleted first
            del jobs[job.id]
    for machine in contents.machines.values():
        links.relink(machine.jobs, machine.clock)
    for piece in () if isinstance(source, Path) else pieces_of(source, contents):
        checker.take(piece)
    contents.objects = checker.whole
    return contents


class _ObjectChecker:
    def __init__(self) -> None:
        self.whole: set[bytes] = set()
        self._reference, self._running = b"", hashlib.sha256()

    def take(self, piece: file.ObjectPiece) -> None:
        if piece.reference != self._reference:
            self._reference, self._running = piece.reference, hashlib.sha256()
        self._running.update(piece.data)
        if self._running.digest() == Reference.unpack(piece.reference).sha256:
            self.whole.add(piece.reference)


def _take_jobs(contents: Contents, page: JobPage, inputs: dict[int, bytes], blocks: Blocks) -> None:
    check_shard_format(page.format)
    machine = contents.machines[page.shard]
    machine.clock, machine.names.keep, machine.stood_still = page.clock, page.keep_names, page.stood_still
    for job in (decode_stored(data, Job) for data in page.jobs):
        machine.jobs[job.id] = job
        if page.inputs_apart:
            put_back(job, inputs, blocks[job.id])


def _note_seals(contents: Contents, page: HistoryPage) -> None:
    firsts: dict[int, bytes] = {}
    for record in page.records:
        if records.is_seal(record.key):
            firsts.setdefault(job_id := records.job_of(record.key) or 0, record.body)
            contents.seals.setdefault(job_id, array("I")).append(records.round_of(record) or 0)
    for job_id, body in firsts.items():
        seal = records.seal_decoder.decode(body)
        contents.samples.setdefault(job_id, []).append((seal.round, seal.started + seal.elapsed))
