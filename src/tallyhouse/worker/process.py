"""What workers share with the whole process: SIGTERM, and what a fork must not inherit."""

import os
import signal
import socket
import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from io import FileIO
from typing import TypeVar

Descriptor = TypeVar("Descriptor", socket.socket, FileIO)

_private: weakref.WeakSet[socket.socket | FileIO] = weakref.WeakSet()
_listeners: list[Callable[[], None]] = []


def private(descriptor: Descriptor) -> Descriptor:
    """Keep it from forked children, whose copy would hold it open after this process has died."""
    _private.add(descriptor)
    return descriptor


@contextmanager
def on_sigterm(listener: Callable[[], None]) -> Iterator[None]:
    """Call `listener` at SIGTERM, unless the program handles that signal itself.

    This is a plain handler and not the event loop's, so it runs even while that loop is blocked.
    """
    ours = signal.getsignal(signal.SIGTERM) in (signal.SIG_DFL, _tell_listeners)
    if not ours or threading.current_thread() is not threading.main_thread():
        yield
        return
    _listeners.append(listener)
    signal.signal(signal.SIGTERM, _tell_listeners)
    try:
        yield
    finally:
        if listener in _listeners:  # a fork clears them
            _listeners.remove(listener)
        if not _listeners:
            _restore_sigterm()


def _tell_listeners(*_: object) -> None:
    for listener in _listeners:
        listener()


def _restore_sigterm() -> None:
    if signal.getsignal(signal.SIGTERM) is _tell_listeners:
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


def _disown() -> None:
    """In a forked child. Descriptors are blanked, not closed, so that their numbers are not used again."""
    if _listeners:
        _listeners.clear()
        _restore_sigterm()
        signal.set_wakeup_fd(-1)
    for descriptor in _private:
        if not getattr(descriptor, "closed", False) and descriptor.fileno() >= 0:
            with open(os.devnull, "rb") as nothing:
                os.dup2(nothing.fileno(), descriptor.fileno(), inheritable=False)
    _private.clear()


os.register_at_fork(after_in_child=_disown)
