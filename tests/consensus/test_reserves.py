"""Followers that commits can do without sync several entries at a time, and lose the group nothing."""

from collections import Counter

import pytest

from tallyhouse.consensus.disk import Write
from tallyhouse.consensus.tuning import Tuning
from tests.sim.group import Group

GROUPS = pytest.mark.parametrize("nodes", ["abc", "abcde"])
SEEDS = pytest.mark.parametrize("seed", range(5))


def paced(nodes, seed, compares=False):
    group = Group(nodes, seed, tuning=Tuning())
    group.compares = compares
    group.start().settle()
    group.run(3 + seed * 0.027)
    group.until(lambda: len(reserves(group)) == len(nodes) // 2)
    return group


def reserves(group):
    peers = group.leader.member._leader.replication.peers
    return [group.replicas[node] for node, peer in peers.items() if peer.is_reserve]


def syncs_for_each_entry(group):
    syncs, before = Counter(), len(group.history)
    for replica in group.up:
        perform = replica._store.perform
        replica._store.perform = lambda job, perform=perform: syncs.update([type(job)]) or perform(job)
    group.run(2)
    return syncs[Write] / (len(group.history) - before)


def longest_gap_s(group, entries):
    return max(group.until(lambda n=len(group.history): len(group.history) > n) for _ in range(entries))  # noqa: B008


@GROUPS
def test_paced_entries_take_few_more_syncs_than_a_quorums(nodes):
    quorum = len(nodes) // 2 + 1
    assert quorum < syncs_for_each_entry(paced(nodes, 0)) < quorum + 0.3 * (len(nodes) - quorum)


@pytest.mark.parametrize("period_s", [0.0001, 0.1])
def test_every_follower_syncs_at_once_if_entries_are_rare_or_never_pause(period_s):
    group = paced("abc", 0)
    group.period_s = period_s
    group.run(0.5)
    assert not group.clock.run(1, lambda: reserves(group))


@GROUPS
@SEEDS
@pytest.mark.parametrize("fault", ["own disk", "disk", "death"])
def test_reserves_take_the_place_of_a_slow_or_lost_replica_within_milliseconds(nodes, seed, fault):
    group = paced(nodes, seed)
    needed = next(each for each in group.up if each is not group.leader and each not in reserves(group))
    if fault == "death":
        needed.kill(resets=False)
    else:
        (group.leader if fault == "own disk" else needed).sync_s = 0.1
    assert longest_gap_s(group, 3) < group.period_s + 0.01
    assert longest_gap_s(group, 20) < group.period_s + 0.004


def leaders_gaps_s(group, entries):
    service = group.leader.service
    return [group.until(lambda n=service.count: service.count > n) for _ in range(entries)]


@GROUPS
@SEEDS
def test_a_follower_that_syncs_at_once_but_has_its_log_to_replay_holds_up_no_entry(nodes, seed):
    group = paced(nodes, seed, compares=True)
    [back, *_] = reserves(group)
    back.kill()
    group.run(0.5)
    back.start()
    back.sync_s, back.member._machine.apply = 0.0001, lambda now: None
    assert max(leaders_gaps_s(group, 100)) < group.period_s + 0.01
    assert back.member._log.last == group.leader.member._log.last


@GROUPS
@SEEDS
def test_reserves_give_their_digests_within_milliseconds_if_another_is_slow_to_apply(nodes, seed):
    group = paced(nodes, seed, compares=True)
    needed = next(each for each in group.up if each is not group.leader and each not in reserves(group))
    needed.member._machine.apply = lambda now: None
    assert max(leaders_gaps_s(group, 10)) < group.period_s + 0.01


@GROUPS
@SEEDS
def test_a_reserve_has_every_entry_and_soon_syncs_the_last(nodes, seed):
    group = paced(nodes, seed)
    logs, group.period_s = [each.member._log for each in reserves(group)], 0
    group.run(0.003)
    assert {log.last for log in logs} == {group.leader.member._log.last}
    assert group.until(lambda: all(log.synced == log.last for log in logs)) < 0.2


@GROUPS
@SEEDS
def test_followers_sync_and_apply_what_they_put_off_before_any_stands_for_election(nodes, seed):
    group = paced(nodes, seed)
    group.leader.kill(resets=False)
    group.run(0.06)
    for member in (each.member for each in group.up):
        assert member._log.synced == member._log.last and not member._machine.backlog
