"""Turns a request's JSON body into its shape: a small one here, and a large one in a process of its own.

Decoding JSON and freeing the result are single calls that keep the interpreter from every
thread, so on a large body a thread would not spare the loop.
"""

import contextlib
import fcntl
import pickle
import signal
import subprocess
import sys
from typing import Any

import msgspec
from msgspec import UNSET

from tallyhouse import limits, values
from tallyhouse.config.files import decode_text
from tallyhouse.errors import Invalid, TallyhouseError, Unavailable
from tallyhouse.model.job import encode_input
from tallyhouse.model.question import hashes_in_order
from tallyhouse.web.batch_shapes import NewBatch
from tallyhouse.web.shapes import NewRound

# Checked before parsing, to bound its time and memory.
BODY_NESTS = 200_000  # arrays, objects and members
BODY_ITEMS = 600_000
_NO_MARKS = bytes(set(range(256)) - set(b"[{:,"))


def parse(data: bytearray, shape: type) -> Any:
    """The body as that shape, with each `input` encoded. A new round's comes with its hashes."""
    marks = data.translate(None, _NO_MARKS)
    commas = marks.count(b",")
    limits.check_size("the body's count of [, { and :", len(marks) - commas, BODY_NESTS, "marks")
    limits.check_size("the body's count of commas", commas, BODY_ITEMS, "marks")
    try:
        parsed = values.parse_json(decode_text(data))
        msgspec.json.encode(parsed)  # JSON's escapes can spell text that is not Unicode
        body: Any = msgspec.convert(parsed, shape)
        parts: list[Any] = body.rounds if isinstance(body, NewBatch) else [body]
        parts = [part for part in parts if hasattr(part, "input")]
        inputs = [part.input if part.input is UNSET else values.from_json(part.input) for part in parts]
    except UnicodeEncodeError as error:
        raise Invalid(f"bad body: {values.text_fault(error)}") from None
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise Invalid(f"bad body: {error}") from None
    for part, value in zip(parts, inputs, strict=True):
        part.input = None if value is UNSET else encode_input(value)
        if isinstance(part, NewRound):
            part.input = part.input, *hashes_in_order(part.input)
    return body


class Parser:
    """A child process, started at first use, that ends with this one. For one thread, which it blocks."""

    def __init__(self) -> None:
        self._child: subprocess.Popen[bytes] | None = None

    def parse(self, data: bytearray, shape: type) -> Any:
        child = self._child = self._child or _start()
        assert child.stdin and child.stdout
        try:
            pickle.dump((data, shape), child.stdin, pickle.HIGHEST_PROTOCOL)
            child.stdin.flush()
            answer = pickle.load(child.stdout)
        except (OSError, EOFError, pickle.UnpicklingError):
            self.close()
            raise Unavailable("the process that parses large bodies ended; try again") from None
        if isinstance(answer, TallyhouseError):
            raise answer
        return answer

    def close(self) -> None:
        child, self._child = self._child, None
        if child:
            with contextlib.suppress(BrokenPipeError), child:
                child.kill()


def _start() -> "subprocess.Popen[bytes]":
    """With pipes of the usual size, the two processes would wake each other 30 times for a megabyte."""
    command = sys.executable, "-P", "-m", __name__
    child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    for pipe in filter(None, (child.stdin, child.stdout)):
        with contextlib.suppress(PermissionError):  # its user has all the pipe memory that is allowed
            fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, limits.MIB)
    return child


def _serve() -> None:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    while True:
        try:
            answer = parse(*pickle.load(sys.stdin.buffer))
        except (EOFError, pickle.UnpicklingError):
            return
        except TallyhouseError as error:
            answer = type(error)(*error.args)  # without the frames that hold the body
        pickle.dump(answer, sys.stdout.buffer)
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    _serve()
