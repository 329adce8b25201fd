"""Takes a gateway's census: which workers the live count should include, and how old the news of each is."""

from collections import defaultdict
from itertools import takewhile
from typing import Any

import numpy as np
from msgspec.structs import replace

from tallyhouse.gateway.presence.leases import Leases
from tallyhouse.gateway.presence.relays import Relays
from tallyhouse.gateway.presence.roster import Kind, Roster
from tallyhouse.liveness.detector import CAP_S
from tallyhouse.timers import GATEWAY_SILENT_S
from tallyhouse.wire.census import MOVER, QUIET, UNHEARD_S, WORKER_ID, KindChange, LiveWorkers, RollChange
from tallyhouse.wire.columns import Column, true_at

PAUSE_S = 0.5  # of silence, through which a direct worker stays in the count even if it is judged silent
LOSSY_PAUSE_S = 1.65  # while packets are being lost: a beat, and then three resends by TCP
PROMPT_S = 0.35  # a direct worker that was heard this lately has missed no beat,
RELAYED_PROMPT_S = 0.6  # and nor has one whose relay has yet to report
GONE_S = UNHEARD_S + GATEWAY_SILENT_S  # news this old is from before a freeze, which the worker has left


class _Roll:
    def __init__(self, size: int) -> None:
        self._workers = np.zeros(size, "<u8")  # by connection, as of the last census
        self._top = 0

    def change(self, roster: Roster, members: Column) -> tuple[Column, Column]:
        """The workers that have joined since the last call, and those that have left."""
        self._top = roster.top
        before, after = self._workers[: self._top], roster.worker[: self._top] * members
        changed = true_at(before != after)
        left, joined = before[changed], after[changed]
        before[changed] = joined
        return joined[joined != 0], left[left != 0]

    def call(self, roster: Roster, members: Column, ages: Column) -> RollChange:
        joined, left = self.change(roster, members)
        return RollChange(joined.tobytes(), left.tobytes(), float(ages.max(where=members, initial=0.0)))

    def whole(self, age: float) -> RollChange:
        workers = self._workers[: self._top]
        return RollChange(workers[workers != 0].tobytes(), b"", age)


class _Kinds:
    """A worker that is no longer listed may still count as a mover, so its kind is kept for GONE_S."""

    def __init__(self, size: int) -> None:
        self._listed = _Roll(size)
        self._kinds: dict[int, Kind] = {}  # by worker
        self._unlisted: dict[int, float] = {}  # since when, by worker; the earliest first

    def call(self, roster: Roster, listed: Column, now: float) -> list[KindChange]:
        joined, left = self._listed.change(roster, listed)
        self._unlisted |= dict.fromkeys(left.tolist(), now)
        came: dict[int, Kind] = {}
        for worker in joined.tolist():
            self._unlisted.pop(worker, None)
            came[worker] = roster.kinds[roster.connection_of[worker]]
        gone = list(takewhile(lambda worker: self._unlisted[worker] < now - GONE_S, self._unlisted))
        for worker in gone:
            del self._unlisted[worker]
        went = {worker: self._kinds.pop(worker) for worker in (*gone, *came) if worker in self._kinds}
        self._kinds |= came
        return _by_kind(came, went)

    def whole(self) -> list[KindChange]:
        return _by_kind(self._kinds, {})


class CensusTaker:
    """A link that has had one census must be sent every later one."""

    def __init__(self, roster: Roster, leases: Leases, relays: Relays) -> None:
        self._roster, self._leases, self._relays = roster, leases, relays
        self._direct, self._relayed = _Roll(len(roster.worker)), _Roll(len(roster.worker))
        self._kinds = _Kinds(len(roster.worker))

    def take(self, looked: float, now: float) -> LiveWorkers:
        """`looked` is when the workers were last judged."""
        roster, top = self._roster, slice(self._roster.top)
        heard, is_relayed = roster.detector.heard[top], self._relays.is_relayed[top]
        silences, ages = looked - heard, now - heard + roster.heard_within[top]
        pause_s = CAP_S if roster.detector.current_at < looked else PAUSE_S  # it dates frames early then
        if roster.detector.lossy_at > looked - LOSSY_PAUSE_S:
            pause_s = LOSSY_PAUSE_S
        is_paused = roster.ready[top] & ~is_relayed & (silences < pause_s)
        listed = (roster.live[top] | is_paused) & (ages < GONE_S)
        direct = listed & ~is_relayed & (silences <= PROMPT_S)
        relayed = listed & is_relayed & (silences <= RELAYED_PROMPT_S)
        quiet = true_at(listed & ~(direct | relayed))
        census = LiveWorkers(
            stamp=now,
            age=max(0.0, now - looked),
            direct_roll=self._direct.call(roster, direct, ages),
            relayed_roll=self._relayed.call(roster, relayed, ages),
            quiet=_rows(QUIET, roster.worker[quiet], ages[quiet]),
            movers=self._movers(now),
            unjudged=self._relays.unjudged(now).tobytes(),
            kinds=self._kinds.call(roster, listed, now),
        )
        roster.describe(census, listed)
        self._relays.describe(census, now)
        return census

    def for_new_link(self, census: LiveWorkers) -> LiveWorkers:
        """The census just taken, with its rolls whole."""
        direct = self._direct.whole(census.direct_roll.age)
        relayed = self._relayed.whole(census.relayed_roll.age)
        return replace(census, direct_roll=direct, relayed_roll=relayed, kinds=self._kinds.whole())

    def _movers(self, now: float) -> bytes:
        movers = [each for each in self._leases.movers(now) if now - each.heard < GONE_S]
        return np.array([(each.worker, now - each.heard, each.due - now) for each in movers], MOVER).tobytes()


def _by_kind(joined: dict[int, Kind], left: dict[int, Kind]) -> list[KindChange]:
    changes: dict[Kind, tuple[list[int], list[int]]] = defaultdict(lambda: ([], []))
    for side, workers in enumerate((joined, left)):
        for worker, kind in workers.items():
            changes[kind][side].append(worker)
    return [
        KindChange(
            handlers, tags, np.array(came, WORKER_ID).tobytes(), np.array(went, WORKER_ID).tobytes(), team
        )
        for (handlers, tags, team), (came, went) in changes.items()
    ]


def _rows(layout: np.dtype[Any], *columns: Column) -> bytes:
    rows = np.empty(len(columns[0]), layout)
    for name, column in zip(layout.names or (), columns, strict=True):
        rows[name] = column
    return rows.tobytes()
