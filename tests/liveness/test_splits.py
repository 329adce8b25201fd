"""The count is unknown while nodes that are not heard may be serving another group's leader."""

from tallyhouse.wire.api import CountLive
from tests.liveness.test_count import A, B, Replica, census


def count_without_b(groups, heard_of, recovered=(), **query):
    replica = Replica()
    replica.run(1, {A: census([1, 2]), B: census([3])})
    replica.running = {"a"}
    replica.run(4, {A: census([1, 2], heard_of=heard_of, recovered=list(recovered))})
    return replica.count.read(CountLive(**query), {"a", "b"}, replica.running, replica.now, groups).live.count


def test_nodes_that_are_a_shards_majority():
    assert count_without_b([["a"], ["b"]], {}) is None


def test_a_node_that_another_leader_hears():
    assert count_without_b([["a"], ["a", "b"]], {"b": 1.0}) is None


def test_a_node_that_nobody_hears_has_no_workers():
    assert count_without_b([["a"], ["a", "b"]], {"b": 4.0}) == 2


def test_nodes_that_a_recovery_went_on_without():
    assert count_without_b([["b"], ["b"]], {}) == 2
    assert count_without_b([["a"], ["b"]], {}, recovered=[1]) == 2
    assert count_without_b([["a"], ["b"], ["b"]], {}, recovered=[1]) is None


def test_the_steward_is_told_of_those_in_reach_so_that_it_can_replace_dead_nodes():
    assert count_without_b([["a"], ["b"]], {}, in_reach=True) == 2
