"""Makes the rounds that a job opens together on keyed inputs."""

from itertools import count, repeat

from tallyhouse import limits
from tallyhouse.model.question import questions_of
from tallyhouse.rounds.replicated.entry import Open
from tallyhouse.rounds.replicated.state import UNDECIDED, Job, Queued, Round
from tallyhouse.wire.mesh import round_key

LEAST_ROUNDS = 4


def are_plain(job: Job, inputs: list[Queued]) -> bool:
    spec = job.spec
    if len(inputs) < LEAST_ROUNDS or spec.wave or spec.keep_inputs or spec.keep_values:
        return False
    kinds = {(asked.key is None or asked.is_withdrawn, asked.version) for asked in inputs}
    return (
        kinds == {(False, inputs[0].version)}
        and not job.unreported_skips
        and job.early.find(1, job.opened - job.sealed, job.opened - job.sealed + len(inputs)) < 0
        and max([len(asked.input) for asked in inputs]) * spec.fanout <= limits.FANNED_INPUT_BYTES
    )


def plain_rounds(job: Job, inputs: list[Queued], opening: Open, stood_still: float) -> list[Round]:
    """The job's next."""
    bound = inputs[0].bound_version
    judges = job.spec.version or (opening.version if bound == UNDECIDED else bound)
    questions = questions_of([(asked.input_hash, asked.key, judges) for asked in inputs])
    keys = count(round_key(job.id, job.opened + 1))
    shared = (
        opening.started,
        opening.eligible,
        0,
        False,
        (),
        b"",
        judges,
        stood_still,
        0,
        0,
        0.0,
        False,
        False,
    )
    return list(map(Round, keys, repeat(job.spec), inputs, questions, *map(repeat, shared)))
