"""Promise 4 for a panel, whose seats each need a worker with one tag."""

from msgspec.structs import replace

from tallyhouse.model.seal import SEAT_STATES
from tests.sim.system.sealed_round import SealedRound, seats_by_tag


class SealedPanel(SealedRound):
    """What depends on which workers could take a seat is checked for each tag."""

    def __init__(self, *facts):
        super().__init__(*facts)
        self._tags = [SealedTag(tag, *facts) for tag in self.plan.spec.panel]

    def _keeps_the_base(self):
        return {
            f"{fact}, for tag {tag.name}": holds for tag in self._tags for fact, holds in tag.facts().items()
        }

    def _idle_beside_waiting_seats(self):
        return [worker for tag in self._tags for worker in tag._idle_beside_waiting_seats()]

    def _gave_up_too_soon(self):
        short = [tag for tag in self._tags if tag.seal.fresh < tag.seal.floor]
        return bool(short) and all(tag._gave_up_too_soon() for tag in short)

    def _maybe_spare(self):
        return [worker for tag in self._tags for worker in tag._maybe_spare()]


class SealedTag(SealedRound):
    """One tag's seats. A worker that has had any of the round's is no spare for them."""

    def __init__(self, name, *facts):
        super().__init__(*facts)
        self.name, self._seats = name, seats_by_tag(self.plan.spec)[name]
        self.open_seats &= self._seats
        counts = {field: getattr(self.seal.panel[name], field) for field in (*SEAT_STATES, "floor")}
        self.seal = replace(self.seal, **counts)

    def facts(self):
        seal, takers = (
            self.seal,
            {one.work.worker for one in self.assignments if one.work.seat in self._seats},
        )
        base = self._keeps_the_base()
        del base["being complete"]  # the quorum is of the whole round, and follows from the owed seats
        return base | {
            "its seats": sum(getattr(seal, state) for state in SEAT_STATES) == len(self._seats),
            "its results": seal.fresh == len(self._seats - self.open_seats),
            "its workers' tags": all(self.name in self.seen.workers[worker].tags for worker in takers),
        }

    def _matching(self):
        return self.fleet.matching(self.plan, self.plan.spec.version or self.seal.version, self.name)
