"""Frames for workers. Outcomes wait to ride along with tasks, since a write costs more than its bytes."""

from itertools import pairwise

import numpy as np

from tallyhouse.gateway.roster import Roster
from tallyhouse.model.outcome import FIRST_CODE, LAST_FAILURE
from tallyhouse.wire.columns import Column, run_edges, true_at
from tallyhouse.wire.frames import HEADER, frame
from tallyhouse.wire.worker import BEAT, GATEWAY_BEAT_S, OUTCOME, OUTCOMES

LOOK_S = 0.04  # between looks for workers that are due a frame
PROMPT_ROWS = 2000  # outcomes that are worth writes of their own, in a burst
PROMPT_ROWS_PER_S = 250

_BEAT = frame(BEAT)


class Mail:
    def __init__(self, roster: Roster) -> None:
        self.writes: list[tuple[int, bytes]] = []  # by slot, in order; the owner takes them
        self._roster = roster
        self._due = np.zeros(len(roster.worker))  # when each worker must next get a frame
        self._slots: list[Column] = []
        self._rows: list[bytes] = []
        self._count = 0
        self._allowance, self._allowed, self._looked = float(PROMPT_ROWS), 0.0, 0.0

    def send(self, slot: int, data: bytes, now: float) -> None:
        self.writes.append((slot, data))
        self._due[slot] = now + GATEWAY_BEAT_S - LOOK_S

    def answer(self, rows: Column, outcomes: Column, final: Column, now: float) -> None:
        roster, slots = self._roster, rows["slot"].astype(int)
        present = roster.worker[slots] == rows["worker"]
        roster.forgive(slots[present & ((outcomes < FIRST_CODE) | (outcomes > LAST_FAILURE))])
        picked = true_at(present & final)
        slots = slots[picked]
        np.subtract.at(roster.unanswered, slots, 1)
        self._due[slots[roster.leaving[slots]]] = now
        self.post(slots, rows["key"][picked], rows["seat"][picked], outcomes[picked])

    def post(self, slots: Column, keys: Column, seats: Column, outcomes: Column | int) -> None:
        rows = np.empty(len(slots), OUTCOME)
        rows["job"], rows["origin"], rows["seat"], rows["outcome"] = keys >> 32, keys, seats, outcomes
        self._slots.append(slots)
        self._rows.append(rows.tobytes())
        self._count += len(slots)

    def discard(self, gone: Column) -> None:
        """Drop what waits for these slots, before other workers take them."""
        if self._count:
            self._take(gone)

    def collect(self, slots: Column, now: float) -> dict[int, bytes]:
        """The outcome frames for workers that the caller is about to write to."""
        self._due[slots] = now + GATEWAY_BEAT_S - LOOK_S
        if not self._count:
            return {}
        wanted = np.zeros(self._roster.top, bool)
        wanted[slots] = True
        owners, rows = self._take(wanted)
        if not len(owners):
            return {}
        order = np.argsort(owners.astype("u2"), kind="stable")
        owners, data = owners[order], rows.take(order).tobytes()
        starts = run_edges(owners)
        spans, pack = pairwise((starts * OUTCOME.itemsize).tolist()), HEADER.pack
        return {
            slot: pack(stop - start, OUTCOMES, 0) + data[start:stop]
            for slot, (start, stop) in zip(owners[starts[:-1]].tolist(), spans, strict=True)
        }

    def flush(self, now: float) -> None:
        """Write to whoever is due a frame, and to all with outcomes if they are few."""
        self._allowance = min(PROMPT_ROWS, self._allowance + (now - self._allowed) * PROMPT_ROWS_PER_S)
        self._allowed = now
        if 0 < self._count <= self._allowance:
            self._allowance -= self._count
            self.writes += self.collect(np.concatenate(self._slots), now).items()
        if now - self._looked >= LOOK_S:
            self._looked, top = now, self._roster.top
            slots = true_at((self._due[:top] <= now) & (self._roster.worker[:top] != 0))
            if len(slots):
                frames = self.collect(slots, now)
                self.writes += [(slot, frames.get(slot, _BEAT)) for slot in slots.tolist()]

    def _take(self, wanted: Column) -> tuple[Column, Column]:
        slots, rows = np.concatenate(self._slots), np.frombuffer(b"".join(self._rows), "V16")
        mask = wanted[slots]
        taken, kept = true_at(mask), true_at(~mask)
        self._slots, self._rows, self._count = [slots[kept]], [rows.take(kept).tobytes()], len(kept)
        return slots[taken], rows.take(taken)
