"""A gateway's workers, as columns indexed by connection number, and the ring in which they take turns."""

import math
from array import array
from collections import Counter, defaultdict
from functools import lru_cache
from itertools import groupby, islice
from typing import NamedTuple

import numpy as np

from tallyhouse.config.tokens import team_of
from tallyhouse.gateway.presence import _scans
from tallyhouse.gateway.presence.backlog import Backlog
from tallyhouse.gateway.presence.hellos import Crowd, kind_of, runs_of
from tallyhouse.gateway.seating.benching import Benching
from tallyhouse.gateway.seating.claims import Claims
from tallyhouse.gateway.seating.ring import Ring
from tallyhouse.gateway.table import Table
from tallyhouse.liveness.detector import CAP_S, Detector
from tallyhouse.model.job import ANY_VERSION, Need
from tallyhouse.model.teams import sees_worker
from tallyhouse.wire.census import BENCHED, LiveWorkers, TeamCensus
from tallyhouse.wire.columns import Column
from tallyhouse.wire.frames import SEATS_PROTOCOL, SOURCE_PROTOCOL
from tallyhouse.wire.mesh import ANYONE
from tallyhouse.wire.worker import Hello

ZONES = 200
RELAY_LOOK_S = 0.1  # that a frame may wait for a relay to read it


class Kind(NamedTuple):
    """Workers of one kind can take the same seats."""

    handlers: tuple[tuple[str, str | None], ...]
    tags: tuple[str, ...]
    team: str
    takes_sources: bool = False

    @classmethod
    def of(cls, hello: Hello) -> "Kind":
        takes_sources = hello.notes and hello.up_to >= SOURCE_PROTOCOL
        return _shared(cls(tuple(hello.handlers), tuple(hello.tags), team_of(hello.token), takes_sources))


@lru_cache(maxsize=256)
def _shared(kind: Kind) -> Kind:
    """One object for those that are equal, which then compare at once."""
    return kind


class Roster:
    """Connection 0 is never a worker's, and stands for one that has gone."""

    def __init__(self, size: int) -> None:
        self.top = 1  # no connection number from here up has been used
        self.hellos: dict[int, Hello] = {}  # as in `Crowd`
        self.names = [""] * size
        self.kinds: dict[int, Kind] = {}
        self.connection_of: dict[int, int] = {}  # by worker id
        self.backlog = Backlog(self.connection_of)
        self.zones = [""]
        self.versions: dict[tuple[str, str], Counter[str | None]] = defaultdict(
            Counter
        )  # by team and handler
        self.table = Table(size)
        column = self.table.column
        self.detector = Detector(size)
        self.detector.heard = column("heard")
        self.worker = column("worker")  # 0 for a number that is not in use
        self.heard_within = column(
            "heard_within"
        )  # how much older its last frame may be than the detector has it
        self.ready = column("ready")  # it has answered the welcome
        self.live = column("live")
        self.unsure = column("unsure")  # it cannot be judged, since its relay is behind
        self.leaving = column("leaving")  # draining, or told to move
        self.moving = column("moving")  # told to move, or returning to its relay
        self.has_returned = np.zeros(size, bool)  # it has had an earlier connection
        self.returned_at = np.full(size, -math.inf)  # when such a worker joined,
        self.last_return = -math.inf  # and the latest did
        self.troubled_at = np.full(size, -math.inf)  # when the cluster may last have held up its frames
        self.extras = np.zeros(size, np.uint8)  # how many of an offer's optional items it asked for
        self._takes_several = np.zeros(size, bool)  # seats of one round
        self.zone = column("zone")
        self.capacity = column("capacity")
        self.given = column("given")  # tasks, counting those that it brought
        self.brought = np.zeros(size, "i8")  # those alone
        self.paused_until: dict[int, float] = {}  # by connection: see gateway/epochs.py
        self.done = column("done")  # modulo 65,536
        self.received = column("received")  # of `given`, as the worker last said; likewise
        self.busy_until = column("busy_until")  # the last deadline among its tasks since it was last idle
        self.straggling_until = column(
            "straggling_until"
        )  # likewise, among those that outlasted their rounds
        self.held_for = column("held_for")  # the last place in `Supply.held` that counts it, plus one
        self.unanswered = np.zeros(size, "i4")  # results without an outcome
        self.benching = Benching(size)
        self.claims = Claims()
        self._ring = Ring(self.zone)
        self._matches: dict[Need, Column] = {}
        self.pool = column("pool")  # workers of one kind share a number
        self._pools: dict[Kind, int] = {}
        self._last_pool = 0
        self.joined: set[Kind] = set()  # since the supply's counter last took them

    def join(self, crowd: Crowd, connections: Column, workers: list[int], now: float) -> None:
        """With its connections as a column, and its ids. A relay that switches here brings hundreds."""
        self.hellos.update(zip(crowd.connections, crowd.hellos, strict=True))
        self.connection_of.update(zip(workers, crowd.connections, strict=True))
        if self.backlog.workers:
            self.backlog.workers.difference_update(workers)
        self.worker[connections] = array("Q", workers)
        for connection, name in zip(crowd.connections, crowd.names, strict=True):
            self.names[connection] = name
        hellos, sizes = runs_of(crowd.hellos)
        by_kind: dict[Kind, list[int]] = defaultdict(list)
        numbers = iter(crowd.connections)
        for _, run in groupby(zip(hellos, sizes, strict=True), lambda each: kind_of(each[0])):
            alike, theirs = zip(*run, strict=True)
            by_kind[Kind.of(alike[0])] += islice(numbers, sum(theirs))
        self._place_in_zones(crowd)
        slots, extras, takes_several = np.array(list(map(_abilities, hellos))).repeat(sizes, axis=0).T
        self.capacity[connections], self.extras[connections] = slots, extras
        self._takes_several[connections] = takes_several
        busy, has_returned = np.array(crowd.busy), np.fromiter(map(bool, crowd.identities), bool)
        self.top = max(self.top, int(connections.max()) + 1)
        self.given[connections] = self.brought[connections] = self.received[connections] = busy
        self.done[connections] = self.leaving[connections] = self.moving[connections] = 0
        self.detector.heard[connections], self.has_returned[connections] = now, has_returned
        self.returned_at[connections] = np.where(has_returned, now, -math.inf)
        self.troubled_at[connections] = self.returned_at[connections]
        self.last_return = now if has_returned.any() else self.last_return
        self.heard_within[connections] = RELAY_LOOK_S  # until it is heard directly
        self.busy_until[connections] = now + CAP_S  # until it says which tasks it has brought
        self.straggling_until[connections] = self.held_for[connections] = 0
        self.joined.update(by_kind)
        for kind, members in by_kind.items():
            self.kinds.update(dict.fromkeys(members, kind))
            self._last_pool, places = self._last_pool + 1, np.array(members)
            self.pool[places] = self._pools.setdefault(kind, self._last_pool)
            for handler, version in kind.handlers:
                self.versions[kind.team, handler][version] += len(members)
            for need, matches in self._matches.items():
                matches[places] = meets(kind, need)

    def leave(self, connections: Column) -> None:
        numbers = connections.tolist()
        for number, worker in zip(numbers, self.worker[connections].tolist(), strict=True):
            del self.hellos[number], self.connection_of[worker]
        for kind, run in groupby(map(self.kinds.pop, numbers)):
            workers = len(list(run))
            for handler, version in kind.handlers:
                versions = self.versions[kind.team, handler]
                versions[version] -= workers
                if not versions[version]:
                    del versions[version]
                if not versions:
                    del self.versions[kind.team, handler]
        self.benching.leave(connections)
        for column in self.worker, self.ready, self.live, self.unsure, self.unanswered:
            column[connections] = 0

    def busy_slots(self, connections: Column | slice) -> Column:
        busy: Column = (self.given[connections].astype("u2") - self.done[connections]).view("i2")
        return busy

    def free(self, connections: Column | slice) -> Column:
        free: Column = self.capacity[connections].view("i2") > self.busy_slots(connections)
        return free

    def able(self) -> Column:
        """Who could take a seat once free, unless benched for its round; up to `top`."""
        top = slice(self.top)
        able: Column = self.live[top] & ~(self.leaving[top] | self.unsure[top])
        return able

    def places(self, seats_each: int) -> Column:
        """How many seats each may have of a round that allows so many; up to `top`."""
        return np.where(self._takes_several[: self.top], seats_each, 1)

    def review_benching(self, now: float) -> None:
        self.benching.end_trials(self.done, self.live, self.troubled_at, now)
        if self.benching.needs_review:
            self.benching.review(self.free(slice(self.top)), now)

    def unbenched(self, workers: Column, need: Need | None) -> Column:
        """Takes from a mask, up to `top`, those benched for the need's rounds, or with None for any."""
        benched = self.benching.sitting_out(need, self.top)
        return workers if benched is None else workers & ~benched

    def matches(self, need: Need) -> Column:
        """Who meets the need, benched or not, up to `top`."""
        need = need.untimed
        if need not in self._matches:
            matches = self._matches[need] = np.zeros(len(self.worker), bool)
            pools = [number for kind, number in self._pools.items() if meets(kind, need)]
            matches[: self.top] = np.isin(self.pool[: self.top], pools)
        return self._matches[need][: self.top]

    def forget_needs_but(self, needs: set[Need]) -> None:
        for need in self._matches.keys() - needs:
            del self._matches[need]
            self._ring.forget(need)

    def next_in_ring(self, need: Need, available: Column) -> Column:
        """The available workers that meet the need, starting with the one whose turn it is."""
        return self._ring.turns(need, available, self.matches(need))

    def pass_turn(self, need: Need, last: int) -> None:
        self._ring.pass_turn(need, last, self.matches(need), self.live[: self.top])

    def note_tasks(
        self, connections: Column, need: Need, keys: list[int], due: float, is_late: bool, now: float
    ) -> None:
        """Each of these workers is to have a task of each round. `is_late` if they have too little time."""
        if not self.benching.has_card(need):
            return
        self.benching.note_probes(need, connections, now)
        if not is_late:
            have_others = (self.busy_slots(connections) != 0) | (len(keys) > 1)
            self.benching.note_further_tasks(need, keys[-1], connections, have_others, self.done, due, now)

    def describe(self, census: LiveWorkers, listed: Column) -> None:
        """Fill in its zones and its bench, and the pools of the workers in a mask."""
        names = dict.fromkeys(kind.team for kind in self._pools)
        places = {team: place for place, team in enumerate(names)}
        pools = np.array([(pool, places[kind.team], 0, 0, 0, 0) for kind, pool in self._pools.items()], "i8")
        by_zone = np.zeros((len(places), 2, 256), "i8")
        _scans.count_pools(self.table, listed, self.unbenched(self.able(), None), pools, by_zone)
        teams: dict[str, TeamCensus] = defaultdict(TeamCensus)
        for kind, (*_, workers, size, slots, free) in zip([*self._pools], pools.tolist(), strict=True):
            if not workers:
                del self._pools[kind]
                continue
            theirs = teams[kind.team]
            if size:
                theirs.pools.append((list(kind.handlers), list(kind.tags), size))
                theirs.slots.append((slots, free))
        for team, theirs in teams.items():
            counts = zip(self.zones, *by_zone[places[team], :, : len(self.zones)].tolist(), strict=True)
            theirs.zones = {name: (up, down) for name, up, down in counts if up or down}
        for (team, number), cause in self.benching.causes.items():
            if self.live[number] and len(teams[team].benched) < BENCHED:
                teams[team].benched.append((self.names[number], cause))
        census.teams = teams

    def _place_in_zones(self, crowd: Crowd) -> None:
        by_zone: dict[str, list[int]] = defaultdict(list)
        for connection, name in zip(crowd.connections, crowd.zones, strict=True):
            by_zone[name].append(connection)
        columns = {name: np.array(members) for name, members in by_zone.items()}
        for members in columns.values():
            self.zone[members] = 0
        for name, members in columns.items():
            zone = self.zone[members] = self._zone_number(name)
            self._ring.join(members, zone)

    def _zone_number(self, name: str) -> int:
        """When the table is full, a zone that has no workers left gives up its number, or else this is 0."""
        if name in self.zones:
            return self.zones.index(name)
        if len(self.zones) < ZONES:
            self.zones.append(name)
            return len(self.zones) - 1
        number = min(set(range(1, ZONES)) - set(self.zone[self.worker != 0].tolist()), default=0)
        if number:
            self.zones[number] = name
        return number


def _abilities(hello: Hello) -> tuple[int, int, bool]:
    """Its `capacity` and `extras`, and whether it takes several seats of a round."""
    extras = 3 if hello.notes else 2 if hello.once else hello.keys
    return hello.slots, extras, hello.notes and hello.up_to >= SEATS_PROTOCOL


def meets(worker: Kind, need: Need) -> bool:
    if need.handler == ANYONE.handler:
        return True
    if need.follows and not worker.takes_sources:
        return False
    versions = [version for handler, version in worker.handlers if handler == need.handler]
    has_handler = bool(versions) if need.version == ANY_VERSION else need.version in versions
    return (
        has_handler and sees_worker(need.team, worker.team) and all(tag in worker.tags for tag in need.tags)
    )
