"""No fault, slow source or bad row moves a graded file to another version, through a real cluster."""

import asyncio
import itertools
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
    job.submit(1000, key="smoke", version="r2").result(10)
    seals = list(job.map(inputs(), window=window))
    assert set(grades(seals)) == {("r1", 1)} and sum(seal.reused for seal in seals) == 60
    assert all(old.inputs[n] == 3 and not new.inputs[n] for n in range(60))


def test_many_drafts_of_a_few_keys_do_not_outvote_a_file(crew, release):
    job, _, other = panel(crew), release("r1", gives(1)), release("r2", gives(2))
    list(job.map(ITEMS, version="r1"))
    drafted, conflicts = list(ITEMS)[:5], []
    for draft in range(1000, 1004):
        list(job.map(dict.fromkeys(drafted, draft), version="r2", replace=True))
    list(job.map({key: ITEMS[key] for key in drafted}, version="r1", replace=True))
    seals = job.map(ITEMS, on_conflict=lambda key, _: conflicts.append(key))
    assert grades(seals) == {("r1", 1): 60} and not conflicts and min(other.inputs) == 1000


@pytest.mark.parametrize("as_given", [lambda items: items, iter], ids=["a dict's items", "an iterator"])
def test_later_keys_find_the_version_that_graded_the_smaller_file(crew, release, as_given):
    job, _, other = panel(crew, deadline=20), release("r1", gives(1)), release("r2", gives(2))
    list(job.map(ITEMS, version="r1"))
    list(job.map({f"other-{n}": 1000 for n in range(120)}, version="r2"))
    seals = job.map(as_given(new_on_top(20).items()))
    assert grades(seals) == {("r1", 1): 80} and set(other.inputs) == {1000}


def test_a_slow_canary_does_not_hold_up_a_new_jobs_first_run(crew, release):
    for version in "r1", "r2":
        release(version, lambda task: asyncio.sleep(60 if task.input == 0 else 0, 1), slots=8)
    answers = panel(crew, deadline=100).map(ITEMS, ordered=False)
    assert sum(grades(itertools.islice(answers, 59)).values()) == 59


def broken_if_asked_first(release):
    is_broken = {}

    def answer_as(version):
        return lambda task: (raises if is_broken.setdefault(version, not is_broken) else gives(1))(task)

    release("r1", answer_as("r1")), release("r2", answer_as("r2"))
    return is_broken


@pytest.mark.parametrize("keys", [list("abcdefgh"), [None] * 8], ids=["keys", "no keys"])
def test_an_http_batch_is_not_given_to_a_broken_version_beside_a_sound_one(shared, crew, release, keys):
    job, is_broken = panel(crew, deadline=20), broken_if_asked_first(release)
    rounds = [{"key": key, "input": n} for n, key in enumerate(keys)]
    batch = Api(shared)("POST", JOB + "/batch", {"rounds": rounds}, job=job.name)
    seals = [job.seal(number, timeout=30) for number in batch["rounds"]]
    assert [(seal.key, seal.status) for seal in seals] == [(key, "complete") for key in keys]
    assert {seal.version for seal in seals} == {batch["version"]} and not is_broken[batch["version"]]


@pytest.mark.parametrize("keys", [list("abcdefgh"), [None] * 8], ids=["keys", "no keys"])
def test_the_next_http_batch_leaves_a_broken_version_for_a_sound_one(shared, crew, release, keys):
    job, is_broken = panel(crew, deadline=20), broken_if_asked_first(release)
    rounds = [{"key": key, "input": n, "retry": True} for n, key in enumerate(keys)]
    for status in "short", "complete":
        job.pause()  # so that it gets no trial
        batch = Api(shared)("POST", JOB + "/batch", {"rounds": rounds}, job=job.name)
        job.resume()
        seals = [job.seal(number, timeout=30) for number in batch["rounds"]]
        assert [(seal.key, seal.status) for seal in seals] == [(key, status) for key in keys]
        assert {seal.version for seal in seals} == {batch["version"]}
    assert not is_broken[batch["version"]]


def test_an_http_batch_without_keys_runs_nothing_twice_in_a_job_of_one_attempt(shared, crew, release):
    both, job = [release(name, raises) for name in ("r1", "r2")], crew.job(th.Sum(), fanout=1, attempts=1)
    batch = Api(shared)("POST", JOB + "/batch", {"rounds": [{"input": 0}]}, job=job.name)
    job.seal(1, timeout=30)
    assert batch["rounds"] == [1] and sum(each.inputs[0] for each in both) == job.info().submitted == 1


@pytest.mark.parametrize(("bad", "rounds"), [(0, 8), (2, 8), (3, 8)])
def test_bad_rows_on_top_of_an_http_batch_cost_no_second_grade(shared, crew, release, bad, rounds):
    both = [release(name, lambda task: raises(task) if task.input < bad else 1) for name in ("r1", "r2")]
    job, inputs = panel(crew, deadline=20), [{"key": str(n), "input": n} for n in range(8)]
    batch = Api(shared)("POST", JOB + "/batch", {"rounds": inputs}, job=job.name)
    seals = [job.seal(number, timeout=30) for number in batch["rounds"]]
    assert [seal.status == "short" for seal in seals] == [n < bad for n in range(8)]
    assert {seal.version for seal in seals} == {batch["version"]} and job.info().submitted <= rounds
    assert all(sum(n in each.inputs for each in both) == 1 for n in range(bad, 8))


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
        assert set(grades(seals.result(20))) == {("r2", 2)} and set(other.inputs) == {0}


@pytest.mark.parametrize("retry", [True, False])
def test_only_bad_rows_are_tried_on_the_other_version(crew, release, retry):
    both = [release(name, lambda task: raises(task) if task.input < 3 else 1) for name in ("r1", "r2")]
    job, rounds = panel(crew), []
    for _ in range(3):
        assert sum(seal.status == "short" for seal in job.map(ITEMS, retry=retry)) == 3
        rounds.append(job.info().submitted)
    assert sorted(len(each.inputs) for each in both) == [3, 60]
    assert rounds == ([63, 66, 69] if retry else [63] * 3)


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
