"""Jobs that compete for a few slots, while only workers and leading replicas fail.

Every gateway stays well, so each seal can be held to the tasks that left them.
"""

from msgspec.structs import replace

from tests.sim.system.faults import LOOK_S, REPLICA, TRAP_WRITES, Faults
from tests.sim.system.jobs import plan_job
from tests.sim.system.world import World

KINDS = ("failover", "two_failovers", "mid_ask", "worker_deaths")


class Failovers(Faults):
    def __init__(self, world, only):
        super().__init__(world, only or KINDS)

    def fault_failover(self, node):
        if node.leads(1) and not self.active:
            self.random.choice([self._crash, self._freeze])(node)

    def fault_two_failovers(self, node):
        """The next leader is lost too, as it takes over or soon after."""

        def look():
            if leaders := [one for one in self.world.nodes if one.leads(1)]:
                delay_s = self.random.uniform(0, self.random.choice([TRAP_WRITES * self.world.delay_s, 0.5]))
                self.clock.after(delay_s, strike, leaders[0])
            else:
                self.clock.after(LOOK_S / 50, look)

        def strike(one):
            one.kill(REPLICA)
            self._lasting(one, one.start, seconds=0.05, replica=True)

        if node.leads(1) and not self.active:
            strike(node)
            look()

    def fault_mid_ask(self, node):
        """Kill a leader at one of the writes that follow its next proposal to open a round."""
        self._trap(node, "open", [self._crash])


class Crowded(World):
    faults, slots = Failovers, (1, 1, 2)

    def plan_jobs(self):
        random, every = self.random, self.random.choice([0.7, 1.5])
        for number in range(1, len(self.view.groups) + 1):
            plan = plan_job(random, number, 1 + number % (len(self.view.groups) - 1), len(self.workers))
            floor, deadline = random.choice([0.1, 0.1, 0.5, 1.0]), random.choice([1.0, 2.0])
            plan.spec = replace(plan.spec, every=every, deadline=deadline, floor=floor)
            yield plan
