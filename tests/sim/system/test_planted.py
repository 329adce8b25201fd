import pytest

from tests.sim.system.planted import BUGS

SEEDS = 40  # each story shows its bug in a quarter of all seeds or more, so no change of timing can hide it


@pytest.mark.slow
@pytest.mark.timeout(600)
@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught_in_its_story(name):
    """By a seed that shows no such finding without the bug."""
    bug = BUGS[name]
    seeds = (
        seed for seed in range(SEEDS) if bug.is_caught(seed) and not bug.is_among(bug.story.findings(seed))
    )
    assert next(seeds, None) is not None, f"see how often it is: python -m tests.sim.system.planted {name}"
