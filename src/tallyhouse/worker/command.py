"""Any program that reads a line of JSON and writes one back, as a program for child processes."""

import json
import os
import shutil
import signal
from collections.abc import Sequence

from tallyhouse import limits, values
from tallyhouse.errors import Invalid
from tallyhouse.wire.worker import ABSTAINED, ERROR
from tallyhouse.worker.results import Result, of_text, of_value
from tallyhouse.worker.task import Task

LINE_BYTES = 8 * limits.VALUE_BYTES  # JSON is longer than the encoding that the limit is on
_SHOWN_BYTES = 200
_FORMS = 'one line with {"value": ...}, {"error": "..."} or {"abstain": "..."}; logs go to stderr'


class Command:
    def __init__(self, argv: Sequence[str]) -> None:
        if isinstance(argv, str) or not argv:
            raise Invalid("a command is a list: the program, then its arguments")
        if shutil.which(argv[0]) is None:
            raise Invalid(f"cannot run {argv[0]!r}: it is not on PATH, or is not executable")
        self._argv = list(argv)

    def main(self, reads: int, writes: int) -> None:
        os.dup2(reads, 0)
        os.dup2(writes, 1)
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        os.execvp(self._argv[0], self._argv)

    def request(self, task: Task) -> bytes:
        fields = {name: getattr(task, name) for name in ("job", "round", "seat", "seed", "remaining")}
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
            case {"error": error} if error is not None:
                return of_text(ERROR, str(error))
            case {"abstain": reason} if reason not in (None, False):
                return of_text(ABSTAINED, str(reason))
            case {"value": value}:
                return of_value(values.from_json(value))
        raise ValueError(f"it wrote {line[:_SHOWN_BYTES].decode(errors='replace')!r}; expected {_FORMS}")


def _parse(line: bytes) -> object:
    try:
        return json.loads(line)
    except (ValueError, RecursionError):
        return None
