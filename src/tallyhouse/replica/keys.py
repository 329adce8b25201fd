"""Finds what a key has been asked. `questions` then decides whether a submit needs a new round.

A key has a round for each question that it was asked, and one more for each retry. Its record in history
describes the latest and lists the earlier ones, whose seals say the rest. The state machine knows only the
rounds that are in memory, which is why the leader looks before it logs.
"""

from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.model.job import UNDECIDED
from tallyhouse.model.question import question_in_format_1, short_hash
from tallyhouse.model.seal import SealRecord
from tallyhouse.replica.archive import Archive
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.jobs import input_hash_of
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.records import Asked
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.calls import Submit
from tallyhouse.wire.mesh import round_key


async def latest(machine: Machine, archive: Archive, job: Job, labels: list[bytes]) -> dict[bytes, Asked]:
    """The latest round of each label that has one. It misses no round that had sealed when it was called."""
    numbers = {label: job.labels[label][0] for label in labels if label in job.labels}
    found = {label: _unsealed(machine, job, n) for label, n in numbers.items() if n > job.sealed}
    wanted = [label for label in labels if label not in found and job.may_have_sealed(label)]
    bodies = await archive.get([records.label_key(job.id, label) for label in wanted]) if wanted else []
    stored = {label: body for label, body in zip(wanted, bodies, strict=True) if body is not None}
    return found | {label: records.label_decoder.decode(body) for label, body in stored.items()}


async def all_rounds(
    machine: Machine, archive: Archive, job: Job, last: Asked, call: Submit | None = None
) -> list[Asked]:
    """A key's rounds that have not expired, the latest first. A call helps to read a seal of format 1."""
    is_described = last.needs is not None
    listed = last.earlier if is_described else [(last.round, last.input_hash)]
    rounds = [last] if is_described else []
    rounds += [_unsealed(machine, job, number) for number, _ in listed if number > job.sealed]
    sealed = [(number, input_hash) for number, input_hash in listed if number <= job.sealed]
    bodies = await archive.get([records.seal_key(job.id, number) for number, _ in sealed])
    for (_, input_hash), body in zip(sealed, bodies, strict=True):
        if body is not None:
            rounds += _sealed(job, records.seal_decoder.decode(body), input_hash, call)
    return rounds


def _unsealed(machine: Machine, job: Job, number: int) -> Asked:
    """A queued input will run under the version and needs that the job has when its round opens."""
    if number <= job.opened:
        round_ = machine.open[round_key(job.id, number)]
        queued, version, spec = round_.asked, round_.version, round_.spec
    else:
        queued = job.queue[number - job.opened - 1]
        version, spec = job.spec.version or queued.version, job.spec
    input_hash = queued.input_hash or short_hash(queued.input)  # one of format 1 has none
    return Asked(
        number, input_hash, queued.request, version, "unsealed", spec.need.tags, earlier=queued.earlier
    )


def _sealed(job: Job, seal: SealRecord, input_hash: bytes, call: Submit | None) -> list[Asked]:
    """It is empty if the seal's version cannot be told."""
    asked = records.asked_by(seal, input_hash, job.spec)
    if asked.needs is None:
        asked.needs = job.spec.need.tags if job.needs_in_format_2 is None else job.needs_in_format_2
    if not seal.is_of_format_1:
        return [asked]
    return [replace(asked, version=setting or UNDECIDED) for setting in _setting_of(job, seal, asked, call)]


def _setting_of(job: Job, seal: SealRecord, asked: Asked, call: Submit | None) -> set[str | None]:
    """A seal of format 1 has the job's `version` only in a hash, together with the input."""
    if call is None or input_hash_of(call) != asked.input_hash:
        return {job.first_spec.version}
    data = values.canonical(call.input)
    settings = {job.first_spec.version, job.spec.version}
    return {each for each in settings if question_in_format_1(data, seal.key, each) == seal.question}
