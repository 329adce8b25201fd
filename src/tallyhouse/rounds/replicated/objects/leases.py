"""Applies the commands that bring objects into memory, and that let them go."""

import math
from collections.abc import Iterable

from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse.errors import Expired, Unavailable
from tallyhouse.model.job import DAY
from tallyhouse.rounds.replicated import _sheet, records
from tallyhouse.rounds.replicated.keeping import stretches
from tallyhouse.rounds.replicated.objects import pins
from tallyhouse.rounds.replicated.parts.held import Held, Hold, Lease, ObjectCommand, Pause, Release, Sweep
from tallyhouse.rounds.replicated.shard_state import ShardState
from tallyhouse.rounds.replicated.state import Job, Round
from tallyhouse.wire.mesh import job_of, round_key
from tallyhouse.wire.objects import has_references, id_in, references_in

LEASE_S = 3600.0  # for a driver to name what it uploads, and to ask a sealed round's input again
PUT_S = DAY  # the same for a blob that it has put
REPLACED_S = 600.0  # for a task to fetch the state that it was given, though a later one has been saved


def apply(machine: ShardState, command: ObjectCommand) -> int:
    """Returns the turn."""
    match command:
        case Lease():
            _lease(machine, command)
        case Hold():
            _hold(machine, command)
        case Release():
            _release(machine, command)
        case Sweep():
            _sweep(machine, command)
        case Pause():
            pauses = machine.sweeps.pauses | {command.backup: machine.clock + command.seconds}
            machine.sweeps.pauses = {each: until for each, until in pauses.items() if until > machine.clock}
    return machine.sweeps.turn


def pin_results(machine: ShardState, runs: bytes) -> None:
    for key, (start, stop) in _sheet.spans_by_target(runs).items() if has_references(runs) else ():
        if (job := machine.jobs[job_of(key)]).objects:
            pins.pin(job, runs[start:stop], key & 0xFFFFFFFF, machine.rounds[key].spec.keep or math.inf)


def releasable(machine: ShardState, job: Job, ids: Iterable[bytes], clock: float) -> list[bytes]:
    standing = set(references_in(job.input or b""))

    def is_done(held: Held) -> bool:
        is_replaced = held.replaced_at is not None and held.replaced_at + REPLACED_S <= clock
        last = min(max(held.round, 0 if is_replaced else held.task_round), job.submitted)
        is_used = last > job.sealed or round_key(job.id, last) in machine.rounds
        return not is_used and held.leased_until <= clock and held.reference not in standing

    return [each for each in ids if each in job.objects and is_done(job.objects[each])]


def is_paused(machine: ShardState, clock: float) -> bool:
    return any(until > clock for until in machine.sweeps.pauses.values())


def _task_round(machine: ShardState, job: Job, number: int) -> Round | None:
    round_ = machine.rounds.get(round_key(job.id, number))
    if number and round_ is None:
        raise Expired(f"round {number} of job {job.name!r} takes no more results")
    return round_


def _lease(machine: ShardState, command: Lease) -> None:
    job = machine.jobs.find(command.job)
    is_drivers = _task_round(machine, job, command.round) is None
    for reference, kind in command.objects:
        until = machine.clock + (PUT_S if kind == "put" else LEASE_S) if is_drivers else 0.0
        job.objects[id_in(reference)] = Held(reference, kind, leased_until=until, task_round=command.round)
    machine.jobs.storing.add(job.id)


def _hold(machine: ShardState, command: Hold) -> None:
    job, found = machine.jobs.find(command.job), {held.reference: held for held in command.found}
    round_ = _task_round(machine, job, command.round)
    absent = [each for each in command.references if not pins.held_in(job, each)]
    if absent and command.turn != machine.sweeps.turn:
        raise _look_again()
    if lost := next((each for each in absent if each not in found), None):
        raise pins.refusal(machine.jobs, job, lost)
    for reference in command.references:
        held = job.objects[id_in(reference)] = pins.held_in(job, reference) or found[reference]
        if round_ and held.is_whole:  # so a higher round may name it, and retire first
            held.leased_until = max(held.leased_until, round_.expires)
        held.is_whole, held.replaced_at = True, None
        held.task_round = max(held.task_round, command.round)
    machine.jobs.storing.add(job.id)


def _release(machine: ShardState, command: Release) -> None:
    job = machine.jobs.find(command.job)
    for each in releasable(machine, job, command.ids, machine.clock):
        held = job.objects.pop(each)
        if (number := min(held.round, job.submitted)) > job.trimmed:
            expires = max(held.expires, _expiry(job, held, machine.clock, machine.jobs.format))
            kept = replace(held, leased_until=0.0, task_round=0, round=number, expires=expires, keep_s=0.0)
            machine.jobs.store(records.object_key(job.id, each), encode(kept), expires)
    if not job.objects:
        machine.jobs.storing.discard(job.id)
    machine.sweeps.turn += 1


def _expiry(job: Job, held: Held, clock: float, version: int) -> float:
    keep_s = max(held.keep_s, job.spec.keep or math.inf)
    with_seals = min(job.kept_until, stretches.guess(job, clock, version) + keep_s)
    if held.kind == "put":
        return max(with_seals, clock + PUT_S)
    is_readable = held.is_in_result or job.has_kept_inputs
    return with_seals if is_readable else min(with_seals, clock + LEASE_S)


def _sweep(machine: ShardState, command: Sweep) -> None:
    users = pins.users_of(machine.jobs, command.job)
    is_held = any(not job.objects.keys().isdisjoint(command.ids) for job in users)
    if is_held or command.turn != machine.sweeps.turn or is_paused(machine, machine.clock):
        raise _look_again()
    machine.sweeps.turn += 1


def _look_again() -> Unavailable:
    return Unavailable("the objects must be looked up again")
