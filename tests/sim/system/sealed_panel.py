"""Promise 4 for a panel, whose seats each need a worker with one tag."""

from itertools import permutations

from msgspec.structs import replace

from tallyhouse.model.seal import SEAT_STATES
from tests.sim.system.sealed_round import SealedRound, seats_by_tag


class SealedPanel(SealedRound):
    """What depends on which workers could take a seat is checked for each tag."""

    def __init__(self, *facts):
        super().__init__(*facts)
        self._tags = [SealedTag(tag, *facts) for tag in self.plan.spec.panel]

    def _keeps_the_base(self):
        facts = {
            f"{fact}, for tag {tag.name}": holds for tag in self._tags for fact, holds in tag.facts().items()
        }
        return facts | {
            f"the seats that workers could have traded, for tag {tag.name}": tag.keeps_a_traded_seat(other)
            for tag, other in permutations(self._tags, 2)
        }

    def _most_unknown(self):
        return super()._most_unknown() + sum(tag.maybe_traded(self._tags) for tag in self._tags)

    def _awaits_anyone(self):
        """A seat that could have been traded, and has had no task, awaits a newcomer."""
        tried = {one.work.seat for one in self.assignments if not one.declined}
        is_traded = any(tag.open_seats - tried and tag.maybe_traded(self._tags) for tag in self._tags)
        return is_traded or super()._awaits_anyone()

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

    def keeps_a_traded_seat(self, other):
        """One of its workers sits for the other tag, whose spare worker could have had that seat instead."""
        vacant, spare = self._vacant(), self._maybe_spare()
        sitters = {work.worker for work in self.fresh if work.seat in other._seats}
        sitters |= {one.work.worker for one in other._holding if other._is_surely_owed(one)}
        sitters = [worker for worker in self._matching() if worker in sitters]
        if len(vacant) <= len(spare) or not any(map(self._could_be_waited_for, sitters)):
            return True
        held = {one.work.seat for one in other._holding if other._is_surely_owed(one)}
        if len(other._surely_spare) <= len(other.open_seats - held):
            return True
        self.seen.tally["traded_seats"] += 1
        held = {one.work.seat for one in self._holding if self._is_surely_owed(one)}
        return self.seal.owed > len(held - self.failing)

    def maybe_traded(self, tags):
        """The most seats that may be unknown since its workers sit for other tags, beside spare ones."""
        others = [tag for tag in tags if tag is not self]
        if not any(tag._maybe_spare() for tag in others):
            return 0
        tasks = [one.work for one in self.assignments if one.work.seat not in self._seats]
        sitters = {work.worker for work in tasks} & set(self._maybe_matching())
        return min(len(self.open_seats), len(sitters))

    def _matching(self):
        return self.fleet.matching(self.plan, self.plan.spec.version or self.seal.version, self.name)
