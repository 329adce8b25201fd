"""The life of an isolated process: it opens its parcel, runs the hooks, and then takes one task at a time."""

import asyncio
import atexit
import decimal
import json
import logging
import mmap
import os
import select
import threading
import time
from collections.abc import Coroutine
from contextlib import suppress
from contextvars import copy_context
from io import BufferedReader, BufferedWriter, FileIO
from pathlib import Path
from typing import Any

from msgspec import Struct

from tallyhouse.wire.worker import ERROR
from tallyhouse.worker import redaction
from tallyhouse.worker.calls import call_plain
from tallyhouse.worker.hooks import call_hook
from tallyhouse.worker.isolation import archives, imports, left_behind, logs, messages, randomness
from tallyhouse.worker.isolation.keeper import Keeper
from tallyhouse.worker.isolation.messages import Done, KeepsArchive, Leave, Loaded, Run
from tallyhouse.worker.isolation.open_files import OpenFiles
from tallyhouse.worker.isolation.parcel import Parcel
from tallyhouse.worker.launcher import Ends
from tallyhouse.worker.process import flush_output, ignore_sigterm, log, no_serving, private
from tallyhouse.worker.results import Result, of_exception, of_text
from tallyhouse.worker.task import Task

_ORPHAN_S = 1.0  # for its threads, if the worker has died and the launcher has yet to kill it
_DESCRIPTOR_ADVICE = "If the worker opened it, do that in a hook with @worker.on_start(per_process=True)."


class ToWorker:
    """The `Host` of this process's tasks. Any thread may use it."""

    def __init__(self, ends: Ends) -> None:
        self.pid, self._drained = os.getpid(), ends.drained
        self._sending = threading.Lock()
        # The worker kills this process once that pipe closes, so it is left for the kernel to close.
        self._replies = BufferedWriter(private(FileIO(ends.writes, "w", closefd=False)))

    @property
    def draining(self) -> bool:
        return bool(_poll(self._drained, 0))

    def send(self, message: Struct) -> None:
        with self._sending:
            self._replies.write(messages.encode(message))
            self._replies.flush()


class Process:
    def __init__(self, parcel: Parcel, log_setup: logs.Setup, secrets: redaction.Known) -> None:
        self._parcel, self._log_setup, self._secrets = parcel, log_setup, secrets

    def __call__(self, ends: Ends) -> None:
        ignore_sigterm()  # a service manager may send it to every process; the worker decides when this ends
        redaction.learn(self._secrets)
        self._worker = ToWorker(ends)
        self._requests = BufferedReader(private(FileIO(ends.reads, "r", closefd=False)))
        self._runner = asyncio.Runner()
        self._files = OpenFiles()
        self._at_work = threading.Event()
        self._rescue: archives.Rescue | None = None
        self._keeper = Keeper(self._close_archives)
        atexit.register(self._close_files)  # first, so that it runs after the handler's own
        error = self._load(ends)
        self._worker.send(Loaded(redaction.redact(error).encode(errors="replace").decode()))
        while not error:
            failure = self._run_hooks()
            size = int.from_bytes(self._requests.read(messages.LENGTH_BYTES), "little")
            match messages.decode_request(self._requests.read(size)) if size else Leave(_ORPHAN_S):
                case Run() as run:
                    self._run(run, failure)
                case Leave(wait_s):
                    self._leave(wait_s)
                    break

    def _load(self, ends: Ends) -> str:
        try:
            with no_serving():
                self._handler, self._hooks = self._parcel.open()
        except BaseException as error:
            return imports.explain(error)
        logs.follow(self._log_setup, ends.logs)
        randomness.reseed()
        left_behind.touched.clear()
        self._context = copy_context()  # of the hooks
        return ""

    def _run_hooks(self) -> Result | None:
        """They run while any task is unread, so that the worker can take it back and keep this process.

        A hook that fails costs the task that waits for it, and is run again for the next.
        """
        while self._hooks:
            try:
                self._runner.run(call_hook(self._hooks[0]), context=self._context)
            except BaseException as error:
                if _poll(self._requests.fileno(), 0):
                    return of_exception(error)
                _poll(self._requests.fileno(), None)
                continue
            del self._hooks[0]
            if not self._hooks:
                randomness.reseed()  # they may have seeded generators alike in every process
                self._save()
                self._guard_archives()
        return None

    def _run(self, run: Run, failure: Result | None) -> None:
        redaction.learn(json.loads(run.secrets))
        task = Task(run.ticket, run.offer, run.starts, host=self._worker, state=run.state)
        self._at_work.set()
        result = failure or call_plain(self._handler, self._wait, task)
        self._at_work.clear()
        if left_behind.touched:
            result = of_exception(left_behind.touched.pop())
        if result[0] == ERROR and result[2] and b"Bad file descriptor" in result[2]:
            result = of_text(ERROR, f"{result[2].decode()}\n{_DESCRIPTOR_ADVICE}")
        try:
            self._files.flush()
        except OSError as error:
            result = of_text(ERROR, f"what the handler wrote to a file could not be saved: {error}")
        flush_output()
        self._guard_archives()
        resident_pages = int(Path("/proc/self/statm").read_bytes().split()[1])
        self._worker.send(Done(result, resident_pages * mmap.PAGESIZE))

    def _guard_archives(self) -> None:
        try:
            self._keeper.renew(list(self._files.archives))
        except OSError as error:
            log.error("a crash would spoil an archive that a handler's process keeps open: %s", error)
        if self._files.archives and not self._rescue:
            with suppress(RuntimeError):  # the container allows no more threads
                self._rescue = archives.Rescue(self._requests.fileno(), self._at_work, self._close_files)
                self._worker.send(KeepsArchive())

    def _wait(self, handling: Coroutine[Any, Any, Result]) -> Result:
        """Each task has a context of its own, as on the worker's loop."""
        context = self._context.copy()
        context.run(lambda: decimal.setcontext(decimal.getcontext().copy()))
        return self._runner.run(handling, context=context)

    def _leave(self, wait_s: float) -> None:
        """The interpreter then ends as usual, unless its wait for threads takes too long."""
        exiting = threading.Lock()

        def end_without_threads() -> None:
            time.sleep(wait_s)
            if exiting.acquire(blocking=False):
                log.warning("a handler's process is ending while its threads are still at work")
                atexit._run_exitfuncs()
                os._exit(0)

        self._save()
        atexit.register(exiting.acquire, blocking=False)
        with suppress(RuntimeError):  # the container allows no more threads
            threading.Thread(target=end_without_threads, daemon=True).start()
        self._runner.close()

    def _save(self) -> None:
        try:
            self._files.flush()
        except OSError as error:
            log.error("what a handler's process wrote to a file could not be saved: %s", error)
        flush_output()

    def _close_files(self) -> None:
        archives.close()  # while its errors can be logged
        logging.shutdown()
        self._close_archives()
        self._keeper.dismiss()

    def _close_archives(self) -> None:
        archives.close()
        self._save()
        self._files.close_compressed()
        self._save()


def _poll(descriptor: int, wait_ms: int | None) -> list[tuple[int, int]]:
    events = select.poll()
    events.register(descriptor, select.POLLIN)
    return events.poll(wait_ms)
