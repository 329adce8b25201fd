"""A purge takes old entries off each disk, whatever faults come in the middle of it."""

import pytest

from tests.sim.chaos import Chaos


class PurgingChaos(Chaos):
    def __init__(self, seed):
        super().__init__(seed)
        self.faults += [self.purge] * 3

    def purge(self, replica):
        """As if it had been asked for long ago."""
        if replica.member:
            replica.member.purge(replica.now - 100)


@pytest.mark.parametrize("seed", range(30))
def test_purges_lose_nothing_and_leave_no_applied_entry(seed):
    chaos = PurgingChaos(seed)
    group = chaos.run()
    group.until(lambda: group.leader)
    members = {name: group.replicas[name] for name in group.leader.status().members}
    applied = {name: replica.status().applied for name, replica in members.items()}
    for replica in members.values():
        chaos.purge(replica)
    group.run(1)
    for name, replica in members.items():
        replica.kill()
        assert not any(file.startswith("damaged") for file in replica.disk.files)
        assert replica._store._log.open().base >= applied[name]
    group.start(group.replicas).settle(15)
