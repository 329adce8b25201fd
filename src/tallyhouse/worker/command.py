"""Any program that reads a line of JSON and writes one back, as a program for child processes."""

import json
import math
import os
import shutil
import signal
import threading
from collections.abc import Sequence
from contextlib import suppress
from io import BufferedReader, FileIO

from tallyhouse import limits, values
from tallyhouse.errors import Invalid
from tallyhouse.wire.worker import ABSTAINED, ERROR
from tallyhouse.worker.process import private
from tallyhouse.worker.redaction import redact, redact_lines
from tallyhouse.worker.results import Result, of_retry, of_text, of_value
from tallyhouse.worker.task import Task

LINE_BYTES = 8 * limits.VALUE_BYTES  # JSON is longer than the encoding that the limit is on
_SHOWN_CHARS = 200
_LOG_LINE_BYTES = 1 << 20
_LAST_LOGS_S = 0.2
_LONGEST_RETRY_S = 1e9
_FORMS = 'one line with {"value": ...}, {"error": "..."}, {"abstain": "..."} or {"retry": SECONDS}'


def check_command(argv: Sequence[str]) -> list[str]:
    if isinstance(argv, str) or not argv:
        raise Invalid("a command is a list: the program, then its arguments")
    if shutil.which(argv[0]) is None:
        raise Invalid(f"cannot run {argv[0]!r}: it is not on PATH, or is not executable")
    return list(argv)


class Command:
    def __init__(self, argv: list[str]) -> None:
        self._argv = argv
        reads, self._stderr = os.pipe()
        self.descriptors: Sequence[int] = [self._stderr]
        logs = BufferedReader(private(FileIO(reads, "r")))
        self._copier = threading.Thread(target=_copy_logs, args=[logs], name="tallyhouse-logs", daemon=True)
        self._copier.start()

    def prepare(self) -> None:
        """A program that is run afresh inherits no memory."""

    def main(self, reads: int, writes: int) -> None:
        os.dup2(reads, 0)
        os.dup2(writes, 1)
        os.dup2(self._stderr, 2)
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        os.execvp(self._argv[0], self._argv)

    def request(self, task: Task) -> bytes:
        fields = {name: getattr(task, name) for name in ("job", "key", "round", "seat", "seed", "remaining")}
        return json.dumps({**fields, "input": values.to_json(task.input)}).encode() + b"\n"

    def reply(self, output: bytearray) -> Result | None:
        end = output.find(b"\n") + 1
        if (end or len(output)) > LINE_BYTES:
            raise ValueError(f"it wrote a line over the limit of {LINE_BYTES:,} bytes")
        if not end:
            return None
        line = bytes(output[:end])
        del output[:end]
        match _parse(line):
            case {"retry": int(after) | float(after), **rest} if after is not False and 0 <= after < math.inf:
                return of_retry(min(after, _LONGEST_RETRY_S), str(rest.get("error") or ""))
            case {"error": error} if error is not None:
                return of_text(ERROR, str(error))
            case {"abstain": reason} if reason not in (None, False):
                return of_text(ABSTAINED, str(reason))
            case {"value": value}:
                return of_value(values.from_json(value))
        shown = redact(line.decode(errors="replace"), end=_SHOWN_CHARS)
        raise ValueError(f"it wrote {shown!r}; expected {_FORMS}, and logs on stderr")

    def close(self) -> None:
        os.close(self._stderr)
        self._copier.join(_LAST_LOGS_S)


def _copy_logs(logs: BufferedReader) -> None:
    """To the worker's stderr, without credentials. Reading goes on even if writing fails."""
    with logs:
        lines = iter(lambda: logs.readline(_LOG_LINE_BYTES).decode(errors="surrogateescape"), "")
        for line in redact_lines(lines):
            with suppress(OSError), open(2, "wb", closefd=False) as stderr:
                stderr.write(line.encode(errors="surrogateescape"))


def _parse(line: bytes) -> object:
    try:
        return json.loads(line)
    except (ValueError, RecursionError):
        return None
