"""A Python handler as a program for child processes."""

import asyncio
import gc
import re
from collections.abc import Sequence
from io import BufferedReader, BufferedWriter, FileIO

import msgspec

from tallyhouse.wire.worker import ERROR, Offer
from tallyhouse.worker import inherited, shared_files
from tallyhouse.worker.calls import Handler, call_plain
from tallyhouse.worker.hooks import Hook, call_hook
from tallyhouse.worker.process import flush_output, ignore_sigterm, private
from tallyhouse.worker.randomness import Generators
from tallyhouse.worker.results import Result, of_text
from tallyhouse.worker.task import Task

_tasks = msgspec.msgpack.Decoder(tuple[bytes, Offer, float])
_results = msgspec.msgpack.Decoder(Result)
_CUT = re.compile(rb"Broken pipe|endpoint is not connected|Bad file descriptor|disk I/O error")
_ADVICE = f"If the handler used a connection or a database that the worker had opened, {shared_files.ADVICE}."


class Isolated:
    """`hooks` are the start-up hooks that each process runs for itself."""

    descriptors: Sequence[int] = ()

    def __init__(self, handler: Handler, hooks: Sequence[Hook]) -> None:
        self._handler = handler
        self._hooks = list(hooks)

    def prepare(self) -> None:
        """The heap is searched once for all processes, and frozen so that they go on sharing its pages."""
        self._generators = Generators()
        shared_files.allow_only_writing()
        self._files = shared_files.Flusher()
        self._inherited = gc.get_objects()  # kept, or a finalizer here might delete the worker's own files
        gc.freeze()

    def main(self, reads: int, writes: int) -> None:
        ignore_sigterm()  # a service manager may send it to every process; the worker decides when this ends
        inherited.separate_readers()
        self._generators.reseed()
        self._runner = asyncio.Runner()
        requests = BufferedReader(private(FileIO(reads, "r")))
        replies = BufferedWriter(private(FileIO(writes, "w")))
        while size := int.from_bytes(requests.read(4), "little"):
            task = Task(*_tasks.decode(requests.read(size)))
            handler = self._start_and_handle if self._hooks else self._handler
            result = call_plain(handler, self._runner.run, task)
            try:
                self._files.flush()
            except OSError as error:
                result = of_text(ERROR, f"what the handler wrote to a file could not be saved: {error}")
            flush_output()
            replies.write(_message(_with_advice(result)))
            replies.flush()

    def converse(self) -> "Messages":
        return Messages()

    def close(self) -> None:
        """The worker's side holds nothing."""

    def _start_and_handle(self, task: Task) -> object:
        """A hook that fails costs this task, and is run again for the next."""
        while self._hooks:
            self._runner.run(call_hook(self._hooks[0]))
            del self._hooks[0]
        self._generators.reseed()  # the hooks may have seeded these, or made others, alike in every process
        Generators().reseed()
        return self._handler(task)


class Messages:
    """The conversation with one process. Only the library writes to its pipe, once for each task."""

    goes_on = True

    def request(self, task: Task) -> bytes:
        return _message((task.ticket, task.offer, task.starts))

    def reply(self, output: bytearray) -> Result | None:
        end = 4 + int.from_bytes(output[:4], "little")
        if len(output) < end:
            return None
        result: Result = _results.decode(output[4:end])
        del output[:end]
        return result


def _with_advice(result: Result) -> Result:
    kind, _, text = result
    if kind == ERROR and text and _CUT.search(text):
        return of_text(ERROR, f"{text.decode()}\n{_ADVICE}")
    return result


def _message(content: object) -> bytes:
    body = msgspec.msgpack.encode(content)
    return len(body).to_bytes(4, "little") + body
