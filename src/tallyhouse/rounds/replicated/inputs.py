"""Counts the inputs that a shard holds in memory, and decides whose do not fit.

An input is held from its submit until its round seals, and is in every snapshot and backup meanwhile. So
there is a bound for each job, which fits in one page of a backup, and one for the shard's snapshot.

Jobs with backlogs share the first half of the shard's bound. Past that, a job may hold only a small part of
what is still free. So backlogs go to disk (see spooling/) while there is still room for a job that holds
little. Hundreds of backlogs can use that up too, so each team also has some room that others cannot take.
Paused jobs hold theirs for ever, so past the bound there is a reserve for accepted inputs that can start.

A job that is short of room **shelves** its open rounds' inputs: they move to history, and no longer count.
A restore brings them back to the queue, so it **excuses** whatever it finds past the bounds.
"""

from collections import Counter
from collections.abc import Iterable

from tallyhouse import limits
from tallyhouse.model.notes import Meta, meta_bytes
from tallyhouse.model.teams import has_little
from tallyhouse.rounds.replicated.state import Job, Queued

RECORD_BYTES = 128  # besides the input and its label, of what a backup holds for each
FORMAT_4_RECORD_BYTES = 512
LABEL_COPIES = 3  # `meta` counts as many times, since a backup reads a job's all at once
SMALL_SHARE = 64  # the part of the free bytes that one job may hold on a crowded shard
TEAM_BYTES = 4 * limits.MIB  # that a team may hold even there, from format 7
SHELVE_BYTES = 256  # a smaller input takes about as much room as the record of it
SHELVE_SHARE = 0.25  # of its room, past which a job shelves
SHELF_S = 60.0  # for which history keeps an input, past the time by which its round should have sealed


def excuse_excess(jobs: Iterable[Job]) -> None:
    """Leaves a shard no fuller than submits could have made it. A job's oldest inputs go first."""
    held = HeldInputs()
    for job in jobs:
        held.add(job.id, held.cost_of(job.input))
        for asked in reversed(job.queue):
            asked.is_excused = bool(held.refusal(job, held.cost_of(asked.input, asked.label, asked.meta)))
            held.add(job.id, held.cost_of_asked(asked))


class HeldInputs:
    """Standing inputs, queued ones and those of open rounds, as `cost_of` counts them."""

    def __init__(self, record_bytes: int = RECORD_BYTES) -> None:
        self.total, self.record_bytes = 0, record_bytes
        self.spares_teams = False  # see TEAM_BYTES
        self.teams: dict[int, str] = {}  # by job. The owner enters each before it holds anything.
        self._by_job: dict[int, int] = {}
        self._by_team: Counter[str] = Counter()

    def cost_of(self, data: bytes | None, label: bytes = b"", meta: Meta | None = None) -> int:
        beside = len(label) + meta_bytes(meta) if meta else len(label)
        return 0 if data is None else len(data) + LABEL_COPIES * beside + self.record_bytes

    def cost_of_asked(self, asked: Queued) -> int:
        size = 0 if asked.is_excused else len(asked.input)
        beside = len(asked.label) + meta_bytes(asked.meta) if asked.meta else len(asked.label)
        return size + LABEL_COPIES * beside + self.record_bytes

    def add(self, job_id: int, cost: int) -> None:
        """A negative cost lets go."""
        self.total += cost
        self._by_team[self.teams.get(job_id, "")] += cost
        if held := self._by_job.get(job_id, 0) + cost:
            self._by_job[job_id] = held
        else:
            self._by_job.pop(job_id, None)

    def refusal(self, job: Job, cost: int) -> str:
        """Why the job may not hold this much more, or an empty string."""
        held, limit = self._by_job.get(job.id, 0), self._limit(self.total + cost)
        if cost <= 0 or held + cost <= limit:
            return ""
        of_team = self._by_team[job.spec.team] + cost
        is_spared = self.spares_teams and of_team <= TEAM_BYTES and held + cost <= limits.JOB_INPUT_BYTES
        if is_spared and has_little(of_team, self.total + cost, limits.SHARD_INPUT_BYTES):
            return ""
        crowded = "" if limit == limits.JOB_INPUT_BYTES else f" while its shard holds {self.total:,}"
        return (
            f"job {job.name!r} holds {held:,} bytes of inputs, and may hold {limit:,}{crowded}; "
            "wait for some of its rounds to seal"
        )

    def has_reserve_for(self, job: Job, cost: int) -> bool:
        """Only an input that can start at once may take it, so it comes back however the rest is held."""
        held = self._by_job.get(job.id, 0) + cost
        return held <= limits.JOB_INPUT_BYTES and has_little(
            held, self.total + cost, limits.SHARD_INPUT_BYTES
        )

    def is_short(self, job_id: int) -> bool:
        return self._by_job.get(job_id, 0) > SHELVE_SHARE * self._limit(self.total)

    @staticmethod
    def _limit(total: int) -> int:
        if total <= limits.SHARD_INPUT_BYTES // 2:
            return limits.JOB_INPUT_BYTES
        return max(0, limits.SHARD_INPUT_BYTES - total) // SMALL_SHARE
