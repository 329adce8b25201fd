"""A timeout that stops a thin key's new round hides none of its grades."""

import pytest

from tests.client.test_questions import gives, panel, release  # noqa: F401

pytestmark = pytest.mark.slow
# ruff: noqa: F811


@pytest.mark.parametrize("has_started", [True, False])
def test_map_gives_the_earlier_grade(crew, release, has_started):
    job, old = panel(crew, fanout=5, deadline=60), {"a": 0, "b": 1}
    release("r1", lambda task: gives(1, 50 if task.meta else 0)(task))
    assert [seal.fresh for seal in job.map(old)] == [3, 3]
    if not has_started:
        job.pause()
    seals = job.map(old | {"new": 2}, retry="thin", timeout=2, meta={"slow": "yes"})
    assert [(seal.round, seal.status) for seal in seals] == [(1, "complete"), (2, "complete"), (5, "short")]
    assert job.info().submitted == 5
