"""Decides each result's outcome, a batch at a time. Reads the machine and changes nothing."""

import math
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from tallyhouse import limits
from tallyhouse.model.job import share_of
from tallyhouse.model.outcome import FIRST_CODE, Code
from tallyhouse.rounds.entry import DECIDED, ERROR_SAMPLES, Haul
from tallyhouse.rounds.machine import Machine
from tallyhouse.rounds.state import Round
from tallyhouse.values import BLOB, FLOAT, INT
from tallyhouse.wire.columns import Column, run_edges, true_at
from tallyhouse.wire.worker import ERROR

_NO_NUMBERS = (math.nan, math.nan)
_JOB = 0xFFFFFFFF << 32


@dataclass(slots=True)
class Verdicts:
    outcomes: Column  # for each result, in the order given
    hauls: dict[int, Haul]
    refused: bytes
    news: Column  # DECIDED rows of all that is to be logged, and of second seats that were answered again


def decide(machine: Machine, results: Column, blobs: list[bytes], clock: float) -> Verdicts:
    # In this order a seat's results are neighbours, and so are a round's and a job's.
    keys, origin = np.unique(results["key"], return_inverse=True)
    order = np.argsort(origin << 32 | results["seat"])
    batch = _Batch(machine, results.take(order), blobs, keys.tolist(), origin[order], clock)
    batch.check_values()
    batch.check_seats()
    batch.check_workers()
    hauls = batch.share_out()
    outcomes = np.empty(len(order), "<u4")
    outcomes[order] = batch.outcome
    new = batch.decided(true_at(batch.new & (batch.outcome < Code.UNKNOWN.value)))
    refused = new[new["outcome"] >= FIRST_CODE]
    if len(again := true_at(~batch.new & (batch.outcome == Code.SECOND_SEAT.value))):
        new = np.concatenate((new, batch.decided(again)))
    return Verdicts(outcomes, hauls, refused.tobytes(), new)


def destination(machine: Machine, origin: Round, clock: float) -> int:
    """The round that a good result from a sealed origin joins, or why it joins none."""
    job = machine.jobs[origin.key >> 32]
    if clock > origin.due + origin.spec.late_window:
        return Code.TOO_OLD
    if not origin.carries:
        return Code.LATE_REFUSED if origin.spec.late == "refuse" else Code.OTHER_QUESTION
    if job.sealed == job.opened:
        return Code.JOB_CLOSED if job.ended else Code.WAIT
    earliest = machine.open[origin.key & _JOB | job.sealed + 1]
    if origin.spec.late == "auto" and earliest.question != origin.question:
        return Code.OTHER_QUESTION
    return job.sealed + 1


class _Batch:
    """Starts from where each result would go, and takes away what may not go there."""

    def __init__(
        self,
        machine: Machine,
        rows: Column,
        blobs: list[bytes],
        keys: list[int],
        origin: Column,
        clock: float,
    ) -> None:
        self.machine, self.rows, self.blobs, self.origin = machine, rows, blobs, origin
        self.rounds = [machine.rounds.get(key) for key in keys]
        facts: list[float] = []
        for key, round_ in zip(keys, self.rounds, strict=True):
            if round_ is None:
                job = machine.jobs.get(key >> 32)
                gone = job is None or key & 0xFFFFFFFF <= job.retired
                facts += (Code.RETIRED if gone else Code.UNKNOWN, 0, 0, *_NO_NUMBERS)
            else:
                spec = round_.spec
                goes = destination(machine, round_, clock) if round_.sealed else key & 0xFFFFFFFF
                facts += (goes, round_.base, spec.fanout, *(spec.aggregate.bounds or _NO_NUMBERS))
        goes_to, base, fanout, self.low, self.high = np.array(facts, float).reshape(-1, 5).T.take(origin, 1)
        self.outcome: Column = goes_to.astype(np.uint32)
        self.new: Column = rows["seat"] < fanout  # not decided by an earlier entry, and ours to decide
        self.outcome[~self.new & (fanout > 0)] = Code.NOT_OFFERED.value
        self.cell: Column = (base.astype(np.int64) + rows["seat"]) * self.new
        self.size = np.zeros(len(rows), np.int64)
        self.errors: dict[int, list[str]] = {}

    def round_of(self, row: int) -> Round:
        round_ = self.rounds[int(self.origin[row])]
        assert round_ is not None
        return round_

    def check_values(self) -> None:
        kind, word = self.rows["kind"], self.rows["word"]
        number = np.where(kind == INT, word.view("<i8"), word.view("<f8"))
        fits = ((number >= self.low) & (number <= self.high)) | (self.high == math.inf)
        is_number = (kind == FLOAT) | (kind == INT)
        for i in true_at(self.new & is_number & ~fits).tolist():
            bad = Code.OUT_OF_RANGE if math.isfinite(number[i]) else Code.NOT_FINITE
            self.outcome[i] = Code.WRONG_TYPE if math.isnan(self.low[i]) else bad
        if self.blobs:
            self._check_blobs(true_at(self.new & (kind == BLOB)))
            for i in true_at(self.new & (kind > BLOB)).tolist():
                self.outcome[i] = Code.HANDLER_ERROR if kind[i] == ERROR else Code.ABSTAINED
                round_ = self.round_of(i)
                samples = self.errors.setdefault(round_.key, [])
                if not round_.sealed and len(samples) + len(round_.haul.errors) < 2 * ERROR_SAMPLES:
                    text = self.blobs[word[i]][-limits.ERROR_BYTES :].decode(errors="replace")
                    samples += [text] if text and text not in samples else []

    def _check_blobs(self, picked: Column) -> None:
        blobs = [self.blobs[index] for index in self.rows["word"][picked].tolist()]
        self.size[picked] = list(map(len, blobs))
        for start, stop in pairwise(_edges(self.origin[picked])):
            aggregate = self.round_of(picked[start]).spec.aggregate
            faults = {blob: fault for blob in set(blobs[start:stop]) if (fault := aggregate.check(blob))}
            for i in range(start, stop) if faults else ():
                if len(blobs[i]) > aggregate.max_value_bytes:
                    self.outcome[picked[i]] = Code.TOO_LARGE
                elif blobs[i] in faults:
                    self.outcome[picked[i]] = Code[faults[blobs[i]].upper()]

    def check_seats(self) -> None:
        """A resend gets its first outcome, whatever it would get now. A seat counts once."""
        cell, pool = self.cell, self.machine.pool
        earlier = pool["outcome"][cell] * self.new
        used = true_at(earlier)
        same = pool["worker"][cell[used]] == self.rows["worker"][used]
        self.outcome[used[same]] = earlier[used[same]]
        self.new[used[same]] = False
        if not same.all():
            self._contest(used[~same], earlier[used[~same]])
        new = true_at(self.new)
        self.outcome[new[1:][cell[new[1:]] == cell[new[:-1]]]] = Code.AGAIN.value  # one a seat in each entry

    def _contest(self, picked: Column, earlier: Column) -> None:
        """For results whose seat already has another worker's."""
        outcome, rows = self.outcome[picked], self.rows.take(picked)
        good = (outcome < FIRST_CODE) | (outcome == Code.WAIT.value)
        outcome[good & (earlier < FIRST_CODE)] = Code.SEAT_TAKEN.value
        others = [round_.others if round_ else {} for round_ in self.rounds]
        pairs = zip(self.origin[picked].tolist(), rows[["seat", "worker"]].tolist(), strict=True)
        known = np.array([others[origin].get(pair, 0) for origin, pair in pairs], np.uint32)
        self.outcome[picked], self.new[picked] = np.where(known, known, outcome), known == 0

    def check_workers(self) -> None:
        """A worker counts once. Only in a mixed round can it hold two seats: see wire.mesh.Ask."""
        mixed = np.array([round_ is not None and round_.mixed for round_ in self.rounds], bool)
        if not mixed.any():
            return
        picked = true_at(mixed[self.origin] & self.new & (self.outcome < FIRST_CODE))
        workers, pool = self.rows["worker"][picked], self.machine.pool
        for start, stop in pairwise(_edges(self.origin[picked])):
            seats, some = self.round_of(picked[start]).seats, workers[start:stop]
            holders = pool["worker"][seats]
            # Ids end in a serial number, so a table of their last 16 bits rules out nearly every seat.
            likely = np.zeros(1 << 16, bool)
            likely[some.view("u2")[::4]] = True
            hits = true_at(likely.take(holders.view("u2")[::4]))
            counted = set(holders[hits[pool["outcome"][seats][hits] < FIRST_CODE]].tolist())
            seen = set()
            for i, worker in enumerate(some.tolist(), start):
                if worker in counted or worker in seen:
                    self.outcome[picked[i]] = Code.SECOND_SEAT if worker in counted else Code.AGAIN
                seen.add(worker)

    def share_out(self) -> dict[int, Haul]:
        """Group what is counted by the round that takes it, refusing what that round has no room for."""
        picked = true_at(self.new & (self.outcome < FIRST_CODE))
        target = self.rows["key"][picked] & np.uint64(_JOB) | self.outcome[picked]
        order = np.argsort(target, kind="stable")
        picked, target = picked[order], target[order]
        hauls: dict[int, Haul] = {}
        if len(picked):
            rows, edges = self.decided(picked), _edges(target)
            is_late = rows["key"] != target
            lates = np.add.reduceat(is_late, edges[:-1], dtype=int).tolist()
            sizes = np.add.reduceat(self.size[picked], edges[:-1]).tolist()
            data, width = rows.tobytes(), DECIDED.itemsize
            groups = zip(target[edges[:-1]].tolist(), pairwise(edges), lates, sizes, strict=True)
            for key, (start, stop), late, size in groups:
                haul = hauls[key] = Haul(
                    [data[start * width : stop * width]], [], stop - start - late, late, size
                )
                round_ = self.machine.open[key]
                if not _has_room(round_, haul):
                    hauls[key] = self._squeeze(round_, picked[start:stop], is_late[start:stop])
                elif size:
                    haul.blobs = self._blobs_of(picked[start:stop])
        for key, samples in self.errors.items():
            if samples:
                hauls.setdefault(key, Haul()).errors = samples
        return hauls

    def _squeeze(self, round_: Round, picked: Column, is_late: Column) -> Haul:
        haul, taken = Haul(), []
        for late in (False, True):
            for i in picked[is_late == late].tolist():
                size = int(self.size[i])
                more = Haul([], [], haul.fresh + (not late), haul.late + late, haul.size + size)
                if _has_room(round_, more):
                    haul = more
                    taken.append(i)
                else:
                    self.outcome[i] = Code.LATE_SHARE if late else Code.ROUND_FULL
        kept = np.array(taken, int)
        haul.rows, haul.blobs = [self.decided(kept).tobytes()], self._blobs_of(kept)
        return haul

    def _blobs_of(self, picked: Column) -> list[bytes]:
        rows = self.rows.take(picked)
        return [self.blobs[index] for index in rows["word"][rows["kind"] == BLOB].tolist()]

    def decided(self, picked: Column) -> Column:
        rows = self.rows.take(picked)
        out = rows.view(DECIDED)  # the same layout up to the seat, which now fits 16 bits
        out["kind"] = self.rows["kind"][picked]
        out["outcome"] = self.outcome[picked]
        return out


def _has_room(round_: Round, more: Haul) -> bool:
    """Late work gets only half of a round's bytes, so that it cannot crowd out fresh work."""
    spec, held = round_.spec, round_.haul
    aggregate = spec.aggregate
    if more.late and held.late + more.late > share_of(spec.late_share, spec.fanout):
        return False
    if not more.size and not aggregate.grows:
        return True
    size, share = held.size + more.size, 2 if more.late else 1
    count = held.fresh + held.late + more.fresh + more.late
    growth = aggregate.growth(size) + (count - 1) * aggregate.growth(0)
    return size * share <= limits.ROUND_BYTES and growth * share <= aggregate.room_bytes


def _edges(values: Column) -> list[int]:
    return run_edges(values).tolist() if len(values) else []
