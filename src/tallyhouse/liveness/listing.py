"""What a catalog replica knows from one link's censuses, with ages turned into times on its own clock."""

import math
from dataclasses import dataclass

import numpy as np

from tallyhouse.errors import ProtocolError
from tallyhouse.liveness.rolls import Roll, Rolls
from tallyhouse.timers import GATEWAY_SILENT_S, RECONNECT_S
from tallyhouse.wire.census import MOVER, QUIET, WORKER_ID, KindChange, LiveWorkers, RollChange
from tallyhouse.wire.columns import Column

FRESH_S = 0.75  # a gateway that looked at its workers this lately is keeping up
LATE_S = 0.6  # between two censuses
DESERTED_S = GATEWAY_SILENT_S + RECONNECT_S  # a gateway that has been silent this long has no workers left
DRIFT = 0.05  # how much faster than a gateway's this clock may run

Gateway = tuple[str, int]  # its node and index


@dataclass(slots=True, eq=False)
class KindRoll:
    """One link's workers with these handlers and tags. Being on it makes no worker count."""

    handlers: tuple[tuple[str, str | None], ...]
    tags: tuple[str, ...]
    team: str


class Listing:
    census: LiveWorkers  # the latest

    def __init__(self, gateway: Gateway, rolls: Rolls, first: LiveWorkers, opened: float) -> None:
        """The first census may have been held up since the link opened, so it is dated then."""
        self.gateway, self.is_open = gateway, True
        self._rolls = rolls
        self._direct, self._relayed = Roll(), Roll()
        self._kinds: dict[object, KindRoll] = {}  # by handlers and tags
        self.census, self._sent, self._arrived = first, opened, opened
        self.moved_on: set[int] = set()  # of the workers that it cannot judge, those since heard elsewhere
        self._late_at = -math.inf
        self._has_flowed = False  # a census has come at the gateway's own pace, and so was in no backlog

    def hear(self, census: LiveWorkers, now: float) -> None:
        """A partition's end lets through censuses that are seconds old, so their own stamps date them."""
        gap_s = census.stamp - self.census.stamp
        drift_s = DRIFT * min(gap_s, now - self._arrived)  # a backlog gets none, or it would add up
        self._sent = min(now, self._sent + gap_s + drift_s)
        if not self._has_flowed and abs(now - self._arrived - gap_s) < gap_s / 2:
            self._has_flowed, self._sent = True, now
        if now - self._arrived >= DESERTED_S:
            self._late_at = -math.inf
        elif now - self._arrived > LATE_S or census.is_starved:
            self._late_at = now
        self.census, self._arrived = census, now
        self._rolls.change(self._direct, census.direct_roll.joined, census.direct_roll.left)
        self._rolls.change(self._relayed, census.relayed_roll.joined, census.relayed_roll.left)
        for change in census.kinds:
            kind = change.handlers, change.tags, change.team
            roll = self._kinds.setdefault(kind, KindRoll(*kind))
            self._rolls.change(roll, change.joined, change.left)
            if not self._rolls.size(roll):
                self._rolls.drop(self._kinds.pop(kind))

    def forget(self) -> None:
        for roll in self._direct, self._relayed, *self._kinds.values():
            self._rolls.drop(roll)

    @property
    def looked(self) -> float:
        """When the gateway last judged its workers."""
        return self._sent - self.census.age

    @property
    def whole_until(self) -> float:
        """It has listed every worker that reached it before this time."""
        return self._sent - max(self.census.age, self.census.joining_s)

    @property
    def size(self) -> int:
        on_rolls = self._rolls.size(self._direct) + self._rolls.size(self._relayed)
        return on_rolls + len(self.census.quiet) // QUIET.itemsize

    def is_fresh(self, now: float) -> bool:
        return now - self.looked <= FRESH_S

    def may_have_workers(self, now: float) -> bool:
        return self.is_open and now - self._arrived < DESERTED_S

    def runs_late(self, now: float) -> bool:
        """Whether it has lately come back from a silence, so that another is no sign that it has stopped."""
        return self.is_open and now - self._late_at < DESERTED_S

    def rolls(self) -> list[tuple[Roll, float]]:
        """Those that have workers, each with a time since which all of them have been heard."""
        both = (self._direct, self.census.direct_roll), (self._relayed, self.census.relayed_roll)
        return [(roll, self._sent - change.age) for roll, change in both if self._rolls.size(roll)]

    def quiet(self) -> tuple[Column, Column]:
        """Their ids, and the times of their last frames."""
        rows = np.frombuffer(self.census.quiet, QUIET)
        return rows["worker"], self._sent - rows["age"].astype(float)

    def movers(self, due_after: float) -> tuple[Column, Column]:
        """The same, for those that need not have reached another gateway by that time."""
        rows = np.frombuffer(self.census.movers, MOVER)
        rows = rows[rows["due_in"] > due_after - self._sent]
        return rows["worker"], self._sent - rows["age"].astype(float)

    def unjudged(self) -> set[int]:
        return set(np.frombuffer(self.census.unjudged, WORKER_ID).tolist())


def check_census(census: LiveWorkers) -> None:
    direct, relayed = census.direct_roll, census.relayed_roll
    changes: list[RollChange | KindChange] = [direct, relayed, *census.kinds]
    ids = [census.unjudged]
    ids += (each for change in changes for each in (change.joined, change.left))
    columns = [(census.quiet, QUIET), (census.movers, MOVER), *((each, WORKER_ID) for each in ids)]
    if any(len(column) % row.itemsize for column, row in columns):
        raise ProtocolError("a census must hold whole rows")
