"""Counts the bytes that a shard's jobs hold besides their inputs: values, saved states and definitions.

It follows from the state, and is in no snapshot. Only a leader acts on it (leading/starting/memory.py), so a
shard that is over its budget still applies every entry.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated.state import Job, Round
from tallyhouse.wire.mesh import job_of

STATE_RECORD_BYTES = 256  # that a saved state counts as, besides itself
DEFINITION_COPIES = 6  # of its encoding, which is about what one takes in memory


def definition_bytes(spec: JobSpec) -> int:
    return DEFINITION_COPIES * spec.size_bytes


@dataclass(slots=True)
class HeldBytes:
    by_job: dict[int, int] = field(default_factory=dict)  # of open rounds
    by_team: Counter[str] = field(default_factory=Counter)  # likewise
    of_rounds: int = 0
    of_definitions: int = 0
    _states: dict[int, int] = field(default_factory=dict)  # by round

    @property
    def total(self) -> int:
        return self.of_rounds + self.of_definitions

    def add(self, job: Job, size: int) -> None:
        """A negative size lets go."""
        self.of_rounds += size
        self.by_team[job.spec.team] += size
        if held := self.by_job.pop(job.id, 0) + size:
            self.by_job[job.id] = held

    def note_states(self, job: Job, round_: Round) -> None:
        """Of an open round, as they now stand."""
        size = sum([len(each.state) + STATE_RECORD_BYTES for each in (round_.asked.saved or {}).values()])
        self.add(job, size - self._states.get(round_.key, 0))
        self._states[round_.key] = size

    def drop_states(self, jobs: dict[int, Job], rounds: Iterable[Round]) -> None:
        for round_ in rounds if self._states else ():
            if (size := self._states.pop(round_.key, None)) is not None:
                self.add(jobs[job_of(round_.key)], -size)

    def redefine(self, old: JobSpec | None, new: JobSpec | None) -> None:
        self.of_definitions += (definition_bytes(new) if new else 0) - (definition_bytes(old) if old else 0)
