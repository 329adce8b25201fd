"""Tells workers how many of their bytes have been read, so that they can pace them: see worker/pacer.py.

The bytes of a worker that does not pace them keep coming after it has frozen, and would keep it live. So it
is sent away if a large frame is slow to arrive. One that lives comes back, and keeps its seats.
"""

import numpy as np

from tallyhouse.errors import Unavailable
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.timers import BEAT_S
from tallyhouse.wire.columns import Column
from tallyhouse.wire.frames import PACED_PROTOCOL, frame
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import READ, READ_BODY, READ_BYTES

UNPACED_BYTES = 64 << 10  # a larger frame that is not paced
UNPACED_S = 0.75  # must arrive in this time, which leaves the live count its two seconds
TOO_SLOW = (
    f"a frame of over {UNPACED_BYTES >> 10} KiB took over {UNPACED_S} s to arrive, and this worker does not "
    "pace its bytes. Upgrade it, give it a relay on its machine, or have it pace them: see docs/protocol.md"
)


class Uploads:
    def __init__(self, roster: Roster) -> None:
        size = len(roster.worker)
        self.is_paced = np.zeros(size, bool)
        self._roster = roster
        self._read = np.zeros(size, "i8")  # since its welcome
        self._due = np.zeros(size, "i8")  # the count at which it is next told
        self._unpaced: dict[int, tuple[float, float]] = {}  # how long each such frame has taken, and by when

    def open(self, connection: int) -> None:
        """For a direct worker that has just joined the roster."""
        self.is_paced[connection] = self._roster.hellos[connection].up_to >= PACED_PROTOCOL
        self._read[connection], self._due[connection] = 0, 1

    def close(self, connections: Column) -> None:
        self.is_paced[connections] = False
        for connection in self._unpaced.keys() & connections.tolist() if self._unpaced else ():
            del self._unpaced[connection]

    def follow(self, connection: int, frame_bytes: int, is_new: bool, now: float) -> None:
        """Its last read left a frame of this size unfinished. A stall, here or on the way, counts little."""
        taken_s, read_at = self._unpaced.pop(connection, (0.0, now))
        if frame_bytes <= UNPACED_BYTES or self.is_paced[connection]:
            return
        taken_s = 0.0 if is_new else taken_s + min(now - read_at, BEAT_S)
        if taken_s > UNPACED_S:
            raise Unavailable(TOO_SLOW)
        self._unpaced[connection] = taken_s, now

    def reports(self, reads: Column, now: float) -> Spans:
        """`reads` has a row for each read: its connection, start and end."""
        reads = reads[self.is_paced[reads[:, 0]]].astype("i8")
        connections = reads[:, 0]
        np.add.at(self._read, connections, reads[:, 2] - reads[:, 1])
        due = connections[self._read[connections] >= self._due[connections]]
        self._due[due] = self._read[due] + READ_BYTES
        counts = dict(zip(due.tolist(), self._read[due].tolist(), strict=True))
        return Spans.of(
            (each, frame(READ, READ_BODY.pack(read, round(now * 1e6)))) for each, read in counts.items()
        )
