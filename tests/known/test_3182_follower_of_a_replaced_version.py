from contextlib import suppress

from msgspec.structs import replace

from tallyhouse.errors import Conflict, NotFound
from tallyhouse.wire.calls import CreateJob, FindKey
from tests.known.symptom import known, shows
from tests.replica.test_hidden_versions import FOLLOWER, SETTLED_S, SPEC, Judge, change, story  # noqa: F401

# ruff: noqa: F811


@known("a follower does not ask whether its source has moved on from the version of a key's grade")
def test_a_follower_refuses_a_key_that_is_outdated_in_its_source(story):
    story.call(CreateJob(job=FOLLOWER, name="second", spec=replace(SPEC, source="job", deadline=10)))
    Judge(story.world, "r1")
    assert story.seal("k").version == "r1"
    story.world.clock.run(SETTLED_S)
    change(story, version="r2")
    with suppress(Conflict, NotFound):
        shows(story.call(FindKey(job=FOLLOWER, key="k"), int) == 1)
