"""A command that leaves out an answer says so, and gives all the others."""

import asyncio
import json

import pytest

import tallyhouse as th
from tests.client.test_questions import tallyhouse

pytestmark = pytest.mark.slow


def rounds_in(done):
    return [json.loads(line)["round"] for line in done.stdout.splitlines()]


@pytest.fixture
def job(crew):
    crew.hire(lambda task, _: asyncio.sleep(task.input, 1), 1, slots=4)
    return crew.job(th.Sum(), fanout=1, deadline=200)


def test_an_export_tells_of_answers_that_settled_behind_an_open_round(shared, job, caplog):
    job.submit(0, key="first").result(30), job.submit(150, key="slow")
    assert len(list(job.map({"a": 0, "b": 0}, ordered=False))) == 2
    done, told = tallyhouse(shared, "job", "export", job.name), "leaves out 2 rounds"
    assert rounds_in(done) == [1] and told in done.stderr and "behind round 2" in done.stderr
    assert job.table().num_rows == 1 and told in caplog.text
    header, *rows = map(
        str.split, tallyhouse(shared, "job", "list").stdout.replace("200 s", "200").splitlines()
    )
    assert next(row for row in rows if row[0] == job.name)[header.index("open")] == "1"


def test_an_export_starts_at_the_oldest_round_that_is_kept(shared, job):
    assert len(list(job.map(dict.fromkeys("abcde", 0)))) == 5
    job.seal(5), job.trim(before_round=4)
    done = tallyhouse(shared, "job", "export", job.name)
    assert (done.returncode, rounds_in(done)) == (0, [4, 5]) and "Rounds 1 to 3 have expired" in done.stderr
    done = tallyhouse(shared, "job", "export", job.name, "--after", 1)
    assert (done.returncode, rounds_in(done)) == (1, []) and "leave out --after" in done.stderr


@pytest.mark.parametrize("options", [[], ["--unordered"], ["--no-retry"]], ids=str)
def test_a_closed_job_gives_every_grade_and_lists_the_other_keys(shared, job, tmp_path, options):
    graded = [n for n in range(60) if n not in (1, 30)]
    list(job.map(dict.fromkeys(graded, 0)))
    job.close()
    (file := tmp_path / "in.jsonl").write_text("".join(f'{{"id": {n}, "s": 0}}\n' for n in range(60)))
    done = tallyhouse(shared, "submit", job.name, file, "--key", "id", "--input", "s", "--json", *options)
    assert (done.returncode, sorted(rounds_in(done))) == (1, list(range(1, 59)))
    assert "2 records got no round" in done.stderr and "'30'" in done.stderr and "is closed" in done.stderr
