"""Faults that keep the cluster from hearing workers that are well. None is a ground against a worker.

These are part of `Faults`, in the mixes and workloads that name them.
"""

from collections import Counter
from functools import partial
from itertools import permutations

from tallyhouse.worker.dialer import Moved
from tests.sim.system.network import RESEND_S, SYN_RETRY_S

KINDS = (
    "short_cut",
    "cut_from_workers",
    "gateways_thaw",
    "blackout",
    "stall_through_blackout",
    "stall_through_outage",
    "gateway_lags",
    "slow_greeting",
    "slow_welcome",
    "two_losses",
    "paused_at_a_loss",
    "lost_with_the_leader",
)
SPLITS = "split", "strand"  # for clusters with more nodes than replicas
WAKING_S = 1.7  # after a short cut, by which every connection has woken


def _gateways(node):
    return [part for part in node.parts if part[0] == "gateway"]


def _slip_away(worker):
    """To another node, with no word to its gateway."""
    worker.core.hangup = Moved([])
    worker.end.break_off()


class HearingFaults:
    def fault_short_cut(self, node):
        """A node loses all its packets for about a second."""
        self._cut_briefly(node, [name for name in self.network.machines if name != node.name], (1, -1))

    def fault_cut_from_workers(self, node):
        """Likewise, but it still talks with the other nodes."""
        others = [name for name in self.network.machines if name not in self.seen.nodes]
        self._cut_briefly(node, others, self.random.choice([(1, -1), (1, -1), (-1,)]))

    def fault_deaf_node(self, node):
        """Nothing reaches a node that leads no shard, while what it sends arrives."""
        if not (self.active or node.leads(1)):
            self._block(node, [(name, node.name) for name in self.network.machines if name != node.name], 2.5)

    def _cut_briefly(self, node, others, ways):
        if self.active:
            return
        pairs = [(node.name, other)[::way] for other in others for way in ways]
        seconds = self.random.uniform(0.5, 1.3)
        self.network.block(pairs)
        self._lasting(node, partial(self.network.unblock_with_backoff, pairs), WAKING_S, seconds)

    def fault_gateways_thaw(self, _):
        """All freeze for just so long that they are given up, and wake one after another."""
        if not self.active:
            seconds = self.random.uniform(1.6, 2.3)
            for node in self.random.sample(self.world.nodes, len(self.world.nodes)):
                seconds += self.random.uniform(0, 0.1)
                node.pause(_gateways(node), seconds)
                self._lasting(node, lambda: None, seconds=seconds)

    def fault_blackout(self, _):
        if not self.active:
            self._busy_for(3.0)
            self._black_out()

    def fault_stall_through_blackout(self, _):
        self._stall_through(self._black_out)

    def fault_stall_through_outage(self, _):
        def freeze_replicas():
            for node in self.world.nodes:
                self._freeze(node, 0.9)

        self._stall_through(freeze_replicas)

    def _stall_through(self, strike):
        """A worker stalls for over 3 s, for a part of which the cluster cannot hear."""
        if not self.active:
            self._busy_for(4.3)
            self._pause_workers(self._victims(self._a_few)[:1], 3.2)
            self.clock.after(1.3, strike)

    def _black_out(self):
        """No node hears any worker that has no relay. One that had two or more can tell that it is deaf."""
        direct = [worker for worker in self.world.workers if worker.end and not worker.end.local]
        heard = [one for one in direct if one.visit and self.seen.heard[one.name][-1] > self.clock.now - 0.3]
        seconds = self.random.uniform(0.9, 1.4)
        if max(Counter(worker.visit.node for worker in heard).values(), default=0) > 1:
            self.seen.blackouts.append((self.clock.now, self.clock.now + seconds))
        self._cut_workers(direct, self.world.nodes, self.random.choice([[1, -1], [-1]]), seconds)

    def _busy_for(self, seconds):
        self.active += 1
        self.clock.after(seconds, self._finished)

    def fault_gateway_lags(self, node):
        """Its workers stay, though it runs too seldom to vouch for them."""
        self._lag([node], _gateways(node), 1.2, self.random.uniform(1.2, 2.5))

    def fault_slow_greeting(self, node):
        """A gateway sends its workers away, and all others are slow to welcome them."""
        if not self.active:
            for other in self.world.nodes:
                if other is not node:
                    other.hold_up(_gateways(other), 0.8)
                    self._lasting(other, lambda: None, seconds=0.8, harm="lag", overload=True, wait_s=0.8)
            self.fault_sent_away(node)

    def fault_slow_welcome(self, node):
        """A gateway sends its workers away, and one's next welcome is held up on its way."""

        def hold(worker):
            worker.on_dial, pairs = None, [(worker.end.peer.process.machine.name, worker.name)]
            if pairs[0][0] in self.seen.nodes and not self.world.closing:
                self.network.block(pairs)
                self.seen.held_welcomes[worker.name].append(self.clock.now)
                self._lasting(None, partial(self.network.unblock, pairs), seconds=0.2, harm="lag")

        if not self.active:
            worker = self._victims(self._a_few)[0]
            worker.on_dial = partial(hold, worker)
            self.fault_sent_away(node)

    def fault_two_losses(self, node):
        """A node's gateways are killed, and so are the next that welcome one of its workers."""

        def welcomed(worker):
            worker.on_welcome = None
            if worker.visit and not self.world.closing:
                self._blink(self.network.machines[worker.visit.node])

        movers = [one for one in self._victims(self._some) if one.visit and one.visit.node == node.name]
        if movers and not self.active:
            movers[0].on_welcome = partial(self.clock.at, 0, welcomed, movers[0])
            self._blink(node)

    def fault_paused_at_a_loss(self, _):
        """A worker is stalled when its node or its gateways are killed, and for over a grace afterwards."""

        def strike(node):
            self._finished()
            self.random.choice([self._blink, self._restart])(node)

        worker = self._victims(self._a_few)[0]
        if worker.visit and not self.active:
            self.active += 1
            self._pause_workers([worker], 6.0)
            self.clock.after(self.random.uniform(0, 1.5), strike, self.network.machines[worker.visit.node])

    def fault_lost_with_the_leader(self, _):
        """A worker stalls for over a grace, and its gateways are killed along with the shard's leader."""
        worker = self._victims(self._a_few)[0]
        leaders = [node for node in self.world.nodes if node.leads(1)]
        if worker.visit and not self.active and self.clock.now > 1.5:
            self._busy_for(6.0)
            self._pause_workers([worker], 6.0)
            self._blink(self.network.machines[worker.visit.node])
            for node in leaders:
                node.kill([("replica", 1)])
                self._lasting(node, node.start, harm="replica")

    def fault_unseen_move(self, _):
        """A worker leaves its connection half open, and the gateway that welcomes it then lags."""

        def welcomed():
            worker.on_welcome = None
            node = self.network.machines[worker.core.welcome.node]
            node.hold_up(_gateways(node), 1.3)
            self._lasting(node, lambda: None, seconds=1.3, harm="lag", overload=True, wait_s=1.3)

        worker = self._victims(self._a_few)[0]
        if worker.visit and not self.active:
            self._busy_for(2.0)
            worker.on_welcome, pairs = welcomed, [(worker.visit.node, worker.name)]
            self.network.block(pairs)  # or its next write would find the connection closed
            self.clock.after(2.0, self.network.unblock, pairs)
            _slip_away(worker)

    def fault_half_open_moves(self, _):
        for worker in self._victims(self._some):
            if worker.visit:
                _slip_away(worker)

    def fault_death_before_a_lag(self, node):
        """A worker's gateway is held up just before it would have noticed."""

        def hold_up():
            node.hold_up(_gateways(node), 1.45)
            self._lasting(node, lambda: None, seconds=1.45, harm="lag", overload=True, wait_s=1.45)

        worker = self._victims(self._a_few)[0]
        if worker.visit and not self.active:
            self._busy_for(2.5)
            self._replace_workers([worker], lambda one: one.die(resets=False))
            self.clock.at(self.seen.heard[worker.name][-1] + 0.75, hold_up)

    def fault_stall_through_loss(self, node):
        """A worker stalls for over 3 s, while the frames of half of its node's others keep coming late."""
        if not self.active:
            self._busy_for(4.5)
            self._pause_workers(stalled := self._victims(self._a_few)[:1], 4.0)
            others = [one for one in self.world.workers if one.visit and one.visit.node == node.name]
            late = [one for one in others if one not in stalled][::2]
            for step in range(5):
                self.clock.after(0.8 * step, self._cut_workers, late, [node], [-1], 0.4)

    def _blink(self, node):
        node.kill(_gateways(node))
        self._lasting(node, node.start, seconds=0.05)

    def fault_split(self, _):
        """Each side has a shard's majority, and workers reach both."""
        side = self.random.choice(["ab", "abc"])
        pairs = permutations(self.seen.nodes, 2)
        self._part([(one, other) for one, other in pairs if (one in side) != (other in side)])

    def fault_strand(self, _):
        """One node reaches no replica of one shard, and still reaches the other's leader."""
        node, replicas = self.random.choice([("e", "abc"), ("a", "cde")])
        self._part([(node, other)[::way] for other in replicas for way in (1, -1)])

    def _part(self, pairs):
        if not self.active:
            self.network.block(pairs)
            undo, seconds = partial(self.network.unblock, pairs), self.random.uniform(4, 9)
            self._lasting(None, undo, RESEND_S + SYN_RETRY_S, seconds, harm="lag")
