"""Results whose values are too bulky to be sent at once.

All of a machine's results share one link, in order. A burst of large values would put seconds of bytes
ahead of other jobs' results, and ahead of the news that the workers live. So they wait here, and only a
window of them is on the link at a time. Jobs take turns, and late work goes last.
"""

from collections import OrderedDict

from tallyhouse import limits
from tallyhouse.wire.frames import frame
from tallyhouse.wire.relay import NUMBER, ROWS
from tallyhouse.wire.worker import ROW_BYTES

WINDOW_BYTES = limits.MIB  # sent, and not yet taken by the gateway; passed by at most one value
JOB_BYTES, TASK_BYTES = 4, 12  # at the start of a ticket

Results = OrderedDict[tuple[int, bytes], bytes]  # each row and its blob, by worker and task, oldest first


class Bulky:
    """For one link."""

    def __init__(self) -> None:
        self.taken_bytes = 0  # as the gateway last said
        self.is_waiting = False  # some result may be
        self._sent_bytes = 0
        self._fresh: dict[bytes, Results] = {}  # by job, in order of turn
        self._late: dict[bytes, Results] = {}

    def add(self, number: int, result: bytes, is_late: bool) -> None:
        jobs, self.is_waiting = self._late if is_late else self._fresh, True
        jobs.setdefault(result[:JOB_BYTES], Results())[number, result[:TASK_BYTES]] = result

    def discard(self, number: int) -> None:
        """The worker has gone, and will send its results again by itself."""
        for jobs in (self._fresh, self._late) if self.is_waiting else ():
            for job, results in list(jobs.items()):
                for key in [key for key in results if key[0] == number]:
                    del results[key]
                if not results:
                    del jobs[job]

    def take_frames(self) -> list[bytes]:
        """As many as the window has room for."""
        frames = []
        while (jobs := self._fresh or self._late) and self._sent_bytes - self.taken_bytes < WINDOW_BYTES:
            results = jobs.pop(job := next(iter(jobs)))
            (number, _), result = results.popitem(last=False)
            if results:
                jobs[job] = results
            frames.append(frame(ROWS, result[:ROW_BYTES] + NUMBER.pack(number) + result[ROW_BYTES:], 1))
            self._sent_bytes += len(result) - ROW_BYTES
        self.is_waiting = bool(jobs)
        return frames
