"""Runs each task in a child process, which takes one task at a time and is kept for the next."""

import asyncio
import os
import signal
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from io import FileIO
from typing import Protocol

from tallyhouse.wire.worker import ERROR
from tallyhouse.worker.calls import Finish
from tallyhouse.worker.forker import Forked, Forker
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.process import private
from tallyhouse.worker.results import Result, of_retry, of_text
from tallyhouse.worker.task import Task

SIGNAL_GAP_S = 0.5  # a SIGTERM for a whole service may reach a child before the worker has acted on it
LAST_WORDS_S = 1.0  # for a child to exit by itself, once its input has ended
_TERMINATED = (-signal.SIGTERM, 128 + signal.SIGTERM)  # the second is how a shell reports it


class Conversation(Protocol):
    """What is said to one child, and what it says back."""

    goes_on: bool  # whether its next reply could be told from more output for the last task

    def request(self, task: Task) -> bytes: ...
    def reply(self, output: bytearray) -> Result | None:
        """Take a whole reply off the front of `output`. ValueError if the child is out of step."""


class Program(Forked, Protocol):
    """What runs in the children."""

    def converse(self) -> Conversation: ...
    def close(self) -> None: ...


class Child(asyncio.Protocol):
    """One process. Anything unexpected ends it, and so does a conversation that cannot go on.

    Its last task is finished only once the process is dead, since that frees its slot.
    """

    def __init__(self, conversation: Conversation, idle: list["Child"], draining: Callable[[], bool]) -> None:
        self._draining = draining
        self._failure: str | None = None
        self._conversation = conversation
        self._last_result: Result | None = None
        self._idle = idle
        self._work: tuple[Task, Finish] | None = None
        self._requests: asyncio.WriteTransport | None = None
        self._output = bytearray()
        self._over = asyncio.Event()

    def give(self, task: Task, finish: Finish) -> None:
        self._work = task, finish
        self._send()

    def works_on(self, task: Task) -> bool:
        return self._work is not None and self._work[0] is task

    def end(self) -> None:
        self._over.set()
        with suppress(ValueError):
            self._idle.remove(self)

    async def live(self, forker: Forker) -> None:
        try:
            with ExitStack() as pipes:
                pid = await self._start(forker, pipes)
                self._send()
                await self._over.wait()
                code = await _in_thread(lambda: forker.reap(pid))
        except (OSError, RuntimeError) as error:
            code = 0
            self._fail(f"failed: {error}")
        if self._last_result and not self._failure:
            self._finish(self._last_result)
            return
        text = f"the handler's process {self._failure or _fate(code)}"
        if code in _TERMINATED and not self._draining():
            await asyncio.sleep(SIGNAL_GAP_S)
        if code in _TERMINATED and self._draining():  # the worker's SIGTERM went to all of its processes
            self._finish(of_retry(0, text))
        else:
            self._finish(of_text(ERROR, text))

    def data_received(self, data: bytes) -> None:
        if self._work is None or self._over.is_set():
            self.end()
            return
        self._output += data
        try:
            result = self._conversation.reply(self._output)
        except ValueError as error:
            self._fail(f"failed: {error}")
            return
        if result is not None and not self._conversation.goes_on:
            self._last_result = result
            self._let_exit()
        elif result is not None:
            self._idle.append(self)
            if self._output:
                self.end()
            self._finish(result)  # last, since it may start the next task

    def connection_lost(self, exc: Exception | None) -> None:
        self.end()

    async def _start(self, forker: Forker, pipes: ExitStack) -> int:
        loop = asyncio.get_running_loop()
        with ExitStack() as theirs:
            their_reads, writes = os.pipe()
            theirs.callback(os.close, their_reads)
            requests, _ = await loop.connect_write_pipe(asyncio.Protocol, private(FileIO(writes, "w")))
            pipes.callback(requests.abort)
            reads, their_writes = os.pipe()
            theirs.callback(os.close, their_writes)
            replies, _ = await loop.connect_read_pipe(lambda: self, private(FileIO(reads, "r")))
            pipes.callback(replies.close)
            pid = await _in_thread(lambda: forker.spawn(their_reads, their_writes))
        self._requests = requests
        return pid

    def _send(self) -> None:
        if self._work and self._requests and not self._requests.is_closing() and not self._over.is_set():
            try:
                self._requests.write(self._conversation.request(self._work[0]))
            except ValueError as error:
                self._fail(f"could not be given its input: {error}")

    def _let_exit(self) -> None:
        if self._requests:
            self._requests.close()
        asyncio.get_running_loop().call_later(LAST_WORDS_S, self.end)

    def _fail(self, what: str) -> None:
        self._failure = self._failure or what
        self.end()

    def _finish(self, result: Result) -> None:
        if self._work:
            (task, finish), self._work = self._work, None
            finish(task, result)


class Children:
    """Stopping a task kills its child, and a crash costs one task. The worker's slots bound their number."""

    def __init__(self, hub: Hub, program: Program, draining: Callable[[], bool]) -> None:
        self._draining = draining
        self._hub = hub
        self._program = program
        self._forker = Forker(program)
        self._idle: list[Child] = []
        self._lives: dict[asyncio.Task[None], Child] = {}

    def start(self, task: Task, finish: Finish) -> None:
        (self._idle.pop() if self._idle else self._new_child()).give(task, finish)

    def stop(self, task: Task) -> None:
        for child in self._lives.values():
            if child.works_on(task):
                child.end()

    def close(self) -> None:
        self._forker.close()
        self._program.close()

    def _new_child(self) -> Child:
        child = Child(self._program.converse(), self._idle, self._draining)
        life = self._hub.io.loop.create_task(child.live(self._forker))
        self._lives[life] = child
        life.add_done_callback(self._lives.pop)
        return child


async def _in_thread(call: Callable[[], int]) -> int:
    """Not `asyncio.to_thread`, which refuses work once the program's main thread has ended."""
    result: Future[int] = Future()

    def run() -> None:
        try:
            result.set_result(call())
        except Exception as error:
            result.set_exception(error)

    result.set_running_or_notify_cancel()
    threading.Thread(target=run, name="tallyhouse-forker", daemon=True).start()
    return await asyncio.wrap_future(result)


def _fate(code: int) -> str:
    return f"exited with code {code}" if code >= 0 else f"died of signal {-code} ({signal.strsignal(-code)})"
