"""Frames for workers. Outcomes wait to ride along with tasks, since a write costs more than its bytes."""

import numpy as np

from tallyhouse.gateway import _mail
from tallyhouse.gateway.presence.relays import Relays, Rhythm
from tallyhouse.gateway.presence.roster import Roster
from tallyhouse.gateway.tickets import Tickets
from tallyhouse.model.outcome import Code
from tallyhouse.timers import GATEWAY_BEAT_S
from tallyhouse.wire.columns import Column, true_at
from tallyhouse.wire.frames import frame
from tallyhouse.wire.mesh import HURRY_S, RESULT
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import HURRY

LOOK_S = 0.04  # between looks for workers that are due a frame
DUE_S = GATEWAY_BEAT_S - LOOK_S  # after its last one
PROMPT_WRITES = 2000  # for outcomes alone, in a burst
PROMPT_WRITES_PER_S = 250

# As one number, a row sorts by connection.
GIVEN = np.dtype([("seat", "<u2"), ("attempt", "<u2"), ("offer", "<u2"), ("connection", "<u2")])
_HURRY = frame(HURRY)


class Outbox:
    def __init__(self, roster: Roster, tickets: Tickets, relays: Relays) -> None:
        size = len(roster.worker)
        self.writes: list[Spans] = []  # in order; the owner takes them
        self._roster, self._tickets, self._relays = roster, tickets, relays
        self._due = np.zeros(size)  # when each worker must next get a frame
        self._hurried = np.full(size, -np.inf)
        self._boxes, self._filled = np.zeros(size * _mail.BOX_BYTES, "u1"), np.zeros(size, "u1")
        self._allowance, self._allowed, self._looked = float(PROMPT_WRITES), 0.0, 0.0

    @property
    def spacing_s(self) -> float:
        """How long a frame may wait for its relay's turn."""
        return self._relays.budget.spacing_s if self._relays.hellos else 0.0

    @property
    def spared(self) -> Column:
        """The connections of the workers whose packets the gateway can least afford."""
        return self._relays.spared

    def send(self, frames: dict[int, bytes], now: float) -> None:
        """One frame for each of these connections."""
        self.writes.append(Spans.of(frames.items()))
        self._due[list(frames)] = now + DUE_S

    def send_alike(self, connections: Column, frames: bytes, now: float) -> None:
        """Likewise, if the frames are all of one size."""
        size = len(frames) // len(connections)
        self.writes.append(Spans(_spans(connections, np.arange(0, len(frames), size), size), frames))
        self._due[connections] = now + DUE_S

    def send_tasks(self, given: Column, offers: list[tuple[int, int, bytes, int]], now: float) -> int:
        """Each GIVEN row names one of the offers. Returns about how many writes that takes.

        An offer is its shard with its epoch's tag above 16 bits, its round's key, its bytes, and the
        milliseconds to its deadline.
        """
        given.view("<u8").sort()
        tickets, to_links = self._tickets, 0
        if self._relays.hellos:
            to_links = min(len(given), len(self._relays.hellos))
            given = self._relays.offer(given, offers)
        if not len(given):
            return to_links
        frames = Spans(*_mail.tasks(given, offers, tickets.encrypt, tickets.seeds, self._boxes, self._filled))
        self.writes.append(frames)
        self._due[given["connection"]] = now + DUE_S
        return len(frames) + to_links

    def answer(self, rows: Column, outcomes: Column) -> None:
        """Outcomes that are not final are passed over."""
        roster, benching = self._roster, self._roster.benching
        places = self._boxes, self._filled, self._relays.routes, self._relays.answers
        table, data, good = _mail.post(
            rows, outcomes, roster.worker, benching.watched, roster.unanswered, *places
        )
        if table:
            self.writes.append(Spans(table, data))
        if good:
            benching.note_good_results(good)

    def cancel(self, connections: Column, key: int, seats: Column) -> None:
        rows = np.empty(len(connections), RESULT)
        rows["key"], rows["seat"], rows["connection"] = key, seats, connections
        rows["worker"] = self._roster.worker[connections]
        self.answer(rows, np.full(len(rows), Code.CANCELLED, "<u4"))

    def hurry(self, connections: Column, start: float, now: float) -> None:
        """One hurry covers all started tasks. A frame for each seat would bury a gateway that is behind."""
        connections = np.unique(connections[self._hurried[connections] < start + HURRY_S])
        self._hurried[connections] = now
        if len(connections):
            self.writes.append(Spans(_spans(connections, 0, len(_HURRY)), _HURRY))

    def discard(self, connections: Column) -> None:
        self._filled[connections], self._hurried[connections] = 0, -np.inf

    def flush(self, rhythm: Rhythm, now: float) -> None:
        """Write to whoever is due a frame, and to all with outcomes if they are few."""
        if len(self._roster.hellos) > self._relays.carried:
            self._flush_direct(now)
        self.writes = self._relays.divert(self.writes)
        if self._relays.hellos:
            self.writes.append(self._relays.flush(rhythm, now))

    def _flush_direct(self, now: float) -> None:
        roster, top = self._roster, self._roster.top
        filled = self._filled[:top]
        self._allowance = min(PROMPT_WRITES, self._allowance + (now - self._allowed) * PROMPT_WRITES_PER_S)
        self._allowed = now
        if 0 < (waiting := int(np.count_nonzero(filled))) <= self._allowance:
            self._allowance -= waiting
            self._collect(true_at(filled), now)
        if now - self._looked >= LOOK_S:
            self._looked = now
            due = (
                (self._due[:top] <= now) | (roster.leaving[:top] & (filled != 0))
            ) & ~self._relays.is_relayed[:top]
            self._collect(true_at(due & (roster.worker[:top] != 0)), now)

    def _collect(self, connections: Column, now: float) -> None:
        if len(connections):
            self.writes.append(Spans(*_mail.collect(connections, self._boxes, self._filled)))
            self._due[connections] = now + DUE_S


def _spans(connections: Column, starts: Column | int, size: int) -> bytes:
    spans = np.empty((len(connections), 3), "<u4")
    spans[:, 0], spans[:, 1], spans[:, 2] = connections, starts, starts + size
    return spans.tobytes()
