"""A gateway's workers, as columns indexed by slot, and the ring in which they take turns."""

import math

import numpy as np

from tallyhouse import limits
from tallyhouse.errors import Invalid
from tallyhouse.liveness.detector import Detector
from tallyhouse.model.job import Need, check_name
from tallyhouse.wire.columns import Column
from tallyhouse.wire.mesh import BENCHED, NO_ANSWER, Census
from tallyhouse.wire.worker import Hello

Kind = tuple[tuple[tuple[str, str | None], ...], tuple[str, ...]]

STRIKES = 4  # seats missed in a row, where others answered, before a worker is benched
REST_TURNS = 10  # a benched worker gets one task in about this many of its turns,
REST_S = 2.0, 45.0  # but no more and no less often than this
ZONES = 200
_GOLDEN = (math.sqrt(5) - 1) / 2


class Roster:
    """Slot 0 is never a worker, and stands for one that has gone."""

    def __init__(self, slots: int) -> None:
        self.top = 1  # no slot from here up has been used
        self.hellos: dict[int, Hello] = {}
        self.slot_of: dict[int, int] = {}  # by worker id
        self.zones = [""]
        self.detector = Detector(slots)
        self.worker = np.zeros(slots, "u8")  # 0 for an empty slot
        self.ready = np.zeros(slots, bool)  # it has answered the welcome
        self.live = np.zeros(slots, bool)
        self.leaving = np.zeros(slots, bool)  # draining, or told to move
        self.zone = np.zeros(slots, "u2")
        self.returned = np.zeros(slots)  # when it connected, if it had been connected before
        self.capacity = np.zeros(slots, "u2")
        self.given = np.zeros(slots, "u2")  # tasks, modulo 65,536
        self.done = np.zeros(slots, "u2")
        self.unanswered = np.zeros(slots, "i4")  # results without an outcome
        self.strikes = np.zeros(slots, "i4")
        self.rests_until = np.zeros(slots)
        self._struck = np.zeros(slots)
        self._stuck = np.zeros(slots, bool)
        self._rest = np.zeros(slots)
        self.causes: dict[int, str] = {}  # of each slot's last strike
        self._place = np.zeros(slots)
        self._zone_places = [0.0]
        self._ring: Column | None = None
        self._matches: dict[Need, Column] = {}
        self._cursors: dict[Need, float] = {}
        self._pool = np.zeros(slots, "i8")  # workers with the same handlers and tags share a number
        self._pools: dict[Kind, int] = {}
        self._last_pool = 0

    def join(self, slot: int, worker: int, hello: Hello, now: float) -> None:
        self.top = max(self.top, slot + 1)
        self.hellos[slot], self.slot_of[worker], self.worker[slot] = hello, slot, worker
        zone = self.zone[slot] = self._zone_number(hello.zone)
        # Golden-ratio steps spread each zone evenly round the ring, so any stretch has its share of each.
        self._place[slot] = self._zone_places[zone] = (self._zone_places[zone] + _GOLDEN) % 1
        self._ring = None
        self.detector.heard[slot] = now
        self.returned[slot] = now if hello.identity else -math.inf
        self.capacity[slot], self.given[slot], self.done[slot] = hello.slots, hello.busy, 0
        self.leaving[slot] = self.strikes[slot] = self.rests_until[slot] = 0
        self._last_pool += 1
        self._pool[slot] = self._pools.setdefault((tuple(hello.handlers), tuple(hello.tags)), self._last_pool)
        for need, matches in self._matches.items():
            matches[slot] = _meets(hello, need)

    def leave(self, slot: int) -> None:
        del self.hellos[slot], self.slot_of[int(self.worker[slot])]
        self.causes.pop(slot, None)
        self.worker[slot] = self.ready[slot] = self.live[slot] = self._stuck[slot] = self.unanswered[slot] = 0

    def free(self, slots: Column | slice) -> Column:
        busy = (self.given[slots] - self.done[slots]).view("i2")
        free: Column = self.capacity[slots].view("i2") > busy
        return free

    def available(self, now: float) -> Column:
        """Who can take a task, up to `top`."""
        top = slice(self.top)
        available: Column = (
            self.live[top] & ~self.leaving[top] & self.free(top) & (self.rests_until[top] <= now)
        )
        return available

    def supply(self, needs: list[Need], now: float) -> dict[Need, tuple[int, int]]:
        for need in self._matches.keys() - set(needs):
            del self._matches[need]
            self._cursors.pop(need, None)
        live, available = self.live[: self.top], self.available(now)
        counts = ((need, self._match(need)[: self.top]) for need in needs)
        return {n: (int(np.count_nonzero(m & live)), int(np.count_nonzero(m & available))) for n, m in counts}

    def next_in_ring(self, need: Need, now: float) -> Column:
        """Available workers that meet the need, starting with the one whose turn it is."""
        if self._ring is None:
            self._ring = np.argsort(self._place[: self.top])
            self._ring_places = self._place[self._ring]
        at = np.searchsorted(self._ring_places, self._cursors.get(need, 0.0), "right")
        ring = np.concatenate((self._ring[at:], self._ring[:at]))
        turns: Column = ring[(self.available(now) & self._match(need)[: self.top])[ring]]
        return turns

    def pass_turn(self, need: Need, last: int) -> None:
        self._cursors[need] = float(self._place[last])

    def give(self, slots: Column, now: float) -> None:
        if self._stuck[
            : self.top
        ].any():  # rounds stop missing a few hung workers, so each further task is a strike
            self.strike(slots[self._stuck[slots] & (self.given[slots] != self.done[slots])], NO_ANSWER, now)
        self.given[slots] += 1
        if self.causes:
            benched = slots[self.strikes[slots] >= STRIKES]
            self.rests_until[benched] = now + self._rest[benched]

    def strike(self, slots: Column, cause: str, now: float) -> None:
        self.strikes[slots] += 1
        self._stuck[slots] = cause == NO_ANSWER
        self._struck[slots[self.strikes[slots] == 1]] = now
        benched = slots[self.strikes[slots] == STRIKES]
        self._rest[benched] = np.clip((now - self._struck[benched]) / (STRIKES - 1) * REST_TURNS, *REST_S)
        self.rests_until[benched] = now + self._rest[benched]
        self.causes.update(dict.fromkeys(benched.tolist(), cause))

    def forgive(self, slots: Column) -> None:
        self.strikes[slots] = self._stuck[slots] = 0
        if self.causes:
            self.rests_until[slots] = 0
            self.causes = {slot: cause for slot, cause in self.causes.items() if self.strikes[slot]}

    def census(self, moving: list[int], counters: dict[str, float], now: float) -> Census:
        top = slice(self.top)
        live, suspect = self.live[top], self.ready[top] & ~self.live[top]
        counts = (
            np.bincount(self.zone[top][which], minlength=len(self.zones)).tolist()
            for which in (live, suspect)
        )
        zones = {zone: (up, down) for zone, up, down in zip(self.zones, *counts, strict=True) if up or down}
        benched = [(self.hellos[slot].name, cause) for slot, cause in self.causes.items() if live[slot]]
        present = set(np.unique(self._pool[top][self.worker[top] != 0]).tolist())
        self._pools = {kind: number for kind, number in self._pools.items() if number in present}
        sizes = dict(
            zip(
                *(part.tolist() for part in np.unique(self._pool[top][live], return_counts=True)), strict=True
            )
        )
        pools = [(list(hs), list(tags), sizes[n]) for (hs, tags), n in self._pools.items() if n in sizes]
        prompt = live & self.detector.prompt(self.top)
        ids = self.worker[top][prompt], self.worker[top][live & ~prompt], np.array(moving, "u8")
        workers, age = np.concatenate(ids).tobytes(), max(0.0, now - self.detector.current_at)
        return Census(workers, age, zones, pools, benched[:BENCHED], counters, now, prompt=len(ids[0]))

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

    def _match(self, need: Need) -> Column:
        if need not in self._matches:
            self._matches[need] = np.zeros(len(self.worker), bool)
            self._matches[need][[slot for slot, hello in self.hellos.items() if _meets(hello, need)]] = True
        return self._matches[need]


def _meets(hello: Hello, need: Need) -> bool:
    offers = any(name == need.handler and need.version in (None, version) for name, version in hello.handlers)
    return offers and all(tag in hello.tags for tag in need.tags)


def check_hello(hello: Hello) -> None:
    limits.check_size("tags", len(hello.tags), limits.TAGS, "tags")
    limits.check_size("handlers", len(hello.handlers), limits.TAGS, "handlers")
    check_name("the worker's name", hello.name)
    for text in (*hello.tags, *(part for pair in hello.handlers for part in pair), hello.zone or None):
        if text is not None:
            check_name("a tag, handler, version or zone", text)
    if not (1 <= hello.slots <= limits.SLOTS and 0 <= hello.busy <= limits.SLOTS):
        raise Invalid(f"slots must be from 1 to {limits.SLOTS:,}, and busy from 0 to that")
