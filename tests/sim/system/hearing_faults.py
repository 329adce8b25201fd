"""Faults that keep the cluster from hearing workers that are well. None is a ground against a worker.

These are part of `Faults`, in the mixes and workloads that name them.
"""

from functools import partial
from itertools import permutations

from tests.sim.system.network import RESEND_S, SYN_RETRY_S

KINDS = "short_cut", "cut_from_workers", "gateways_thaw"
SPLITS = "split", "strand"  # for clusters with more nodes than replicas
WAKING_S = 1.7  # after a short cut, by which every connection has woken


class HearingFaults:
    def fault_short_cut(self, node):
        """A node loses all its packets for about a second."""
        self._cut_briefly(node, [name for name in self.network.machines if name != node.name], (1, -1))

    def fault_cut_from_workers(self, node):
        """Likewise, but it still talks with the other nodes."""
        others = [name for name in self.network.machines if name not in self.seen.nodes]
        self._cut_briefly(node, others, self.random.choice([(1, -1), (1, -1), (-1,)]))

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
                node.pause([part for part in node.parts if part[0] == "gateway"], seconds)
                self._lasting(node, lambda: None, seconds=seconds)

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
