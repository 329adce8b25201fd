"""A relay's work for each task, result and outcome. The columns are indexed by workers' numbers.

A pair of bytes is the fields of Spans, for workers. A frame that a gateway got wrong raises ValueError.
"""

from tallyhouse.wire.columns import Column

_Upward = tuple[bytes, list[tuple[int, bytes, bool]]]

class Tasks:
    """Keeps, for each task of each worker, the row that a new gateway must be sent.

    That is HELD, whose word is the deadline in milliseconds on the relay's clock, and later the result and
    its blob. Outcomes wait in a box for their worker's next frame. `workers` has a WORKER row for each.
    """

    def __new__(
        cls,
        workers: Column,
        done: Column,
        received: Column,
        draining: Column,
        ready: Column,
        live: Column,
        heard: Column,
        /,
    ) -> Tasks: ...
    def inventory(self, now: float, /) -> _Upward:
        """All that is kept, as `take_rows` returns it. A bulky result has a HELD among the frames."""

    def take_rows(self, sent: bytes, blobs: list[bytes], now: float, /) -> _Upward:
        """Keeps SENT rows, and returns ROWS frames of those whose workers are welcomed.

        Bulky results are returned apart, each as its worker, what is kept, and whether it is past its
        deadline. A task's first result takes the place of its HELD. RELEASED forgets a task that has no
        result. RETRYING is passed on with the end of its error, and is not kept.
        """

    def take_answers(self, payload: bytes, /) -> tuple[bytes, bytes]:
        """Puts outcomes in welcomed workers' boxes, and returns frames for the boxes that were full.

        CANCELLED forgets a task that has no result, and any other outcome forgets one that has.
        """

    def take_offers(self, payload: bytearray, count: int, age_ms: int, now: float, /) -> tuple[bytes, bytes]:
        """Keeps welcomed workers' tasks as HELD, and returns each one's outcomes and tasks.

        Their starts are brought forward by the age, in the payload itself.
        """

    def collect(self, top: int, prompt: bool, due_before: float, now: float, /) -> tuple[bytes, bytes]:
        """Outcomes, or else a beat, for each worker that was last written to before `due_before`.

        Outcomes also go to a worker that is draining or runs no task, and to all if `prompt`.
        """

    def are_as_judged(self, top: int, now: float, overdue_s: float, /) -> bool:
        """Whether the live workers are just the ready ones that have not been silent for longer."""

    def describe(self, top: int, now: float, /) -> tuple[bool, int, bytes]:
        """Whether a flag or `done` changed, the bytes kept in all, and each WORKER_STATE."""

    def clear(self, number: int, /) -> None:
        """Forget a worker: its tasks, its row, its count of those done and its three flags."""
