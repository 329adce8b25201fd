"""The leader's knowledge of open rounds: who owes each seat. A new leader rebuilds it from claims.

A seat that nobody owes is silent if it has been offered, and otherwise unoffered. Which seats have been is
also logged, as the gateways that know it may be lost with the leader.
"""

import math
import struct
from dataclasses import dataclass

import numpy as np

from tallyhouse.model.job import JobSpec
from tallyhouse.model.outcome import FIRST_CODE, LAST_FAILURE, Code
from tallyhouse.rounds.leading import _seats
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME
from tallyhouse.rounds.replicated.state import Round
from tallyhouse.wire.columns import Column, true_at

# A seat's states. From FAILED up, each stands for one failure code.
UNOFFERED, SILENT, OWED, FRESH, FAILED = range(5)
ZONES = 256  # at one time; further zones are reported as unknown
FLOOR_MARGIN = 1.03

_TERMS = struct.Struct("<dddd")  # a chart's head: see _seats.c
_GATEWAY_BYTES = 16  # for each seat; its state, whether it was offered, and its zone have one more each


@dataclass(slots=True)
class Seating:
    """One open round's seats."""

    round: Round
    chart: bytearray
    refill_at: float  # when vacant or lost seats may next be offered
    refills: int = 0
    quorum_at: float | None = None  # when it first had its quorum

    def rest_until(self, at: float) -> None:
        """Time alone does not make it pressing before then, or before its deadline."""
        struct.pack_into("<d", self.chart, 0, min(at, self.round.due))

    def count(self, state: int) -> int:
        return _seats.count(self.chart, state)

    def seats_in(self, *states: int) -> bytes:
        """32 bits each."""
        return _seats.seats_in(self.chart, sum(1 << state for state in states))


class Seats:
    def __init__(self) -> None:
        self.open: dict[int, Seating] = {}
        self.unlogged: set[int] = set()  # rounds with more seats offered than the log says
        self._charts: dict[int, bytearray] = {}
        self._zones = [""]
        self._numbered: dict[int, tuple[list[str], bytes]] = {}  # by gateway: its zones, and our numbers

    def add(self, round_: Round, refill_at: float) -> Seating:
        spec = round_.spec
        share = {"quorum": spec.quorum, "decided": 0.0, "deadline": math.inf}[spec.close]
        chart = self._charts[round_.key] = bytearray(_TERMS.size + spec.fanout * (_GATEWAY_BYTES + 3))
        _TERMS.pack_into(chart, 0, -math.inf, spec.floor_count, share, spare_seats(spec))
        seating = self.open[round_.key] = Seating(round_, chart, refill_at)
        return seating

    def inherit(self, round_: Round, cells: bytes, refill_at: float) -> None:
        """An earlier leader may have given out any seat, so gateway 0 owes them until the others speak."""
        seating = self.add(round_, refill_at)
        state, outcome = self.state(seating), np.frombuffer(cells, SEAT_OUTCOME)["outcome"]
        state[:] = OWED
        if round_.offered:
            self._offered(seating)[:] = np.unpackbits(np.frombuffer(round_.offered, "u1"), count=len(state))
        settled = true_at((outcome != 0) & (outcome <= LAST_FAILURE))
        told = outcome[settled].astype(np.int64)
        state[settled] = np.where(told < FIRST_CODE, FRESH, FAILED + told - FIRST_CODE)

    def remove(self, key: int) -> None:
        del self.open[key], self._charts[key]
        self.unlogged.discard(key)

    def take_unlogged(self) -> dict[int, bytes]:
        keys, self.unlogged = sorted(self.unlogged), set()
        return {key: np.packbits(self._offered(self.open[key])).tobytes() for key in keys}

    def gateway(self, seating: Seating) -> Column:
        return np.frombuffer(seating.chart, "<u4", seating.round.spec.fanout, _TERMS.size)

    def state(self, seating: Seating) -> Column:
        fanout = seating.round.spec.fanout
        return np.frombuffer(seating.chart, "u1", fanout, _TERMS.size + _GATEWAY_BYTES * fanout)

    def unclaimed(self, seating: Seating) -> Column:
        """A mask of the inherited seats that no gateway has spoken for."""
        unclaimed: Column = (self.state(seating) == OWED) & (self.gateway(seating) == 0)
        return unclaimed

    def give(self, seating: Seating, seats: Column, gateway: int) -> None:
        _seats.give(seating.chart, seats, gateway)

    def release(self, gateway: int) -> None:
        """It no longer owes its seats."""
        self._numbered.pop(gateway, None)
        for chart in self._charts.values():
            _seats.release(chart, gateway)

    def claim(self, gateway: int, claims: bytes, zones: list[str]) -> None:
        """A seat is owed until each of the last four gateways to say so has taken that back."""
        known = self._numbered.get(gateway)
        if known is None or known[0] != zones:
            known = self._numbered[gateway] = zones, self._number(zones)
        self.unlogged.update(_seats.claim(self._charts, gateway, claims, known[1]))

    def settle(self, runs: bytes, spares: list[tuple[int, int]]) -> None:
        _seats.settle(self._charts, runs)
        for key, seat in spares:
            if key in self.open and (state := self.state(self.open[key]))[seat] == OWED:
                state[seat], self._offered(self.open[key])[seat] = UNOFFERED, False

    def pressing(self, clock: float) -> tuple[list[int], float]:
        """Rounds that may close or need seats filled, oldest first, and when the others' rest first ends."""
        return _seats.pressing(self._charts, clock)

    def tally(self, seating: Seating) -> tuple[dict[str, list[int]], dict[str, int]]:
        """Seats by zone, in the order of model.seal.SEAT_STATES, and failed seats by reason."""
        zones, failures = _seats.tally(seating.chart)
        by_zone = dict(sorted([(self._zones[zone], row) for zone, row in zones]))
        return by_zone, {Code(code).reason: count for code, count in failures}

    def _offered(self, seating: Seating) -> Column:
        fanout = seating.round.spec.fanout
        return np.frombuffer(seating.chart, "?", fanout, _TERMS.size + (_GATEWAY_BYTES + 1) * fanout)

    def _number(self, zones: list[str]) -> bytes:
        """When the table is full, a zone that no gateway lists and no open seat has gives up its number."""
        new, room = [zone for zone in zones if zone not in self._zones], ZONES - len(self._zones)
        self._zones += new[:room]
        if new[room:]:
            listed = [numbers for _, numbers in self._numbered.values()]
            seated = [seating.chart[-seating.round.spec.fanout :] for seating in self.open.values()]
            used = b"".join([b"\0", self._look_up(zones), *listed, *seated])
            free = (number for number in range(ZONES) if number not in used)
            for zone, number in zip(new[room:], free, strict=False):
                self._zones[number] = zone
        return self._look_up(zones)

    def _look_up(self, zones: list[str]) -> bytes:
        return bytes(self._zones.index(zone) if zone in self._zones else 0 for zone in zones)


def spare_seats(spec: JobSpec) -> int:
    """How many a round can lose before its floor would make it wait for its slowest workers."""
    return max(0, spec.fanout - math.ceil(spec.floor_count / spec.quorum * FLOOR_MARGIN))
