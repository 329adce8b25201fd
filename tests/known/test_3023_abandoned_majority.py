from tests.consensus.test_recovery import force
from tests.known.symptom import known, shows
from tests.sim.group import Group


@known("only nodes and Python clients carry word of a recovery, and here none reaches the abandoned replicas")
def test_an_abandoned_majority_that_nobody_tells_does_not_lead():
    group = Group().start().settle()
    group.b.kill(), group.c.kill()
    group.run(1)
    group.forced = True
    force(group, "a", "bc")
    group.until(lambda: group.leader, 20)
    group.a.kill()
    group.run(1)
    group.start("bc").run(5)
    shows(group.leader is not None)
    assert group.leader is None
