"""Keeps a worker's bytes in its own process until its link is nearly ready for them.

Any bytes are a sign of life. Were a large value written at once, the buffers on a slow link would go on
giving that sign for seconds after the worker froze. So the gateway reports how much it has read, and when,
and the worker keeps only a **window** of bytes on their way: as many as queue for about QUEUE_S.

A process that keeps missing beats, as when its handlers hold the GIL, would take a second over each report.
So it writes all that it has, unless its link is known to be slow.
"""

from collections import deque
from math import inf
from typing import NamedTuple

from tallyhouse.errors import ProtocolError
from tallyhouse.timers import UNHEARD_S
from tallyhouse.wire.worker import READ_BODY, READ_BYTES

QUEUE_S = 0.3  # with the detector's second and a census, well within the live count's two
LEAST_BYTES = 2 * READ_BYTES
FIRST_BYTES = 4 * READ_BYTES
GROWTH = 4  # at most, in one round trip, since a slow link may let a short burst through
TRIP_S = 0.05  # A longer round trip, as of a distant or busy worker, counts as several,
MOST_TRIPS = 3  # which take the first window to the largest value
STALE_S = 2.0  # after which a report says nothing of the link
SLOW_S = 30.0  # for which a link that has queued bytes is known to be slow
OVERDUE_S = 0.5  # for a report
TRICKLE_BYTES = 16  # go in each write though the window is full, as its heartbeat
DRIFT = 2e-4  # between two machines' clocks


class _Write(NamedTuple):
    end: int  # the bytes sent, with it
    at: float
    read: int  # those reported by then


class Pacer:
    """For one connection, from its welcome."""

    def __init__(self, now: float) -> None:
        self.waiting = bytearray()
        self._sent = self._read = 0
        self._window = FIRST_BYTES
        self._writes: deque[_Write] = deque()  # not wholly reported
        self._reported_at = self._waiting_since = self._written_at = now
        self._stalled_at = self._slow_until = -inf
        self._queued_s = 0.0  # the longest of late, since the first bytes of a burst meet no queue
        self._least_lag = inf  # from this clock at a write to the gateway's at its reading, with no queue

    def take(self, data: bytes, now: float, is_last: bool = False) -> bytes:
        """What to write now, of these bytes and those that wait before them."""
        if not self.waiting:
            self._waiting_since = now
            if now > self._reported_at + STALE_S:
                self._window = FIRST_BYTES
        self.waiting += data
        if now > self._written_at + UNHEARD_S:
            self._stalled_at = now
        self._written_at = now
        all_go = is_last or self._slow_until < now < self._stalled_at + UNHEARD_S
        room = len(self.waiting) if all_go else max(TRICKLE_BYTES, self._read + self._window - self._sent)
        going = bytes(self.waiting[:room])
        del self.waiting[:room]
        self._sent += len(going)
        self._writes.append(_Write(self._sent, now, self._read))
        return going

    def hear_report(self, payload: bytes, now: float) -> None:
        read, stamp = READ_BODY.unpack(payload) if len(payload) == READ_BODY.size else (0, 0)
        if not self._read < read <= self._sent:
            raise ProtocolError("a READ frame does not match what this worker has sent")
        while self._writes[0].end < read:
            self._writes.popleft()
        write = self._writes[0]
        if self._stalled_at < write.at and now < self._written_at + UNHEARD_S:  # or any delay may be ours
            self._fit_window(write, read, stamp / 1e6 - write.at, now)
        self._read, self._reported_at = read, now

    def _fit_window(self, write: _Write, read: int, lag: float, now: float) -> None:
        self._least_lag = min(lag, self._least_lag + DRIFT * (now - self._reported_at))
        trip_s = max(0.0, now - write.at - (lag - self._least_lag))
        faded_s = self._queued_s * 0.5 ** ((now - self._reported_at) / QUEUE_S)
        queued_s = self._queued_s = max(lag - self._least_lag, faded_s)
        if queued_s > QUEUE_S / GROWTH:
            growth = (QUEUE_S + trip_s) / (queued_s + trip_s)
            self._slow_until = now + SLOW_S
        elif self.waiting and now > self._slow_until:
            growth = QUEUE_S / max(queued_s, QUEUE_S / GROWTH ** min(MOST_TRIPS, max(1, trip_s / TRIP_S)))
        else:
            growth = GROWTH
        self._window = max(LEAST_BYTES, int((read - write.read) * growth))

    def note_download(self, size: int, now: float) -> None:
        """An overdue report may be behind large inputs. Results then go as fast as those come."""
        if self.waiting and now > max(self._reported_at, self._waiting_since) + OVERDUE_S:
            self._window += size

    @property
    def has_room(self) -> bool:
        """For bytes that wait."""
        return bool(self.waiting) and self._sent < self._read + self._window
