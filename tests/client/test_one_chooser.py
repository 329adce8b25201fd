"""Every caller gets its version by one rule, and its backlog waits for workers, through a real cluster."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tallyhouse.cli.inputs import LargeInputs, read_inputs
from tallyhouse.client.window import SAMPLE_KEYS
from tests.client.test_paid_once import new_on_top
from tests.client.test_questions import ITEMS, gives, grades, panel, release, tallyhouse  # noqa: F401
from tests.web.api import JOB, ROUNDS, Api
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow
# ruff: noqa: F811


def seals_after(job, number):
    job.seal(job.info().submitted, timeout=30)
    return list(job.seals(number, follow=False))


def as_rounds(items):
    return {"rounds": [{"key": key, "input": n} for key, n in items.items()]}


def as_file(items, path):
    path.write_text("".join(json.dumps({"id": key, "n": n}) + "\n" for key, n in items.items()))
    return path, "--key=id", "--input=n"


def test_a_roll_out_keeps_every_caller_to_the_version_that_has_graded(shared, crew, release, tmp_path):
    api, job, old = Api(shared), panel(crew, deadline=20), release("r1", gives(1))
    list(job.map(ITEMS))
    new = release("r2", gives(2), slots=64)
    assert grades(job.map(iter(new_on_top(20).items()), window=16)) == {("r1", 1): 80}
    job.enqueue(iter(new_on_top(30).items()))
    assert api("POST", JOB + "/batch", as_rounds(new_on_top(40)), job=job.name)["version"] == "r1"
    assert (
        tallyhouse(shared, "submit", job.name, *as_file(new_on_top(50), tmp_path / "a.jsonl")).returncode == 0
    )
    job.submit(0)
    assert grades(seals_after(job, 0)) == {("r1", 1): 111} and not new.inputs
    old.leave()
    assert grades(job.map(ITEMS)) == {("r2", 2): 60}


@pytest.mark.parametrize("graders", [(), ("r1", "r2")], ids=["neither", "both"])
def test_a_call_that_would_have_to_guess_queues_nothing(shared, crew, release, tmp_path, graders):
    api, job, items = Api(shared), panel(crew, deadline=20), new_on_top(20)
    release("r1", gives(1)), release("r2", gives(2))
    for version in graders:
        list(job.map(ITEMS, version=version))
    before = job.info().submitted
    for call in (
        lambda: list(job.map(items, on_conflict=print)),
        lambda: list(job.map(iter(items.items()), window=16)),
        lambda: job.enqueue(iter(items.items()), on_conflict=print),
        lambda: job.submit(0, key="single"),
    ):
        with pytest.raises(th.Conflict, match=r"'r1' and 'r2' are served.*version="):
            call()
    assert "new-0" in dict(job.unsent())
    api("POST", JOB + "/batch", as_rounds(items), 409, job=job.name)
    api("POST", ROUNDS, {"input": 0}, 409, job=job.name)
    run = tallyhouse(shared, "submit", job.name, *as_file(items, tmp_path / "a.jsonl"), "--detach")
    assert run.returncode == 1 and "--version" in run.stderr and job.info().submitted == before


def test_workers_that_state_no_version_can_be_named(crew, release):
    job = panel(crew, deadline=20)
    release(None, gives(1)), release("r2", gives(2))
    with pytest.raises(th.Conflict, match=r"'\(none\)' and 'r2'"):
        job.submit(0)
    assert grades(job.map(ITEMS, version="(none)")) == {(None, 1): 60}


@pytest.mark.parametrize("by", ["enqueue", "batch", "map"])
def test_a_backlog_waits_for_its_floor_and_says_so(shared, crew, release, by):
    job = panel(crew, deadline=1, floor=1)
    release("r1", gives(1), count=2)
    calls = {
        "enqueue": lambda: job.enqueue(ITEMS),
        "batch": lambda: Api(shared)("POST", JOB + "/batch", as_rounds(ITEMS), job=job.name),
        "map": lambda: list(job.map(ITEMS)),
    }
    with ThreadPoolExecutor(1) as pool:
        done = pool.submit(calls[by])
        eventually(lambda: "3 live workers" in job.info().blocked, 20)
        assert job.info().opened == 0
        job.update(deadline=20)
        release("r1", gives(1))
        done.result(30)
    assert grades(seals_after(job, 0)) == {("r1", 1): 60}


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_queue_that_meets_two_versions_waits_until_its_inputs_name_one(crew, release, is_closed):
    job = panel(crew, deadline=20, paused=True)
    job.enqueue(ITEMS)
    other, _ = release("r1", gives(1)), release("r2", gives(2))
    job.resume()
    if is_closed:
        job.close()
    eventually(lambda: "names no version" in job.info().blocked, 20)
    assert grades(job.map(ITEMS, version="r2")) == {("r2", 2): 60}
    assert job.info().submitted == 60 and not other.inputs


def test_a_backlog_whose_version_has_left_moves_with_the_next_run_and_no_key_runs_twice(crew, release):
    job, old = panel(crew, deadline=20), release("r1", gives(1))
    list(job.map(list(ITEMS.items())[:20]))
    job.pause()
    job.enqueue(ITEMS)
    old.leave()
    new = release("r2", gives(2))
    job.resume()
    eventually(lambda: "3 with version 'r2'" in job.info().blocked, 20)
    with pytest.raises(th.Overloaded, match=r"opens its rounds in order.*job update"):
        job.submit(0)
    assert grades(job.map(ITEMS)) == {("r2", 2): 60}
    assert job.info().submitted == 80 and set(new.inputs.values()) == {3}


def test_a_roll_back_pays_for_no_key_that_the_returning_version_has_graded(crew, release):
    job, old = panel(crew, deadline=20), release("r1", gives(1))
    list(job.map(list(ITEMS.items())[:20]))
    old.leave()
    new = release("r2", gives(2))
    job.pause()
    job.enqueue(ITEMS)
    new.leave()
    back = release("r1", gives(1))
    job.resume()
    eventually(lambda: "3 with version 'r1'" in job.info().blocked, 20)
    assert grades(job.map(ITEMS)) == {("r1", 1): 60}
    assert len(back.inputs) == 40 and set(back.inputs.values()) == {3}
    assert job.seal(key=next(iter(ITEMS))).round == 1 and job.info().withdrawn == 20


def test_a_map_that_read_stored_grades_pays_for_nothing_once_two_versions_come(crew, release):
    job, both = panel(crew, deadline=20), [release("r1", gives(1)), release("r2", gives(2))]
    list(job.map(ITEMS, version="r1"))
    list(job.map(list(ITEMS.items())[:20], version="r2"))
    both[0].leave(), both[1].leave()
    seals = job.map(iter(ITEMS.items()), window=1)
    assert next(seals).version == "r2"
    release("r1", gives(1)), release("r2", gives(2))
    with pytest.raises(th.Conflict, match="version="):
        list(seals)
    assert job.info().submitted == 80


@pytest.mark.parametrize("key_field", [None, "id"])
def test_a_large_files_keys_are_sampled_from_end_to_end(tmp_path, key_field):
    (path := tmp_path / "a.csv").write_text(
        "id,text\n" + "".join(f"{n},{'a b' * 80}\n" for n in range(20_000))
    )
    inputs = read_inputs(path, key_field=key_field)
    assert isinstance(inputs, LargeInputs)
    places = list(map({each.key: n for n, each in enumerate(inputs)}.get, inputs.sample_keys))
    assert len(places) == SAMPLE_KEYS
    assert {place // 100 for place in places} == set(range(200))
