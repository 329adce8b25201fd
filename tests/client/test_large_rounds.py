"""Through a running cluster: costly values, a late flood, and a Collect of 64 MiB."""

import asyncio
import base64
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

import pytest

import tallyhouse as th
from tallyhouse.limits import MIB, ROUND_BYTES
from tallyhouse.model.export import verify
from tallyhouse.model.seal import digest_of
from tallyhouse.node.local import LocalCluster
from tests.operations.helpers import restored, run
from tests.web.api import JOB, ROUND, ROUNDS, Api, events
from tests.worker.hosts import eventually

pytestmark = [pytest.mark.slow, pytest.mark.timed]

ITEM_BYTES = MIB - 5  # encoded, 1 MiB


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    """One shard, so that the jobs surely share it."""
    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=1, gateways=1) as cluster:
        yield cluster


@contextmanager
def bystander(crew):
    """Another job asks one small question after another. Each must be complete, and in hand on time."""
    job, ended = crew.job(th.Collect(), fanout=4, quorum=1, deadline=3), Event()

    def ask():
        asked = 0
        while not ended.wait(0.05) or not asked:
            began, seal = time.monotonic(), job.submit("small").result(timeout=30)
            assert seal.status == "complete" and time.monotonic() - began < 4
            asked += 1

    with ThreadPoolExecutor(1) as pool:
        asking = pool.submit(ask)
        try:
            yield
        finally:
            ended.set()
        asking.result()


def item(seat):
    return seat.to_bytes(5) * (ITEM_BYTES // 5)


def large_or_small(task, number):
    return "small" if task.input == "small" else item(task.seat)


def test_a_mean_of_long_plain_lists_is_on_time_and_so_is_another_job(crew):
    crew.hire(lambda task, number: "small" if task.input == "small" else [number] * 200_000, 20)
    job = crew.job(th.VectorMean(200_000), fanout=20, quorum=1, deadline=30)
    with bystander(crew):
        seal = job.submit(0).result(timeout=60)
    assert seal.status == "complete" and set(seal.value.tolist()) == {9.5}


def test_a_large_collect_is_read_whole_by_every_kind_of_reader(crew, shared, tmp_path):
    crew.hire(large_or_small, 12)
    job = crew.job(th.Collect(), fanout=12, quorum=1, deadline=30, keep_values=True)
    with bystander(crew):
        seal = job.submit(0).result(timeout=60)
    items = list(map(item, range(12)))
    assert seal.status == "complete" and [each.item for each in seal.value] == items == seal.values()
    assert digest_of(seal.record) == seal.record.digest
    assert list(job.seals(follow=False)) == [seal]
    assert [len(each.value) for each in job.map({"key": 0})] == [12]
    for node in shared.names:
        with th.connect(shared.profile(), node=node) as pinned:
            assert pinned.job(job.name).seal(1) == seal
    (tmp_path / "export").write_text(
        run("job", "export", job.name, "--count", 1, "--profile", shared.profile())
    )
    report = json.loads(run("verify", tmp_path / "export", "--json"))
    assert report["passed"] == {"digest": 1, "contributors": 1, "result": 1}


def test_a_large_result_is_read_whole_over_http_and_after_a_restore(crew, shared, tmp_path):
    crew.hire(large_or_small, 10)
    job, api = crew.job(th.Collect(), quorum=1, deadline=30), Api(shared)
    submitted = api("POST", ROUNDS, {"input": 0, "key": "k"}, job=job.name, wait=20)["seal"]
    job.submit("small").result(timeout=30)
    job.close()
    seal = api("GET", ROUND, job=job.name, round=1, wait=20)
    assert [base64.b64decode(each["item"]["$bytes"]) for each in seal["value"]] == list(map(item, range(10)))
    assert submitted in (seal, None) and api("GET", JOB + "/keys/{key}", job=job.name, key="k") == seal
    assert api("GET", ROUNDS, job=job.name) == {"seals": [seal], "ended": False}
    first, second, end = (event for event in events(api("GET", JOB + "/events", job=job.name)) if event[0])
    assert (first[2], second[2]["round"], end[0]) == (seal, 2, "end")
    assert api("GET", ROUND + "/explanation", job=job.name, round=1)["status"] == "complete"
    assert verify(api("GET", ROUND + "/export", job=job.name, round=1)) == ["digest", "contributors"]

    run("backup", tmp_path / "backup", "--profile", shared.profile("admin"))
    with restored(tmp_path / "backup", tmp_path / "new") as new:
        new.start()
        with th.connect(new.profile()) as client:
            assert client.job(job.name).seal(1) == job.seal(1)


def test_a_round_holds_64_mib_and_is_partial_if_it_refuses_more(crew):
    held = ROUND_BYTES // MIB
    crew.hire(large_or_small, held + 2)
    job = crew.job(th.Collect(), fanout=held + 2, quorum=0.99, deadline=60)
    with bystander(crew):
        seal = job.submit(0).result(timeout=90)
    assert (seal.status, len(seal.value), seal.explain().failures) == ("partial", held, {"round_full": 2})
    assert all(each.item == item(each.seat) for each in seal.value)
    assert "size" in str(seal.explain())
    eventually(lambda: sum(told.reason == "round_full" for told in crew.outcomes) == 2)


@pytest.mark.parametrize("count", [80, 600])
def test_a_flood_of_large_late_values_delays_no_fresh_work_and_each_gets_an_outcome(crew, count):
    flood, late_item = asyncio.Event(), item(1)

    async def answer(task, number):
        if task.input == "slow":
            await flood.wait()
        return late_item if task.input == "slow" else "small"

    crew.hire(answer, count)
    job = crew.job(th.Collect(), fanout=count, quorum=1, deadline=1, late="carry", late_window=90)
    assert job.submit("slow").result(timeout=30).status == "short"
    job.update(deadline=3)

    def late_outcomes():
        return [told for told in crew.outcomes if (told.job, told.origin) == (job.name, 1)]

    joined = 0
    with bystander(crew):
        crew._loop.call(asyncio.Event.set, flood)
        while len(late_outcomes()) < count:
            seal = job.submit("small").result(timeout=30)
            assert seal.status == "complete" and seal.record.elapsed < 4
            joined += seal.late
    assert joined == sum(told.state == "counted" for told in late_outcomes()) > 0
