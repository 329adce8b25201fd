"""How rounds were opened before format 5."""

from collections.abc import Iterable

from tallyhouse import limits
from tallyhouse.model.job import UNDECIDED, JobSpec
from tallyhouse.model.question import question_in_format_1, question_of
from tallyhouse.rounds.replicated.entry import Open
from tallyhouse.rounds.replicated.state import Job, Queued, Round
from tallyhouse.wire.mesh import job_of

FORMAT_4_ROUNDS, FORMAT_4_SEATS = 16_384, 1 << 20  # that a job could have open


def terms_before_4(
    version: int, spec: JobSpec, asked: Queued, opening: Open
) -> tuple[str | None, bytes, JobSpec]:
    """A round's version, question and definition."""
    judges = spec.version or (opening.version if asked.version == UNDECIDED else asked.version)
    if version == 1:
        return judges, question_in_format_1(asked.input, asked.key, spec.version), spec
    return judges, question_of(asked.input_hash, asked.key, judges), spec


def has_room(version: int, job: Job) -> bool:
    may_have_many = version > 1 and job.spec.every is None
    many = min(FORMAT_4_ROUNDS, FORMAT_4_SEATS // job.spec.fanout) if may_have_many else 0
    return job.open_count < max(limits.OPEN_ROUNDS + 1, many)


def extend_dues(dues: dict[int, float], open_rounds: Iterable[Round]) -> None:
    """To the latest of each job's open rounds, since a job did not keep that."""
    for round_ in open_rounds:
        if (job_id := job_of(round_.key)) in dues:
            dues[job_id] = max(dues[job_id], round_.due)
