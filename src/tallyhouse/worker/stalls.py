"""Says which handlers were running, and where, when the process or its event loop was blocked."""

import sys
import traceback
from types import FrameType

from tallyhouse.worker import calls
from tallyhouse.worker.task import Task

SHOWN = 5


def describe(tasks: list[Task]) -> str:
    oldest = sorted(tasks, key=lambda task: task.starts)[:SHOWN]
    names = ", ".join(f"{task.offer.handler!r} (job {task.job!r}, round {task.round})" for task in oldest)
    places = sorted({_place(frame) for frame in sys._current_frames().values() if _in_handler(frame)})
    return f"{len(tasks)} running: {names}" + "".join(f"; at {place}" for place in places[:SHOWN])


def blocked_by_program(thread: int) -> str | None:
    """Where that thread is, unless it is in a handler."""
    frame = sys._current_frames().get(thread)
    return None if frame is None or _in_handler(frame) else _place(frame)


def _in_handler(frame: FrameType) -> bool:
    return any(caller.f_code.co_filename == calls.__file__ for caller, _ in traceback.walk_stack(frame))


def _place(frame: FrameType) -> str:
    return f"{frame.f_code.co_filename}:{frame.f_lineno} in {frame.f_code.co_name}"
