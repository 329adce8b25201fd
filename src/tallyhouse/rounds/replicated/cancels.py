"""Which runs own an input, and so may cancel it, and which open rounds a cancel stops.

A job can have more open rounds than one entry has time for. A cancel or a delete then goes on through them in
the next entries, and its caller is answered once it has finished.
"""

import math
from itertools import islice

from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse.model._packing import pack
from tallyhouse.model.job import UNDECIDED
from tallyhouse.model.outcome import Code
from tallyhouse.model.seal import Detail, KeptValues, Trail, encoded
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.entry import SealWithdrawn
from tallyhouse.rounds.replicated.job_table import JobTable, Stop
from tallyhouse.rounds.replicated.keeping import stretches
from tallyhouse.rounds.replicated.state import Job, Queued, Round
from tallyhouse.wire import bitmaps
from tallyhouse.wire.calls import ChangeJob, Submit
from tallyhouse.wire.history import DROP
from tallyhouse.wire.mesh import round_key

ENTRY_STOPS = 4096  # open rounds that one cancel goes through in an entry
MOST_OWNERS = 8  # of one input. With more, no run withdraws it.
MOST_TIMEOUTS = 1024  # of one job. Those of the earliest runs give way, as they are the likeliest to be done.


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
    is_named = call.version != UNDECIDED and not call.is_chosen
    is_single = queued.is_single and not call.is_backlog
    is_chosen = queued.is_chosen or (queued.is_single and not is_single and queued.version == UNDECIDED)
    version = call.version if binds else queued.version
    return replace(
        queued, owners=owners, version=version, is_single=is_single, is_chosen=is_chosen and not is_named
    )


def disowned(asked: Queued, owner: bytes) -> Queued:
    if owner not in asked.owners:
        return asked
    return replace(asked, owners=tuple(each for each in asked.owners if each != owner))


def goes_on(jobs: JobTable, job: Job, number: int) -> bool:
    """Whether that round is queued or open, and no cancel has reached it."""
    if job.has_settled(number) or number > job.submitted:
        return False
    if number > job.opened:
        return not job.queued(number).is_withdrawn
    round_ = jobs.open[round_key(job.id, number)]
    return not (round_.stopped_with or round_.asked.is_withdrawn)


def stop_chosen(jobs: JobTable, job: Job, call: ChangeJob, clock: float) -> None:
    """Now, or else at the run's timeout, when the leader calls again: see replica/withdrawn.py."""
    if call.stop_in is not None and call.owner and all(call.owner != owner for _, owner in job.timeouts):
        job.timeouts = tuple(sorted([*job.timeouts[1 - MOST_TIMEOUTS :], (clock + call.stop_in, call.owner)]))
    if call.cancel and (call.running or jobs.format > 7):  # a run that withdraws lets its open rounds finish
        job.timeouts = tuple(each for each in job.timeouts if each[1] != call.owner)
    if not (call.cancel and call.running):
        return
    keys = None if isinstance(call.cancel, bool) else call.cancel
    until = job.opened if call.until is None else min(call.until, job.opened)
    stop = Stop(job.id, until, Code.LATE_REFUSED.value, keys, call.owner)
    if keys and job.open_count > ENTRY_STOPS and (rounds := _only_rounds(jobs, job, keys)) is not None:
        _stop(jobs, stop, [each for each in rounds if each.number <= until])
    else:
        go_on(jobs, stop)


def stop_all(jobs: JobTable, job: Job) -> None:
    go_on(jobs, Stop(job.id, job.opened, Code.JOB_CLOSED.value))


def go_on(jobs: JobTable, stop: Stop) -> None:
    """With its next rounds. If there may be more, it waits for its turn in `jobs.stops`."""
    job, most = jobs.get(stop.job), ENTRY_STOPS if jobs.format > 5 else None
    rounds = list(islice(jobs.open_rounds(job, stop.until, stop.after), most)) if job else []
    if len(rounds) == most:
        jobs.stops.append(replace(stop, after=rounds[-1].number))
    keys = None if stop.keys is None else set(stop.keys)
    _stop(jobs, stop, [each for each in rounds if keys is None or each.asked.key in keys])


def seal_withdrawn(jobs: JobTable, command: SealWithdrawn, clock: float) -> int:
    """Nobody knows when a reader in order will come to these, so their time counts from `pass_settled`."""
    job = jobs.find(command.job)
    expires = clock + job.spec.keep if job.spec.keep and jobs.format > 6 else math.inf
    seals = [seal for seal in command.seals if job.opened < seal.round <= job.submitted]
    for seal in (each for each in seals if not job.has_settled(each.round)):
        detail = Detail(pack(b""))
        if seal.values_hash:
            unoffered = bitmaps.pack(bitmaps.every(seal.fanout))
            detail.values, detail.trail = KeptValues(b"", b"", []), Trail(labels={"unoffered": unoffered})
        jobs.store(records.seal_key(job.id, seal.round), encoded(seal), expires)
        jobs.store(records.detail_key(job.id, seal.round), encode(detail), expires)
        if jobs.format > 6:
            job.last_settled_unopened = max(job.last_settled_unopened, seal.round)
        job.early.extend(bytes(max(0, seal.round - job.sealed - len(job.early))))
        job.early[seal.round - job.sealed - 1] = 1
    return len(seals)


def pass_settled(jobs: JobTable, job: Job, asked: Queued, clock: float) -> None:
    """The job's last opening has come to one of those, or to a round that had settled before a backup."""
    job.withdrawn += asked.key is not None
    if asked.key is not None and job.spec.keep and job.opened > job.last_settled_unopened:
        for key_of in records.seal_key, records.detail_key:  # before format 7, they had no expiry
            until = stretches.guess(job, clock, jobs.format) + job.spec.keep
            jobs.store(DROP + key_of(job.id, job.opened), b"", until)
    jobs.release(job.id, asked)
    if jobs.format > 6 and job.opened == job.sealed + 1:
        stretches.note_sealing(job, None, clock, jobs.format)
    job.settle(job.opened)


def _only_rounds(jobs: JobTable, job: Job, keys: list[str]) -> list[Round] | None:
    """The open rounds of these keys, or None if one of them may have another than its latest."""
    labels = records.key_labels(keys)
    numbers = sorted({job.labels[label][0] for label in labels if label in job.labels})
    rounds = list(filter(None, (jobs.open.get(round_key(job.id, number)) for number in numbers)))
    inputs = [each.asked for each in rounds] + [job.queued(n) for n in numbers if n > job.opened]
    may_have_more = any(asked.earlier for asked in inputs) or not job.early_labels.keys().isdisjoint(labels)
    return None if may_have_more or jobs.format < 6 else rounds


def _stop(jobs: JobTable, stop: Stop, rounds: list[Round]) -> None:
    """The leader then seals each with what it holds."""
    jobs.originals.keep([round_.key for round_ in rounds])
    for round_ in rounds:
        if stop.owner and round_.asked.owners != (stop.owner,):
            round_.asked = disowned(round_.asked, stop.owner)
        else:
            round_.stopped_with = stop.refusal
            jobs.stopped.append(round_.key)
