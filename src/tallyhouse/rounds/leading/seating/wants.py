"""What each round's last look found its seats to be waiting for: free slots, or more workers."""

from typing import NamedTuple

from tallyhouse.model.job import UNDECIDED, JobSpec, Need
from tallyhouse.rounds.leading.open_rounds import OpenRound, OpenRounds, Seating
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.leading.quiet_rounds import Demand
from tallyhouse.rounds.leading.seating.seat_table import SeatTable
from tallyhouse.wire.bitmaps import Bitmap
from tallyhouse.wire.mesh import job_of


class _Waiting(NamedTuple):
    """A round's seats of one need that were waiting for slots at its last look."""

    need: Need
    spec: JobSpec
    table: SeatTable
    undealt: int
    untried: Bitmap  # dealt. Gateways place most of these at once, which calls for no look.
    blocked: int


class Wants:
    def __init__(self, rounds: OpenRounds, fleet: Fleet) -> None:
        self._rounds, self._fleet = rounds, fleet
        self._waiting: dict[int, list[_Waiting]] = {}  # by round
        self._lacking: dict[Need, dict[int, None]] = {}  # the rounds that could use more workers
        self._able: dict[Need, int] = {}  # how many there were for those

    def demand(self) -> dict[Need, Demand]:
        """It forgets each round whose seats have all been placed."""
        demands, waiting, self._waiting = self._rounds.quiet.demand(), self._waiting, {}
        for key, parts in waiting.items():
            for need, spec, table, undealt, dealt, blocked in parts:
                if (untried := undealt + (dealt & table.queued).bit_count()) or blocked:
                    demand = demands.get(need) or demands.setdefault(need, Demand())
                    demand.rounds += bool(untried)
                    demand.untried += untried
                    demand.block(job_of(key), spec, blocked)
                    self._waiting[key] = parts
        return demands

    def touch_lacking(self) -> None:
        for keys in self._lacking.values():
            self._rounds.touch(keys)

    def notice_new_workers(self) -> None:
        for need, keys in list(self._lacking.items()):
            able = self._fleet.total(need).able
            if able > self._able.get(need, 0) or not keys:
                self._rounds.touch(self._lacking.pop(need))
                self._able.pop(need, None)
            else:
                self._able[need] = able

    def note(self, open_round: OpenRound, part: Seating, waiting: Bitmap, lacking: Bitmap) -> None:
        """Of the round's seats that wait for slots, and that lack workers, those in this part."""
        key, need = open_round.round.key, part.need
        if waiting := waiting & part.seats.seats:
            table, blocked = open_round.seats, waiting & part.seats.blocked
            undealt, untried = waiting & ~table.queued, waiting & table.queued & ~blocked
            noted = _Waiting(need, part.round.spec, table, undealt.bit_count(), untried, blocked.bit_count())
            self._waiting.setdefault(key, []).append(noted)
        if lacking & part.seats.seats:
            need = part.round.spec.need if need.version == UNDECIDED else need
            if need not in open_round.lacks:
                open_round.lacks += (need,)
            self._lacking.setdefault(need, {})[key] = None
            able = self._fleet.total(need).able
            self._able[need] = min(able, self._able.get(need, able))

    def forget(self, open_round: OpenRound) -> None:
        key = open_round.round.key
        self._waiting.pop(key, None)
        for need in open_round.lacks:
            if need in self._lacking:
                self._lacking[need].pop(key, None)
