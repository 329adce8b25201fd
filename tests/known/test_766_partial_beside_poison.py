import contextlib
import json

import pytest

from tests.client.test_grading_run import AGGREGATE, ITEMS, POISON, Team, programs  # noqa: F401
from tests.known.symptom import known, shows
from tests.worker.hosts import eventually


@pytest.mark.slow
@pytest.mark.timeout(900)
@known("a round whose judges die within its patience of the deadline is partial", strict=False)
def test_at_the_default_patience_a_poison_input_leaves_the_others_complete(programs, tmp_path):  # noqa: F811
    essays = {f"item-{number}": "word " * (number % 9 + 1) for number in range(ITEMS)} | {POISON: "poison"}
    (tmp_path / "essays.json").write_text(json.dumps([{"id": k, "text": text} for k, text in essays.items()]))
    with contextlib.ExitStack() as cleanup:
        team = Team(programs, tmp_path, cleanup)
        team.start("up", output="up")
        eventually(lambda: "are up" in team.read("up"), timeout=60)
        settings = "--handler mark --version rubric-1 --needs judge --fanout 5 --deadline 5"
        team.run("job", "create", "marks", "--aggregate", AGGREGATE, *settings.split())
        team.hire("rubric-1")
        assert team.submit().wait(400) == 3
        marks = [json.loads(line) for line in team.read("marks").splitlines()]
        assert "The workers that took this input" in team.run("explain", "marks", "--key", POISON)
    assert len(marks) == ITEMS and [mark["key"] for mark in marks if mark["status"] == "short"] == [POISON]
    shows(any(mark["status"] == "partial" for mark in marks))
