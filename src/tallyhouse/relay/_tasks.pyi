"""A relay's work for each task, result and outcome. The columns and lists are indexed by workers' numbers.

`workers` has a WORKER row for each. `tasks` has a dict for each, from a ticket's first twelve bytes to the
row that a new gateway must be sent. That is HELD, whose word is the deadline in milliseconds on the relay's
clock, and later the result followed by its blob. A pair of bytes is the fields of Spans, for workers.
A frame that a gateway got wrong raises ValueError.
"""

from tallyhouse.wire.columns import Column

Kept = list[dict[bytes, bytes]]

BOX_BYTES: int

def inventory(tasks: Kept, now: float, /) -> tuple[bytes, list[tuple[int, bytes, bool]]]:
    """All that is kept, as `take_rows` returns it. A bulky result has a HELD among the frames."""

def take_rows(
    sent: bytes, blobs: list[bytes], workers: Column, tasks: Kept, now: float, /
) -> tuple[bytes, list[tuple[int, bytes, bool]]]:
    """Keeps SENT rows, and returns ROWS frames of those whose workers are welcomed.

    Bulky results are returned apart, each as its worker, what is kept, and whether it is past its deadline.
    A task's first result takes the place of its HELD. RELEASED forgets a task that has no result.
    RETRYING is passed on with the end of its error, and is not kept.
    """

def take_answers(payload: bytes, workers: Column, tasks: Kept, boxes: Column, /) -> tuple[bytes, bytes]:
    """Puts outcomes in welcomed workers' boxes, and returns frames for the boxes that were full.

    CANCELLED forgets a task that has no result, and any other outcome forgets one that has.
    """

def take_offers(
    payload: bytes, count: int, workers: Column, tasks: Kept, boxes: Column, now: float, /
) -> tuple[bytes, bytes]:
    """Keeps welcomed workers' tasks as HELD, and returns each one's outcomes and tasks."""

def collect(
    top: int,
    workers: Column,
    boxes: Column,
    done: Column,
    draining: Column,
    prompt: bool,
    due_before: float,
    now: float,
    /,
) -> tuple[bytes, bytes]:
    """Outcomes, or else a beat, for each worker that was last written to before `due_before`.

    Outcomes also go to a worker that is draining or runs no task, and to all if `prompt`.
    """

def describe(
    top: int,
    workers: Column,
    done: Column,
    received: Column,
    draining: Column,
    ready: Column,
    live: Column,
    heard: Column,
    states: bytearray,
    now: float,
    /,
) -> tuple[bool, int]:
    """Rewrites each WORKER_STATE. Returns whether a flag or `done` changed, and the bytes kept in all."""
