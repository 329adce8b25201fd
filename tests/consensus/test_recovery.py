import itertools
from dataclasses import replace

import pytest

from tallyhouse.cli.recovery import SURVEY_S
from tallyhouse.consensus.ballot import FIRST_EPOCH_AT, FORCE_COMMAND, epoch, least_epoch_at
from tallyhouse.consensus.messages import Force, Order, Vote, VoteRequest
from tests.consensus.test_distance import running
from tests.sim.group import SMALL, Group
from tests.sim.hardware import Hardware


def only_a_and_b_hold_entries_and_both_die():
    group = Group().start().settle()
    group.run(0.3)
    old_image = group.b.disk.image()
    group.network.partition("c", "ab")
    group.run(0.5)
    group.a.kill()
    group.b.kill()
    group.network.heal()
    return group, old_image


def test_with_its_own_disk_b_goes_on_with_c():
    group, _ = only_a_and_b_hold_entries_and_both_die()
    assert group.start("b").commits(0.3)


@pytest.mark.parametrize("disk", ["old", "empty", "own"])
@pytest.mark.parametrize("a_reboots", [False, True])
@pytest.mark.parametrize("b_reboots", [False, True])
def test_unless_b_can_prove_its_disk_nothing_goes_on_until_a_returns(disk, a_reboots, b_reboots):
    group, old_image = only_a_and_b_hold_entries_and_both_die()
    if b_reboots or disk == "own":
        group.b.lose_power()
    if disk != "own":
        group.b.disk.roll_back(old_image if disk == "old" else {})
    if a_reboots:
        group.a.lose_power()
    group.start("b").run(10)
    assert not group.leader and not group.b.status().voting
    assert group.c.status().waiting.startswith("waiting for a")
    group.start("a").settle(2)


def test_a_power_cut_to_all_needs_everyone_and_no_operator():
    group = Group("abcde").start().settle()
    for replica in group.up:
        replica.lose_power()
    assert not group.start("abcd").commits(5)
    group.start("e").settle(0.3)


def test_a_replica_on_a_restored_founding_folder_cannot_fork_the_group():
    group, _ = only_a_and_b_hold_entries_and_both_die()
    group.b.lose_power()
    group.b.disk.roll_back({})
    group.b.founders = group.nodes
    assert not group.start("b").commits(5)
    group.start("a").settle()


def test_a_repair_does_not_shrink_the_quorum():
    group = Group("abcde").start().settle()
    group.run(0.3)
    for replica in (group.d, group.e):
        replica.lose_power()
        replica.start()
    group.until(lambda: group.a.member._log.membership.seats["d"] == 0)
    group.network.partition("ab", "cde")
    group.run(0.01)
    assert not group.commits(3)


def test_replicas_can_be_wiped_one_after_another():
    group = Group().start().settle()
    group.run(3)
    for replica in group.up:
        replica.kill()
        replica.disk.roll_back({})
        replica.start()
        assert not replica.status().voting
        group.settle(1)


def force(group, name, gone, least_epoch=0):
    order = Order(list(gone), max(replica.status().term for replica in group.up), least_epoch)
    group.replicas[name].member.force_recover(order, group.replicas[name].now)


def test_a_majority_of_wiped_disks_stops_the_group_until_it_is_forced():
    group = Group().start().settle()
    for replica in (group.a, group.b):
        replica.kill()
        replica.disk.roll_back({})
    group.start().run(5)
    assert not group.leader
    for replica in group.up:
        assert "disks of a, b" in replica.status().waiting and FORCE_COMMAND in replica.status().waiting
    kept = group.c.service.count
    force(group, "a", gone="")
    group.forced = True
    group.until(lambda: group.leader)
    assert group.leader is group.c and group.c.service.count >= kept > 0
    group.settle()


@pytest.mark.parametrize("away_s", [0.3, 5])
def test_replicas_that_return_after_a_forced_recovery_take_the_new_history(away_s):
    group = Group().start().settle()
    group.network.partition("c", "ab")
    group.run(away_s)
    group.a.kill()
    group.b.lose_power()
    group.network.heal()
    force(group, "c", gone="ab")
    group.forced = True
    group.until(lambda: group.leader)
    assert group.terms[-1] > max(group.terms[:-1])
    group.run(0.1)
    group.start().settle(10)
    group.period_s = 0
    group.run(0.5)
    assert len({(replica.service.count, replica.service.checksum) for replica in group.up}) == 1


def c_has_the_best_log_that_is_left(disk, seed=0):
    group = Group(seed=seed).start().settle()
    group.run(0.3)
    image = group.b.disk.image()
    group.run(0.5)
    group.a.kill()
    group.b.kill()
    group.b.disk.roll_back(image if disk == "short" else {})
    group.start("b").run(3)
    group.forced = True
    return group


def assert_c_wins(group, told):
    terms = len(group.terms)
    for name in told:
        force(group, name, gone="abc")  # so that only their own pre-votes keep them from it
    group.until(lambda: len(group.terms) > terms, 10)
    assert group.leader is group.c


@pytest.mark.parametrize("disk", ["short", "empty"])
@pytest.mark.parametrize("told", ["b", "c", "bc"])
def test_the_best_log_wins_a_forced_recovery_though_messages_are_lost(disk, told):
    for seed in range(15):
        group = c_has_the_best_log_that_is_left(disk, seed)
        group.network.loss = 0.3
        assert_c_wins(group, told)


@pytest.mark.parametrize("disk", ["short", "empty"])
def test_a_forced_recovery_waits_for_a_link_that_is_slow_to_come_up(disk):
    group = c_has_the_best_log_that_is_left(disk)
    group.network.partition("b", "c")
    group.clock.after(1.4, group.network.heal)
    assert_c_wins(group, "b")


@pytest.mark.parametrize("disk", ["short", "empty"])
@pytest.mark.parametrize("lost", [Vote, VoteRequest])
def test_any_word_from_a_better_log_stops_a_forced_candidate(disk, lost):
    group = c_has_the_best_log_that_is_left(disk)
    group.network.drops = lambda sender, _, message: (
        isinstance(message, (lost, Force)) and (sender == "c" or isinstance(message, Force))
    )
    force(group, "b", gone="ac")
    assert not group.clock.run(20, lambda: group.leader)


@pytest.mark.parametrize("hardware", [Hardware(sync_s=0.5), Hardware(trip_s=0.15), Hardware(0.15, 0.5)])
@pytest.mark.parametrize(("nodes", "gone", "within_s"), [("abc", "ab", 10), ("abcde", "abc", 90)])
def test_one_order_is_enough_though_pre_votes_are_far_apart(hardware, nodes, gone, within_s):
    group = running(hardware, nodes)
    for name in gone:
        group.replicas[name].kill()
    group.run(10)
    for replica in group.up:
        force(group, replica.name, gone)
    group.forced = True
    group.until(lambda: group.leader, within_s)


def test_consent_to_a_forced_recovery_lapses():
    group = c_has_the_best_log_that_is_left("empty")
    group.c.member.hand_over()  # so that it objects, and does not stand
    force(group, "b", gone="ac")
    group.run(SMALL.force_s + 1)
    group.c.kill()
    assert not group.clock.run(20, lambda: group.leader)


def test_force_does_nothing_to_a_healthy_group():
    group = Group().start().settle()
    group.run(0.3)
    terms = list(group.terms)
    force(group, "b", gone="ac")
    group.run(6)
    assert group.terms == terms


def test_force_does_nothing_at_a_replica_that_is_only_cut_off():
    group = Group().start().settle()
    group.network.partition("c", "ab")
    group.run(1)
    force(group, "c", gone="")
    group.run(SMALL.force_s + 1)
    group.network.heal()
    group.settle()
    assert not epoch(max(group.terms))


def test_force_waits_for_a_replica_that_the_operator_could_reach():
    group = c_has_the_best_log_that_is_left("short")
    group.network.partition("b", "c")
    force(group, "b", gone="a")
    assert not group.clock.run(5, lambda: group.leader)
    group.network.heal()
    group.until(lambda: group.leader)
    assert group.leader is group.c


def test_a_majority_that_returns_cannot_depose_a_recovery_that_it_has_heard_of():
    group = Group().start().settle()
    group.c.kill()
    group.run(0.5)
    group.a.kill(), group.b.kill()
    group.start("c").run(1)
    force(group, "c", gone="ab")
    group.forced = True
    group.until(lambda: group.leader)
    group.start().until(lambda: all(epoch(replica.status().term) for replica in group.up))
    group.network.partition("c", "ab")
    terms = list(group.terms)
    group.run(5)
    assert group.terms == terms and "a recovery was forced" in group.a.status().waiting
    group.network.heal()
    group.settle(10)


def test_a_late_order_does_nothing():
    group = Group().start().settle()
    late = Order(["a", "b"], group.c.status().term)
    group.leader.kill()
    group.start().settle()
    group.network.partition("c", "ab")
    group.run(1)
    group.c.member.force_recover(late, group.c.now)
    group.run(SMALL.force_s)
    assert not epoch(group.c.status().term)


def test_a_second_recovery_outranks_a_first_that_its_disk_never_heard_of():
    for seed in range(5):
        group = Group(seed=seed).start().settle()
        group.forced = True
        for name, unix_s in ("a", FIRST_EPOCH_AT + 10_000), ("b", FIRST_EPOCH_AT + 10_120):
            for replica in group.up:
                replica.kill()
            group.start(name).run(1)
            force(group, name, "abc", least_epoch_at(unix_s))
            group.until(lambda group=group: group.leader)
        assert epoch(group.terms[-1]) > epoch(group.terms[-2]) >= 10_000


def epoch_of_a_recovery_on(group, name, least_epoch):
    group.forced = True
    for replica in group.up:
        replica.kill()
    group.run(5)  # so that no message of the last leader's arrives
    group.start(name).run(1)
    force(group, name, "abc", least_epoch)
    group.until(lambda: group.leader)
    return epoch(group.terms[-1])


@pytest.mark.parametrize("seed", range(6))
def test_recoveries_in_quick_succession_each_outrank_the_last(seed):
    group, leasts = Group(seed=seed).start().settle(), itertools.count(10_000 + seed, SURVEY_S)
    epochs = [epoch_of_a_recovery_on(group, name, next(leasts)) for name in "cba"]
    assert epochs == sorted(set(epochs))


def test_three_sides_that_are_forced_in_one_second_share_no_epoch():
    assert len({epoch_of_a_recovery_on(Group().start().settle(), name, 10_000) for name in "abc"}) == 3


def test_one_full_disk_raises_an_alarm_and_heals():
    group = Group().start().settle()
    group.run(0.3)
    group.a.disk.full = True
    assert all(group.commits(0.07) for _ in range(50))
    assert "No space left" in group.a.status().alarm
    assert "No space left" in group.a.status().waiting
    group.a.disk.full = False
    group.settle()


def test_nothing_commits_while_all_disks_are_full():
    group = Group().start().settle()
    group.run(0.3)
    for replica in group.up:
        replica.disk.full = True
    group.run(0.01)
    assert not group.commits(5)
    for replica in group.up:
        replica.disk.full = False
    group.settle(1)


def test_a_snapshot_that_cannot_be_stored_cuts_nothing():
    def no_space():
        raise OSError(28, "No space left on device")

    group = Group().start().settle()
    group.b.service.snapshot = lambda: no_space
    group.run(5)
    assert "cannot store a snapshot" in group.b.status().alarm
    assert "log-0000000000000001" in group.b.disk.files
    del group.b.service.snapshot
    group.settle().run(2)
    assert "log-0000000000000001" not in group.b.disk.files


@pytest.mark.parametrize("name", ["snapshot", "log"])
def test_a_leader_replaces_damage_that_it_finds_while_serving_a_follower(name):
    group = Group().start().settle()
    group.run(3 if name == "snapshot" else 0.1)
    group.c.kill()
    group.run(5 if name == "snapshot" else 0.5)
    group.period_s = 0
    group.run(0.1)
    for file in group.a.disk.names():
        if file.startswith(name):
            group.a.disk.files[file][:] = bytes(len(group.a.disk.files[file]))
    group.start("c").until(lambda: group.c.service.count == group.a.service.count)


def test_a_recovery_commits_nothing_until_everyone_has_stored_its_membership():
    group = Group().start().settle()
    group.period_s = 0
    group.run(0.3)
    for replica in group.up:
        replica.lose_power()
    group.start().until(lambda: any(replica.status().role == "leader" for replica in group.up))
    next(replica for replica in group.up if replica.status().role != "leader").kill()
    group.period_s = 0.02
    assert not group.commits(3)
    group.start().settle()


def test_a_nearly_full_leader_hands_over_unless_every_disk_is():
    group = Group().start().settle()
    group.run(0.3)
    for replica in reversed(group.up):
        replica.member.set_shortage(True)
        group.run(0.1)
    group.run(1)
    assert group.leader is group.a
    group.c.member.set_shortage(False)
    group.until(lambda: group.leader is group.c, 0.3)
    group.run(6)
    assert group.leader is group.c
    group.c.member.pass_lead("a", group.c.now)
    group.run(1)
    assert group.leader is group.c
    group.a.member.set_shortage(False)
    group.until(lambda: group.leader is group.a, 1)


@pytest.mark.parametrize("busy", [False, True])
@pytest.mark.parametrize("harm", ["flip_byte", "remove"])
@pytest.mark.parametrize("which", ["snapshot", "older segment", "last segment"])
@pytest.mark.parametrize("name", "ab")
def test_damage_that_nobody_reads_is_mended_before_a_restart_needs_the_file(name, which, harm, busy):
    group = Group(tuning=replace(SMALL, snapshot_entries=10**6)).start().settle()
    replica = group.replicas[name]
    replica.member._machine.snapshot_wanted = True
    group.run(2)
    group.period_s = 0.02 * busy
    group.run(0.1)
    segments = [file for file in replica.disk.names() if file.startswith("log-")]
    getattr(replica.disk, harm)({"snapshot": which, "older segment": segments[-2]}.get(which, segments[-1]))
    group.run(30)
    assert not replica.status().alarm
    replica.kill()
    replica.start()
    assert replica.status().voting and not replica.status().alarm
    group.period_s = 0.02
    group.settle()


def c_survives_alone():
    group = Group().start().settle()
    for replica in group.a, group.b:
        replica.kill()
        replica.disk.roll_back({})
    group.run(2)
    force(group, "c", gone="ab")
    group.forced = True
    group.until(lambda: group.leader)
    group.run(0.3)
    group.c.kill()
    return group


def test_an_old_disk_of_a_lone_survivor_does_not_lead_by_itself():
    group = c_survives_alone()
    image = group.c.disk.image()
    group.start("c").until(lambda: group.leader)
    group.start().settle(10)
    group.forced = False
    group.c.lose_power()
    group.c.disk.roll_back(image)
    group.network.partition("c", "ab")
    group.start("c")
    assert not group.clock.run(3, lambda: group.c.service.term is not None)
    group.network.heal()
    group.settle(10)


def test_a_lone_survivor_that_reboots_says_how_to_go_on():
    group = c_survives_alone()
    group.start("c").c.lose_power()
    group.start("c").run(3)
    assert not group.leader and FORCE_COMMAND in group.c.status().waiting
    force(group, "c", gone="ab")
    group.until(lambda: group.leader)
    group.start().settle(10)


def test_a_group_of_one_leads_again_after_a_reboot():
    group = Group("a").start().settle()
    group.a.lose_power()
    group.start().settle()
