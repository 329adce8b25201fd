"""`enqueue`, the command line and HTTP's batches choose a version as `map` does, through a real cluster."""

import json
from collections import Counter

import pytest

from tallyhouse.cli.inputs import LargeInputs, read_inputs
from tallyhouse.client.versions import SAMPLE_KEYS
from tallyhouse.wire.calls import BATCH_INPUTS
from tests.client.test_paid_once import broken_if_asked_first, new_on_top
from tests.client.test_questions import ITEMS, gives, grades, panel, release, tallyhouse  # noqa: F401
from tests.web.api import JOB, Api

pytestmark = pytest.mark.slow
# ruff: noqa: F811


@pytest.fixture
def graded(crew, release):
    """A job whose ITEMS have r1's grades, and whose latest grade is r2's. Then both releases."""
    job = panel(crew, deadline=60)
    old, new = release("r1", gives(1), slots=64), release("r2", gives(2), slots=64)
    list(job.map(ITEMS, version="r1"))
    list(job.map({f"other-{n}": 1000 for n in range(120)}, version="r2"))
    return job, old, new


def seals_after(job, number):
    job.seal(job.info().submitted, timeout=90)
    return list(job.seals(number, follow=False))


@pytest.mark.parametrize("as_given", [list, iter])
def test_enqueue_looks_past_a_batch_of_new_keys(graded, as_given):
    job, _, _ = graded
    assert job.enqueue(as_given(new_on_top(BATCH_INPUTS + 5).items())) == BATCH_INPUTS + 65
    assert grades(seals_after(job, 180)) == {("r1", 1): BATCH_INPUTS + 5}


def test_an_http_batch_looks_past_its_first_keys(shared, graded):
    job, _, _ = graded
    rounds = [{"key": key, "input": n} for key, n in new_on_top(300).items()]
    assert Api(shared)("POST", JOB + "/batch", {"rounds": rounds}, job=job.name)["version"] == "r1"
    assert grades(seals_after(job, 180)) == {("r1", 1): 300}


@pytest.mark.parametrize("how", [[], ["--detach"]], ids=["plain", "detached"])
def test_a_large_file_keeps_its_version(shared, graded, tmp_path, how):
    job, _, _ = graded
    lines = (json.dumps({"id": key, "n": n, "text": "x" * 30_000}) for key, n in new_on_top(20).items())
    (path := tmp_path / "a.jsonl").write_text("\n".join(lines))
    assert tallyhouse(shared, "submit", job.name, path, "--key=id", "--input=n", *how).returncode == 0
    assert grades(seals_after(job, 180)) == {("r1", 1): 20}


@pytest.mark.parametrize("key_field", [None, "id"])
def test_a_large_files_keys_are_sampled_from_end_to_end(tmp_path, key_field):
    (path := tmp_path / "a.csv").write_text(
        "id,text\n" + "".join(f"{n},{'a b' * 80}\n" for n in range(20_000))
    )
    inputs = read_inputs(path, key_field=key_field)
    assert isinstance(inputs, LargeInputs)
    places = list(map({each.key: n for n, each in enumerate(inputs)}.get, inputs.sample_keys))
    assert len(places) == SAMPLE_KEYS and places[:16] == list(range(16))
    assert {place // 100 for place in places} == set(range(200))


def test_enqueue_leaves_a_broken_version_for_a_sound_one(crew, release):
    job, is_broken = panel(crew, deadline=20), broken_if_asked_first(release)
    assert job.enqueue(ITEMS) == 60
    seals = [seal for seal in seals_after(job, 0) if seal.status != "short"]
    assert [seal.key for seal in seals] == list(ITEMS) and not is_broken[seals[0].version]


def test_a_paused_jobs_queue_loses_only_its_trial_to_a_broken_version(crew, release):
    job, _ = panel(crew, deadline=20, paused=True), broken_if_asked_first(lambda *a: release(*a, slots=64))
    job.enqueue(ITEMS)
    job.resume()
    assert 1 <= Counter(seal.status for seal in seals_after(job, 0))["short"] <= 8
    assert sum(grades(job.map(ITEMS)).values()) == 60 and job.info().submitted <= 68


@pytest.mark.parametrize("is_closed", [False, True])
def test_inputs_queued_with_no_workers_get_one_version(crew, release, is_closed):
    job = panel(crew, deadline=20, paused=True)
    job.enqueue(ITEMS)
    release("r1", gives(1, 0.02)), release("r2", gives(2, 0.02))
    job.resume()
    if is_closed:
        job.close()
    assert list(grades(seals_after(job, 0)).values()) == [60]
    assert all(seal.reused for seal in job.map(ITEMS))


@pytest.mark.parametrize("back", [["r1", "r2"], ["r2"]], ids=["both", "the other"])
def test_inputs_queued_with_no_workers_favour_the_version_of_their_file(graded, release, back):
    job, old, new = graded
    job.pause()
    old.leave(), new.leave()
    job.enqueue(new_on_top(20))
    for version in back:
        release(version, gives(1))
    job.resume()
    assert grades(seals_after(job, 180)) == {(back[0], 1): 20}
