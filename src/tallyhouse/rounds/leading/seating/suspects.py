"""Keeps an input that kills its workers apart from the tasks that died with it.

If all were offered again at once they would meet on the same workers, and use up their attempts together.
So a round is a **suspect** once each of its seats has had a worker hang up, with no result, while others
lived. Its seats are then offered a grace later than the rest, unless that leaves too little time for a task
and for the verdict on its worker, by which the input is named.
"""

from tallyhouse.rounds.leading.hurry import task_s
from tallyhouse.rounds.leading.open_rounds import OpenRound, OpenRounds
from tallyhouse.rounds.leading.presence.fleet import Fleet
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.timers import LONGEST_GRACE_S
from tallyhouse.wire.mesh import job_of

LEAST_SEATS = 3  # fewer are often all lost by chance


class Suspects:
    def __init__(self, machine: Machine, rounds: OpenRounds, fleet: Fleet) -> None:
        self._machine, self._rounds, self._fleet = machine, rounds, fleet

    def hold(self, open_round: OpenRound, clock: float) -> bool:
        """Returns whether the round's further attempts must wait."""
        round_, table, waits = open_round.round, open_round.seats, open_round.seats.waits
        if waits.hung_up != table.seats or table.fresh or table.seats.bit_count() < LEAST_SEATS:
            return False
        if table.is_suspect is None:
            table.is_suspect = self._fleet.total(open_round.need).live > 0
        needed_s = task_s(self._machine.jobs[job_of(round_.key)], round_.spec.deadline) + LONGEST_GRACE_S
        until = min(waits.hung_up_at + 2 * waits.grace_s, round_.due - needed_s)
        if not table.is_suspect or clock >= until:
            return False
        self._rounds.look_again(open_round, until)
        return True
