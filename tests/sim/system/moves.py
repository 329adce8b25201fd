"""Gateways send workers elsewhere, as in rebalancing, while only workers and leading replicas fail.

Such a worker is held to be heard throughout, so it must stay in the count and go on owing its seats.
"""

from tallyhouse.worker.dialer import Moved
from tests.sim.system.crowded import Crowded, Failovers
from tests.sim.system.worker import Worker

KINDS = ("sent_away", "sent_away", "sent_away", "failover", "worker_deaths")


class Mover(Worker):
    def _end_visit(self):
        if not (self.process.alive and isinstance(self.core.hangup, Moved)):
            super()._end_visit()

    def _start(self, task):
        """A new gateway may offer it a second seat in a round, which it cannot owe."""
        work = self._work(task.ticket)
        second = any(other[:2] == work[:2] and other != work for other in self._held)
        super()._start(task)
        if second:
            self._held[work].end = self.clock.now


class Moves(Failovers):
    def __init__(self, world, only):
        super().__init__(world, only or KINDS)

    def fault_sent_away(self, node):
        process = node.running["gateway", 0]
        gateway = process.gateway
        if slots := sorted(slot for slot in gateway.roster.hellos if gateway.roster.live[slot]):
            for slot in self._some(slots):
                gateway.connections.move(slot, [], process.time())


class Moving(Crowded):
    faults, slots, worker = Moves, (1, 2, 8), Mover
