from dataclasses import replace
from random import Random
from unittest.mock import Mock

import pytest

from tallyhouse.consensus.disk import Output
from tallyhouse.consensus.latency import Latency
from tallyhouse.consensus.leader import Leader
from tallyhouse.consensus.log import Log
from tallyhouse.consensus.machine import Machine
from tallyhouse.consensus.membership import Membership
from tallyhouse.consensus.messages import Append, Appended, Entry, Position, TakeOver
from tallyhouse.consensus.placement import SHORT_OF_CPU, Placement
from tallyhouse.consensus.witnesses import Audit
from tests.sim.group import SMALL, Group


def test_an_empty_folder_never_founds_a_group():
    group = Group()
    for replica in group.replicas.values():
        replica.founders = ()
    assert not group.start().commits(5)
    assert "old, empty or damaged" in group.a.status().waiting


def test_founding_waits_for_every_founder_and_says_so():
    group = Group().start("ab")
    assert not group.commits(2)
    assert group.a.status().waiting.startswith("waiting for c")
    group.start("c").settle(0.5)


@pytest.mark.parametrize("number", range(4))
def test_groups_spread_their_leaders(number):
    group = Group(number=number, seed=number).start().settle()
    group.run(0.2)
    assert group.leader.name == "abc"[number % 3]


@pytest.mark.parametrize("nodes", ["abc", "abcde"])
@pytest.mark.parametrize("seed", range(10))
@pytest.mark.parametrize(("resets", "within_s"), [(True, 0.035), (False, 0.16)])
def test_failover_takes_one_election(nodes, seed, resets, within_s):
    group = Group(nodes, seed).start().settle()
    group.run(0.3)
    term = group.a.status().term
    group.a.kill(resets)
    assert group.until(lambda: group.leader) < within_s
    assert group.leader.status().term == term + 1


@pytest.mark.parametrize("seed", range(5))
def test_a_group_whose_replicas_are_all_starved_keeps_its_leader(seed):
    group = Group(seed=seed).start().settle()
    for _ in range(5):
        for replica in group.up:
            replica.pause(0.085)
        group.run(0.1)
    terms = list(group.terms)
    for _ in range(30):
        for replica in group.up:
            replica.pause(group.random.choice([0.085, 0.185, 0.285, 0.385]))
        group.run(0.4)
    assert group.terms == terms


def undisturbed(fault):
    group = Group().start().settle()
    group.run(0.3)
    terms = list(group.terms)
    fault(group)
    group.run(2)
    group.network.heal()
    group.settle()
    return group.terms == terms


def test_one_reset_link_does_not_depose_the_leader():
    def fault(group):
        group.network.reset("a", "b")
        group.network.partition("a", "b")

    assert undisturbed(fault)


def test_a_follower_back_from_isolation_does_not_depose_the_leader():
    assert undisturbed(lambda group: group.network.partition("b", "ac"))


def test_a_stall_of_every_process_causes_no_election():
    assert undisturbed(lambda group: [replica.pause(1) for replica in group.up])


def test_a_leader_that_hears_nobody_steps_down():
    group = Group().start().settle()
    group.run(0.3)
    group.network.partition("bc", "a", one_way=True)
    assert group.until(lambda: group.leader not in (None, group.a)) < 0.5
    assert group.a.status().role != "leader"
    assert group.a.status().contact_age > 0.3
    assert group.leader.status().contact_age < 0.05


def test_a_starved_leader_that_hears_nobody_steps_down_too():
    group = Group().start().settle()
    for turn in range(29):
        if turn == 20:
            group.network.partition("bc", "a", one_way=True)
        group.a.pause(0.09)
        group.run(0.1)
        assert turn > 20 or group.leader is group.a
    assert group.a.status().role != "leader"


def test_a_node_that_returns_leads_again_only_when_it_is_named():
    group = Group().start().settle()
    group.run(0.3)
    group.a.kill()
    group.run(1)
    group.a.start()
    group.run(30)
    assert group.leader is not group.a
    group.leader.member.pass_lead("a", group.leader.now)
    assert group.until(lambda: group.leader is group.a) < 0.07


def test_an_heir_that_is_away_holds_nothing_up_and_is_forgotten():
    group = Group().start().settle()
    group.run(0.3)
    group.b.kill()
    group.run(0.5)
    group.a.member.pass_lead("b", group.a.now)
    assert all(group.commits(0.07) for _ in range(20))
    group.run(3)
    group.b.start()
    group.run(5)
    assert group.leader is group.a


def test_an_heir_that_fails_to_take_over_is_asked_once():
    group = Group().start().settle()
    group.period_s, asked = 0, []
    group.run(0.3)
    group.network.drops = lambda _, __, message: isinstance(message, TakeOver) and not asked.append(message)
    group.a.member.pass_lead("b", group.a.now)
    group.run(10)
    assert len(asked) == 1 and group.leader is group.a


def test_hand_over_is_quick_and_final():
    group = Group().start().settle()
    group.run(0.3)
    group.a.member.hand_over()
    assert group.until(lambda: group.leader not in (None, group.a)) < 0.02
    group.run(10)
    assert group.leader is not group.a


def test_a_leader_whose_disk_stalls_goes_on_committing_and_hands_over():
    group = Group().start().settle()
    group.run(0.3)
    group.a.sync_s = 30
    assert all(group.commits(0.07) for _ in range(20))
    assert group.leader is not group.a
    assert group.a.status().alarm == "the disk has stalled"


@pytest.mark.parametrize(("nodes", "cut"), [("abc", "b"), ("abcde", "bc")])
def test_a_leader_that_needs_its_own_stalled_disk_for_a_majority_steps_down(nodes, cut):
    group = Group(nodes).start().settle()
    group.run(0.3)
    group.network.partition("a", cut)
    group.run(1)
    assert group.leader is group.a
    group.a.sync_s = 30
    group.run(0.05)
    assert group.commits(0.6)


def test_a_group_whose_disks_are_all_slow_still_elects_and_commits():
    group = Group().start().settle()
    group.run(0.3)
    for replica in group.up:
        replica.sync_s = 0.5
    group.a.kill()
    assert group.commits(6)


def test_beats_go_on_while_a_snapshot_is_sent():
    group = Group(tuning=replace(SMALL, chunk_bytes=10, chunks_in_flight=2)).start().settle()
    group.c.kill()
    group.run(5)
    group.network.delay_s, beats = 0.02, []

    def watch(sender, receiver, message):
        if receiver == "c" and isinstance(message, Append):
            beats.append(group.clock.now)

    group.network.watch = watch
    group.c.start()
    restores = group.c.service.restores
    took_s = group.until(lambda: group.c.service.restores > restores)
    assert took_s > 1 and len(beats) >= took_s / (SMALL.beat_s + 0.001)
    group.settle()


def test_a_vote_is_not_sent_until_it_is_synced():
    group = Group().start().settle()
    group.period_s = 0
    group.run(0.3)
    group.c.sync_s = 30
    group.a.kill()
    assert not group.clock.run(5, lambda: group.b.status().role == "leader")


def test_copies_of_an_earlier_terms_entry_do_not_commit_it():
    seats = Membership({"a": 1, "b": 2, "c": 3})
    log = Log(Position(1, 1, seats))
    log.append(Entry(1))
    machine = Machine(Mock(**{"propose.return_value": None}), log, SMALL, Random(0))
    parts = log, machine, Audit(machine, log), Output(), Latency(SMALL), SMALL
    leader = Leader(3, seats, Placement("a", 0, list("abc")), *parts, now=0)
    log.synced, machine.applied = 3, 1
    for match, commit in [(2, 1), (3, 3)]:
        leader.replication.appended(leader.replication.peers["b"], Appended(3, 2, match, 0, fit=True), now=0)
        leader.step(now=0)
        assert log.commit == commit


@pytest.mark.parametrize("seed", range(5))
def test_elections_die_down_when_leading_is_what_makes_a_replica_slow(seed):
    group = Group(seed=seed).start().settle()

    def overload(seconds):
        for _ in range(round(seconds / 0.6)):
            group.until(lambda: group.leader)
            group.leader.pause(0.55)
            group.run(0.6)

    overload(6)
    terms = len(group.terms)
    overload(12)
    assert len(group.terms) <= terms + 5  # of 20 pauses


@pytest.mark.parametrize("first", ["bc", "cb"])
@pytest.mark.parametrize("later_s", [0.002, 0.004, 0.016, 0.02, 0.03])
def test_followers_that_miss_their_leader_one_after_the_other_elect_as_soon_as_both_do(first, later_s):
    group = Group().start().settle()
    group.run(0.3)
    term = group.a.status().term
    group.a.kill(resets=False)
    group.run(0.005)
    group.replicas[first[0]].disconnected("a")
    group.run(later_s)
    group.replicas[first[1]].disconnected("a")
    has_asked = later_s > 0.025
    assert group.until(lambda: max(each.status().term for each in group.up) > term) < (
        0.01 if has_asked else 0.03
    )
    group.until(lambda: group.leader)
    assert group.leader.status().term == term + 1


def starve(group, replica, seconds, most_s):
    end = group.clock.now + seconds
    while group.clock.now < end:
        replica.pause(paused_s := group.random.uniform(0.05, most_s))
        group.run(paused_s + group.random.uniform(0.01, 0.1))


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("most_s", [0.3, 1.3])
def test_with_one_node_lost_and_one_starved_the_third_leads_and_stays(seed, most_s):
    group = Group(seed=seed).start().settle()
    group.run(0.3)
    group.b.member.set_shortage(SHORT_OF_CPU)
    starve(group, group.b, 3, most_s)
    terms = len(group.terms)
    group.a.kill()
    group.run(0.02)
    starve(group, group.b, 12, most_s)
    assert group.leader is group.c and len(group.terms) == terms + 1


@pytest.mark.parametrize("seed", range(5))
def test_a_leader_that_has_seen_one_follower_stall_stays_when_the_other_is_killed(seed):
    group = Group(seed=seed).start().settle()
    group.run(0.3)
    starve(group, group.b, 3, 0.9)
    terms = list(group.terms)
    group.c.kill()
    starve(group, group.b, 12, 0.9)
    assert group.leader is group.a and group.terms == terms


def test_a_deaf_leader_steps_down_as_soon_when_a_follower_is_starved():
    group = Group().start().settle()
    for follower in group.b, group.c:
        follower.member.set_shortage(SHORT_OF_CPU)
    group.run(0.3)
    group.network.partition("bc", "a", one_way=True)
    assert group.until(lambda: group.a.status().role != "leader") < 0.35


@pytest.mark.parametrize(("resets", "within_s"), [(True, 0.035), (False, 0.16)])
def test_a_slow_node_is_last_in_line_which_delays_no_election(resets, within_s):
    group = Group().start().settle()
    for replica in group.up:
        replica.member.set_slowness({"b": 2.5})
    group.run(0.3)
    group.a.kill(resets)
    assert group.until(lambda: group.leader) < within_s and group.leader is group.c


@pytest.mark.parametrize(("period_s", "within_s"), [(0.024, 0.034), (0.1, 0.05)])
def test_a_leader_is_missed_sooner_while_its_entries_come_at_every_tick(period_s, within_s):
    group = Group().start().settle()
    group.period_s = period_s
    group.run(0.3)
    group.a.kill(resets=False)
    assert group.until(lambda: group.b.member.overdue_leader(group.b.now)) < within_s
