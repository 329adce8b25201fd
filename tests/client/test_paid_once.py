"""No fault, slow source or bad row moves a graded file to another version, through a real cluster."""

import asyncio
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tests.client.test_questions import ITEMS, gives, grades, panel, raises, release  # noqa: F401
from tests.web.api import JOB, ROUNDS, Api

pytestmark = pytest.mark.slow
# ruff: noqa: F811


def slowly(items):
    for pair in items.items():
        yield pair
        time.sleep(0.02)


def new_on_top(count):
    return {f"new-{n}": -n - 1 for n in range(count)} | ITEMS


@pytest.mark.parametrize(
    ("inputs", "window"),
    [
        (lambda: slowly(new_on_top(1)), None),
        (lambda: new_on_top(1), 1),
        (lambda: new_on_top(20), None),
        (lambda: iter(new_on_top(20).items()), 16),
        (lambda: slowly(new_on_top(1)), 1),
    ],
    ids=[
        "slow source",
        "window of one",
        "many new",
        "many new from an iterator",
        "one new in an iterator's window",
    ],
)
def test_new_records_on_top_do_not_move_a_file(crew, release, inputs, window):
    job, old, new = panel(crew), release("r1", gives(1)), release("r2", gives(2))
    list(job.map(ITEMS, version="r1"))
    seals = list(job.map(inputs(), window=window))
    assert set(grades(seals)) == {("r1", 1)} and sum(seal.reused for seal in seals) == 60
    assert all(old.inputs[n] == 3 and not new.inputs[n] for n in range(60))


@pytest.mark.parametrize("call", ["map", "submit", "seal"])
def test_a_call_waits_for_its_versions_workers_who_have_just_dropped_out(crew, release, call):
    job, other, own = panel(crew), release("r1", gives(1)), release("r2", gives(2))
    job.submit(0, key="item-0", version="r1").result(10)
    list(job.map(ITEMS, version="r2"))
    calls = {
        "map": lambda: list(job.map(ITEMS)),
        "submit": lambda: [job.submit(1, key="item-1").result(10)],
        "seal": lambda: [job.seal(key="item-0")],
    }
    own.leave()
    with ThreadPoolExecutor(1) as pool:
        seals = pool.submit(calls[call])
        time.sleep(0.3)
        release("r2", gives(2))
        if call == "map":  # both have graded the job
            assert isinstance(seals.exception(20), th.Conflict)
        else:
            assert set(grades(seals.result(20))) == {("r2", 2)}
        assert set(other.inputs) == {0}


def test_scattered_bad_rows_are_neither_an_outage_nor_a_broken_version_on_a_rerun(crew, release):
    items, job = {str(n): n for n in range(200)}, panel(crew)
    release("r1", lambda task: raises(task) if task.input % 20 == 19 else 1)
    list(job.map(items))
    other, before = release("r2", gives(2)), job.info().submitted
    for _ in range(2):
        assert Counter(seal.version for seal in job.map(items)) == {"r1": 200}
    assert job.info().submitted == before + 20 and not other.inputs


def test_an_outage_at_the_end_of_a_run_does_not_move_the_next_run(crew, release):
    down, job = [True], panel(crew)
    release("r1", lambda task: raises(task) if task.input >= 52 and down else 1)
    assert sum(seal.status == "short" for seal in job.map(ITEMS, retry=False, window=1)) == 8
    down.clear()
    other = release("r2", gives(2))
    assert grades(job.map(ITEMS)) == {("r1", 1): 60} and not other.inputs


def test_a_short_round_does_not_hide_the_thin_grade_that_it_was_to_better(crew, release):
    release("r1", lambda task: raises(task) if task.round > 1 else 1, count=2)
    job = panel(crew, quorum=1, deadline=1)
    [first] = job.map({"a": 0})
    [again] = job.map({"a": 0}, retry="thin")
    assert job.seal(2).status == "short" and again.round == first.round == 1


@pytest.mark.parametrize("since", ["the workers have left", "the job has slowed"])
def test_a_partial_grade_from_an_earlier_run_is_not_asked_again(crew, release, since):
    def grade(task):
        return raises(task) if task.input < 0 else asyncio.sleep(30 if task.seat == 0 else 0, 1)

    workers, job = release("r1", grade, slots=8), panel(crew, quorum=1, deadline=3)
    [first] = job.map({"a": 0})
    assert first.status == "partial"
    if since == "the workers have left":
        workers.leave()
    else:
        list(job.map({str(n): n for n in range(-6, 0)}, retry=False))
    [again] = job.map({"a": 0})
    assert (again.round, again.reused, workers.inputs[0]) == (first.round, True, 3)


def test_a_closed_job_gives_every_seal_of_a_file_that_has_a_short_key(crew, release):
    release("r1", lambda task: raises(task) if task.input == 2 else 1)
    job = panel(crew)
    first = list(job.map(ITEMS))
    job.close()
    assert list(job.map(ITEMS)) == first and first[2].status == "short"
    with pytest.raises(th.JobClosed):
        list(job.map({"new": 0}))


def test_http_can_keep_a_file_to_workers_that_state_no_version(shared, crew, release):
    api, job, old = Api(shared), panel(crew), release(None, gives(1))

    def batch(key, **more):
        rounds = [{"input": 0, "key": key, "needs_workers": True}]
        return api("POST", JOB + "/batch", {"rounds": rounds} | more, job=job.name)

    version = batch("a", version=None)["version"]
    assert job.seal(1).version is None
    old.leave()
    release("r2", gives(2))
    assert batch("b", version=version)["rounds"][0]["error"] == "Overloaded"
    assert job.submit(0, key="a", version="r2").result(10).round == 2
    assert api("POST", ROUNDS, {"input": 0, "key": "a", "version": version}, job=job.name)["round"] == 1
    assert api("GET", JOB + "/keys/{key}", job=job.name, key="a", version=version)["round"] == 1
