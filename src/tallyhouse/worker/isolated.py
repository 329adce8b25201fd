"""A Python handler as a program for child processes."""

import asyncio
import atexit
import gc
import json
import mmap
import re
import select
from collections.abc import Callable, Sequence
from functools import partial
from io import BufferedReader, BufferedWriter, FileIO
from time import monotonic

import msgspec

from tallyhouse.wire.worker import ERROR, Offer
from tallyhouse.worker import (
    forked_libraries,
    inherited,
    redaction,
    shared_files,
    thread_queues,
    unshared_writers,
)
from tallyhouse.worker.calls import Handler, call_plain
from tallyhouse.worker.children import LAST_WORDS_S
from tallyhouse.worker.hooks import Hook, call_hook
from tallyhouse.worker.process import flush_output, ignore_sigterm, log, private
from tallyhouse.worker.randomness import Generators
from tallyhouse.worker.results import Result, of_exception, of_text, redacted_again
from tallyhouse.worker.shared_locks import Holdings, Shared
from tallyhouse.worker.task import Task

_tasks = msgspec.msgpack.Decoder(tuple[bytes, Offer, float, str])
_results = msgspec.msgpack.Decoder(Result)
_CUT = re.compile(rb"Broken pipe|endpoint is not connected|Bad file descriptor|disk I/O error")
_ADVICE = f"If the handler used a connection or a database that the worker had opened, {shared_files.ADVICE}."


class Isolated:
    """`hooks` are the start-up hooks that each process runs for itself."""

    descriptors: Sequence[int] = ()

    def __init__(self, handler: Handler, hooks: Sequence[Hook]) -> None:
        self._handler = handler
        self._hooks = list(hooks)
        self._known_at_fork = len(redaction.known_since(0))
        self._readers = thread_queues.readers()
        self._threads_until = memoryview(mmap.mmap(-1, 8)).cast("d")  # shared with every process

    def prepare(self) -> Callable[[], Holdings]:
        """The heap is searched once for all processes, and frozen so that they go on sharing its pages."""
        self._generators = Generators()
        shared_files.forget_native_buffers()
        shared_files.allow_only_writing()
        unshared_writers.refuse_writes()
        forked_libraries.forget_the_workers_helpers(self._readers)
        shared = Shared()
        self._files = shared_files.Flusher()
        self._inherited = gc.get_objects()  # kept, or a finalizer here might delete the worker's own files
        gc.freeze()
        return partial(Holdings, shared)

    def main(self, reads: int, writes: int, holdings: Holdings) -> None:
        ignore_sigterm()  # a service manager may send it to every process; the worker decides when this ends
        inherited.separate_readers()
        forked_libraries.start_process()
        holdings.keep()
        self._generators.reseed()
        self._runner = asyncio.Runner()
        requests = BufferedReader(private(FileIO(reads, "r")))
        replies = BufferedWriter(private(FileIO(writes, "w")))
        while True:
            failure = self._start(reads, holdings)
            if not (size := int.from_bytes(requests.read(4), "little")):
                break
            ticket, offer, starts, secrets = _tasks.decode(requests.read(size))
            redaction.learn(json.loads(secrets))
            result = failure or call_plain(self._handler, self._runner.run, Task(ticket, offer, starts))
            holdings.end_task()
            try:
                self._files.flush()
            except OSError as error:
                result = of_text(ERROR, f"what the handler wrote to a file could not be saved: {error}")
            flush_output()
            replies.write(_message(_with_advice(result)))
            replies.flush()
        self._save()  # what its threads wrote after the last task, in case one of them hangs
        if not forked_libraries.wait_for_threads(self._threads_until[0] - monotonic()):
            log.warning("a handler's process is ending while its threads are still at work")
        self._save()
        atexit._run_exitfuncs()
        forked_libraries.flush_logs()
        self._save()
        shared_files.close_own(replies, replies.raw)  # the worker kills this process once that pipe closes
        self._save()
        holdings.wait_for_queues()

    def converse(self) -> "Messages":
        return Messages(self._known_at_fork)

    def allow(self, wait_s: float) -> float:
        self._threads_until[0] = monotonic() + wait_s - LAST_WORDS_S
        return max(wait_s, LAST_WORDS_S)

    def close(self) -> None:
        """The worker's side holds nothing."""

    def _save(self) -> None:
        try:
            self._files.flush()
        except OSError as error:
            log.error("what a handler's process wrote to a file could not be saved: %s", error)
        flush_output()

    def _start(self, reads: int, holdings: Holdings) -> Result | None:
        """Run the hooks while the task is unread, so that the worker can take it back and keep this process.

        A hook that fails costs the task that waits for it, and is run again for the next.
        """
        if not self._hooks:
            return None
        requests = select.poll()
        requests.register(reads, select.POLLIN)
        while self._hooks:
            if not any(events & select.POLLIN for _, events in requests.poll()):
                return None
            try:
                while self._hooks:
                    self._runner.run(call_hook(self._hooks[0]))
                    del self._hooks[0]
            except BaseException as error:
                if requests.poll(0):
                    return of_exception(error)
        holdings.end_hooks()
        self._generators.reseed()  # the hooks may have seeded these, or made others, alike in every process
        Generators().reseed()
        return None


class Messages:
    """The conversation with one process. Only the library writes to its pipe, once for each task."""

    goes_on = True
    is_costly = False

    def __init__(self, known_at_fork: int) -> None:
        self._known = known_at_fork  # how many spellings of secrets the process has
        self._sent = 0  # with the last request, which may be taken back

    def request(self, task: Task) -> bytes:
        secrets = redaction.known_since(self._known)
        self._sent = len(secrets)
        return _message((task.ticket, task.offer, task.starts, json.dumps(secrets)))

    def take(self, output: bytearray) -> bytes:
        end = 4 + int.from_bytes(output[:4], "little")
        if len(output) < end:
            return b""
        message = bytes(output[4:end])
        del output[:end]
        return message

    def hear(self, message: bytes) -> Result:
        self._known += self._sent
        return redacted_again(_results.decode(message))  # a secret may have been added during the task


def _with_advice(result: Result) -> Result:
    kind, _, text = result
    if kind == ERROR and text and _CUT.search(text):
        return of_text(ERROR, f"{text.decode()}\n{_ADVICE}")
    return result


def _message(content: object) -> bytes:
    body = msgspec.msgpack.encode(content)
    return len(body).to_bytes(4, "little") + body
