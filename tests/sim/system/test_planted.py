import pytest

from tests.sim.system.planted import BUGS

SEEDS = 40  # each story shows its bug in a quarter of all seeds or more, so no change of timing can hide it


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught_in_its_story(name):
    """By a seed that passes without the bug."""
    bug = BUGS[name]
    seed = next(filter(bug.is_caught, range(SEEDS)), None)
    assert seed is not None, f"see how often it is: python -m tests.sim.system.planted {name}"
    assert not bug.story.findings(seed)
    assert not (bug.story.guarded and bug.story.guarded._replace(check=bug.story.check).findings(seed))
