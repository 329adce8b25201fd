"""A job as a backup holds it."""

from msgspec.structs import replace

from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.mesh import round_key


def rewound(machine: Machine, job: Job) -> Job:
    """Its open rounds go back to the head of its queue, so that each key keeps its round's number."""
    unsealed = [machine.open[round_key(job.id, n)].asked for n in range(job.sealed + 1, job.opened + 1)]
    queue = [] if job.ended else unsealed + job.queue
    labels = {asked.label: job.labels[asked.label] for asked in queue if asked.label}
    return replace(job, queue=queue, labels=labels, serials={}, opened=job.sealed, retired=job.sealed)
