"""Runs each task in a child process, which takes one task at a time and is kept for the next."""

import os
import select
import signal
import threading
from contextlib import suppress
from io import BufferedReader, FileIO
from typing import Protocol

from tallyhouse.wire.worker import ERROR
from tallyhouse.worker.forker import Forker, kill
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.process import private
from tallyhouse.worker.results import Result, of_text
from tallyhouse.worker.runners import Threads
from tallyhouse.worker.task import Task


class Program(Protocol):
    """What runs in the children, and how to talk to it."""

    def main(self, reads: int, writes: int) -> None: ...
    def request(self, task: Task) -> bytes: ...
    def reply(self, stream: BufferedReader) -> Result:
        """Raises EOFError if the child has gone, and ValueError if it is out of step."""


class Child:
    def __init__(self, forker: Forker) -> None:
        (their_reads, writes), (reads, their_writes) = os.pipe(), os.pipe()
        self.requests = private(FileIO(writes, "w"))
        self.replies: BufferedReader = BufferedReader(private(FileIO(reads, "r")))
        try:
            self.pid = forker.spawn(their_reads, their_writes)
        finally:
            os.close(their_reads)
            os.close(their_writes)

    def send(self, data: bytes) -> None:
        rest = memoryview(data)
        with suppress(BrokenPipeError):  # reading the reply finds out why
            while rest:
                rest = rest[self.requests.write(rest) :]

    def is_quiet(self) -> bool:
        """An idle child that has exited, or has written something, is of no more use."""
        poll = select.poll()
        poll.register(self.replies, select.POLLIN)
        return not poll.poll(0)

    def close(self) -> None:
        self.requests.close()
        self.replies.close()


class Children(Threads):
    """A thread waits on each busy child. Stopping a task kills its child, and a crash costs one task."""

    def __init__(self, hub: Hub, program: Program, slots: int) -> None:
        super().__init__(hub, self._run, slots)
        self._program = program
        self._forker = Forker(program.main)
        self._lock = threading.Lock()
        self._idle: list[Child] = []
        self._working: dict[Task, Child] = {}

    def stop(self, task: Task) -> None:
        with self._lock:
            if child := self._working.pop(task, None):
                kill(child.pid)

    def close(self) -> None:
        super().close()
        self._forker.close()
        while child := self._take_idle():
            child.close()

    def _run(self, task: Task) -> Result:
        try:
            request = self._program.request(task)
            return self._exchange(self._ready_child(), task, request)
        except (OSError, ValueError) as error:
            return of_text(ERROR, f"the handler's process failed: {error}")

    def _exchange(self, child: Child, task: Task, request: bytes) -> Result:
        with self._lock:
            self._working[task] = child
        if task.cancelled:  # too early for `stop` to have found the child
            self.stop(task)
        try:
            child.send(request)
            result = self._program.reply(child.replies)
        except EOFError:
            return of_text(ERROR, f"the handler's process {_fate(self._discard(child, task))}")
        except ValueError:
            self._discard(child, task)
            raise
        with self._lock:
            if self._working.pop(task, None):
                self._idle.append(child)
                return result
        self._discard(child, task)
        return result

    def _ready_child(self) -> Child:
        while child := self._take_idle():
            if child.is_quiet():
                return child
            child.close()
            self._forker.reap(child.pid)
        return Child(self._forker)

    def _take_idle(self) -> Child | None:
        with self._lock:
            return self._idle.pop() if self._idle else None

    def _discard(self, child: Child, task: Task) -> int:
        self.stop(task)
        child.close()
        return self._forker.reap(child.pid)


def _fate(code: int) -> str:
    return f"exited with code {code}" if code >= 0 else f"died of signal {-code} ({signal.strsignal(-code)})"
