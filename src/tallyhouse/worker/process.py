"""What workers share with the whole process: SIGTERM, and what a fork must not inherit.

SIGTERM would end a program that has no handler for it at once. Workers put that off for their grace. When
the grace is over, the process is ended if it is still serving, or if all that it does is wait for threads.
A program that has gone on to code of its own is left alone.
"""

import asyncio
import ctypes
import logging
import multiprocessing
import os
import resource
import signal
import socket
import sys
import threading
import time
import traceback
import weakref
from _queue import SimpleQueue  # a signal handler may use it, and gevent leaves it alone
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from io import FileIO
from typing import TypeVar

from tallyhouse.errors import Invalid

Descriptor = TypeVar("Descriptor", socket.socket, FileIO)

DESCRIPTORS = "/proc/self/fd"
SPARE_FILES = 100
LEAST_GRACE_S = 0.5  # even a worker with no grace needs a moment to close

log = logging.getLogger("tallyhouse.worker")
libc = ctypes.CDLL(None)

_private: weakref.WeakValueDictionary[int, socket.socket | FileIO] = weakref.WeakValueDictionary()
_listeners: dict[Callable[[], None], float] = {}  # with the grace of each
_sigterms: "SimpleQueue[dict[Callable[[], None], float]] | None" = None  # to the thread that ends the grace
_CLOSING = {
    close.__code__
    for close in (asyncio.Runner.close, ThreadPoolExecutor.shutdown, ProcessPoolExecutor.shutdown)
}


def private(descriptor: Descriptor) -> Descriptor:
    """Keep it from forked children, whose copy would hold it open after this process has died."""
    _private[id(descriptor)] = descriptor
    return descriptor


def _private_descriptors() -> list[int]:
    numbers = []
    for reference in _private.valuerefs():
        with suppress(ValueError):  # a closed file
            if (descriptor := reference()) is not None and (number := descriptor.fileno()) >= 0:
                numbers.append(number)
    return numbers


def open_descriptors() -> set[int]:
    return {int(name) for name in os.listdir(DESCRIPTORS) if os.path.lexists(f"{DESCRIPTORS}/{name}")}


def make_room_for_files(count: int) -> None:
    """Raise the soft limit only if they need it, since `select` fails on a descriptor past the usual one."""
    limit, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError, OSError):  # off Linux, the limit stays
        if limit != most and limit < len(os.listdir(DESCRIPTORS)) + count + SPARE_FILES:
            resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


def is_imported_by_child() -> bool:
    """Whether `multiprocessing` is running the main script again, to start a child with spawn or forkserver.

    That child has other work, and must not become a worker. `multiprocessing` guards itself by the same flag.
    """
    if importing := getattr(multiprocessing.current_process(), "_inheriting", False):
        log.warning(
            "a child process is running the worker's script again, and will not serve; put run() or serve(), "
            'and all else that must happen once, under `if __name__ == "__main__":`'
        )
    return importing


def flush_output() -> None:
    for stream in (sys.stdout, sys.stderr):
        with suppress(OSError, ValueError, AttributeError):
            stream.flush()


@contextmanager
def on_sigterm(listener: Callable[[], None], grace_s: float) -> Iterator[None]:
    """Call `listener` at SIGTERM, unless the program handles that signal itself.

    This is a plain handler and not the event loop's, so it runs even while that loop is blocked.
    A worker's first threads start here, so this is where it refuses those of gevent.
    """
    if (monkey := sys.modules.get("gevent.monkey")) and monkey.is_module_patched("threading"):
        raise Invalid(
            "a worker needs real threads for its heartbeats, and gevent has replaced them; "
            "use monkey.patch_all(thread=False, queue=False)"
        )
    ours = signal.getsignal(signal.SIGTERM) in (signal.SIG_DFL, _tell_listeners)
    if not ours or threading.current_thread() is not threading.main_thread() or listener in _listeners:
        yield
        return
    global _sigterms
    if _sigterms is None:
        _sigterms = _keep_time()
    _listeners[listener] = grace_s
    signal.signal(signal.SIGTERM, _tell_listeners)
    try:
        yield
    finally:
        _listeners.pop(listener, None)  # a fork clears them
        if not _listeners:
            _restore_sigterm()
            sigterms, _sigterms = _sigterms, None
            if sigterms:
                sigterms.put({})


def ignore_sigterm() -> None:
    """In this process alone. SIG_IGN would pass on to the programs that it runs."""
    signal.signal(signal.SIGTERM, _tell_listeners)


def _tell_listeners(*_: object) -> None:
    if not (_listeners and _sigterms):
        return
    _sigterms.put(told := dict(_listeners))
    for listener in told:
        listener()


def _keep_time() -> "SimpleQueue[dict[Callable[[], None], float]]":
    """Returns where to put those that a SIGTERM has told, and at last none.

    Its threads start now, since by then the handlers may have all that the container allows.
    """
    sigterms, is_stuck = SimpleQueue[dict[Callable[[], None], float]](), SimpleQueue[bool]()

    def end_each_grace() -> None:
        while told := sigterms.get():
            time.sleep(max(LEAST_GRACE_S, *told.values()))
            _end_of_grace(list(told), is_stuck)
        is_stuck.put(False)

    def stop_hard() -> None:
        if is_stuck.get():
            time.sleep(LEAST_GRACE_S)
            os._exit(0)

    for main in end_each_grace, stop_hard:
        threading.Thread(target=main, name="tallyhouse-grace", daemon=True).start()
    return sigterms


def _end_of_grace(told: list[Callable[[], None]], is_stuck: "SimpleQueue[bool]") -> None:
    if not any(listener in _listeners for listener in told) and not _only_waits_to_exit():
        log.warning("the workers drained at SIGTERM, but the program goes on; end it when they return")
        return
    is_stuck.put(True)  # what is stuck may hold the output's lock
    try:
        log.warning("code is still stuck at the end of the grace; exiting without it")
        for child in multiprocessing.active_children():
            child.kill()
        flush_output()
    finally:
        os._exit(0)


def _only_waits_to_exit() -> bool:
    """Whether the main thread is closing a pool or a loop, or is in the interpreter's last wait."""
    main = threading.main_thread()
    stack = traceback.walk_stack(sys._current_frames()[main.ident or 0]) if main.is_alive() else ()
    codes = [frame.f_code for frame, _ in stack]
    return not codes or codes[-1].co_filename == threading.__file__ or not _CLOSING.isdisjoint(codes)


def _restore_sigterm() -> None:
    if signal.getsignal(signal.SIGTERM) is _tell_listeners:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


def _disown() -> None:
    """In a forked child. Descriptors are blanked, not closed, so that their numbers are not used again."""
    global _sigterms
    _sigterms = None
    if _listeners:
        _listeners.clear()
        signal.set_wakeup_fd(-1)
    _restore_sigterm()
    for number in _private_descriptors():
        with open(os.devnull, "rb") as nothing:
            os.dup2(nothing.fileno(), number, inheritable=False)
    _private.clear()


os.register_at_fork(after_in_child=_disown)
