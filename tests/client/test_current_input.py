"""A key's seal is that of its current input, under the judges that the caller named, and is paid for once."""

import pytest

import tallyhouse as th
from tallyhouse.wire.api import Forward
from tallyhouse.wire.calls import ChooseVersion, Chosen
from tests.client.test_questions import Release
from tests.operations.helpers import restored, run
from tests.web.api import JOB, Api
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


@pytest.fixture
def job(crew):
    crew.hire(lambda task, _: task.input, 1)
    return crew.job(th.Sum(), fanout=1, deadline=10)


@pytest.fixture
def versions(crew):
    """Each one's grade is its number."""
    releases = [Release(crew, f"v{n}", lambda task, n=n: n, count=1) for n in (1, 2)]
    yield
    for release in releases:
        release.dismiss()


def wait_for_both_versions(client, job):
    """A shard counts a new job's workers a moment later. Then it refuses to choose between them."""

    def has_counted_both():
        try:
            client.call(Forward(shard=job.info().shard, call=ChooseVersion(job=job.id)), Chosen)
        except th.Conflict as error:
            return "'v1' and 'v2' are served" in str(error)

    eventually(has_counted_both)


def test_replace_goes_back_to_an_earlier_input_for_nothing(job):
    for value, number in (1, 1), (2, 2), (1, 1), (2, 2), (3, 3), (1, 1):
        assert job.submit(value, key="k", replace=True).result(20).round == number
        assert job.seal(key="k").value == value
    assert job.submit(3, key="k").round == 3
    assert job.seal(key="k").value == 1


def test_asking_again_without_replace_does_not_move_the_key(job):
    job.update(fanout=2, floor=0.5)
    for value in 1, 2:
        job.submit(value, key="k", replace=True).result(20)
    assert job.submit(1, key="k", retry="thin").round == 1
    assert job.seal(key="k").value == 2


def test_going_back_outlasts_a_cancel_and_a_backup(shared, job, tmp_path):
    for value in 1, 2:
        job.submit(value, key="k", replace=True).result(20)
    job.pause()
    job.submit(3, key="k", replace=True)
    job.submit(1, key="k", replace=True)
    job.cancel()
    assert job.seal(key="k").value == 1
    run("backup", tmp_path / "backup", "--profile", shared.profile("admin"))
    with restored(tmp_path / "backup", tmp_path / "new", names="x") as new:
        new.start()
        with th.connect(new.profile()) as client:
            assert client.job(job.name).seal(key="k").value == 1


def test_a_key_whose_seal_has_expired_is_asked_again(job):
    job.update(keep=1)
    assert job.submit(1, key="k").round == 1
    eventually(lambda: job.info().opened, 20)
    job.update(keep=None)

    def has_expired():
        try:
            job.seal(1)
        except th.Expired:
            return True

    eventually(has_expired, 20)
    assert [(seal.round, seal.value) for seal in job.map({"k": 1})] == [(2, 1)]


def test_a_batch_of_one_keys_revisions_is_taken_in_order(shared, job):
    rounds = [{"input": n, "key": "k", "replace": True} for n in range(255)]
    rounds.append({"input": 0, "key": "last", "after": 255})
    assert Api(shared)("POST", JOB + "/batch", {"rounds": rounds}, job=job.name)["rounds"] == [*range(1, 257)]
    assert job.seal(key="k").value == 254


def test_a_queued_input_is_bound_to_the_version_that_a_later_caller_names(crew, versions):
    job = crew.job(th.Sum(), fanout=1, deadline=10, paused=True, version="*")
    for key in "abc":
        job.submit(0, key=key)
    job.update(version=None)
    named = [job.submit(0, key=key, version=f"v{n}") for n, key in enumerate("abc", 1)]
    assert [each.round for each in named] == [1, 2, 4]  # nobody serves v3
    job.resume()
    assert [each.result(20).value for each in named[:2]] == [1, 2]
    eventually(lambda: "each has graded it" in job.info().blocked or job.info().opened > 2)
    if job.info().opened == 2:
        with pytest.raises(th.Conflict, match="pay twice"):  # for both of the last key's rounds
            job.update(version="v1")
        assert job.submit(0, key="c", version="v1").round == 3
    assert job.seal(3).status == "complete"
    eventually(lambda: job.info().opened == 4)
    job.update(version="v1")


def test_an_input_queued_while_versions_mixed_runs_under_the_new_setting(client, crew, versions):
    job = crew.job(th.Sum(), fanout=2, deadline=10, version="*", paused=True)
    job.submit(0, key="k")
    (job := client.job(job.name)).update(version=None)
    wait_for_both_versions(client, job)
    job.resume()
    eventually(lambda: "names no version" in job.info().blocked)
    assert job.submit(0, key="k", version="v2").round == 1 and job.seal(1).version == "v2"


def test_a_driver_that_names_its_version_in_an_update_gets_no_other_ones_grade(client, crew, versions):
    name = (first := crew.job(th.Sum(), fanout=1, deadline=10, version="v1")).name
    first.submit(0, key="k").result(20)
    job = client.job(name)
    job.update(version="v2")
    with pytest.raises(th.Conflict):
        job.seal(key="k")


def test_a_round_under_another_version_does_not_bring_back_a_replaced_input(crew):
    releases = [Release(crew, version, lambda task: 1 // task.input, count=1) for version in ("v1", "v2")]
    job = crew.job(th.Sum(), fanout=1, deadline=10, version="v1")
    try:
        job.submit(1, key="k").result(20)
        assert job.submit(0, key="k", replace=True).result(20).status == "short"
        job.update(version="v2")
        job.submit(0, key="k").result(20)
        job.update(version="v1")
        assert job.seal(key="k").round == 2
    finally:
        for release in releases:
            release.dismiss()
