"""Refuses what an isolated process puts in a `queue.Queue` whose reader was left behind in the worker.

A fork has the queue but not the thread, so the items would be lost.
"""

import concurrent.futures.thread
import gc
import os
import queue
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from types import CodeType, FrameType
from typing import Any

from tallyhouse.worker.inherited import instances

READER_START_S = 1.0  # for a thread that runs other code than the worker's did to reach the queue

Readers = set[tuple[int, CodeType]]  # the id of a queue, and the function of a thread that waits on it

_STARTERS = (threading.__file__, concurrent.futures.thread.__file__)


def readers() -> Readers:
    """In the worker, just before the fork."""
    return {
        (id(frame.f_locals["self"]), frames[-1].f_code)
        for frames in _stacks()
        for frame in frames
        if frame.f_code is queue.Queue.get.__code__
    }


def require_readers(known: Readers, refuse: Callable[[], object]) -> None:
    """In the forker."""
    for each in instances(queue.Queue):
        if vars(each.not_empty)["_waiters"]:
            _require_reader(each, {code for which, code in known if which == id(each)}, refuse)


def _require_reader(waited_on: Any, functions: set[CodeType], refuse: Callable[[], object]) -> None:
    """The queue takes items where a thread has come to wait on it, or is on its way as the worker's was."""
    wait, put, served_in = waited_on.not_empty.wait, waited_on._put, set[int]()

    def wait_as_reader(timeout: float | None = None) -> Any:
        if os.getpid() not in served_in and threading.current_thread() is not threading.main_thread():
            served_in.add(os.getpid())
            waited_on.not_empty._waiters.clear()  # threads that the fork left behind
            waited_on.not_full.notify_all()
        return wait(timeout)

    def is_served() -> bool:
        starts = (frames[-1] for frames in _stacks() if frames[-1].f_code in functions)
        return os.getpid() in served_in or any(_may_read(start, waited_on) for start in starts)

    def put_if_served(item: object) -> None:
        if not waited_on.not_full.wait_for(is_served, READER_START_S):
            refuse()
        put(item)

    waited_on.not_empty.wait, waited_on._put = wait_as_reader, put_if_served


def _may_read(frame: FrameType, waited_on: object) -> bool:
    """Not if it was given other queues in place of that one, as a second instance of a class is."""
    given = list(frame.f_locals.values())
    given += [value for each in given for value in _attributes(each)]
    given += gc.get_referents(*(each for each in given if type(each) in (dict, list, tuple)))
    queues = [each for each in given if isinstance(each, queue.Queue)]
    return not queues or any(each is waited_on for each in queues)


def _attributes(owner: object) -> list[object]:
    slots = gc.get_referents(owner) if hasattr(type(owner), "__slots__") else []
    return [*getattr(owner, "__dict__", {}).values(), *slots]


def _stacks() -> Iterator[list[FrameType]]:
    """Of each other thread, from where it is up to the function that it was started with."""
    for thread, top in sys._current_frames().items():
        frames = [
            frame for frame, _ in traceback.walk_stack(top) if frame.f_code.co_filename not in _STARTERS
        ]
        if frames and thread != threading.get_ident():
            yield frames
