"""Reads a whole backup file, to check it and to find the jobs that it holds."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from msgspec.msgpack import decode

from tallyhouse.backup import file
from tallyhouse.errors import Invalid
from tallyhouse.rounds.replicated import records, snapshot
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.rewind import put_back
from tallyhouse.rounds.replicated.spooling.blocks import rounds_in
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.text import counted
from tallyhouse.wire.backup import HistoryPage, InputPage, JobIds, JobPage

LAST_READS_S = 3600.0  # after a backup has read its jobs, within which it has read their last seals

Blocks = dict[int | None, list[range]]  # by job: the rounds in each block of its spool


@dataclass
class Contents:
    """All of a backup but its history."""

    head: file.Head
    machines: dict[int, Machine] = field(default_factory=dict)  # by shard
    seals: dict[int, bytearray] = field(default_factory=dict)  # by job and round: 1 if it is in the history
    samples: dict[int, list[tuple[int, float]]] = field(default_factory=dict)  # rounds, and when they settled
    marks_states: bool = True  # with the workers that saved them

    @property
    def jobs(self) -> list[tuple[int, Job]]:
        return [(shard, job) for shard, machine in self.machines.items() for job in machine.jobs.values()]

    @property
    def with_unmarked_states(self) -> list[Job]:
        return [
            job for _, job in self.jobs if not self.marks_states and any(each.saved for each in job.queue)
        ]

    @property
    def holes(self) -> list[str]:
        """Of seals that cannot have expired."""
        holes = []
        for shard, job in self.jobs:
            first = max(self._first_kept(self.machines[shard], job), job.last_of_unknown_keep + 1)
            kept = range(first, job.sealed + 1)
            if missing := len(kept) - self.seals.get(job.id, b"").count(1, kept.start, kept.stop):
                holes.append(f"job {job.name!r} lacks {missing:,} of its {counted(job.sealed, 'seal')}")
        return holes

    def _first_kept(self, machine: Machine, job: Job) -> int:
        """Rounds seal in order, so all that follow one which settled lately enough must be kept too."""
        keep_s = min(job.spec.keep or math.inf, job.first_spec.keep or math.inf)
        if job.has_had_keep:
            return job.sealed + 1
        if keep_s > machine.clock + LAST_READS_S:
            return 1
        since = machine.clock + machine.stood_still + LAST_READS_S - keep_s
        return min((n for n, at in self.samples.get(job.id, ()) if at > since), default=job.sealed + 1)


def survey(path: Path) -> Contents:
    inputs: dict[int, bytes] = {}
    blocks: Blocks = defaultdict(list)
    copied: Counter[int] = Counter()  # by shard: its history is there this far
    wanted: dict[int, int] = {}  # and its jobs need it this far. A shard is here until its ids come.
    for part in file.read(path):
        if isinstance(part, file.Head):
            contents = Contents(part, {shard: Machine() for shard in range(1, part.shards + 1)})
        elif isinstance(part, InputPage):
            inputs |= part.inputs
        elif isinstance(part, JobPage):
            _take_jobs(contents.machines[part.shard], part, inputs, blocks)
            wanted[part.shard], contents.marks_states = part.seq, part.format > 6
        elif isinstance(part, HistoryPage):
            _note_seals(contents, part)
            for record in (each for each in part.records if each.body and records.is_block(each.key)):
                blocks[records.job_of(record.key)].append(rounds_in(record.body))
            if part.after == copied[part.shard]:
                copied[part.shard] = part.last
        elif isinstance(part, JobIds) and copied[part.shard] >= wanted.get(part.shard, 0):
            jobs = contents.machines[part.shard].jobs
            for deleted in jobs.keys() - set(part.ids):
                del jobs[deleted]
            wanted.pop(part.shard, None)
    if wanted and contents.head.ends_with_ids:
        raise Invalid(f"{path} lacks part of the history of shard {min(wanted)}")
    newest = {(job.spec.team, job.name): job for _, job in sorted(contents.jobs, key=lambda pair: pair[1].id)}
    for shard, job in contents.jobs:
        if newest[job.spec.team, job.name] is not job:  # deleted and made again while the backup ran
            del contents.machines[shard].jobs[job.id]
    return contents


def _take_jobs(machine: Machine, page: JobPage, inputs: dict[int, bytes], blocks: Blocks) -> None:
    snapshot.check_format(page.format)
    machine.clock, machine.names.keep, machine.stood_still = page.clock, page.keep_names, page.stood_still
    for job in (decode(data, type=Job) for data in page.jobs):
        machine.jobs[job.id] = job
        if page.inputs_apart:
            put_back(job, inputs, blocks[job.id])


def _note_seals(contents: Contents, page: HistoryPage) -> None:
    firsts: dict[int, bytes] = {}
    for record in page.records:
        if records.is_seal(record.key):
            firsts.setdefault(job_id := records.job_of(record.key) or 0, record.body)
            rounds = contents.seals.setdefault(job_id, bytearray())
            number = records.round_of(record) or 0
            rounds.extend(bytes(max(0, number + 1 - len(rounds))))
            rounds[number] = 1
    for job_id, body in firsts.items():
        seal = records.seal_decoder.decode(body)
        contents.samples.setdefault(job_id, []).append((seal.round, seal.started + seal.elapsed))
