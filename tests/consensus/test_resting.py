"""A group with nothing waiting on it beats less often, and is as quick as ever once it has work."""

import pytest

from tests.sim.group import SMALL, Group


def resting(nodes="abc", seed=0):
    group = Group(nodes, seed).start().settle()
    group.period_s = 0
    group.until(lambda: all(replica.member.slack_s for replica in group.up))
    return group


def sends_in(group, seconds):
    sent, send = [], group.network.send
    group.network.send = lambda *message: sent.append(message) or send(*message)
    group.run(seconds)
    group.network.send = send
    return len(sent)


def test_a_resting_group_says_a_fifth_as_much_and_keeps_its_leader():
    group = resting()
    terms, at_rest = list(group.terms), sends_in(group, 10)
    group.slack_s = 0
    assert sends_in(group, 10) == pytest.approx(5 * at_rest, rel=0.05)
    assert group.terms == terms


def test_slack_beats_are_not_taken_for_a_slow_leader_or_a_stall():
    group = resting()
    group.run(5)
    for replica in group.up:
        assert replica.member._election._leeway[0] == replica.member.stalls.extra_s == 0


@pytest.mark.parametrize("nodes", ["abc", "abcde"])
@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(("resets", "within_s"), [(True, 0.035), (False, 0.16 + 0.16)])
def test_only_a_silent_leader_takes_longer_to_replace_and_by_the_slack(nodes, seed, resets, within_s):
    group = resting(nodes, seed)
    group.run(seed / 20)
    group.leader.kill(resets)
    assert group.until(lambda: group.leader) < within_s


@pytest.mark.parametrize("seed", range(5))
def test_the_first_entry_ends_the_rest(seed):
    group = resting(seed=seed)
    entries, group.period_s = len(group.history), 10
    group.until(lambda: len(group.history) > entries)
    group.leader.kill(False)
    assert group.until(lambda: group.leader) < 0.16


def test_a_follower_that_cannot_hear_a_resting_leader_does_not_depose_it():
    group = resting()
    terms, leader = list(group.terms), group.leader.name
    group.network.partition([leader], next(name for name in group.nodes if name != leader), one_way=True)
    group.run(3)
    assert group.terms == terms


def test_a_resting_leader_that_is_cut_off_steps_down():
    group = resting()
    leader = group.leader
    group.network.partition([leader.name], group.nodes)
    assert group.until(lambda: leader.service.term is None) < SMALL.quorum_s + 2 * 0.2


def test_a_leader_is_overdue_long_before_an_election_unless_the_group_rests():
    for group, is_busy in (resting(), False), (Group("abc", 0).start().settle(), True):
        leader = group.leader
        followers = [replica for replica in group.up if replica is not leader]
        assert not any(each.member.overdue_leader(each.now) for each in followers)
        leader.kill(resets=False)
        group.run(0.06)
        assert {each.member.overdue_leader(each.now) for each in followers} == {
            leader.name if is_busy else None
        }
