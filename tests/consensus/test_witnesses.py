"""A group's nodes were replaced while they were down, so the new ones have no seats for them."""

import pytest

from tallyhouse.cli.recovery import plan
from tallyhouse.consensus.messages import Order
from tallyhouse.model.view import NodeInfo, View
from tallyhouse.wire.api import Sighting
from tallyhouse.wire.calls import ReplicaStatus
from tests.sim.group import Group


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("wanted", ["xyz", "xbc", "xyc"])
@pytest.mark.parametrize("is_cut_off", [False, True])
def test_a_recovery_goes_on_from_a_replica_that_is_being_moved_away(seed, wanted, is_cut_off):
    group = Group(spares="xyz", seed=seed).start().settle()
    group.run(0.5)
    kept = group.history[: group.a.service.count]
    for replica in group.up:
        replica.kill()
    group.set_nodes(wanted)
    newcomers = "".join(name for name in wanted if name in "xyz")
    group.start("a" + newcomers).run(2)

    retiring = {0: [name for name in "abc" if name not in wanted]}
    view = View(9, {name: NodeInfo(f"{name}:1") for name in "abcxyz"}, [list(wanted)], retiring=retiring)
    seen = [(replica.name, ReplicaStatus(group=0, member=replica.status())) for replica in group.up]
    [order] = plan([Sighting(view=view, replicas=seen, obstacles={})], 0)[0].orders
    group.forced = True
    if is_cut_off:
        group.network.partition("a", newcomers)
    for replica in group.up:
        replica.member.force_recover(Order(order.gone, order.term, 0, order.witnesses), replica.now)
    group.run(5)
    group.network.heal()
    group.until(lambda: group.leader)
    group.set_nodes("xyz")
    group.start().settle(10)
    assert len(kept) > 10 and group.history[: len(kept)] == kept
