"""Tells workers how many of their bytes have been read, so that they can pace them: see worker/pacer.py."""

import numpy as np

from tallyhouse.gateway.presence.relays import Relays
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.wire.columns import Column
from tallyhouse.wire.frames import PACED_PROTOCOL, frame
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import READ, READ_BODY, READ_BYTES


class Uploads:
    def __init__(self, roster: Roster, relays: Relays) -> None:
        size = len(roster.worker)
        self.is_paced = np.zeros(size, bool)
        self._roster, self._relays = roster, relays
        self._read = np.zeros(size, "i8")  # since its welcome
        self._due = np.zeros(size, "i8")  # the count at which it is next told

    def open(self, connections: Column) -> None:
        """For workers that have just joined the roster."""
        asked = [self._roster.hellos[each].up_to >= PACED_PROTOCOL for each in connections.tolist()]
        self.is_paced[connections] = ~self._relays.is_relayed[connections] & asked
        self._read[connections], self._due[connections] = 0, 1

    def close(self, connections: Column) -> None:
        self.is_paced[connections] = False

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
