from tests.known.symptom import known, shows
from tests.replica.test_hidden_versions import SETTLED_S, Judge, restart, story  # noqa: F401

# ruff: noqa: F811


@known("workers that no leader has heard of look just like none")
def test_a_version_that_came_while_no_leader_ran_has_replaced_the_old_one(story):
    old = Judge(story.world, "r1")
    assert story.seal("k").version == "r1"
    old.leave()
    story.world.clock.run(SETTLED_S)
    for node in story.nodes:
        node.kill([part for part in node.parts if part[0] == "replica"])
    Judge(story.world, "r2")
    restart(story)
    story.world.clock.run(SETTLED_S)
    shows(story.call(story.submit("k"), int) == 1)
