"""What a handler is given, and what a worker is told."""

import math
import os
import struct
import time
from collections.abc import Callable
from functools import partial
from typing import Any, Literal, Protocol

import xxhash
from msgspec import Struct

from tallyhouse import values
from tallyhouse.client.seal import BaseSeal
from tallyhouse.errors import Invalid
from tallyhouse.model.notes import Amounts, Meta, sound_amounts
from tallyhouse.model.outcome import FIRST_CODE, Code
from tallyhouse.model.source import read_source
from tallyhouse.transfers.blobs import Blobs, Data
from tallyhouse.wire.mesh import SHARD_BITS
from tallyhouse.wire.objects import has_references
from tallyhouse.wire.worker import Offer
from tallyhouse.worker.confirmations import LEFT, Answer, Confirmation
from tallyhouse.worker.process import log
from tallyhouse.worker.stored import blobs_of, encode_state

_field = struct.Struct("<I").unpack_from
_UNDECODED = object()


class Abstain(Exception):
    """Raise it in a handler to decline a task. The seat fails with this reason and adds no score."""


class Retry(Exception):
    """Raise it in a handler after a passing error, such as a rate limit.

    The task runs again on this worker in `after` seconds. If that is past the deadline, the seat fails now.
    """

    after = 1.0  # for a subclass with an `__init__` of its own

    def __init__(self, reason: object = "", *, after: float = 1.0) -> None:
        if isinstance(reason, int | float):
            raise Invalid(f"name the wait, as in Retry(after={reason})")
        self.after = float(after)
        if not 0 <= self.after < math.inf:
            raise Invalid(f"after must be a number of seconds, not {after!r}")
        super().__init__(reason)


class TaskNote(Struct, tag=True, array_like=True):
    """What a task has saved or spent. One with neither, and no confirmation, asks that the rest go now."""

    ticket: bytes
    state: bytes | None = None
    amounts: Amounts = {}
    number: int = 0  # by which a child process asks to be told what became of it
    frees: int = 0  # the number of an earlier one, which it no longer cares to be told of


Listener = Callable[[TaskNote, Confirmation[Any] | None], None]


class Host(Protocol):
    """The way from a handler back to its worker, which may be in another process."""

    pid: int  # of the only process that can use it
    credentials: bytes  # see stored.py
    has_store: bool

    @property
    def draining(self) -> bool: ...
    def send(self, note: TaskNote, confirmation: Confirmation[Any] | None = None) -> None:
        """From any thread, without waiting for the cluster."""


class LocalHost:
    """For handlers in the worker's own process."""

    draining = False
    listener: Listener | None = None  # while it serves
    pid = 0  # until it first does
    credentials = b""
    has_store = _has_warned = False

    def listen(self, listener: Listener) -> None:
        self.listener, self.pid = listener, os.getpid()

    def send(self, note: TaskNote, confirmation: Confirmation[Any] | None = None) -> None:
        if listener := self.listener:
            listener(note, confirmation)
        elif self.pid and not self._has_warned and (note.state is not None or note.amounts):
            self._has_warned = True
            log.warning("a task's save or spend is lost, since its worker has stopped")
        if confirmation and not self.listener:  # it may have stopped just now, with the note unread
            confirmation.settle(LEFT)


class Task(Struct, gc=False, eq=False):
    """One seat of one round. Handlers use the properties; the attributes are the library's.

    Nothing is decoded until it is asked for, because a busy process makes 50,000 of these a second.
    """

    ticket: bytes
    offer: Offer  # shared with other tasks
    starts: float  # the host must not run it sooner
    row: bytes = b""  # the result as it is sent; empty while the task runs
    blob: bytes | None = None  # set with `row`
    sent: bool = False
    outcome: int = 0  # a model.outcome number, once there is one
    note: Any = None  # free for the core's host
    _input: Any = _UNDECODED
    host: Host = LocalHost()  # set when it starts
    state: bytes | None = None  # the last that it has saved on this worker
    has_spent: bool = False  # since it last asked for a permit
    is_paid_for: bool = False  # it has spent at any time
    permit: Confirmation[bool] | None = None  # to run again: see `WorkerCore.may_run_again`
    lacks_budget: bool = False  # as the last permit said
    is_timed_out: bool = False
    is_deaf: bool = False  # it is on a thread, and has yet to look at `cancelled`
    began: float = math.inf  # when its code first ran, or it was first given to a process
    returned: tuple[int, bytes, bytes | None] | None = None  # its result, which may be slow to be handed on
    loading_s: float = 0.0  # for which it has waited for processes to load, or for its batch's call
    _source: Any = None
    held: Any = None  # the files that were fetched for it: see carrier.py
    parcel: Any = None  # its result, while that is uploaded
    saved_parcel: Any = None  # keeps the file that `state` names

    @property
    def input(self) -> Any:
        """The round's input."""
        if self._input is _UNDECODED:
            self._input = self._decode(self.offer.input)
        return self._input

    @property
    def source(self) -> BaseSeal | None:
        """In a following job, its source's seal, which is complete or partial. Otherwise None."""
        if self._source is None and self.offer.extra and self.offer.extra.source:
            self._source = BaseSeal(
                *read_source(self.offer.extra.source), self.blobs if self.host.credentials else None
            )
        seal: BaseSeal | None = self._source
        return seal

    @property
    def asked_bytes(self) -> int:
        """The size of what it was sent."""
        return len(self.offer.input) + len((self.offer.extra and self.offer.extra.source) or b"")

    def _decode(self, data: bytes) -> Any:
        return self.blobs.decode(data) if has_references(data) else values.decode(data)

    @property
    def blobs(self) -> Blobs:
        return blobs_of(self.host, self.ticket)

    @property
    def has_files(self) -> bool:
        """Whether some of what it is given is in the cache, and so may be of any size."""
        return bool(self.held) or has_references(self.state or b"")

    def put(self, data: Data) -> Any:
        """A `Blob` of these bytes, or of this `Path`'s, for its result or state. Async code awaits it."""
        return self.blobs.put(data)

    def begin(self) -> None:
        self.began = min(self.began, time.monotonic())

    def forget_input(self) -> None:
        """Have it decoded afresh, so that a second run does not see what the first did to it."""
        self._input = _UNDECODED
        self._source = None

    @property
    def job(self) -> str:
        return self.offer.job

    @property
    def key(self) -> str | None:
        """The key that the round was submitted with, if any."""
        return self.offer.key

    @property
    def round(self) -> int:
        number: int = _field(self.ticket, 4)[0]
        return number

    @property
    def seat(self) -> int:
        number: int = _field(self.ticket, 8)[0]
        return number

    @property
    def attempt(self) -> int:
        """Which worker this is for the seat, from 1."""
        return 1 + (int.from_bytes(self.ticket[12:14], "little") >> SHARD_BITS)

    @property
    def meta(self) -> Meta:
        """What the input was submitted with, which is no part of the question."""
        return dict(self.offer.extra.meta) if self.offer.extra else {}

    @property
    def saved(self) -> Any:
        """The last state that was saved for this seat, by this worker or an earlier one, or None."""
        data = self.state or (self.offer.extra.saved if self.offer.extra else None)
        return None if data is None else self._decode(data)

    def save(self, state: object) -> Confirmation[None]:
        """Keep a state for the seat's next worker: up to 64 KiB, or 2 GiB with a store. It is in no seal.

        It does not wait. To know that the state is kept, await what it returns, or call its `result()`.
        """
        if self.is_timed_out and (self.sent or self.outcome):
            refused: Confirmation[None] = Confirmation()
            refused.settle(Answer("the task has run past its task_timeout, and its seat has passed on"))
            return refused
        self.state = encode_state(state, self.host.has_store)
        return self._send(TaskNote(self.ticket, self.state))

    def spend(self, /, **amounts: float) -> Confirmation[bool]:
        """Add to the job's `spent`, as in `task.spend(tokens=n)`. It counts whatever becomes of the task.

        It does not wait. What it returns ends once that is counted, with whether the job has budget left.
        """
        sound, fault = sound_amounts("the spend", amounts)
        self.is_paid_for |= bool(sound)
        if not fault:
            return self._send(TaskNote(self.ticket, amounts=sound))
        if sound:
            self._send(TaskNote(self.ticket, amounts=sound))
        raise Invalid(fault)

    def _send(self, note: TaskNote) -> Confirmation[Any]:
        if self.host.pid not in (0, os.getpid()):
            raise Invalid(
                "a process that the handler started cannot reach the worker. Return the state or the amounts "
                "to the handler, and call task.save or task.spend there"
            )
        confirmation: Confirmation[Any] = Confirmation(partial(self.host.send, TaskNote(self.ticket)))
        self.host.send(note, confirmation)
        return confirmation

    @property
    def seed(self) -> int:
        """32 bits, which every random generator accepts, fixed by the job's name, the round and the seat."""
        return xxhash.xxh32_intdigest(self.offer.job.encode() + self.ticket[4:12])

    @property
    def deadline(self) -> float:
        """The round's deadline on this process's monotonic clock."""
        return self.starts + self.offer.remaining_ms / 1000

    @property
    def remaining(self) -> float:
        """Seconds to the round's deadline, or 0 past it."""
        return max(0.0, self.deadline - time.monotonic())

    @property
    def cancelled(self) -> bool:
        """Whether the result is no longer wanted. A thread cannot be interrupted, but it can poll this."""
        self.is_deaf = False
        return self.is_timed_out or (self.outcome != 0 and not self.row)

    @property
    def draining(self) -> bool:
        """Whether the worker has been told to stop. The task then has what is left of the grace."""
        return self.host.draining

    def __repr__(self) -> str:
        return f"Task(job={self.job!r}, round={self.round}, seat={self.seat})"


class Outcome(Struct, frozen=True):
    """What became of one task: the `round` that counts it, or else a `reason`."""

    job: str
    origin: int
    seat: int
    state: Literal["counted", "refused", "unknown"]
    round: int | None = None
    reason: str | None = None

    @classmethod
    def of(cls, task: Task) -> "Outcome":
        if task.outcome < FIRST_CODE:
            return cls(task.job, task.round, task.seat, "counted", task.outcome)
        state: Literal["refused", "unknown"] = "unknown" if task.outcome == Code.UNKNOWN else "refused"
        return cls(task.job, task.round, task.seat, state, None, Code(task.outcome).reason)
