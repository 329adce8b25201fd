"""Knows when the front stood still, and so which requests may have waited until their senders gave up.

A sender that leaves its connection open gives no sign of that, and may since have sent others elsewhere.
"""

import asyncio
import math
import select
from time import monotonic

from tallyhouse.stalls import FREEZE_S

TICK_S = 0.05


class Stalls:
    def __init__(self) -> None:
        self._looked_at = monotonic()
        self._began = self._ended = -math.inf  # the last one, which ends once all that waited has been read
        self._is_accepted = False  # no connection that waited is left in the listener's queue

    def watch(self, listener: asyncio.Server) -> None:
        """For as long as it listens."""
        if not listener.is_serving():
            return
        self._look()
        if self._ended == math.inf:
            if self._is_accepted:
                self._ended = monotonic()
            queue = select.poll()
            for socket in listener.sockets:
                queue.register(socket.fileno(), select.POLLIN)
            self._is_accepted = not queue.poll(0)
        asyncio.get_running_loop().call_later(TICK_S, self.watch, listener)

    def note(self) -> None:
        """The front has just stood still."""
        if self._ended != math.inf:
            self._began = self._looked_at
        self._ended, self._is_accepted = math.inf, False

    def earliest_arrival(self) -> float:
        """Of bytes that are read now."""
        self._look()
        return self._began if self._ended == math.inf else self._looked_at

    def has_held_up(self, arrival: float) -> bool:
        self._look()
        return arrival < self._ended

    def _look(self) -> None:
        now = monotonic()
        if now - self._looked_at > FREEZE_S:
            self.note()
        self._looked_at = now
