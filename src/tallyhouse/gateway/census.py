"""Takes a gateway's census: which workers the live count should include, and how old the news of each is."""

from typing import Any

import numpy as np
from msgspec.structs import replace

from tallyhouse.gateway.leases import Leases
from tallyhouse.gateway.relays import Relays
from tallyhouse.gateway.roster import Roster
from tallyhouse.liveness.detector import CAP_S
from tallyhouse.timers import GATEWAY_SILENT_S
from tallyhouse.wire.census import MOVER, QUIET, UNHEARD_S, LiveWorkers, RollChange
from tallyhouse.wire.columns import Column, true_at

PAUSE_S = 0.5  # of silence, through which a direct worker stays in the count even if it is judged silent
PROMPT_S = 0.35  # a direct worker that was heard this lately has missed no beat,
RELAYED_PROMPT_S = 0.6  # and nor has one whose relay has yet to report
GONE_S = UNHEARD_S + GATEWAY_SILENT_S  # news this old is from before a freeze, which the worker has left


class _Roll:
    def __init__(self, size: int) -> None:
        self._workers = np.zeros(size, "<u8")  # by connection, as of the last census
        self._top = 0

    def call(self, roster: Roster, members: Column, ages: Column) -> RollChange:
        self._top = roster.top
        before, after = self._workers[: self._top], roster.worker[: self._top] * members
        changed = true_at(before != after)
        left, joined = before[changed], after[changed]
        before[changed] = joined
        age = float(ages.max(where=members, initial=0.0))
        return RollChange(joined[joined != 0].tobytes(), left[left != 0].tobytes(), age)

    def whole(self, age: float) -> RollChange:
        workers = self._workers[: self._top]
        return RollChange(workers[workers != 0].tobytes(), b"", age)


class CensusTaker:
    """A link that has had one census must be sent every later one."""

    def __init__(self, roster: Roster, leases: Leases, relays: Relays) -> None:
        self._roster, self._leases, self._relays = roster, leases, relays
        self._direct, self._relayed = _Roll(len(roster.worker)), _Roll(len(roster.worker))

    def take(self, looked: float, now: float) -> LiveWorkers:
        """`looked` is when the workers were last judged."""
        roster, top = self._roster, slice(self._roster.top)
        heard, is_relayed = roster.detector.heard[top], self._relays.is_relayed[top]
        silences, ages = looked - heard, now - heard + roster.heard_within[top]
        pause_s = CAP_S if roster.detector.current_at < looked else PAUSE_S  # it dates frames early then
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
        )
        roster.describe(census, listed)
        self._relays.describe(census, now)
        return census

    def for_new_link(self, census: LiveWorkers) -> LiveWorkers:
        """The census just taken, with its rolls whole."""
        direct = self._direct.whole(census.direct_roll.age)
        return replace(census, direct_roll=direct, relayed_roll=self._relayed.whole(census.relayed_roll.age))

    def _movers(self, now: float) -> bytes:
        movers = [each for each in self._leases.movers(now) if now - each.heard < GONE_S]
        return np.array([(each.worker, now - each.heard, each.due - now) for each in movers], MOVER).tobytes()


def _rows(layout: np.dtype[Any], *columns: Column) -> bytes:
    rows = np.empty(len(columns[0]), layout)
    for name, column in zip(layout.names or (), columns, strict=True):
        rows[name] = column
    return rows.tobytes()
