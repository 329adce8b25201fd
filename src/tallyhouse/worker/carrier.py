"""Fetches a task's stored input before its handler runs, and uploads its large result and saves.

The hub's thread only hands the work to others. An outage of the store is a `Retry` that repeats the transfer
and not the handler. So the task frees its slot, and its job slows down, as for any provider.
"""

import logging
import weakref
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from time import monotonic

from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.errors import Damaged, TallyhouseError, TooLarge
from tallyhouse.model.source import read_source
from tallyhouse.transfers.cache import SPOOLED, Held, machine_cache
from tallyhouse.transfers.store import Body, Store, StoreDown, Unwanted
from tallyhouse.wire.objects import Content, Reference, has_references, named_by
from tallyhouse.wire.worker import ERROR
from tallyhouse.worker.calls import INTERRUPTED, Finish
from tallyhouse.worker.children import Children
from tallyhouse.worker.command import Command
from tallyhouse.worker.confirmations import Answer
from tallyhouse.worker.core import WorkerCore
from tallyhouse.worker.errands import Errands
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.results import NO_WORD, OversizeResult, Result, of_oversize, of_retry, of_text
from tallyhouse.worker.runners import Runner
from tallyhouse.worker.stored import blobs_of
from tallyhouse.worker.task import Host, Task

FETCHED: Result = 254, NO_WORD, None  # a kind that is never sent

log = logging.getLogger(__name__)


def names_objects(result: Result) -> bool:
    return result[0] == values.BLOB and has_references(result[2] or b"")


class _Spooled:
    """A file in the spool. It is removed once no parcel names it."""

    def __init__(self, reference: Reference, errands: Errands) -> None:
        self._held = [machine_cache().spooled(reference)]
        weakref.finalize(self, _discard, self._held, errands)

    @property
    def held(self) -> Held:
        return self._held[0]


_spooled = weakref.WeakValueDictionary[bytes, _Spooled]()  # by packed reference


class Parcel:
    """An encoded value that names objects. A later state or result may name an earlier one's files."""

    def __init__(self, data: bytes, errands: Errands) -> None:
        self._data = data
        self._files: dict[bytes, _Spooled] = {}
        self._references = {each: Reference.unpack(each) for each in named_by(data)}
        with suppress(OSError, TallyhouseError):  # `send` then says what is wrong
            for packed, reference in self._references.items():
                if reference.job == SPOOLED:
                    file = _spooled.get(packed) or _Spooled(reference, errands)
                    self._files[packed] = _spooled[packed] = file

    def send(self, store: Store) -> bytes:
        """The value as the cluster will take it."""
        spooled = {packed: each for packed, each in self._references.items() if each.job == SPOOLED}
        store.confirm([packed for packed in self._references if packed not in spooled])
        bodies = [
            Body(
                Content(each.size, each.sha256),
                (self._files[packed].held if packed in self._files else machine_cache().spooled(each)).chunks,
            )
            for packed, each in spooled.items()
        ]
        data = self._data
        for before, after in zip(spooled, store.upload(bodies), strict=True):
            data = data.replace(before, after)
        return data


def _discard(files: list[Held], errands: Errands) -> None:
    """To close a large file takes long, so that is left to another thread."""
    with suppress(OSError):
        files[0].path.unlink()
    with suppress(RuntimeError):  # the interpreter is ending
        errands.submit(files.clear)


class Carrier:
    """Takes the place of a task's runner, in the task's slot, while there is something to transfer."""

    def __init__(self, hub: Hub) -> None:
        self._hub = hub

    def has_work(self, task: Task, runner: Runner) -> bool:
        if task.parcel is not None:
            return True
        may_need = task.offer.extra is not None or has_references(task.offer.input)
        return may_need and task.held is None and bool(_needed(task, runner))

    def pack(self, result: Result) -> Parcel:
        return Parcel(result[2] or b"", self._hub.transfers)

    def start(self, task: Task, runner: Runner, finish: Finish) -> None:
        work = partial(_upload, task, task.parcel) if task.parcel else partial(_fetch, task, runner)
        self._hub.transfers.submit(lambda: self._hub.io.post(finish, task, _result_of(work)))

    def stop(self, task: Task) -> None:
        """Its transfer sees that for itself."""


def _needed(task: Task, runner: Runner, with_state: bool = True) -> list[bytes]:
    """A handler fetches the blobs that it reads. A command cannot, so it is given them all as files."""
    given = [task.offer.input]
    if with_state and task.offer.extra and task.offer.extra.saved:
        given.append(task.offer.extra.saved)
    if type(runner) is Children and type(runner.program) is Command:
        if task.offer.extra and has_references(source := task.offer.extra.source or b""):
            given.append(read_source(source)[0].result or b"")
        return [reference for data in given for reference in named_by(data)]
    return [stub.reference for data in given if (stub := values.stored_value(data))]


def _fetch(task: Task, runner: Runner) -> Result:
    """A state is only a head start. A forced recovery can go back to one that has been swept."""
    blobs, extra = task.blobs, task.offer.extra
    blobs.store = blobs.store.while_wanted(lambda: not task.cancelled)
    held = {each: blobs.hold(each) for each in _needed(task, runner, with_state=False)}
    try:
        held |= {each: blobs.hold(each) for each in _needed(task, runner) if each not in held}
    except Damaged as error:
        log.warning("round %d of job %r starts afresh, without its state: %s", task.round, task.job, error)
        task.offer = replace(task.offer, extra=extra and replace(extra, saved=None))
    task.held = list(held.values())
    return FETCHED


def _upload(task: Task, parcel: Parcel) -> Result:
    return values.BLOB, NO_WORD, parcel.send(task.blobs.store.while_wanted(lambda: not task.cancelled))


def _result_of(work: Callable[[], Result]) -> Result:
    try:
        return work()
    except Unwanted:
        return INTERRUPTED
    except StoreDown as error:
        return of_retry(error.after, str(error))
    except TooLarge as error:
        return of_oversize(OversizeResult(f"too large for the store: {error}"))
    except Exception as error:
        return of_text(ERROR, f"{type(error).__name__}: {error}")


class Saves:
    """Uploads each seat's states one at a time. Of those that wait, only the latest goes."""

    def __init__(self, hub: Hub, core: WorkerCore, host: Host, changed: Callable[[], None]) -> None:
        self._hub, self._core, self._host, self._changed = hub, core, host, changed
        self._next: dict[bytes, tuple[int, Parcel] | None] = {}  # by the tickets that have an upload going

    def add(self, ticket: bytes, serial: int, state: bytes) -> None:
        parcel = Parcel(state, self._hub.transfers)
        if (task := self._core.task_of(ticket)) and not task.row:
            task.saved_parcel = parcel
        if ticket in self._next:
            self._next[ticket] = serial, parcel
        else:
            self._begin(ticket, serial, parcel)

    def _begin(self, ticket: bytes, serial: int, parcel: Parcel) -> None:
        def upload() -> None:
            outcome: bytes | Answer
            try:
                outcome = parcel.send(blobs_of(self._host, ticket).store)
            except Exception as error:
                outcome = Answer(str(error) or type(error).__name__, is_outage=isinstance(error, StoreDown))
            self._hub.io.post(self._end, ticket, serial, outcome)

        self._next[ticket] = None
        self._hub.transfers.submit(upload)

    def _end(self, ticket: bytes, serial: int, outcome: bytes | Answer) -> None:
        self._core.end_upload(ticket, serial, outcome, monotonic())
        if later := self._next.pop(ticket):
            self._begin(ticket, *later)
        self._changed()
