"""What `run` and `serve` are in an isolated process: they run the hooks, take tasks, and never return."""

import asyncio
import atexit
import decimal
import gc
import json
import mmap
import os
import select
import signal
import sys
import threading
import traceback
from collections.abc import Callable, Coroutine, Mapping
from contextlib import suppress
from contextvars import copy_context
from functools import partial
from io import BufferedReader, BufferedWriter, FileIO
from itertools import count
from pathlib import Path
from time import monotonic, sleep
from typing import Any, NoReturn
from weakref import WeakValueDictionary, finalize

from msgspec import Struct

from tallyhouse import blocking, rerun, values
from tallyhouse.errors import Invalid
from tallyhouse.rerun import Rerun, Role
from tallyhouse.wire.worker import ERROR
from tallyhouse.worker import offshoots, redaction
from tallyhouse.worker.calls import INTERRUPTED, Handler, call_plain
from tallyhouse.worker.confirmations import LEFT, Confirmation
from tallyhouse.worker.hooks import StartHooks
from tallyhouse.worker.isolation import archives, labels, lazy_files, messages, randomness
from tallyhouse.worker.isolation.keeper import Keeper
from tallyhouse.worker.isolation.kept_files import KeptFiles
from tallyhouse.worker.isolation.messages import Confirmed, Done, KeepsArchive, Leave, Loaded, Run
from tallyhouse.worker.isolation.open_files import OpenFiles
from tallyhouse.worker.process import flush_output, ignore_sigterm, libc, log, private
from tallyhouse.worker.results import Result, of_exception, of_text
from tallyhouse.worker.task import Task, TaskNote

_ORPHAN_S = 1.0  # for its threads, if the worker has died and the launcher has yet to kill it
_LOOK_S = 0.01

_starting: set[StartHooks] = set()  # of the workers whose hooks are running
_programs_tasks: set[asyncio.Task[Any]] = set()  # which the exit leaves alone, since they would go on


def run(state: Rerun, hooks: StartHooks, handlers: Mapping[int, Handler]) -> NoReturn:
    serving = serve(state, hooks, handlers)
    is_main = threading.current_thread() is threading.main_thread()
    if is_main and not state.plan.is_on_a_thread and not state.server:
        state.refuse(
            "run again, the program ran a worker without this handler. It must register it each time"
        )
    state.threads.add(threading.current_thread())
    asyncio.set_event_loop(loop := asyncio.new_event_loop())
    _programs_tasks.add(loop.create_task(serving))
    while True:
        try:
            loop.run_forever()
        except BaseException:
            log.exception("a callback of a handler's tried to end the program")


def serve(state: Rerun, hooks: StartHooks, handlers: Mapping[int, Handler]) -> Coroutine[Any, Any, None]:
    """`handlers` are one worker's, by their places in `labels`. Any other worker only runs its hooks."""
    if rerun.role.get() is Role.FREE or os.getpid() != rerun.PID:
        raise Invalid(f"an isolated process cannot start a worker. {rerun.ONCE}")
    place = labels.find(state.plan.labels, state.plan.position)
    if place is None or place not in handlers or state.server:
        return _serve(state, hooks, None)
    state.server = threading.current_thread()
    return _serve(state, hooks, Process(state, handlers[place], labels.registered[place]))


async def _serve(state: Rerun, hooks: StartHooks, process: "Process | None") -> None:
    rerun.role.set(Role.SIDE)
    _programs_tasks.update(asyncio.all_tasks())
    _starting.add(hooks)
    try:
        await hooks.run()
        _starting.discard(hooks)
        if process:
            await asyncio.sleep(0)  # for workers that are served together with it to begin
            while _starting:
                await asyncio.sleep(_LOOK_S)
            process.begin()
    except BaseException as error:
        told = "".join(traceback.format_exception(error, limit=-3))
        state.refuse(
            f"a new process, which runs the start-up hooks too, raised:\n{told}"
            "Put set-up that can happen only once under `if not th.is_isolated():`"
        )
    while True:  # `_programs_tasks` keeps it from the collector
        with suppress(asyncio.CancelledError):
            await asyncio.Event().wait()


class ToWorker:
    """The `Host` of this process's tasks. Any thread may use it."""

    def __init__(self, state: Rerun) -> None:
        self.pid, self._state = os.getpid(), state
        # The worker kills this process once that pipe closes, so it is left for the kernel to close.
        self.pipe = FileIO(state.writes, "w", closefd=False)
        self._replies = BufferedWriter(self.pipe)
        self._numbers = count(1)
        self._unsettled: WeakValueDictionary[int, Confirmation[Any]] = WeakValueDictionary()
        self._dropped: list[int] = []  # numbers, so that the worker too keeps nothing through an outage
        self._is_heard = True
        self.credentials, self.has_store = b"", False

    @property
    def draining(self) -> bool:
        events = select.poll()
        events.register(self._state.drained, select.POLLIN)
        return bool(events.poll(0))

    def send(self, message: Struct, confirmation: Confirmation[Any] | None = None) -> None:
        with self._state.sending:
            if confirmation and isinstance(message, TaskNote):
                message.number = next(self._numbers)
                message.frees = self._dropped.pop() if self._dropped else 0
                self._unsettled[message.number] = confirmation
                finalize(confirmation, self._dropped.append, message.number).atexit = False
            self._replies.write(messages.encode(message))
            self._replies.flush()
        if confirmation and not self._is_heard:
            confirmation.settle(LEFT)

    def settle(self, confirmed: Confirmed) -> None:
        if confirmation := self._unsettled.get(confirmed.number):
            confirmation.settle(confirmed.answer)

    def settle_the_rest(self) -> None:
        with self._state.sending:
            self._is_heard, rest = False, list(self._unsettled.values())
        for confirmation in rest:
            confirmation.settle(LEFT)


class Process:
    """Its handler runs on the loop that the worker was served on. A thread hears the worker meanwhile."""

    def __init__(self, state: Rerun, handler: Handler, label: rerun.Label) -> None:
        self._state, self._handler, self._label = state, handler, label
        self._worker = ToWorker(state)
        self._requests = BufferedReader(private(FileIO(state.reads, "r", closefd=False)))
        self._files, self._kept = OpenFiles(), KeptFiles(state)
        self._at_work = threading.Event()
        self._rescue: archives.Rescue | None = None
        self._keeper = Keeper(self._close_archives)
        blocking.guests.add(self)

    def waits_for(self, loop: asyncio.AbstractEventLoop) -> bool:
        if rerun.role.get() is Role.MAIN and self._state.server is threading.current_thread():
            self._state.refuse(f"the blocking client holds the loop that serves it. {rerun.ONCE}")
        return False

    def begin(self) -> None:
        for path in lazy_files.find():
            self._state.expect_to_empty(path)
        private(self._worker.pipe)  # a fork of the set-up needs it to refuse
        self._loop = asyncio.get_running_loop()
        offshoots.watch(self._loop)
        rerun.role.set(Role.FREE)
        self._context = copy_context()  # of the hooks
        if threading.current_thread() is threading.main_thread():
            self._loop.remove_signal_handler(signal.SIGTERM)
            ignore_sigterm()  # a service manager may send it to every process, and the worker decides
        atexit.register(self._guard_exit)
        self._save()
        self._guard_archives()
        self._state.begin_serving()
        threading.Thread(target=self._listen, name="tallyhouse-requests", daemon=True).start()
        self._worker.send(Loaded(self._label, dict(self._state.read)))

    def _listen(self) -> None:
        post, leave = partial(self._loop.call_soon_threadsafe, context=self._context), Leave(_ORPHAN_S)
        while size := int.from_bytes(self._requests.read(rerun.LENGTH_BYTES), "little"):
            match message := messages.decode_request(self._requests.read(size)):
                case Run():
                    post(self._run, message)
                case Confirmed():
                    self._worker.settle(message)
                case Leave():
                    leave = message
        self._worker.settle_the_rest()
        post(lambda: _programs_tasks.add(self._loop.create_task(self._leave(leave.wait_s))))

    def _run(self, run: Run) -> None:
        """A plain handler holds this thread, as in a script: it may take signals, or run its own loop."""
        redaction.learn(json.loads(run.secrets))
        if run.reseeds:
            randomness.reseed()
        self._worker.credentials, self._worker.has_store = run.credentials, run.has_store
        task = Task(run.ticket, run.offer, run.starts, host=self._worker, state=run.state)
        self._kept.begin(task)
        awaited: list[Coroutine[Any, Any, Result]] = []

        def put_off(handling: Coroutine[Any, Any, Result]) -> Result:
            awaited.append(handling)
            return INTERRUPTED

        self._at_work.set()
        asyncio._set_running_loop(None)
        result = call_plain(self._handler, put_off, task)
        asyncio._set_running_loop(self._loop)
        if not awaited:
            self._answer(result)
            return
        context = self._context.copy()  # each task has its own, as on the worker's loop
        context.run(decimal.setcontext, decimal.getcontext().copy())
        context.run(offshoots.thread_calls.set, offshoots.ThreadCalls())
        self._handling = self._loop.create_task(awaited[0], context=context)
        self._handling.add_done_callback(self._answer_awaited)

    def _answer_awaited(self, handling: asyncio.Task[Result]) -> None:
        try:
            result = handling.result()
        except BaseException as error:
            result = of_exception(error)
        self._answer(result)

    def _answer(self, result: Result) -> None:
        self._at_work.clear()
        try:
            self._files.flush()
        except OSError as error:
            result = of_text(ERROR, f"what the handler wrote to a file could not be saved: {error}")
        if result[0] <= values.BLOB:  # an error's traceback may hold its files
            self._kept.end()
        flush_output()
        self._guard_archives()
        resident_pages = int(Path("/proc/self/statm").read_bytes().split()[1])
        self._worker.send(Done(result, resident_pages * mmap.PAGESIZE))

    def _guard_archives(self) -> None:
        try:
            self._keeper.renew(list(self._files.archives))
        except OSError as error:
            log.error("a crash would spoil an archive that a handler's process keeps open: %s", error)
        if self._files.archives and not self._rescue and self._state.server is threading.main_thread():
            with suppress(RuntimeError):  # the container allows no more threads
                self._rescue = archives.Rescue(self._requests.fileno(), self._at_work, self._close_files)
                self._worker.send(KeepsArchive())

    async def _leave(self, wait_s: float) -> None:
        """As an interpreter ends, but no `finally` of the program's runs, since that is code after `run`."""
        end = monotonic() + wait_s
        try:
            self._save()
            if tasks := asyncio.all_tasks() - _programs_tasks:
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks, timeout=wait_s)
            asyncio._set_running_loop(None)
            self._wait_for_threads(end)
            threading.excepthook = partial(self._tell_of_error, threading.excepthook)
            atexit._run_exitfuncs()
            rerun.role.set(Role.FREE)
            self._close_files()
            for name, path in self._state.plan.files.items():  # so that native writers are closed
                if path in self._state.plan.sources and name in sys.modules:
                    vars(sys.modules[name]).clear()
            vars(sys.modules["__main__"]).clear()
            gc.collect()
            flush_output()
            libc.fflush(None)
        finally:
            os._exit(0)

    def _wait_for_threads(self, end: float) -> None:
        def end_pools() -> None:
            for end_pool in reversed(threading._threading_atexits):  # type: ignore[attr-defined]
                end_pool()

        with suppress(RuntimeError):  # the container allows no more threads
            threading.Thread(target=end_pools, daemon=False).start()
        staying = {threading.main_thread(), threading.current_thread(), *self._state.threads}
        while any(not each.daemon and each not in staying for each in threading.enumerate()):
            if monotonic() > end:
                log.warning("a handler's process is ending while its threads are still at work")
                return
            sleep(_LOOK_S)

    def _tell_of_error(self, tell: Callable[[Any], object], error: threading.ExceptHookArgs) -> None:
        """The set-up's threads are not waited for, so exit functions close what they are using."""
        if error.thread not in self._state.threads:
            tell(error)

    def _guard_exit(self) -> None:
        """It runs after the handler's exit functions, and before those of set-up."""
        self._state.is_exiting = True
        rerun.role.set(Role.MAIN)

    def _save(self) -> None:
        try:
            self._files.flush()
        except OSError as error:
            log.error("what a handler's process wrote to a file could not be saved: %s", error)
        flush_output()

    def _close_files(self) -> None:
        self._close_archives()
        self._keeper.dismiss()

    def _close_archives(self) -> None:
        archives.close()
        self._save()
        self._files.close_compressed()
        self._save()
