from dataclasses import replace

from tests.sim.group import SMALL, Group


def test_a_restarted_replica_waits_until_it_has_applied_what_was_committed_without_it():
    group = Group().start().settle()
    late = next(replica for replica in group.up if replica is not group.leader)
    late.kill()
    group.run(3)
    goal = group.leader.status().commit
    group.start()
    for _ in range(10_000):
        group.run(0.0002)
        if not late.status().waiting:
            break
    assert not late.status().waiting and late.status().applied >= goal


def test_a_replica_that_no_commit_needs_catches_up_a_little_with_each_entry():
    group = Group(tuning=replace(SMALL, snapshot_entries=10_000)).start().settle()
    group.run(0.3)
    group.c.kill()
    group.run(6)
    behind = group.a.status().commit - 300
    group.start()
    group.run(0.5)
    assert group.c.status().commit < behind + 200
    group.until(lambda: not group.c.status().waiting and group.c.status().commit > behind + 300, 4)
