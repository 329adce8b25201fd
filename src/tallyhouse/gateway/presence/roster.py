"""A gateway's workers, as columns indexed by connection number, and the ring in which they take turns."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import compress, groupby, islice
from typing import NamedTuple

import numpy as np

from tallyhouse.config.tokens import team_of
from tallyhouse.gateway.presence.hellos import kind_of
from tallyhouse.gateway.seating.benching import Benching
from tallyhouse.gateway.seating.claims import Claims
from tallyhouse.liveness.detector import CAP_S, Detector
from tallyhouse.model.job import ANY_VERSION, Need
from tallyhouse.model.teams import sees_worker
from tallyhouse.wire.census import BENCHED, LiveWorkers, TeamCensus
from tallyhouse.wire.columns import Column
from tallyhouse.wire.worker import Hello

ZONES = 200
RELAY_LOOK_S = 0.1  # that a frame may wait for a relay to read it
_GOLDEN = (math.sqrt(5) - 1) / 2


class Kind(NamedTuple):
    """Workers of one kind can take the same seats."""

    handlers: tuple[tuple[str, str | None], ...]
    tags: tuple[str, ...]
    team: str

    @classmethod
    def of(cls, hello: Hello) -> "Kind":
        return cls(tuple(hello.handlers), tuple(hello.tags), team_of(hello.token))


class Roster:
    """Connection 0 is never a worker's, and stands for one that has gone."""

    def __init__(self, size: int) -> None:
        self.top = 1  # no connection number from here up has been used
        self.hellos: dict[int, Hello] = {}
        self.kinds: dict[int, Kind] = {}
        self.connection_of: dict[int, int] = {}  # by worker id
        self.zones = [""]
        self.versions: dict[tuple[str, str], Counter[str | None]] = defaultdict(
            Counter
        )  # by team and handler
        self.detector = Detector(size)
        self.worker = np.zeros(size, "u8")  # 0 for a number that is not in use
        self.heard_within = np.zeros(size)  # how much older its last frame may be than the detector has it
        self.ready = np.zeros(size, bool)  # it has answered the welcome
        self.live = np.zeros(size, bool)
        self.unsure = np.zeros(size, bool)  # it cannot be judged, since its relay is behind
        self.leaving = np.zeros(size, bool)  # draining, or told to move
        self.moving = np.zeros(size, bool)  # told to move, or returning to its relay
        self.has_returned = np.zeros(size, bool)  # it has had an earlier connection
        self.returned_at = np.full(size, -math.inf)  # when such a worker joined,
        self.last_return = -math.inf  # and the latest did
        self.extras = np.zeros(size, np.uint8)  # how many of an offer's optional items it asked for
        self.zone = np.zeros(size, "u2")
        self.capacity = np.zeros(size, "u2")
        self.given = np.zeros(size, "i8")  # tasks, counting those that it brought
        self.brought = np.zeros(size, "i8")  # those alone
        self.done = np.zeros(size, "u2")  # modulo 65,536
        self.received = np.zeros(size, "u2")  # of `given`, as the worker last said; likewise
        self.busy_until = np.zeros(size)  # the last deadline among its tasks since it was last idle
        self.straggling_until = np.zeros(size)  # likewise, among those that outlasted their rounds
        self.held_for = np.zeros(size, "i8")  # the last place in `Supply.held` that counts it, plus one
        self.unanswered = np.zeros(size, "i4")  # results without an outcome
        self.benching = Benching(size)
        self.claims = Claims()
        self._place = np.zeros(size)
        self._zone_places = [0.0]
        self._ring: Column | None = None
        self._matches: dict[Need, Column] = {}
        self._cursors: dict[Need, float] = {}
        self._pool = np.zeros(size, "i8")  # workers of one kind share a number
        self._pools: dict[Kind, int] = {}
        self._last_pool = 0

    def join(self, arrivals: dict[int, tuple[int, Hello]], now: float) -> None:
        """Each worker's id and hello, by connection. A relay that switches here brings hundreds at once."""
        connections = np.fromiter(arrivals, np.intp, len(arrivals))
        workers, hellos = zip(*arrivals.values(), strict=True)
        self.hellos.update(zip(arrivals, hellos, strict=True))
        self.connection_of.update(zip(workers, arrivals, strict=True))
        self.worker[connections] = workers
        by_kind: dict[Kind, list[int]] = defaultdict(list)
        numbers = iter(arrivals)
        for _, run in groupby(hellos, kind_of):
            alike = list(run)
            by_kind[Kind.of(alike[0])] += islice(numbers, len(alike))
        self._place_in_zones(arrivals)
        slots, busy = [hello.slots for hello in hellos], np.array([hello.busy for hello in hellos])
        all_extras = [3 if hello.notes else 2 if hello.once else hello.keys for hello in hellos]
        has_returned = np.array([hello.identity != b"" for hello in hellos])
        self.top, self._ring = max(self.top, max(arrivals) + 1), None
        self.capacity[connections], self.extras[connections] = slots, all_extras
        self.given[connections] = self.brought[connections] = self.received[connections] = busy
        self.done[connections] = self.leaving[connections] = self.moving[connections] = 0
        self.detector.heard[connections], self.has_returned[connections] = now, has_returned
        self.returned_at[connections] = np.where(has_returned, now, -math.inf)
        self.last_return = now if has_returned.any() else self.last_return
        self.heard_within[connections] = RELAY_LOOK_S  # until it is heard directly
        self.busy_until[connections] = now + CAP_S  # until it says which tasks it has brought
        self.straggling_until[connections] = self.held_for[connections] = 0
        for kind, members in by_kind.items():
            self.kinds.update(dict.fromkeys(members, kind))
            self._last_pool, places = self._last_pool + 1, np.array(members)
            self._pool[places] = self._pools.setdefault(kind, self._last_pool)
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
                self.versions[kind.team, handler] -= Counter({version: workers})
                if not self.versions[kind.team, handler]:
                    del self.versions[kind.team, handler]
        self.benching.leave(connections)
        for column in self.worker, self.ready, self.live, self.unsure, self.unanswered:
            column[connections] = 0

    def acknowledged(self, connections: Column) -> Column:
        """Tasks are numbered as `given` counts them. Each worker has said that it has those up to this."""
        given = self.given[connections]
        last: Column = given - ((given - self.received[connections]) & 0xFFFF)
        return last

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

    def review_benching(self, now: float) -> None:
        self.benching.end_trials(self.done, self.live, self.unsure, now)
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
            matches[: self.top] = np.isin(self._pool[: self.top], pools)
        return self._matches[need][: self.top]

    def forget_needs_but(self, needs: set[Need]) -> None:
        for need in self._matches.keys() - needs:
            del self._matches[need]
            self._cursors.pop(need, None)

    def next_in_ring(self, need: Need, available: Column) -> Column:
        """The available workers that meet the need, starting with the one whose turn it is."""
        if self._ring is None:
            self._ring = np.argsort(self._place[: self.top])
            self._ring_places = self._place[self._ring]
        at = np.searchsorted(self._ring_places, self._cursors.get(need, 0.0), "right")
        ring = np.concatenate((self._ring[at:], self._ring[:at]))
        turns: Column = ring[(available & self.matches(need))[ring]]
        return turns

    def pass_turn(self, need: Need, last: int) -> None:
        self._cursors[need] = float(self._place[last])

    def give(
        self, connections: Column, need: Need, keys: list[int], due: float, is_late: bool, now: float
    ) -> None:
        """Count a task of each round for each of these workers. `is_late` if they have too little time."""
        are_busy = self.busy_slots(connections) != 0
        self.benching.note_probes(need, connections, now)
        if not is_late:
            have_others = are_busy if len(keys) == 1 else np.ones_like(are_busy)
            self.benching.note_further_tasks(need, keys[-1], connections, have_others, self.done, due, now)
        self.count_tasks(connections, len(keys), due)

    def count_tasks(self, connections: Column, tasks: int | Column, due: float | Column) -> None:
        """That alone, which is enough for workers that have missed no deadline and are on no bench."""
        are_busy = self.busy_slots(connections) != 0
        self.given[connections] += tasks
        self.busy_until[connections] = np.maximum(self.busy_until[connections] * are_busy, due)
        self.straggling_until[connections] *= are_busy
        self.held_for[connections] = 0

    def note_stragglers(self, connections: Column, due: float) -> None:
        """Their tasks have outlasted a round with this deadline."""
        if due < math.inf:
            self.straggling_until[connections] = np.maximum(self.straggling_until[connections], due)

    def describe(self, census: LiveWorkers, listed: Column) -> None:
        """Fill in its zones and its bench, and the pools of the workers in a mask."""
        top = slice(self.top)
        live, suspect = self.live[top], self.ready[top] & ~self.live[top]
        counts = np.bincount(self._pool_places(self.worker[top] != 0)).tolist()
        self._pools = dict(compress(self._pools.items(), counts))
        teams: dict[str, TeamCensus] = defaultdict(TeamCensus)
        numbers, sizes = defaultdict(list), self._pool_sizes(listed)
        for kind, number in self._pools.items():
            numbers[kind.team].append(number)
            if size := sizes.get(number):
                teams[kind.team].pools.append((list(kind.handlers), list(kind.tags), size[0]))
                teams[kind.team].slots.append(size[1:])
        for team, pools in numbers.items():
            members = np.isin(self._pool[top], pools) if len(numbers) > 1 else True
            teams[team].zones = self._count_by_zone(live & members, suspect & members)
        for (team, number), cause in self.benching.causes.items():
            if live[number] and len(teams[team].benched) < BENCHED:
                teams[team].benched.append((self.hellos[number].name, cause))
        census.teams = teams

    def _count_by_zone(self, live: Column, suspect: Column) -> dict[str, tuple[int, int]]:
        zone = self.zone[: self.top]
        counts = (np.bincount(zone[which], minlength=len(self.zones)).tolist() for which in (live, suspect))
        return {name: (up, down) for name, up, down in zip(self.zones, *counts, strict=True) if up or down}

    def _pool_sizes(self, listed: Column) -> dict[int, tuple[int, int, int]]:
        """Each pool's listed workers, their slots, and the free slots of those that are taking work."""
        top = slice(self.top)
        slots = self.capacity[top].view("i2")
        free = np.clip(slots - self.busy_slots(top), 0, slots) * self.unbenched(self.able(), None)
        places = self._pool_places(listed)
        sums = (
            np.bincount(places, column).astype(int).tolist() for column in (None, slots[listed], free[listed])
        )
        sizes = zip(self._pools.values(), *sums, strict=False)
        return {pool: (workers, slots, free) for pool, workers, slots, free in sizes if workers}

    def _pool_places(self, workers: Column) -> Column:
        """For each worker in a mask, its pool's place in `_pools`, whose numbers rise."""
        return np.searchsorted(np.fromiter(self._pools.values(), "i8"), self._pool[: self.top][workers])

    def _place_in_zones(self, connections: Iterable[int]) -> None:
        """Golden-ratio steps spread each zone evenly round the ring, so any stretch has its share of each."""
        by_zone: dict[str, list[int]] = defaultdict(list)
        for connection in connections:
            by_zone[self.hellos[connection].zone].append(connection)
        columns = {name: np.array(members) for name, members in by_zone.items()}
        for members in columns.values():
            self.zone[members] = 0
        for name, members in columns.items():
            zone = self.zone[members] = self._zone_number(name)
            places = (self._zone_places[zone] + _GOLDEN * np.arange(1, len(members) + 1)) % 1
            self._place[members], self._zone_places[zone] = places, float(places[-1])

    def _zone_number(self, name: str) -> int:
        """When the table is full, a zone that has no workers left gives up its number, or else this is 0."""
        if name in self.zones:
            return self.zones.index(name)
        if len(self.zones) < ZONES:
            self.zones.append(name)
            self._zone_places.append(len(self.zones) / math.e % 1)
            return len(self.zones) - 1
        number = min(set(range(1, ZONES)) - set(self.zone[self.worker != 0].tolist()), default=0)
        if number:
            self.zones[number] = name
        return number


def meets(worker: Kind, need: Need) -> bool:
    versions = [version for handler, version in worker.handlers if handler == need.handler]
    has_handler = bool(versions) if need.version == ANY_VERSION else need.version in versions
    return (
        has_handler and sees_worker(need.team, worker.team) and all(tag in worker.tags for tag in need.tags)
    )
