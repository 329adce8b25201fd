"""The leader's soft knowledge of open rounds: who owes each seat. A new leader rebuilds it from claims."""

from dataclasses import dataclass

import numpy as np

from tallyhouse.model.outcome import FIRST_CODE, LAST_FAILURE, Code
from tallyhouse.rounds.pool import Pool
from tallyhouse.rounds.state import Round
from tallyhouse.wire import mesh
from tallyhouse.wire.columns import Column, run_edges, true_at

# A seat's states. From FAILED up, each stands for one failure code.
UNOFFERED, SILENT, OWED, FRESH, FAILED = range(5)
STATES = FAILED + LAST_FAILURE - FIRST_CODE + 1
ZONES = 256  # further zones are reported as unknown
_CLAIMED = np.zeros(3, np.uint8)
_CLAIMED[[mesh.OWED, mesh.SILENT, mesh.VACANT]] = OWED, SILENT, UNOFFERED


@dataclass(slots=True)
class Seating:
    """One open round's seats."""

    round: Round
    cells: slice
    refill_at: float  # when vacant or lost seats may next be offered
    refills: int = 0
    quorum_at: float | None = None  # when it first had its quorum


class Seats:
    def __init__(self) -> None:
        self.open: dict[int, Seating] = {}
        self.pool = Pool(1 << 16, state="u1", gateway="u4", zone="u1")
        self._zones = {"": 0}

    def add(self, round_: Round, refill_at: float) -> Seating:
        base = self.pool.take(round_.spec.fanout)
        seating = self.open[round_.key] = Seating(round_, slice(base, base + round_.spec.fanout), refill_at)
        return seating

    def inherit(self, round_: Round, outcome: Column, refill_at: float) -> None:
        """An earlier leader may have given out any seat, so gateway 0 owes them until the others speak."""
        state = self.state(self.add(round_, refill_at))
        state[:] = OWED
        settled = true_at((outcome != 0) & (outcome <= LAST_FAILURE))
        state[settled] = _settled(outcome[settled])

    def remove(self, key: int) -> None:
        cells = self.open.pop(key).cells
        self.pool.give_back(cells.start, cells.stop - cells.start)

    def state(self, seating: Seating) -> Column:
        return self.pool["state"][seating.cells]

    def gateway(self, seating: Seating) -> Column:
        return self.pool["gateway"][seating.cells]

    def give(self, seating: Seating, seats: Column, gateway: int) -> None:
        self.state(seating)[seats] = OWED
        self.gateway(seating)[seats] = gateway

    def lose(self, gateway: int, becomes: int = SILENT) -> None:
        for seating in self.open.values():
            state = self.state(seating)
            state[(state == OWED) & (self.gateway(seating) == gateway)] = becomes

    def claim(self, gateway: int, claims: Column, zones: list[str]) -> None:
        """The last gateway to say that a seat is owed speaks for it from then on."""
        claims, cells = self._find(claims)
        state, holder = self.pool["state"], self.pool["gateway"]
        mine = (claims["state"] == mesh.OWED) | (holder[cells] == gateway) | (holder[cells] == 0)
        claims, cells = claims[mine], cells[mine]
        holder[cells] = gateway
        self.pool["zone"][cells] = np.array([self._zone(zone) for zone in zones], np.uint8)[claims["zone"]]
        unsettled = state[cells] < FRESH
        state[cells[unsettled]] = _CLAIMED[claims["state"][unsettled]]

    def settle(self, decided: Column) -> None:
        rows, cells = self._find(decided)
        outcome, state = rows["outcome"], self.pool["state"]
        settles = (outcome <= LAST_FAILURE) & (state[cells] != FRESH)
        state[cells[settles]] = _settled(outcome[settles])
        spare = cells[(outcome == Code.SECOND_SEAT.value) & (state[cells] == OWED)]
        state[spare] = UNOFFERED

    def tally(self, seating: Seating) -> tuple[dict[str, list[int]], dict[str, int]]:
        """Seats by zone, in the order of model.seal.SEAT_STATES, and failed seats by reason."""
        cells = self.pool["zone"][seating.cells].astype(int) * STATES + self.state(seating)
        table = np.bincount(cells, minlength=len(self._zones) * STATES).reshape(-1, STATES)
        zones = {
            zone: [row[FRESH], row[OWED], row[SILENT], sum(row[FAILED:]), row[UNOFFERED]]
            for zone, row in sorted(zip(self._zones, table.tolist(), strict=True))
            if any(row)
        }
        failed = enumerate(table[:, FAILED:].sum(axis=0).tolist())
        return zones, {Code(FIRST_CODE + code).reason: count for code, count in failed if count}

    def _find(self, rows: Column) -> tuple[Column, Column]:
        """The rows that are for open rounds, and their cells."""
        keys = rows["key"]
        if not len(keys):
            return rows, np.zeros(0, int)
        starts = run_edges(keys)
        found = [self.open.get(key) for key in keys[starts[:-1]].tolist()]
        bases = np.repeat([seating.cells.start if seating else -1 for seating in found], np.diff(starts))
        known = true_at(bases >= 0)
        rows = rows.take(known)
        return rows, bases[known] + rows["seat"]

    def _zone(self, zone: str) -> int:
        if len(self._zones) < ZONES:
            self._zones.setdefault(zone, len(self._zones))
        return self._zones.get(zone, 0)


def _settled(outcome: Column) -> Column:
    return np.where(outcome < FIRST_CODE, FRESH, FAILED + outcome.astype(np.int64) - FIRST_CODE)
