"""A Python handler as a program for child processes: the worker's side."""

import json
from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from tallyhouse.errors import Invalid
from tallyhouse.worker import redaction
from tallyhouse.worker.calls import Handler
from tallyhouse.worker.children import LAST_WORDS_S, Note
from tallyhouse.worker.hooks import StartHooks
from tallyhouse.worker.isolation import logs, messages
from tallyhouse.worker.isolation.main import Process
from tallyhouse.worker.isolation.messages import Done, KeepsArchive, Leave, Loaded, Run
from tallyhouse.worker.isolation.parcel import Parcel
from tallyhouse.worker.results import Result, redacted_again
from tallyhouse.worker.task import Task, TaskNote

_LEAST_WAIT_S = 0.2  # in which an idle pool ends


@dataclass(frozen=True)
class Lifetime:
    """When a process is renewed."""

    max_tasks: int | None = None
    max_memory: int | None = None

    def __post_init__(self) -> None:
        for name, unit, value in (
            ("max_tasks", "tasks", self.max_tasks),
            ("max_memory", "bytes", self.max_memory),
        ):
            if value is not None and (type(value) not in (int, float) or not 1 <= value < inf or value % 1):
                raise Invalid(f"{name} must be a whole number of {unit}, from 1, not {value!r}")


async def prepare(
    name: str, handler: Handler, hooks: StartHooks, lifetime: Lifetime, slots: int, warn: Callable[..., None]
) -> "Isolated":
    name, parcel = f"the isolated handler {name!r}", Parcel()
    try:
        doubts = await parcel.pack(handler, hooks, processes=slots + 1)
    except Invalid as error:
        raise Invalid(f"{name} cannot start: {error}") from None
    if doubts:
        said = (
            "the processes of %s may get nothing from %s. If they need that, do it in a hook with "
            "@worker.on_start(per_process=True)"
        )
        warn(said, name, ", or from ".join(doubts))
    return Isolated(name, parcel, lifetime, warn)


class Isolated:
    is_loaded_ahead = True
    loading_s = 600.0

    def __init__(self, name: str, parcel: Parcel, lifetime: Lifetime, warn: Callable[..., None]) -> None:
        self.name, self._lifetime, self._warn = name, lifetime, warn
        secrets = redaction.known_since(0)
        self._known_at_start = len(secrets)
        self._logs = logs.Listener()
        self._main: Process | None = Process(parcel, self._logs.setup, secrets)
        self._has_warned = False
        self.logs = self._logs.theirs.fileno()

    def take_main(self) -> Process:
        assert self._main
        main, self._main = self._main, None
        return main

    def converse(self) -> "Messages":
        return Messages(self._known_at_start, self._is_spent)

    def allow(self, wait_s: float) -> float:
        return max(wait_s, LAST_WORDS_S)

    def close(self, wait_s: float) -> None:
        self._logs.close(wait_s)

    def _is_spent(self, tasks: int, resident_bytes: int) -> bool:
        is_too_large = resident_bytes > (self._lifetime.max_memory or inf)
        if is_too_large and tasks == 1 and not self._has_warned:
            self._has_warned = True
            said = (
                "a process of %s held %s bytes after one task; raise max_memory, or each task needs a new one"
            )
            self._warn(said, self.name, f"{resident_bytes:,}")
        return is_too_large or tasks >= (self._lifetime.max_tasks or inf)


class Messages:
    """The conversation with one process. Only the library writes to its pipe."""

    goes_on = True
    is_costly = False

    def __init__(self, known_at_start: int, is_spent: Callable[[int, int], bool]) -> None:
        self._known = known_at_start  # how many spellings of secrets the process has
        self._sent = 0  # with the last request, which may be taken back
        self._tasks = 0
        self._is_spent = is_spent
        self.is_spent = self.keeps_archive = False
        self.notes: list[TaskNote] = []

    def request(self, task: Task) -> bytes:
        secrets = redaction.known_since(self._known)
        self._sent = len(secrets)
        return messages.encode(Run(task.ticket, task.offer, task.starts, json.dumps(secrets), task.state))

    def farewell(self, wait_s: float) -> bytes:
        return messages.encode(Leave(max(wait_s - LAST_WORDS_S, _LEAST_WAIT_S)))

    def take(self, output: bytearray, has_ended: bool = False) -> bytes:
        end = messages.LENGTH_BYTES + int.from_bytes(output[: messages.LENGTH_BYTES], "little")
        if len(output) < end:
            return b""
        message = bytes(output[messages.LENGTH_BYTES : end])
        del output[:end]
        return message

    def hear(self, message: bytes) -> Result | Note | None:
        reply: Loaded | KeepsArchive | Done | TaskNote = messages.decode_reply(message)
        if isinstance(reply, TaskNote):
            self.notes.append(reply)
            return None
        if isinstance(reply, KeepsArchive):
            self.keeps_archive = True
            return None
        if isinstance(reply, Loaded):
            if reply.error:
                raise ValueError(reply.error)
            return Note.LOADED
        self._known += self._sent
        self._tasks += 1
        self.is_spent = self._is_spent(self._tasks, reply.resident_bytes)
        return redacted_again(reply.result)  # a secret may have been added during the task
