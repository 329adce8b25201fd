"""Finds a key's latest round, and decides whether a submit gets that round or a new one.

A key names one input for as long as it is remembered. It can have several rounds: one for each time that the
job's version changed, and one for each retry of a short round. The state machine knows only which rounds
are in memory. How a sealed round ended is in history, which is why the leader looks before it logs.
"""

from tallyhouse import values
from tallyhouse.model.question import question_in_format_1
from tallyhouse.replica.archive import Archive
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.records import Asked
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.calls import Submit
from tallyhouse.wire.mesh import round_key


async def latest(machine: Machine, archive: Archive, job: Job, labels: list[bytes]) -> dict[bytes, Asked]:
    """The latest round of each label that has one. It misses no round that had sealed when it was called."""
    found = {label: asked for label in labels if (asked := _unsealed(machine, job, label))}
    wanted = [label for label in labels if label not in found and job.may_have_sealed(label)]
    bodies = await archive.get([records.label_key(job.id, label) for label in wanted]) if wanted else []
    stored = {label: body for label, body in zip(wanted, bodies, strict=True) if body is not None}
    return found | {label: records.label_decoder.decode(body) for label, body in stored.items()}


async def asks_again(archive: Archive, job: Job, call: Submit, asked: Asked) -> bool:
    """Whether a call with the same key and input needs a new round."""
    if call.key is None or call.request == asked.request:
        return False
    if call.instead_of == asked.round:
        return True
    same_version, status = asked.version == job.spec.version, asked.status
    if status is None:  # a record of format 1, whose seal has the rest
        [body] = await archive.get([records.seal_key(job.id, asked.round)])
        if body is None:
            return False
        seal = records.seal_decoder.decode(body)
        question = question_in_format_1(values.canonical(call.input), call.key, job.spec.version)
        same_version, status = seal.question == question, seal.status
    return not same_version or (call.retry and status == "short")


def _unsealed(machine: Machine, job: Job, label: bytes) -> Asked | None:
    """A queued input will run under the version that the job has when its round opens."""
    number, input_hash = job.labels.get(label, (0, b""))
    if number <= job.sealed:
        return None
    spec = machine.open[round_key(job.id, number)].spec if number <= job.opened else job.spec
    return Asked(number, input_hash, version=spec.version, status="unsealed")
