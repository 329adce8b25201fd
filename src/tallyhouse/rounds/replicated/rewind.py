"""A job as a backup holds it: as if no round after its last seal had opened, and with its inputs apart."""

from msgspec.structs import replace

from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job, Queued
from tallyhouse.wire.mesh import round_key


def unsealed(machine: Machine, job: Job) -> list[Queued]:
    """What each round after its last seal asks, in order."""
    if job.state == "deleted":
        return []
    return [
        machine.open[round_key(job.id, n)].asked for n in range(job.sealed + 1, job.opened + 1)
    ] + job.queue


def rewound(machine: Machine, job: Job) -> Job:
    """Its open rounds go back to the head of its queue, so that each key keeps its round's number."""
    queue = [replace(asked, input=b"") for asked in unsealed(machine, job)]
    labels = {asked.label: job.labels[asked.label] for asked in queue if asked.label}
    job = replace(job, queue=queue, labels=labels, serials={}, opened=job.sealed, retired=job.sealed)
    return replace(job, state="running", closing=True) if job.ended and queue else job


def put_back(job: Job, inputs: dict[int, bytes]) -> None:
    """Give a rewound job its inputs, by round key. Rounds that came after those were read are left out."""
    count = 0
    for key, asked in enumerate(job.queue, round_key(job.id, job.sealed + 1)):
        if key not in inputs:
            break
        asked.input = inputs[key]
        count += 1
    for asked in job.queue[count:]:
        job.labels.pop(asked.label, None)
    if count < len(job.queue) and job.spec.every is None:
        job.closing = False  # the close came later still
    del job.queue[count:]
    if job.closing and not job.queue:
        job.state = "closed"
