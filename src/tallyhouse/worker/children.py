"""Runs each task in a child process, which takes one task at a time and is kept for the next."""

import asyncio
import os
import signal
from bisect import insort
from collections.abc import Callable
from contextlib import suppress
from enum import Enum, auto
from functools import partial
from math import inf
from time import monotonic
from typing import Any, NamedTuple, Protocol, TypeVar

from tallyhouse.errors import Invalid, TallyhouseError
from tallyhouse.wire.worker import ERROR
from tallyhouse.worker.calls import Finish
from tallyhouse.worker.confirmations import Answer, Confirmation
from tallyhouse.worker.hub import Hub
from tallyhouse.worker.launcher import Main
from tallyhouse.worker.launcher_link import LauncherLink
from tallyhouse.worker.pipes import Pipes
from tallyhouse.worker.results import OversizeResult, Result, of_oversize, of_retry, of_text
from tallyhouse.worker.task import Host, LocalHost, Task, TaskNote

# A SIGTERM for a whole service may reach a child before the worker has acted on it.
SIGNAL_GAP_S = 0.5  # after an end that looks like that signal's work
CRASH_GAP_S = 0.05  # after any other
LAST_WORDS_S = 1.0  # for a child to exit by itself, once its input has ended
LAST_OUTPUT_S = 0.2  # after a child's exit, for its reply to pass through a helper such as `tee`
FIRST_START_S = 30.0  # after which a child that has read no task may be stuck. It doubles each time.
LOADING_POLL_S = 0.05
LOADING_TIMEOUTS = 10  # of its task's, after which a child that has read nothing may be stuck
PAUSE_S = 0.1, 30.0  # the least and the most, before another process is started after one has failed to
GIVE_UP_S = 10.0  # for which none could be started, while it had none
SLOW_START_S = 60.0  # after which the wait for the first process is logged
QUICK_BYTES = 4096  # more is converted on another thread, so that heartbeats go on
FILE_TAG = b'"$file"'  # in a command's reply, before the path of a file that is to be a blob
_TERMINATED = (0, -signal.SIGTERM, 128 + signal.SIGTERM)  # the last is how a shell reports it

T = TypeVar("T")
U = TypeVar("U")


class Note(Enum):
    """What a child may say, other than a result."""

    LOADED = auto()


class Unfit(ValueError):
    """A child's word that it cannot do the handler's work, whatever the task."""


class Conversation(Protocol):
    """What is said to one child, and what it says back."""

    goes_on: bool  # whether its next reply could be told from more output for the last task
    is_costly: bool  # whether the time that `request` and `hear` take grows with their sizes
    is_spent: bool  # whether the process is due to be renewed
    keeps_archive: bool  # which it closes if its input ends during a task
    notes: list[TaskNote]  # that `hear` has found; the child takes them

    def greeting(self) -> bytes: ...
    def request(self, task: Task) -> bytes: ...
    def confirmed(self, number: int, answer: Answer) -> bytes:
        """What to tell it of its note with that number, which may be nothing."""

    def farewell(self, wait_s: float) -> bytes:
        """The end of its input, after which it has that long to exit."""

    def take(self, output: bytearray, has_ended: bool = False) -> bytes:
        """A whole message off the front of `output`, if there is one. OversizeResult if it is too long."""

    def hear(self, message: bytes) -> Result | Note | None:
        """The task's result, if this is it. ValueError if the child is out of step."""


class Program(Protocol):
    """What runs in the children."""

    name: str
    logs: int  # the descriptor that they log to
    is_loaded_ahead: bool  # whether they say when they have loaded, and a spare is kept
    loading_s: float  # that one may take before it reads its first task, if nothing suggests longer
    main: Main  # what each of them calls. It is pickled.

    def converse(self) -> Conversation: ...
    def allow(self, wait_s: float) -> float:
        """How long a child may take to exit, if the worker can wait that long."""

    def close(self, wait_s: float) -> None: ...


class Child:
    """One process. Anything unexpected ends it, and so does a conversation that cannot go on.

    A task that it has begun is finished only once it answers or is dead, since that frees a slot.
    """

    def __init__(self, family: "Children") -> None:
        self.is_loading = family.program.is_loaded_ahead
        self._family = family
        self._conversation = family.program.converse()
        self._changed = asyncio.Event()
        self._born_at = monotonic()
        self._born_draining = family.draining
        self._work: tuple[Task, Finish] | None = None
        self._is_sent = False  # the request for that work
        self._is_stopped = False  # that work is no longer wanted
        self._has_answered = False
        self._is_leaving = False
        self._last_result: Result | None = None
        self._end_at: asyncio.TimerHandle | None = None
        self._is_over = False
        self._look: asyncio.TimerHandle | None = None  # at whether it has loaded
        self._host: Host = LocalHost()  # of its tasks
        self._expected: dict[int, Confirmation[Any]] = {}  # by the numbers of its notes

    def give(self, task: Task, finish: Finish) -> None:
        self._work, self._is_sent, self._is_stopped = (task, finish), False, False
        self._host = task.host
        if not self._is_proven and task.offer.extra and task.offer.extra.timeout_ms:
            self._stop_looking()
            self._excuse_loading(task, task.offer.extra.timeout_ms / 1000, monotonic() - task.loading_s)
        self._changed.set()

    @property
    def _is_proven(self) -> bool:
        """Whether it is known to have loaded."""
        return self._has_answered or (self._family.program.is_loaded_ahead and not self.is_loading)

    def stop(self, task: Task) -> None:
        if self._work and self._work[0] is task:
            self._is_stopped = True
            self._changed.set()

    def leave(self) -> None:
        self._is_leaving = True
        self._changed.set()

    async def live(self) -> None:
        try:
            self._pipes = Pipes(self._changed.set)
        except OSError as error:
            self._retire()
            self._fail_to_start(f"its process could not be started: {error}")
            return
        if self.is_loading:
            self._pipes.send(self._conversation.greeting())
            self._look = asyncio.get_running_loop().call_later(self._family.loading_s, self._end)
        number, exited = self._family.launcher.spawn(self._pipes.theirs)
        exited.add_done_callback(lambda _: self._end_in(LAST_OUTPUT_S))
        try:
            failure = await self._converse()
            self._retire()
            self._pipes.stop_reading()
            self._family.launcher.kill(number)
            code = await asyncio.shield(exited)
            await self._hear_last_notes()
            was_unread = not self._last_result and (not self._is_sent or self._pipes.is_unread())
        except OSError as error:
            self._fail_to_start(f"its process could not be started: {error}")
            return
        finally:
            self._retire()
            self._pipes.close()
        if self.is_loading:
            self._fail_to_start(failure.removeprefix("failed: ") or self._why_not_loaded(code))
            return
        self._family.make_room()
        if failure or self._last_result:
            self._finish(self._last_result if self._last_result and not failure else _failure(failure))
        elif self._work:
            await self._explain_exit(code, was_unread)

    def _fail_to_start(self, why: str) -> None:
        self.is_loading = True  # as it will never have loaded
        self._retire()
        self._family.fail_to_start(self, why, None if self._is_stopped else self._work)
        if self._is_stopped:
            self._finish(_failure("was never started"))

    def _why_not_loaded(self, code: int) -> str:
        if monotonic() - self._born_at < self._family.loading_s:
            return f"run again in a new process, the program {_fate(code)} before it served this handler"
        return f"run again, the program had not served this handler after {self._family.loading_s:.0f} s"

    def _excuse_loading(self, task: Task, timeout_s: float, since: float) -> None:
        """Keep the task's timeout from running until the process reads it."""
        family, age_s = self._family, monotonic() - self._born_at
        if not self._work:
            return
        if self._is_sent and not self._pipes.is_unread():
            family.loading_s = max(family.loading_s, 3 * age_s)
        elif task.loading_s < max(family.loading_s, LOADING_TIMEOUTS * timeout_s):
            task.loading_s = monotonic() + LOADING_POLL_S - since
            self._look = family.hub.io.loop.call_later(
                LOADING_POLL_S, self._excuse_loading, task, timeout_s, since
            )

    def _stop_looking(self) -> None:
        if self._look:
            self._look.cancel()

    async def _converse(self) -> str:
        """Until the process is of no more use. Returns what it did wrong, if anything."""
        while True:
            self._changed.clear()
            try:
                await self._listen()
            except OversizeResult as error:
                self._last_result = of_oversize(error)
                return ""
            except ValueError as error:
                if isinstance(error, Unfit) and not self.is_loading:
                    self._family.give_up(str(error))
                    work, self._work = self._work, None
                    if work:
                        self._family.put_back(*work)  # until the drain gives its seat back
                return f"failed: {error}"
            if self._is_over or (self._pipes.has_ended and not self._changed.is_set()):
                return ""
            if self._work and self._is_stopped:
                if not self._spare():
                    if not self._conversation.keeps_archive:
                        return ""
                    self._pipes.end_input()
                    self._end_in(LAST_WORDS_S)
            elif self._work and not self._is_sent:
                try:
                    await self._ask(self._work[0])
                except (ValueError, TallyhouseError, ImportError, OSError) as error:
                    return f"could not be given its input: {error}"
            elif self._is_leaving and self.is_loading:
                return ""
            elif self._is_leaving and not self._work:
                self._let_exit()
            if not self._pipes.has_ended:
                await self._changed.wait()

    async def _ask(self, task: Task) -> None:
        request = await self._convert(
            self._conversation.request, task, inf if task.has_files else task.asked_bytes
        )
        if not self._is_stopped:
            self._pipes.send(request)
            self._is_sent = True

    async def _listen(self) -> None:
        """A reply that ends the conversation stands only if no other message follows it."""
        output = self._pipes.output
        while message := self._conversation.take(output, self._pipes.has_ended):
            result = await self._hear(message)
            if result is Note.LOADED:
                self.is_loading = False
                self._stop_looking()
                self._family.take_loaded(self)
            if not isinstance(result, tuple):
                continue
            if not self._is_sent:
                raise ValueError("it replied before it was given a task")
            if not self._conversation.goes_on:
                self._last_result = result
                self._let_exit()
            elif not self._is_stopped:
                self._has_answered = True
                if not await self._drops_the_rest() or self._end_at or self._pipes.has_ended:
                    self._is_over = True
                elif self._conversation.is_spent:
                    self._let_exit()
                else:
                    self._family.idle.append(self)
                self._finish(result)  # late, since it may start the next task
                self._family.deal()
                return

    async def _hear(self, message: bytes) -> Result | Note | None:
        try:
            return await self._convert(
                self._conversation.hear, message, inf if FILE_TAG in message else len(message)
            )
        finally:
            while self._conversation.notes:
                note = self._conversation.notes.pop(0)
                if self._work and self._work[0].ticket == note.ticket and note.state is not None:
                    self._work[0].state = note.state
                self._host.send(note, self._expect(note) if note.number else None)

    def _expect(self, note: TaskNote) -> Confirmation[Any]:
        confirmation = self._expected[note.number] = Confirmation()
        confirmation.when_settled(partial(self._confirm, note.number))
        self._expected.pop(note.frees, None)
        if self._family.program.is_loaded_ahead:
            note.number = 0  # which would hurry it. Such a child says when its handler begins to wait.
        return confirmation

    def _confirm(self, number: int, answer: Answer) -> None:
        self._expected.pop(number, None)
        if not self._pipes.is_input_ended and (told := self._conversation.confirmed(number, answer)):
            self._pipes.tell(told)

    async def _hear_last_notes(self) -> None:
        """What it had saved or spent before it was killed still counts."""
        self._pipes.read_rest()
        with suppress(ValueError):
            while message := self._conversation.take(self._pipes.output):
                with suppress(ValueError):
                    await self._hear(message)

    async def _drops_the_rest(self) -> bool:
        """Whether all that came with a reply, such as a blank line or the reply again, means nothing."""
        try:
            while message := self._conversation.take(self._pipes.output):
                if await self._hear(message):
                    return False
        except ValueError:
            return False
        return not self._pipes.output

    async def _convert(self, convert: Callable[[T], U], what: T, size_bytes: float) -> U:
        if size_bytes <= QUICK_BYTES or not self._conversation.is_costly:
            return convert(what)
        return await asyncio.wrap_future(self._family.hub.errands.submit(convert, what))

    def _spare(self) -> bool:
        """Keep a process that is still loading. If each died with its task, none might ever be ready."""
        family = self._family
        if self._is_proven or self._last_result or self._end_at or self._is_leaving:
            return False
        if monotonic() - self._born_at > family.longest_start_s:
            family.longest_start_s *= 2 if self._pipes.is_unread() else 1
            return False
        if self._is_sent and not self._pipes.take_back():
            return False
        insort(family.idle, self, key=Child._readiness)
        self._finish(_failure("was not ready in time"))
        family.deal()
        return True

    def _readiness(self) -> float:
        """Tasks go first to those that have answered, and then to the one that has been loading longest."""
        return inf if self._has_answered else -self._born_at

    async def _explain_exit(self, code: int, was_unread: bool) -> None:
        family = self._family
        if self._is_proven and was_unread and self._work and not self._is_stopped:
            work, self._work = self._work, None  # it ended while idle, and not because of this task
            family.put_back(*work)
            return
        if not family.draining and not self._is_stopped:
            await asyncio.sleep(SIGNAL_GAP_S if code in _TERMINATED else CRASH_GAP_S)
        may_run_again = self._work and (was_unread or not self._work[0].offer.once)
        if may_run_again and family.draining and (not self._born_draining or code in _TERMINATED[1:]):
            self._finish(of_retry(0, f"the handler's process {_fate(code)}"))
        else:
            self._finish(_failure(_fate(code)))

    def _let_exit(self) -> None:
        if not self._end_at:
            self._pipes.send(self._conversation.farewell(self._family.last_words_s))
        self._pipes.end_input()
        self._end_in(self._family.last_words_s)

    def _end_in(self, wait_s: float) -> None:
        self._retire()
        loop = asyncio.get_running_loop()
        self._end_at = self._end_at or loop.call_later(wait_s, self._end)

    def _end(self) -> None:
        self._is_over = True
        self._changed.set()

    def _retire(self) -> None:
        self._stop_looking()
        with suppress(ValueError):
            self._family.idle.remove(self)

    def _finish(self, result: Result) -> None:
        if self._work:
            (task, finish), self._work, self._is_sent = self._work, None, False
            finish(task, result)


class _Wait(NamedTuple):
    finish: Finish
    since: float  # less the time that the task has waited before


class Children:
    """Stopping a task kills its child, and a crash costs one task.

    A task waits for whichever child is free first, also while no more can be started. The worker's slots
    bound their number, but for one spare and those that are exiting.
    """

    def __init__(self, hub: Hub, program: Program, grace_s: float, on_broken: Callable[[str], None]) -> None:
        self.draining = False
        self.hub = hub
        self.program = program
        self.launcher = LauncherLink(program.main, program.logs)
        self.idle: list[Child] = []
        self.longest_start_s = FIRST_START_S
        self.loading_s = program.loading_s
        self.last_words_s = program.allow(grace_s)
        self._lives: dict[asyncio.Task[None], Child] = {}
        self._loading: set[Child] = set()
        self._waiting: dict[Task, _Wait] = {}
        self._excusing: asyncio.TimerHandle | None = None
        self._pause: asyncio.TimerHandle | None = None  # in starting children
        self._pause_s = PAUSE_S[0]
        self._failing_since = inf
        self._last_failure = ""
        self._first: asyncio.Future[str] | None = None  # with why the first child did not load, if so
        self._is_broken = self._is_dismissed = False
        self._on_broken = on_broken
        hub.io.post(self.launcher.listen, self._break)

    async def ready(self) -> None:
        await self.launcher.ready.wait()
        if not self.program.is_loaded_ahead:
            return
        self._first = self.hub.io.loop.create_future()
        self._new_child()
        if not (await asyncio.wait([self._first], timeout=SLOW_START_S))[0]:
            self.hub.warn("%s still waits for a new process to reach run() or serve()", self.program.name)
        if failure := await asyncio.shield(self._first):
            raise Invalid(f"{self.program.name} cannot start: {failure}")

    def start(self, task: Task, finish: Finish) -> None:
        task.begin()
        self._waiting[task] = _Wait(finish, monotonic() - task.loading_s)
        self.deal()

    def put_back(self, task: Task, finish: Finish) -> None:
        """One that no process has read."""
        self._waiting = {task: _Wait(finish, monotonic() - task.loading_s)} | self._waiting
        self.deal()

    def deal(self) -> None:
        """Give waiting tasks to free children, and start more if those are too few."""
        is_ahead, is_wanted = self.program.is_loaded_ahead, bool(self._waiting)
        may_start = not self._pause and not self._is_dismissed
        while self._waiting and not self._is_dismissed and (self.idle or (may_start and not is_ahead)):
            finish = self._waiting.pop(task := next(iter(self._waiting))).finish
            (self.idle.pop() if self.idle else self._new_child()).give(task, finish)
        if is_ahead and may_start and is_wanted and not self.idle:
            # More at once would only share the cores, and all be late. So their number doubles.
            most = max(len(os.sched_getaffinity(0)), len(self._lives) - len(self._loading))
            for _ in range(min(len(self._waiting) + (not self.draining), most) - len(self._loading)):
                self._new_child()
        if self._waiting and not self._excusing:
            self._excuse_waiting()

    def _excuse_waiting(self) -> None:
        """Keep their timeouts from running."""
        for task, wait in self._waiting.items():
            timeout_s = task.offer.extra.timeout_ms / 1000 if task.offer.extra else 0
            if task.loading_s < max(self.loading_s, LOADING_TIMEOUTS * timeout_s):
                task.loading_s = monotonic() + LOADING_POLL_S - wait.since
        loop = self.hub.io.loop
        self._excusing = loop.call_later(LOADING_POLL_S, self._excuse_waiting) if self._waiting else None

    def take_loaded(self, child: Child) -> None:
        self._loading.remove(child)
        insort(self.idle, child, key=Child._readiness)
        if self._first and not self._first.done():
            self._first.set_result("")
        self.make_room()

    def make_room(self) -> None:
        """A child has loaded, or has left what another needs."""
        self._pause_s, self._failing_since = PAUSE_S[0], inf
        self._resume()

    def fail_to_start(self, child: Child, why: str, work: tuple[Task, Finish] | None) -> None:
        self._loading.discard(child)
        if self._first and not self._first.done():
            self._first.set_result(why)
        elif not self._pause and not self._is_dismissed:
            self._failing_since = min(self._failing_since, monotonic())
            is_alone = all(each.is_loading for each in self._lives.values())
            if is_alone and monotonic() - self._failing_since > GIVE_UP_S:
                self.give_up(why)
            elif why != self._last_failure:
                self.hub.warn("tasks of %s wait, since no more processes start: %s", self.program.name, why)
            self._last_failure = why
            self._pause = self.hub.io.loop.call_later(
                min(self._pause_s, 1 if is_alone else inf), self._resume
            )
            self._pause_s = min(2 * self._pause_s, PAUSE_S[1])
        if work:
            self.put_back(*work)

    def _resume(self) -> None:
        if self._pause:
            self._pause.cancel()
        self._pause = None
        self.deal()

    def give_up(self, why: str) -> None:
        self._is_dismissed = True
        self._on_broken(f"{self.program.name} cannot go on: {why}")

    def drain(self) -> None:
        self.draining = True
        self.launcher.drain()

    def dismiss(self, wait_s: float) -> None:
        """An idle child's input ends, so that it can save what it has."""
        self._is_dismissed = True
        self.last_words_s = self.program.allow(wait_s)
        for child in self._lives.values():
            child.leave()

    def stop(self, task: Task) -> None:
        if wait := self._waiting.pop(task, None):
            self.hub.io.loop.call_soon(wait.finish, task, _failure("was never started"))
        for child in self._lives.values():
            child.stop(task)

    async def close(self, wait_s: float) -> None:
        end = monotonic() + wait_s
        await self.hub.io.run(self._end_all(wait_s))
        self.program.close(max(LAST_OUTPUT_S, end - monotonic()))

    def _new_child(self) -> Child:
        child = Child(self)
        if child.is_loading:
            self._loading.add(child)
        life = self.hub.io.loop.create_task(child.live())
        self._lives[life] = child
        life.add_done_callback(self._lives.pop)
        return child

    def _break(self, why: str) -> None:
        self._is_broken = True
        self._on_broken(why)

    async def _end_all(self, wait_s: float) -> None:
        self.dismiss(wait_s)
        if self._lives and not self._is_broken:
            await asyncio.wait(self._lives, timeout=wait_s)
        for life in self._lives:
            life.cancel()
        await self.launcher.close()


def _failure(what: str) -> Result:
    return of_text(ERROR, f"the handler's process {what}")


def _fate(code: int) -> str:
    return f"exited with code {code}" if code >= 0 else f"died of signal {-code} ({signal.strsignal(-code)})"
