"""Which versions have been failing a job, so that a broken one does not attract its periodic rounds.

A version that fails at once always has the most free slots. So a round that it lets down counts against it as
soon as that shows, without waiting for the seal, which comes only after the job's earlier rounds.
"""

from collections.abc import Container, Mapping
from dataclasses import dataclass, field

from tallyhouse.model.job import UNDECIDED, Need
from tallyhouse.rounds.leading.seating.labels import Labels
from tallyhouse.rounds.replicated.state import Job, Round
from tallyhouse.wire.mesh import job_of

FIRST_REST_S = (
    10.0  # for which a version is passed over after one bad round. It doubles with each further one,
)
MOST_COUNTED = 7  # up to about ten minutes


@dataclass(slots=True)
class _Run:
    """A version's bad rounds since its last good one."""

    rounds: set[int] = field(default_factory=set)
    rests_until: float = 0.0


class Setbacks:
    def __init__(self, jobs: Mapping[int, Job], bad_inputs: Container[Round]) -> None:
        self._jobs, self._bad_inputs = jobs, bad_inputs
        self._runs: dict[int, dict[str | None, _Run]] = {}  # by job and version
        for job in jobs.values():
            for each in job.failing:  # as one bad round, since the log does not say which were bad inputs
                run = _Run({0}, each.at + FIRST_REST_S)
                self._runs.setdefault(job.id, {})[each.version] = run

    def note(self, round_: Round, labels: Labels, clock: float) -> None:
        """Call it at each look at an open round."""
        spec, job_id = round_.spec, job_of(round_.key)
        if spec.version is not None or round_.version == UNDECIDED:
            return
        if labels.fresh.bit_count() >= spec.floor_count:
            self._runs.get(job_id, {}).pop(round_.version, None)
            return
        spoilt = labels.failed | (labels.running | labels.silent if clock >= round_.due else 0)
        if spec.fanout - spoilt.bit_count() < spec.floor_count and round_ not in self._bad_inputs:
            self._count(job_id, round_, clock)

    def least_failing(self, job_id: int, needs: list[Need], clock: float) -> list[Need]:
        """Those that are not resting, or else those with the fewest bad rounds."""
        runs = self._runs.get(job_id, {})
        resting = {version: len(run.rounds) for version, run in runs.items() if clock < run.rests_until}
        fewest = min((resting.get(need.version, 0) for need in needs), default=0)
        return [need for need in needs if resting.get(need.version, 0) == fewest]

    def _count(self, job_id: int, round_: Round, clock: float) -> None:
        if job_id not in self._runs:
            self._runs = {other: runs for other, runs in self._runs.items() if other in self._jobs}
        run = self._runs.setdefault(job_id, {}).setdefault(round_.version, _Run())
        if len(run.rounds) < MOST_COUNTED:
            run.rounds.add(round_.number)
        run.rests_until = clock + FIRST_REST_S * 2 ** (len(run.rounds) - 1)
