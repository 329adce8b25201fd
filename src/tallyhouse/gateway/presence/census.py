"""Takes a gateway's census: which workers the live count should include, and how old the news of each is."""

from collections import defaultdict
from itertools import groupby, takewhile

import numpy as np
from msgspec.structs import replace

from tallyhouse.gateway.presence import _scans
from tallyhouse.gateway.presence.leases import Leases
from tallyhouse.gateway.presence.relays import Relays
from tallyhouse.gateway.presence.roster import Kind, Roster
from tallyhouse.liveness.detector import CAP_S
from tallyhouse.timers import GATEWAY_SILENT_S
from tallyhouse.wire.census import CENSUS_S, MOVER, UNHEARD_S, WORKER_ID, KindChange, LiveWorkers, RollChange

PAUSE_S = 0.5  # of silence, through which a direct worker stays in the count even if it is judged silent
LOSSY_PAUSE_S = 1.65  # while packets are being lost: a beat, and then three resends by TCP
SPARED_S = UNHEARD_S - CENSUS_S  # but only while it counts until the next census, or it would be in doubt
PROMPT_S = 0.35  # a direct worker that was heard this lately has missed no beat,
RELAYED_PROMPT_S = 0.6  # and nor has one whose relay has yet to report
GONE_S = UNHEARD_S + GATEWAY_SILENT_S  # news this old is from before a freeze, which the worker has left

_DIRECT, _RELAYED = 1, 2  # the places of the two rolls: see _scans.c


class _Kinds:
    """A worker that is no longer listed may still count as a mover, so its kind is kept for GONE_S."""

    def __init__(self) -> None:
        self._kinds: dict[int, Kind] = {}  # by worker
        self._unlisted: dict[int, float] = {}  # since when, by worker; the earliest first

    def call(self, roster: Roster, joined: bytes, left: bytes, now: float) -> list[KindChange]:
        """Those are the ids of the workers that are newly listed, and no longer."""
        self._unlisted |= dict.fromkeys(memoryview(left).cast("Q"), now)
        workers = memoryview(joined).cast("Q").tolist()
        for worker in self._unlisted.keys() & workers:
            del self._unlisted[worker]
        kinds, connection_of = roster.kinds, roster.connection_of
        came = {worker: kinds[connection_of[worker]] for worker in workers}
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
        # By connection, as of the last census: its place in that, and its worker if it was listed.
        self._places, self._workers = np.zeros(len(roster.worker), "u1"), np.zeros_like(roster.worker)
        self._pools = np.zeros_like(roster.pool)  # and that worker's kind
        self._kinds = _Kinds()

    def take(self, looked: float, now: float) -> LiveWorkers:
        """`looked` is when the workers were last judged."""
        roster = self._roster
        is_blind = roster.detector.current_at < looked  # it dates frames early then
        pause_s = CAP_S if is_blind else PAUSE_S
        if roster.detector.lossy_at > looked - LOSSY_PAUSE_S:
            pause_s = LOSSY_PAUSE_S
        limits_s = pause_s, GONE_S if is_blind else SPARED_S, GONE_S, PROMPT_S, RELAYED_PROMPT_S
        direct, relayed, quiet, joined, left = _scans.call_rolls(
            roster.table, roster.top, self._places, self._workers, looked, now, limits_s
        )
        census = LiveWorkers(
            stamp=now,
            age=max(0.0, now - looked),
            direct_roll=RollChange(*direct),
            relayed_roll=RollChange(*relayed),
            quiet=quiet,
            movers=self._movers(now),
            unjudged=self._relays.unjudged(now).tobytes(),
            kinds=self._kinds.call(roster, joined + self._of_new_kinds(), left, now),
        )
        roster.describe(census, self._places[: roster.top])
        self._relays.describe(census, now)
        return census

    def for_new_link(self, census: LiveWorkers) -> LiveWorkers:
        """The census just taken, with its rolls whole."""
        direct = RollChange(self._workers[self._places == _DIRECT].tobytes(), b"", census.direct_roll.age)
        relayed = RollChange(self._workers[self._places == _RELAYED].tobytes(), b"", census.relayed_roll.age)
        return replace(census, direct_roll=direct, relayed_roll=relayed, kinds=self._kinds.whole())

    def _of_new_kinds(self) -> bytes:
        """One that is back between two censuses, as with another team's token, may have stayed listed."""
        pools = self._roster.pool[: self._roster.top]
        changed = np.flatnonzero(pools != self._pools[: len(pools)])
        self._pools[changed] = pools[changed]
        workers = self._workers[changed]
        return np.asarray(workers[workers != 0], WORKER_ID).tobytes()

    def _movers(self, now: float) -> bytes:
        movers = [each for each in self._leases.movers(now) if now - each.heard < GONE_S]
        return np.array([(each.worker, now - each.heard, each.due - now) for each in movers], MOVER).tobytes()


def _by_kind(joined: dict[int, Kind], left: dict[int, Kind]) -> list[KindChange]:
    changes: dict[Kind, tuple[list[int], list[int]]] = defaultdict(lambda: ([], []))
    for side, workers in enumerate((joined, left)):
        for kind, alike in groupby(workers, workers.__getitem__):
            changes[kind][side].extend(alike)
    return [
        KindChange(
            handlers, tags, np.array(came, WORKER_ID).tobytes(), np.array(went, WORKER_ID).tobytes(), team
        )
        for (handlers, tags, team, _), (came, went) in changes.items()
    ]
