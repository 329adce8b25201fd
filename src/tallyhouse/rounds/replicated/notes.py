"""Records what tasks have saved and spent. Any note may come again, or after a later one.

A saved state is kept with its round's input, so it is in snapshots and backups, and goes at the seal.
"""

import math
from collections import defaultdict

from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.model.job import JobSpec
from tallyhouse.model.notes import Amounts, added
from tallyhouse.model.question import short_hash
from tallyhouse.rounds.replicated import beside
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.objects import pins
from tallyhouse.rounds.replicated.shard_state import ShardState
from tallyhouse.rounds.replicated.state import Account, Job, Round, Saved
from tallyhouse.wire.mesh import SeatNote, job_of
from tallyhouse.wire.worker import ACCOUNT_S, Note


def record(machine: ShardState, entry: Entry) -> None:
    saves: dict[int, list[SeatNote]] = defaultdict(list)
    spending: dict[int, beside.Spending] = {}
    for each in entry.notes:
        if each.note.save is not None and each.key in machine.open:
            saves[each.key].append(each)
        elif each.note.spent and (job := machine.jobs.get(job_of(each.key))):
            counted = _spend(job, each.worker, each.note, machine.clock)
            if each.note.charges and each.key & 0xFFFFFFFF and job.state != "deleted":  # or its round is lost
                spending.setdefault(job.id, beside.Spending(job)).add(each, counted)
    for job_id, spent in spending.items():
        machine.store_beside(machine.jobs[job_id], spent.records(), spent.expiry(machine.clock))
    machine.jobs.originals.keep(list(saves))
    for key, some in saves.items():
        round_, job = machine.open[key], machine.jobs[job_of(key)]
        states = dict(round_.asked.saved or {})  # a snapshot may be reading the last
        for each in some:
            if supersedes(each, old := states.get(each.seat)):
                states[each.seat] = saved_by(each, old, entry.format)
                replaced = old.state if old else b""
                pins.note_save(job, round_.number, states[each.seat].state, replaced, machine.clock)
        round_.asked = replace(round_.asked, saved=states)
        machine.jobs.held_bytes.note_states(job, round_)


def sweep(job: Job, entry: Entry) -> None:
    """Forgets the accounts that no worker will send again, even if the job never spends any more."""
    too_old = entry.clock - 2 * ACCOUNT_S
    if entry.format > 6 and job.accounts and next(iter(job.accounts.values())).at < too_old:
        job.accounts = {worker: each for worker, each in job.accounts.items() if each.at >= too_old}


def workers_of(spec: JobSpec, version: str | None) -> bytes:
    """Stands for the kind of worker that each seat of such a round goes to."""
    return short_hash(encode((version, sorted(spec.needs), list((spec.panel or {}).items()))))


def states_of(round_: Round) -> dict[int, Saved]:
    """Those that its next workers get. A restored round may have reopened for another kind of worker."""
    states = round_.asked.saved or {}
    if not any(each.made_by for each in states.values()):
        return states
    own = b"", workers_of(round_.spec, round_.version)
    return {seat: each for seat, each in states.items() if each.made_by in own}


def saved_by(new: SeatNote, old: Saved | None, version: int) -> Saved:
    at = -math.inf if new.at is None else new.at
    replaced = tuple(each for each in _savers(old) if each[0] != new.worker) if old and version > 8 else ()
    saved = Saved(new.note.save or b"", new.attempt, new.worker, new.note.serial, at, replaced=replaced)
    saved.is_ended = version > 9 and not new.is_held
    return saved


def is_outdated(new: SeatNote, old: Saved) -> bool:
    """Whether the seat has had this save, or a later one of its worker's, as by another connection."""
    return any(worker == new.worker and serial >= new.note.serial for worker, serial in _savers(old))


def _savers(saved: Saved) -> tuple[tuple[int, int], ...]:
    return *saved.replaced, (saved.worker, saved.serial)


def supersedes(new: SeatNote, old: Saved | None) -> bool:
    """The last save stands, but a worker that has lost the seat cannot undo a later attempt's.

    One that was only paused has not lost it, and may outlast its stand-in. A live attempt beats an
    ended one, whichever saved last.
    """
    if old is None:
        return True
    is_later = not is_outdated(new, old)
    if new.at is None:
        return is_later if new.attempt == old.attempt else new.attempt > old.attempt
    if new.worker == old.worker:
        return is_later
    if new.is_held and old.is_ended and new.attempt > old.attempt:
        return is_later
    return is_later and new.at >= old.at and (new.is_held or new.attempt >= old.attempt)


def spent_after(job: Job, notes: list[SeatNote]) -> Amounts:
    """Once these notes of its tasks have been applied."""
    accounts = {each.worker: job.accounts[each.worker] for each in notes if each.worker in job.accounts}
    copy = replace(job, accounts=accounts)
    for each in notes:
        _spend(copy, each.worker, each.note, -math.inf)
    return copy.spent


def _spend(job: Job, worker: int, note: Note, clock: float) -> int:
    """Returns the serial up to which its charges had been counted.

    A worker opens an account only once it has given up or had confirmed all of the last.
    """
    old = job.accounts.get(worker)
    if old and old.number > note.account:
        return note.serial
    charged = old.charged if old else 0
    counted = old.totals if old and old.number == note.account else {}
    risen = {name: total for name, total in note.spent.items() if total >= counted.get(name, 0)}
    spent = added(job.spent, {name: total - counted.get(name, 0) for name, total in risen.items()})
    budgeted = job.spec.budget or {}
    job.spent = {
        name: total
        for place, (name, total) in enumerate(spent.items())
        if place < limits.NOTE_NAMES or name in budgeted or name in job.spent
    }
    job.accounts.pop(worker, None)
    job.accounts[worker] = Account(note.account, counted | risen, clock)
    job.accounts[worker].charged = max(charged, note.serial if note.charges else 0)
    while (oldest := next(iter(job.accounts))) and job.accounts[oldest].at < clock - 2 * ACCOUNT_S:
        del job.accounts[oldest]
    return charged
