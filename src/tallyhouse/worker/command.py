"""Any program that reads a line of JSON and writes one back, as a program for child processes.

The order of lines cannot show which task a line answers: one stray line would shift every later reply. So a
process gets another task only if its replies, saves and spend repeat their task's `task_id`.
"""

import json
import math
import os
import select
import shutil
import signal
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import cache, partial
from io import BufferedReader, FileIO
from itertools import count

from tallyhouse import limits, values
from tallyhouse.client.seal import BaseSeal
from tallyhouse.errors import Invalid
from tallyhouse.model.notes import sound_amounts
from tallyhouse.transfers.blobs import Blobs, with_blobs_as
from tallyhouse.wire.worker import ABSTAINED, ERROR
from tallyhouse.worker.children import FILE_TAG, LAST_WORDS_S, QUICK_BYTES
from tallyhouse.worker.command_files import with_files
from tallyhouse.worker.confirmations import Answer
from tallyhouse.worker.launcher import Ends, Main
from tallyhouse.worker.process import private
from tallyhouse.worker.redaction import redact, redact_lines, remember_arguments
from tallyhouse.worker.results import RETRY, OversizeResult, Result, of_retry, of_text, of_value
from tallyhouse.worker.stored import encode_state
from tallyhouse.worker.task import Task, TaskNote

DRAIN_VARIABLE = "TALLYHOUSE_DRAIN_FD"
LINE_BYTES = 8 * limits.VALUE_BYTES  # JSON is longer than the encoding that the limit is on
STORED_LINE_BYTES = 64 * limits.MIB  # with a store. To parse a line holds the GIL, so more must go as a file.
_SHOWN_CHARS = 200
_LOG_LINE_BYTES = 1 << 20
_LAST_LOGS_S = 0.2
_LONGEST_RETRY_S = 1e9
_TASK_FIELDS = "job", "key", "round", "seat", "seed", "remaining", "draining", "attempt", "meta"
_FAILURES = "retry", "error", "abstain"
_RECENT_TASKS = 8  # of one process, whose spend may follow their replies
_TOO_DEEP = f"nested more than {values.MAX_DEPTH} deep"
_FORMS = 'one line with {"value": ...}, {"error": "..."}, {"abstain": "..."} or {"retry": SECONDS}'


def check_command(argv: Sequence[str]) -> list[str]:
    if isinstance(argv, str) or not argv:
        raise Invalid("a command is a list: the program, then its arguments")
    if shutil.which(argv[0]) is None:
        raise Invalid(f"cannot run {argv[0]!r}: it is not on PATH, or is not executable")
    remember_arguments(list(map(os.fspath, argv)))
    return list(argv)


class Command:
    is_loaded_ahead = False
    loading_s = 15.0  # one that hangs before it reads looks the same

    def __init__(self, argv: list[str], warn: Callable[..., None]) -> None:
        self.main: Main = partial(_become, argv)
        self.name = f"the command {argv[0]!r}"
        self._task_ids = count(1)
        self._has_nameless_notes = threading.Event()  # from any of its processes
        self._warn_once = cache(partial(warn, "the command %r %s", argv[0]))
        reads, self.logs = os.pipe()
        logs = BufferedReader(private(FileIO(reads, "r")))
        self._copier = threading.Thread(target=_copy_logs, args=[logs], name="tallyhouse-logs", daemon=True)
        self._copier.start()

    def converse(self) -> "Lines":
        return Lines(self._task_ids, self._warn_once, self._has_nameless_notes)

    def allow(self, wait_s: float) -> float:
        return LAST_WORDS_S

    def close(self, wait_s: float) -> None:
        os.close(self.logs)
        self._copier.join(_LAST_LOGS_S)


def _become(argv: list[str], ends: Ends) -> None:
    for number, end in enumerate([ends.reads, ends.writes, ends.logs]):
        os.dup2(end, number)
    os.set_inheritable(ends.drained, True)
    for number in signal.SIGPIPE, signal.SIGTERM:
        signal.signal(number, signal.SIG_DFL)
    os.execvpe(argv[0], argv, os.environ | {DRAIN_VARIABLE: str(ends.drained)})


class Lines:
    """The conversation with one process."""

    is_costly = True
    is_spent = False
    keeps_archive = False

    def __init__(
        self,
        task_ids: Iterator[int],
        warn: Callable[[str], None],
        has_nameless_notes: threading.Event | None = None,
    ) -> None:
        self._task_ids, self._has_nameless_notes = task_ids, has_nameless_notes or threading.Event()
        self._warn = warn
        self._task_id = 0
        self._answered_id = 0
        self._jobs: set[str] = set()  # up to two. While it has had one, any spend is that job's.
        self._tickets: dict[int, bytes] = {}  # by id
        self._asked: dict[int, object] = {}  # by number: the "confirm" of each note of this task that waits
        self._numbers = count(1)
        self._has_store = False
        self.goes_on = True
        self.notes: list[TaskNote] = []

    def greeting(self) -> bytes:
        return b""

    def request(self, task: Task) -> bytes:
        self._task_id = next(self._task_ids)
        if len(self._jobs) < 2:
            self._jobs.add(task.job)
        self._tickets = dict([*self._tickets.items(), (self._task_id, task.ticket)][-_RECENT_TASKS:])
        fields = {name: getattr(task, name) for name in _TASK_FIELDS}
        if task.source:
            fields["source"] = shown = task.source.to_dict()
            if task.source._has_blobs:
                shown["value"] = values.to_json(_source_with_paths(task.source, task.blobs))
        self._has_store = task.host.has_store
        fields["saved"] = _json_for(task, task.saved)
        asked = {"task_id": self._task_id, **fields, "input": _json_for(task, task.input)}
        if task.asked_bytes <= QUICK_BYTES and not task.has_files:
            return json.dumps(asked).encode() + b"\n"
        return "".join(json.JSONEncoder().iterencode(asked)).encode() + b"\n"  # `dumps` holds the GIL

    def confirmed(self, number: int, answer: Answer) -> bytes:
        """Nothing once it has replied, since its next line of input must be a task."""
        if number not in self._asked:
            return b""
        told = {"task_id": self._task_id, "confirm": self._asked.pop(number), "confirmed": not answer.refusal}
        if answer.refusal:
            told["error"] = answer.refusal
        if answer.has_budget is not None:
            told["has_budget"] = answer.has_budget
        return json.dumps(told).encode() + b"\n"

    def farewell(self, wait_s: float) -> bytes:
        return b""

    def take(self, output: bytearray, has_ended: bool = False) -> bytes:
        end = output.find(b"\n") + 1
        if (end or len(output)) > (most := STORED_LINE_BYTES if self._has_store else LINE_BYTES):
            advice = '; give the path of a file as {"$file": PATH}' if self._has_store else ""
            raise OversizeResult(f"in a line over the limit of {most:,} bytes{advice}")
        if has_ended and not end and _parse(bytes(output)):  # a whole last line needs no newline
            end = len(output)
        line = bytes(output[:end])
        del output[:end]
        return line

    def hear(self, line: bytes) -> Result | None:
        """A reply with no id is the process's last."""
        if not line.strip():
            return None
        reply = _parse(line)
        if FILE_TAG in line:
            reply = with_files(reply, self._has_store, is_last="value" in reply or bool(_failures_in(reply)))
        task_id = reply.get("task_id")
        result = _result_of(reply, self._has_store)
        if reply.keys() & {"save", "spend"} or (result is None and reply.get("confirm")):
            self._note(reply, result, line)
            if result is None and "value" not in reply and not _failures_in(reply):
                return None
        if not self.goes_on:
            raise _unexpected(line, "nothing after its reply")
        if isinstance(task_id, int) and 0 < task_id <= self._answered_id:
            self._warn("answered a task twice; such lines are dropped")
            return None
        if result is None:
            raise _unexpected(line, _FORMS)
        if task_id is None and not self._answered_id:
            self._warn('is started afresh for each task; to keep it running, copy "task_id" into its replies')
            self.goes_on = False
        elif task_id != self._task_id:
            raise _unexpected(line, f'"task_id": {self._task_id}')
        elif self._has_nameless_notes.is_set():
            self._warn(
                'is started afresh for each task; to keep it running, copy "task_id" into its saves and spend'
            )
            self.goes_on = False
        self._answered_id = self._task_id
        self._asked.clear()
        return result

    def _note(self, said: dict[str, object], result: Result | None, line: bytes) -> None:
        """Each sound part is kept, whatever is wrong with the others."""
        spend, save = said.get("spend"), said.get("save")
        if (number := said.get("task_id")) is None:
            if spend is None and save is None and not said.get("confirm"):
                return
            number = self._task_id
            self._has_nameless_notes.set()
            if len(self._tickets) > 1 and (save is not None or len(self._jobs) > 1):
                raise _unexpected(
                    line, 'a "task_id" in each save and spend, which could be an earlier task\'s'
                )
        if result:
            if number != self._task_id or number == self._answered_id:
                return
            spend = spend if isinstance(spend, dict) else None
            save = save if result[0] in (RETRY, ERROR) else None  # or else no attempt follows
        if not isinstance(number, int) or number not in self._tickets:
            raise _unexpected(line, f'"task_id": {self._task_id}')
        if isinstance(spend, dict):
            spend = {name: amount for name, amount in spend.items() if amount is not None}
        amounts, fault = sound_amounts('its "spend"', {} if spend is None else spend)
        self.notes.append(note := TaskNote(self._tickets[number], amounts=amounts))
        if save is not None:
            note.state = encode_state(values.from_json(save), self._has_store)
        if fault:
            raise Invalid(fault)
        if said.get("confirm") and not result and number == self._task_id != self._answered_id:
            note.number = next(self._numbers)
            self._asked[note.number] = said["confirm"]


def _json_for(task: Task, value: object) -> object:
    """Each blob has the path of its file."""
    if task.has_files:
        with_blobs_as(task.blobs.path_of, value)
    return values.to_json(value)


def _source_with_paths(source: BaseSeal, blobs: Blobs) -> object:
    return source._spec.aggregate.load(source.value, partial(map, blobs.with_paths))


def _failures_in(reply: dict[str, object]) -> dict[str, object]:
    """Those that are set. An empty object is, since JavaScript and Go write an error as one."""
    return {name: reply[name] for name in _FAILURES if reply.get(name) not in (None, "", 0)}


def _result_of(reply: dict[str, object], has_store: bool) -> Result | None:
    """Some languages write every field, so beside a value one that is "", false or 0 is not set.

    Others write null for what is not set. So where only one field is not null, that one is meant.
    """
    if reply.get("value") is not None and reply.get("weight") not in (None, 0) and not _failures_in(reply):
        raise ValueError('its "weight" belongs inside its value: {"value": {"value": ..., "weight": ...}}')
    said, written = _failures_in(reply), sum(reply.get(name) is not None for name in _FAILURES)
    if "value" in reply and (said or reply["value"] is not None or written > 1):
        reply = {"value": reply["value"], **said}
    match reply:
        case {"retry": int(after) | float(after), **rest} if after is not False and 0 <= after < math.inf:
            return of_retry(min(after, _LONGEST_RETRY_S), str(rest.get("error") or ""))
        case {"error": error} if error is not None:
            return of_text(ERROR, str(error))
        case {"abstain": reason} if reason not in (None, False):
            return of_text(ABSTAINED, str(reason))
        case {"value": value} if not said:
            return of_value(_from_json(value), has_store)
    return None


def _from_json(value: object) -> object:
    try:
        return values.from_json(value)
    except ValueError as error:
        if isinstance(error.__context__, RecursionError):
            raise OversizeResult(_TOO_DEEP) from None
        raise


def _unexpected(line: bytes, expected: str) -> ValueError:
    shown = redact(line.decode(errors="replace"), end=_SHOWN_CHARS)
    return ValueError(f"it wrote {shown!r}; expected {expected}, and logs on stderr")


def _copy_logs(logs: BufferedReader) -> None:
    """To the worker's stderr, without credentials. Reading goes on even if writing fails."""
    with logs:
        lines = iter(lambda: logs.readline(_LOG_LINE_BYTES).decode(errors="surrogateescape"), "")
        for line in redact_lines(lines):
            with suppress(OSError):
                _write_all(2, line.encode(errors="surrogateescape"))


def _write_all(descriptor: int, data: bytes) -> None:
    """Another process may have made a shared pipe non-blocking."""
    while data:
        select.select([], [descriptor], [])
        with suppress(BlockingIOError):
            data = data[os.write(descriptor, data) :]


def _parse(line: bytes) -> dict[str, object]:
    try:
        reply = json.loads(line)
    except RecursionError:
        raise OversizeResult(_TOO_DEEP) from None
    except ValueError:
        return {}
    return reply if isinstance(reply, dict) else {}
