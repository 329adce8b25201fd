"""Faults that leave records on a bare majority of the disks. Part of `Faults`, in the mix `copies`."""

KINDS = "slow_copying", "staggered_returns"
REPLICA = [("replica", 1)]
LOOK_S, WAIT_S = 0.001, 0.3


class CopyFaults:
    def fault_slow_copying(self, node):
        """Its history copies nothing from its peers, as if a great deal more came first."""
        self._copy_slowly(node, self._long_duration())

    def _copy_slowly(self, node, seconds):
        node.slow_copies += 1

        def undo():
            node.slow_copies -= 1

        self._lasting(node, undo, seconds=seconds, harm="replica")

    def fault_staggered_returns(self, _):
        """Only a bare majority stores some entries. One of those is away while the rest get a snapshot."""
        leader, *others = sorted(self.world.nodes, key=lambda node: not node.leads(1))
        if self.active or not leader.leads(1):
            return
        self.random.shuffle(others)
        (witness, *_), behind = others, others[len(others) // 2 :]
        first_s, second_s = self.random.uniform(1.5, 2.5), self.random.uniform(1.5, 2.5)
        for node in behind:
            node.kill(REPLICA)
            self._lasting(node, node.start, seconds=first_s + WAIT_S + 0.1, harm="replica")
            self._copy_slowly(node, first_s + second_s + 1.5)

        def last_record():
            return leader.apps[1].service.machine.seq if 1 in leader.apps else None

        def strike(before, until):
            """Just after an entry that makes a record."""
            if last_record() == before and self.clock.now < until:
                self.clock.after(LOOK_S, strike, before, until)
                return
            witness.kill(REPLICA)
            self._lasting(witness, witness.start, seconds=second_s, harm="replica")
            for node in self.world.nodes:
                if member := node.hosts[1].member:
                    member._machine.snapshot_wanted = True

        self.clock.after(first_s, lambda: strike(last_record(), self.clock.now + WAIT_S))
