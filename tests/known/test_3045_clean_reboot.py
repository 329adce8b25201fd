from tests.known.symptom import known, shows
from tests.sim.group import Group


@known("a replica leaves no mark with a peer as it stops, so after a reboot it needs every other")
def test_a_clean_reboot_beside_a_dead_node_does_not_stop_the_group():
    group = Group().start().settle()
    group.a.kill()
    assert group.commits(5)
    group.b.member.hand_over()
    group.run(1)
    group.b.kill()
    group.b.marks.roll_back({})
    group.start("b").run(1)
    goes_on = group.commits(10)
    shows(not goes_on)
    assert goes_on
