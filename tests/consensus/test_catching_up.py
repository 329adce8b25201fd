from tests.sim.group import Group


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
