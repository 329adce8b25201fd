"""Which runs own an input, and so may cancel it, and which open rounds a cancel stops."""

from typing import TYPE_CHECKING

from msgspec.structs import replace

from tallyhouse.model.job import UNDECIDED
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.replicated.state import Job, Queued, Round
from tallyhouse.wire.calls import ChangeJob, Submit
from tallyhouse.wire.mesh import round_key

if TYPE_CHECKING:
    from tallyhouse.rounds.replicated.jobs import Jobs

PASS_TIMES = 16  # as long that it takes to find a job's next open round as to pass over any
MOST_OWNERS = 8  # of one input. With more, no run withdraws it.


def owners_with(asked: Queued, call: Submit) -> tuple[bytes, ...]:
    """Once this submit has been given its round too."""
    owners = asked.owners
    if owners and call.owner not in owners:
        return (*owners, call.owner) if call.owner and len(owners) < MOST_OWNERS else ()
    return owners


def shared_with(job: Job, queued: Queued, call: Submit) -> Queued:
    """A queued input, likewise."""
    owners = owners_with(queued, call)
    binds = job.spec.version is None and queued.bound_version == UNDECIDED and call.version != UNDECIDED
    return replace(queued, owners=owners, version=call.version if binds else queued.version)


def disowned(asked: Queued, owner: bytes) -> Queued:
    return replace(asked, owners=tuple(each for each in asked.owners if each != owner))


def open_rounds_of(jobs: "Jobs", job: Job, until: int | None = None) -> list[Round]:
    """If they are many of the shard's, one pass over all is the quicker."""
    if job.open_count * PASS_TIMES < len(jobs.open):
        return list(jobs.open_rounds(job, until))
    low = round_key(job.id, 0)
    high = low + min(job.opened, job.opened if until is None else until)
    return [round_ for key, round_ in dict.items(jobs.open) if low < key <= high]


def stop_chosen(jobs: "Jobs", job: Job, call: ChangeJob) -> None:
    keys = None if isinstance(call.cancel, bool) else set(call.cancel)
    chosen = open_rounds_of(jobs, job, call.until)
    chosen = chosen if keys is None else [each for each in chosen if each.asked.key in keys]
    if call.owner:
        shared = [each for each in chosen if each.asked.owners != (call.owner,)]
        chosen = [each for each in chosen if each.asked.owners == (call.owner,)]
        jobs.originals.keep([each.key for each in shared])
        for round_ in shared:
            round_.asked = disowned(round_.asked, call.owner)
    stop(jobs, chosen, Code.LATE_REFUSED)


def stop(jobs: "Jobs", rounds: list[Round], refusal: Code) -> None:
    """The leader then seals each with what it holds."""
    keys, code = [round_.key for round_ in rounds], refusal.value
    jobs.originals.keep(keys)
    jobs.stopped += keys
    for round_ in rounds:
        round_.stopped_with = code
