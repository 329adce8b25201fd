"""A Python handler as a program for child processes: the worker's side."""

import json
import marshal
from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from tallyhouse.errors import Invalid
from tallyhouse.rerun import LENGTH_BYTES, REFUSAL
from tallyhouse.worker import redaction
from tallyhouse.worker.children import LAST_WORDS_S, Note, Unfit
from tallyhouse.worker.confirmations import Answer
from tallyhouse.worker.isolation import kept_files, labels, messages, origin
from tallyhouse.worker.isolation.messages import Confirmed, Done, KeepsArchive, Leave, Loaded, Run
from tallyhouse.worker.launcher import Main
from tallyhouse.worker.results import Result, redacted_again
from tallyhouse.worker.task import Task, TaskNote

_LEAST_WAIT_S = 0.2  # in which an idle pool ends
_LOADING_S = 600.0  # beyond thrice the worker's own set-up, after which a process is taken to hang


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


class Isolated:
    is_loaded_ahead = True

    def __init__(self, position: int, lifetime: Lifetime, warn: Callable[..., None]) -> None:
        self.name = f"the isolated handler {labels.registered[position][0]!r}"
        self.plan = origin.plan()._replace(position=position)
        self.main: Main = origin.Origin()
        self.logs = kept_files.shared_list()
        self.loading_s = _LOADING_S + 3 * origin.set_up_s()
        self.first: Messages | None = None  # with the process that was given the first task
        self._lifetime, self._warn = lifetime, warn
        self._has_warned = False
        self._read: dict[str, str] = {}  # what set-up first found in each file

    def converse(self) -> "Messages":
        return Messages(self)

    def allow(self, wait_s: float) -> float:
        return max(wait_s, LAST_WORDS_S)

    def close(self, wait_s: float) -> None:
        """Its processes write to the worker's own output."""

    def check_files(self, loaded: Loaded) -> None:
        """A version's grades must not depend on which process gave them."""
        version = loaded.label[1]
        for path, found in loaded.read.items() if version else ():
            if self._read.setdefault(path, found) != found:
                raise Unfit(
                    f"{path} has changed since the worker started, so a new process could grade otherwise as "
                    f"version {version!r}. Restart the worker, or read it in a hook with per_process=True"
                )

    def is_spent(self, tasks: int, resident_bytes: int) -> bool:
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

    def __init__(self, program: Isolated) -> None:
        self._program = program
        self._known = 0  # how many spellings of secrets the process has
        self._sent = 0  # with the last request, which may be taken back
        self._tasks = 0
        self.is_spent = self.keeps_archive = False
        self.notes: list[TaskNote] = []

    def greeting(self) -> bytes:
        return messages.framed(marshal.dumps(tuple(self._program.plan._replace(labels=labels.registered))))

    def request(self, task: Task) -> bytes:
        secrets = redaction.known_since(self._known)
        self._sent = len(secrets)
        self._program.first = self._program.first or self
        reseeds = not self._tasks and self._program.first is not self
        store = task.host.credentials, task.host.has_store
        run = Run(task.ticket, task.offer, task.starts, json.dumps(secrets), task.state, reseeds, *store)
        return messages.encode(run)

    def confirmed(self, number: int, answer: Answer) -> bytes:
        return messages.encode(Confirmed(number, answer))

    def farewell(self, wait_s: float) -> bytes:
        return messages.encode(Leave(max(wait_s - LAST_WORDS_S, _LEAST_WAIT_S)))

    def take(self, output: bytearray, has_ended: bool = False) -> bytes:
        end = LENGTH_BYTES + int.from_bytes(output[:LENGTH_BYTES], "little")
        if len(output) < end:
            return b""
        message = bytes(output[LENGTH_BYTES:end])
        del output[:end]
        return message

    def hear(self, message: bytes) -> Result | Note | None:
        if message.startswith(REFUSAL):
            raise Unfit(redaction.redact(message.removeprefix(REFUSAL).decode()))
        reply: Loaded | KeepsArchive | Done | TaskNote = messages.decode_reply(message)
        if isinstance(reply, TaskNote):
            self.notes.append(reply)
            return None
        if isinstance(reply, KeepsArchive):
            self.keeps_archive = True
            return None
        if isinstance(reply, Loaded):
            if objection := labels.objection(reply.label, self._program.plan.position):
                raise Unfit(objection)
            self._program.check_files(reply)
            return Note.LOADED
        self._known += self._sent
        self._tasks += 1
        self.is_spent = self._program.is_spent(self._tasks, reply.resident_bytes)
        return redacted_again(reply.result)  # a secret may have been added during the task
