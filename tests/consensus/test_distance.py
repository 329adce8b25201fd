"""Groups whose nodes are far apart, or whose disks are slow."""

import pytest

from tallyhouse.consensus.messages import Vote
from tallyhouse.consensus.tuning import Tuning
from tests.sim.group import Group
from tests.sim.hardware import Hardware

SILENCE_S = 0.23  # the longest for which a silent leader goes unnoticed
FAULTS = {
    "kill": lambda leader: leader.kill(),
    "power": lambda leader: leader.kill(resets=False),
    "freeze": lambda leader: leader.pause(0.4),
}


def running(hardware, nodes="abc"):
    """It was founded on quick hardware, so what it has measured must follow the change."""
    group = Group(nodes, hardware.seed, number=hardware.seed, tuning=Tuning()).start().settle()
    group.run(0.3)
    hardware.fit(group)
    group.run(1 + 10 * hardware.commit_s + group.random.random())
    group.until(lambda: group.leader)
    return group


def term_of(group):
    return max(replica.status().term for replica in group.up)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("seed", range(30))
def test_a_failover_takes_one_term_and_under_ten_commits(seed, fault):
    hardware = Hardware.draw(seed)
    group = running(hardware, "abcde" if seed % 3 == 2 else "abc")
    old, term = group.leader, term_of(group)
    FAULTS[fault](old)
    group.run(0.4 * (fault == "freeze"))
    group.until(
        lambda: group.leader and group.leader.status().term == term_of(group),
        SILENCE_S + 10 * hardware.commit_s,
    )
    assert group.commits(0.1 + 10 * hardware.commit_s)
    assert term_of(group) <= term + 1 + (fault == "freeze")  # a leader that thaws may outdate a ballot


@pytest.mark.parametrize("hardware", [Hardware(trip_s=0.15), Hardware(sync_s=0.5), Hardware(0.15, 0.5, 0.1)])
def test_a_bare_majority_keeps_its_leader_and_raises_no_alarm(hardware):
    group = running(hardware)
    next(replica for replica in group.up if replica is not group.leader).kill()
    term = term_of(group)
    assert not group.clock.run(20, lambda: any(replica.status().alarm for replica in group.up))
    assert term_of(group) == term and group.commits(5)


@pytest.mark.parametrize("hardware", [Hardware(trip_s=0.15), Hardware(sync_s=0.5)])
def test_a_hand_over_takes_one_term(hardware):
    group = running(hardware)
    heir, term = next(replica for replica in group.up if replica is not group.leader), term_of(group)
    group.leader.member.pass_lead(heir.name, group.leader.now)
    group.until(lambda: group.leader is heir, 10 * hardware.commit_s)
    assert term_of(group) == term + 1


@pytest.mark.parametrize("seed", range(10))
def test_a_group_that_has_measured_nothing_elects_after_a_restart(seed):
    hardware = Hardware.draw(seed)
    group = running(hardware)
    for replica in group.up:
        replica.kill()
    group.start().until(lambda: group.leader, SILENCE_S + 10 * hardware.commit_s)


@pytest.mark.parametrize("hardware", [Hardware(trip_s=0.08), Hardware(sync_s=0.1)])
@pytest.mark.parametrize("deaf", "bcde")
def test_a_candidate_that_hears_no_vote_does_not_hold_up_the_others(hardware, deaf):
    group = running(hardware, "abcde")
    group.network.drops = lambda _, receiver, message: receiver == deaf and isinstance(message, Vote)
    group.a.kill(resets=False)
    group.until(lambda: group.leader, SILENCE_S + 10 * hardware.commit_s)


@pytest.mark.parametrize("hardware", [Hardware(trip_s=0.08), Hardware(sync_s=0.1, sync_spread=0.1)])
def test_failovers_in_a_row_leave_time_for_a_seal(hardware):
    group = running(hardware)
    for _ in range(6):
        old = group.leader
        old.pause(1.0)
        assert group.until(lambda old=old: group.leader not in (None, old)) < 0.5
        group.run(2)


@pytest.mark.parametrize(("trip_s", "sync_s"), [(0.15, 0.001), (0.0, 0.15)])
def test_a_far_or_slow_replica_of_a_busy_group_is_seated_again_after_a_reboot(trip_s, sync_s):
    group = running(Hardware())
    group.period_s, group.c.sync_s, group.c.sync_spread = 0.002, sync_s, 0.1
    group.network.trips_s = {frozenset("ac"): trip_s, frozenset("bc"): trip_s}
    group.c.lose_power()
    group.c.start()
    assert not group.c.status().voting
    group.until(lambda: group.c.status().voting, 3)


def test_one_stalled_sync_does_not_slow_the_next_failover():
    group = running(Hardware())
    for sync_s, seconds in (2.0, 0.05), (0.001, 15):
        for replica in group.up:
            replica.sync_s = sync_s
        group.run(seconds)
    group.leader.kill()
    assert group.until(lambda: group.leader) < 0.035
