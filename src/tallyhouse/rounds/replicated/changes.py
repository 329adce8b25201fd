"""What has changed in a job between two moments, for a continuous backup, and how that is added up again.

A replica keeps a `Copy` of each job, which shares every input with the job itself. An unchanged input is then
the very same object, and a queue is compared at the speed of its pointers. The sum of a job's changes is the
job that rewind.py gives.
"""

from collections.abc import Iterator, Mapping
from copy import copy
from typing import Any, NamedTuple

from msgspec import Raw, Struct
from msgspec.msgpack import encode
from msgspec.structs import astuple, replace

from tallyhouse import limits
from tallyhouse.formats.strict import decode_stored
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.parts.held import Held
from tallyhouse.rounds.replicated.parts.spool import ROW_BYTES, Spool
from tallyhouse.rounds.replicated.rewind import rewound_round, unsealed, with_queue
from tallyhouse.rounds.replicated.stamps import Stamps
from tallyhouse.rounds.replicated.state import Account, Job, Queued, Saved
from tallyhouse.wire.mesh import round_key

_RUN = 256  # rounds that are compared at once
_ITEM_BYTES = 256  # about, besides its values
_NO_STAMPS = Stamps()


class _Change(Struct, array_like=True, gc=False):
    job: int


class NewFields(_Change, tag="job"):
    """The first of a job's changes. Its queue, its spool's rows, its objects and its accounts come apart."""

    fields: dict[str, Raw]
    name: str
    sealed: int
    queued: int  # how many rounds follow that one, before its spool
    spooled: tuple[int, int]  # its spool's first round, and how many it has


class NewRound(_Change, tag="round"):
    number: int
    asked: Queued  # without its input or its states
    input: bytes | None  # None for the same as before


class NewState(_Change, tag="state"):
    number: int
    seat: int
    saved: Saved


class NewRows(_Change, tag="rows"):
    first: int
    rows: bytes


class NewObject(_Change, tag="object"):
    id: bytes
    held: Held | None


class NewAccount(_Change, tag="account"):
    worker: int
    account: Account | None


Change = NewFields | NewRound | NewState | NewRows | NewObject | NewAccount


def changes_in(data: bytes) -> list[Change]:
    changes: list[Change] = decode_stored(data, list[Change])
    return changes


class Copy(NamedTuple):
    live: Job  # to tell whether it has changed
    rewound: Job  # whose queue has its inputs
    shelved: dict[int, int]  # by round: the size of an input that is in history


def copy_of(machine: Machine, job: Job, last: Copy | None) -> Copy:
    """The last one itself, if that still holds. An open round may have changed with no trace in its job."""
    live = replace(job, labels={}, serials={}, stamps=_NO_STAMPS)
    if last and not job.open_count and live == last.live:
        return last
    live = _own(live)
    live.spool, live.objects = _own(job.spool), {id: copy(held) for id, held in job.objects.items()}
    rounds = machine.jobs.open_rounds(job)
    shelved = {each.number: each.shelved_bytes for each in rounds if each.shelved_bytes}
    return Copy(live, with_queue(live, unsealed(machine, job)), shelved)


def _own(struct: Any) -> Any:
    """With containers of its own."""
    fields = (each.copy() if type(each) in (list, dict, bytearray) else each for each in astuple(struct))
    return type(struct)(*fields)


def changes_between(old: Job | None, new: Job) -> Iterator[Change]:
    """Of two rewound jobs. The first is None for a job that is new to the backup."""
    if old == new:
        return
    before = _fields_of(old) if old else {}
    fields = {
        name: Raw(encode(value))
        for name, value in _fields_of(new).items()
        if name not in before or before[name] != value
    }
    yield NewFields(new.id, fields, new.name, new.sealed, len(new.queue), (new.spool.first, len(new.spool)))
    old = old or replace(new, queue=[], spool=Spool(), objects={}, accounts={})
    yield from _new_rounds(old, new)
    yield from _new_rows(new.id, old.spool, new.spool)
    yield from (NewObject(new.id, *each) for each in _new_items(old.objects, new.objects))
    yield from (NewAccount(new.id, *each) for each in _new_items(old.accounts, new.accounts))


def size_of(change: Change) -> int:
    """Roughly, once it is encoded."""
    match change:
        case NewFields():
            return _ITEM_BYTES + sum(map(len, change.fields.values()))
        case NewRound():
            return _ITEM_BYTES + len(change.input or b"") + (limits.META_BYTES if change.asked.meta else 0)
        case NewState():
            return _ITEM_BYTES + len(change.saved.state)
        case NewRows():
            return _ITEM_BYTES + len(change.rows)
    return _ITEM_BYTES


def _fields_of(job: Job) -> dict[str, Any]:
    bare = replace(job, queue=[], spool=replace(job.spool, rows=bytearray()), objects={}, accounts={})
    return dict(zip(Job.__struct_fields__, astuple(bare), strict=True))


def _new_items(old: Mapping[Any, Any], new: Mapping[Any, Any]) -> Iterator[tuple[Any, Any]]:
    if old != new:
        yield from ((key, None) for key in old.keys() - new.keys())
        yield from ((key, value) for key, value in new.items() if old.get(key) != value)


def _new_rows(job: int, old: Spool, new: Spool) -> Iterator[NewRows]:
    shift = (new.first - old.first) * ROW_BYTES
    kept = memoryview(old.rows)[shift:][: len(new.rows)] if shift >= 0 else memoryview(b"")
    step = _RUN * ROW_BYTES
    for start in range(len(kept) if new.rows.startswith(kept) else 0, len(new.rows), step):
        if (rows := new.rows[start : start + step]) != kept[start : start + step].tobytes():
            yield NewRows(job, new.first + start // ROW_BYTES, bytes(rows))


def _new_rounds(old: Job, new: Job) -> Iterator[NewRound | NewState]:
    kept = old.queue[new.sealed - old.sealed :]
    for start in range(0, len(new.queue), _RUN):
        were, are = kept[start : start + _RUN], new.queue[start : start + _RUN]
        for place, asked in enumerate(are) if were != are else ():
            was = were[place] if place < len(were) else None
            if was != asked:
                yield from _new_round(new.id, new.sealed + 1 + start + place, was, asked)


def _new_round(job: int, number: int, was: Queued | None, asked: Queued) -> Iterator[NewRound | NewState]:
    is_known = was is not None and was.input_hash == asked.input_hash
    bare = replace(asked, input=b"", saved={} if asked.saved else None)
    yield NewRound(job, number, bare, None if is_known else asked.input)
    states = (rewound_round(was).saved if was else None) or {}
    for seat, saved in (rewound_round(asked).saved or {}).items():
        if states.get(seat) != saved:
            yield NewState(job, number, seat, saved)


class JobSum:
    """One job's changes so far."""

    def __init__(self, id: int) -> None:
        self._id = id
        self._fields: dict[str, Raw] = {}
        self._rounds: dict[int, Queued] = {}
        self._numbers = range(0)  # of those
        self._rows, self._first_row = bytearray(), 0
        self._objects: dict[bytes, Held] = {}
        self._accounts: dict[int, Account] = {}

    def add(self, change: Change) -> None:
        match change:
            case NewFields():
                self._move_on(change)
            case NewRound(number=number, asked=asked):
                was = self._rounds.get(number, asked)
                data = was.input if change.input is None else change.input
                saved = None if asked.saved is None else was.saved or {}
                self._rounds[number] = replace(asked, input=data, saved=saved)
            case NewState():
                states = self._rounds[change.number].saved
                assert states is not None
                states[change.seat] = change.saved
            case NewRows():
                start = (change.first - self._first_row) * ROW_BYTES
                self._rows[start : start + len(change.rows)] = change.rows
            case NewObject():
                _put(self._objects, change.id, change.held)
            case NewAccount():
                _put(self._accounts, change.worker, change.account)

    def inputs(self) -> dict[int, bytes]:
        """By round key."""
        return {round_key(self._id, number): self._rounds[number].input for number in self._numbers}

    def job(self) -> Job:
        """Rewound, and so without its inputs."""
        places = {name: place for place, name in enumerate(Job.__struct_fields__)}
        names = sorted(self._fields, key=lambda name: places.get(name, len(places)))
        job: Job = decode_stored(encode([self._fields[name] for name in names]), Job)
        job.queue = [replace(self._rounds[number], input=b"") for number in self._numbers]
        job.spool.rows, job.objects, job.accounts = self._rows, self._objects, self._accounts
        return job

    def _move_on(self, change: NewFields) -> None:
        self._fields |= {name: value.copy() for name, value in change.fields.items()}
        old, new = self._numbers, range(change.sealed + 1, change.sealed + 1 + change.queued)
        for number in (*range(old.start, min(old.stop, new.start)), *range(new.stop, old.stop)):
            self._rounds.pop(number, None)
        first, count = change.spooled
        del self._rows[: max(0, first - self._first_row) * ROW_BYTES]
        del self._rows[count * ROW_BYTES :]
        self._numbers, self._first_row = new, first


def _put(items: dict[Any, Any], key: Any, value: Any) -> None:
    """It goes last, since accounts are kept in the order of their use."""
    items.pop(key, None)
    if value is not None:
        items[key] = value
