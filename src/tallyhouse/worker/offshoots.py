"""What an async handler starts on its loop: calls on threads, and tasks of its own.

A call of `asyncio.to_thread` runs on when its handler stops waiting for it. That is still the task's code, so
its slot is not free. What the handler left in the background, and never waited for, is not: that may be meant
to last. And asyncio stops the whole loop for a `sys.exit` in any task or callback. Only the loop can see
these, so some of its methods are wrapped. What is not started by a handler goes through unchanged.
"""

import asyncio
import signal
import threading
import traceback
import weakref
from collections.abc import Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cache, partial
from typing import Any, NamedTuple

from tallyhouse.worker import turns


class Awaiters(NamedTuple):
    """What stands between a handler and one call on a thread."""

    future: asyncio.Future[Any]
    caller: asyncio.Task[Any] | None
    lineage: tuple[asyncio.Task[Any], ...]


class ThreadCalls(dict[Future[None], Awaiters]):
    """One handler's. Each is here until its thread returns."""

    has_failed = False  # a call or a task of the handler's, at which `gather` stops waiting for the rest
    _returning: weakref.ref[asyncio.Task[Any]] | None = None

    def note_last_step(self, task: asyncio.Task[Any] | None) -> None:
        """Of the handler's task. Its context holds this record, so a strong reference would be a cycle."""
        self._returning = weakref.ref(task) if task else None

    def goes_on(self, task: asyncio.Task[Any]) -> bool:
        return not task.done() and not (self._returning and task is self._returning())


@dataclass
class Wait:
    """A future has been given to `gather`, `wait` or `shield`."""

    by: asyncio.Task[Any] | None
    is_given_up: bool = False


thread_calls: ContextVar[ThreadCalls | None] = ContextVar("thread_calls", default=None)  # in a handler
# In a task that a handler has started: that task, and those through which it was started.
_lineage: ContextVar[tuple[asyncio.Task[Any], ...]] = ContextVar("lineage", default=())
_WAITS = "_tallyhouse_waits"  # on a future: each `Wait` for it, by callback
# The loop's methods that take a callback, and its place among their arguments.
_SCHEDULERS = {"call_soon": 0, "call_soon_threadsafe": 0, "call_later": 1, "call_at": 1}
_SCHEDULERS |= {"add_reader": 1, "add_writer": 1}
_SCHEDULERS |= {"_add_reader": 1, "_add_writer": 1}  # by which asyncio's own transports call a protocol
# Those that take a protocol's factory. uvloop calls the protocol's first and last methods past any scheduler.
_CONNECTORS = (
    *("create_connection", "create_unix_connection", "create_datagram_endpoint", "connect_accepted_socket"),
    *("create_server", "create_unix_server", "connect_read_pipe", "connect_write_pipe"),
    *("subprocess_exec", "subprocess_shell"),
)
_FIRST_AND_LAST = "connection_made", "connection_lost"


def watch(loop: asyncio.AbstractEventLoop) -> None:
    """From now on."""
    if getattr(loop.run_in_executor, "func", None) is not _run_in_executor:
        vars(loop)["run_in_executor"] = partial(_run_in_executor, loop.run_in_executor)
        vars(loop)["create_task"] = partial(_create_task, loop.create_task)
        for name, place in _SCHEDULERS.items():
            if hasattr(loop, name):
                vars(loop)[name] = partial(_schedule, getattr(loop, name), place)
        if not isinstance(loop, asyncio.BaseEventLoop):
            vars(loop).update({name: partial(_connect, getattr(loop, name)) for name in _CONNECTORS})


def left_running(calls: ThreadCalls) -> list[Future[None]]:
    """The calls that keep the slot of a handler that has returned."""
    return [
        call
        for call, (future, caller, lineage) in calls.copy().items()
        if not any(
            _is_in_background(each, calls)
            for each in (lineage if caller and calls.goes_on(caller) else (*lineage, future))
        )
    ]


def is_the_programs(error: BaseException) -> bool:
    """Whether this is the program's exit. Python runs signal handlers inside whatever code is running."""
    if not isinstance(error, SystemExit | KeyboardInterrupt):
        return False
    handlers = [signal.getsignal(number) for number in signal.valid_signals()]
    if isinstance(error, KeyboardInterrupt) and signal.default_int_handler in handlers:
        return threading.current_thread() is threading.main_thread()  # that one leaves no frame
    codes = {getattr(getattr(handler, "func", handler), "__code__", None) for handler in handlers}
    return any(frame.f_code in codes for frame, _ in traceback.walk_tb(error.__traceback__))


def is_from_callback(error: BaseException) -> bool:
    """Whether this left one of asyncio's own loops from a callback that a handler had scheduled."""
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    handles = [frame.f_locals["self"] for frame in frames if frame.f_code is asyncio.Handle._run.__code__]
    return bool(handles) and handles[0]._context.get(thread_calls) is not None and not is_the_programs(error)


def _create_task(plain: Callable[..., Any], coro: Any, **options: Any) -> Any:
    if (calls := thread_calls.get()) is None or not asyncio.iscoroutine(coro):
        return plain(coro, **options)
    task = plain(_without_exit(coro, calls), **options)
    task.add_done_callback(lambda _: coro.close())  # it may be cancelled before it starts
    _note_waits(task)
    return task


def _note_waits(future: asyncio.Future[Any]) -> None:
    """By its public methods. A plain `await` needs no note, since it ends only with what it awaits."""
    add, remove, waits = future.add_done_callback, future.remove_done_callback, dict[object, Wait]()

    def add_done_callback(callback: Callable[..., object], **options: Any) -> None:
        if getattr(callback, "__module__", None) == asyncio.gather.__module__:
            waits[callback] = Wait(asyncio.current_task(future.get_loop()))
        add(callback, **options)

    def remove_done_callback(callback: Callable[..., object]) -> int:
        if callback in waits:
            waits[callback].is_given_up = True
        return remove(callback)

    def forget(_: object) -> None:  # they refer to the future
        for name in notes:
            delattr(future, name)

    notes = {
        "add_done_callback": add_done_callback,
        "remove_done_callback": remove_done_callback,
        _WAITS: waits,
    }
    for name, note in notes.items():
        setattr(future, name, note)
    add(forget)


def _is_in_background(future: asyncio.Future[Any], calls: ThreadCalls) -> bool:
    is_ending = future.done() or (isinstance(future, asyncio.Task) and future.cancelling())
    waits = list(getattr(future, _WAITS, {}).values())
    return not is_ending and not any(_is_the_handlers(each, calls) for each in waits)


def _is_the_handlers(wait: Wait, calls: ThreadCalls) -> bool:
    """No task can end while it waits. If one has, and nothing cut this wait short, it was never awaited."""
    if wait.by and calls.goes_on(wait.by):
        return not _is_left_alone(wait.by)
    return calls.has_failed or wait.is_given_up


def _is_left_alone(task: asyncio.Task[Any]) -> bool:
    """Whether a handler started it, and it runs on with no wait for it. Its waits are not the handler's."""
    return getattr(task, _WAITS, None) == {} and not task.cancelling()


def _schedule(plain: Callable[..., Any], place: int, *args: Any, **options: Any) -> Any:
    context = options.get("context")
    calls = thread_calls.get() if context is None else context.get(thread_calls)
    if (
        calls is None
        or len(args) <= place
        or isinstance(getattr(args[place], "__self__", None), asyncio.Task)  # which has its own guard
    ):
        return plain(*args, **options)
    return plain(*args[:place], _call_without_exit, *args[place:], **options)


def _connect(
    plain: Callable[..., Any], protocol_factory: Callable[[], object], *args: Any, **options: Any
) -> Any:
    def guarded() -> object:
        protocol: Any = protocol_factory()
        if hasattr(protocol, "__dict__"):
            for name in _FIRST_AND_LAST:
                if hasattr(protocol, name):
                    vars(protocol)[name] = partial(_call_without_exit, getattr(protocol, name))
        else:
            with suppress(TypeError, AttributeError):  # it is native
                protocol.__class__ = _guarded_class(protocol.__class__)
        return protocol

    return plain(protocol_factory if thread_calls.get() is None else guarded, *args, **options)


@cache
def _guarded_class(plain: Any) -> type:
    """For a protocol with slots."""

    def guard(method: Callable[..., object]) -> Callable[..., None]:
        return lambda *args: _call_without_exit(method, *args)

    methods = {name: guard(getattr(plain, name)) for name in _FIRST_AND_LAST}
    return type(plain.__name__, (plain,), {"__slots__": (), **methods})


def _call_without_exit(callback: Callable[..., object], *args: object) -> None:
    try:
        callback(*args)
    except (SystemExit, KeyboardInterrupt) as error:
        if is_the_programs(error):
            raise
        if isinstance(transport := getattr(callback, "__self__", None), asyncio.BaseTransport):
            getattr(transport, "abort", transport.close)()  # as for an error, or it might call again at once
        raise RuntimeError(f"a callback of a handler's raised {error!r}") from error


async def _without_exit(coroutine: Coroutine[Any, Any, Any], calls: ThreadCalls) -> Any:
    _lineage.set(
        tuple(task for task in (*_lineage.get(), asyncio.current_task()) if task and not task.done())
    )
    try:
        return await coroutine
    except BaseException as error:
        calls.has_failed = True
        if not isinstance(error, SystemExit | KeyboardInterrupt) or is_the_programs(error):
            raise
        raise RuntimeError(f"a task that the handler started raised {error!r}") from error


def _run_in_executor(plain: Callable[..., Any], executor: Any, func: Callable[..., Any], *args: Any) -> Any:
    calls = thread_calls.get()
    if calls is None or not isinstance(executor, ThreadPoolExecutor | None):
        return plain(executor, func, *args)
    running: Future[None] = Future()

    def call() -> Any:
        if not running.set_running_or_notify_cancel():
            return None
        try:
            return func(*args)
        except BaseException:
            calls.has_failed = True
            raise
        finally:
            running.set_result(None)

    waiter = asyncio.ensure_future(plain(executor, call))
    calls[running] = Awaiters(waiter, asyncio.current_task(waiter.get_loop()), _lineage.get())
    running.add_done_callback(calls.pop)
    waiter.add_done_callback(lambda _: running.cancel())  # unless it has begun
    _note_waits(waiter)
    turns.fit()  # the pool may have grown
    return waiter
