"""Tables of rounds and seats, from a real cluster: in Python, over HTTP and as Parquet."""

import asyncio
import importlib.util
import io

import duckdb
import pandas
import pytest
from click.testing import CliRunner

import tallyhouse as th
from tallyhouse import aio
from tallyhouse.cli import main
from tallyhouse.node.local import LocalCluster
from tallyhouse.replica.history.tables import PAGE_ROUNDS
from tests.web.api import JOB, Api
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


@pytest.fixture(scope="module")
def shared(tmp_path_factory):
    store = str(tmp_path_factory.mktemp("store"))
    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=1, gateways=1, store=store) as cluster:
        yield cluster


def command(shared, *args, status=0):
    result = CliRunner().invoke(main, [*map(str, args), "--profile", str(shared.profile())])
    assert result.exit_code == status, result.output
    return result


def over_http(shared, job, **query):
    api, page, rows = Api(shared), {"last": 0, "sealed": 1}, []
    while page["last"] < page["sealed"]:
        page = api("GET", JOB + "/table", job=job.name, after=page["last"], **query)
        rows += page["rows"]
    return rows


def test_cost_by_judge_needs_no_glue(shared, crew, tmp_path):
    def judge(task, number):
        task.spend(tokens=number + 1)
        task.spend(tokens=number + 1, usd=0.25)
        return task.input["id"] + number / 4

    crew.hire(judge, 3)
    job, count = crew.job(th.Stats(), fanout=3, quorum=1, deadline=60, keep_values=True), PAGE_ROUNDS + 20
    frame = pandas.DataFrame({"id": range(count)})
    seals = list(job.map(frame, key="id", meta={"prompt": "v2"}))
    cost = {f"w{number}": 2 * (number + 1) * count for number in range(3)}
    eventually(lambda: job.info().spent == {"tokens": sum(cost.values()), "usd": 0.75 * count})

    seats = job.table(seats=True)
    assert seats.to_pandas().groupby("worker")["spend_tokens"].sum().to_dict() == cost
    last = seals[-1]
    rows = [row for row in seats.to_pylist() if row["round"] == last.round]
    assert [{name: row[name] for name in last.seats()[0]} for row in rows] == last.seats()

    rounds = sorted(job.table().to_pylist(), key=lambda row: int(row["key"]))
    assert [(row["key"], row["status"], row["value"]["mean"], row["seconds"]) for row in rounds] == [
        (str(seal.key), "complete", seal.value.mean, seal.record.elapsed) for seal in seals
    ]
    assert all((row["spend"], row["meta_prompt"]) == ({"tokens": 12, "usd": 0.75}, "v2") for row in rounds)
    assert job.table(after=5, count=2)["round"].to_pylist() == [6, 7]

    path = tmp_path / "seats.parquet"
    path.write_bytes(
        command(shared, "job", "export", job.name, "--format", "parquet", "--seats").stdout_bytes
    )
    query = "select worker, sum(spend.tokens) from read_parquet(?) where meta.prompt = 'v2' group by worker"
    assert dict(duckdb.execute(query, [str(path)]).fetchall()) == cost
    given = over_http(shared, job, seats="true")
    assert given == seats.select(list(given[0])).to_pylist()
    assert len(over_http(shared, job)) == count


def test_a_worker_that_lost_its_seat_keeps_its_own_spend(crew):
    def judge(task, number):
        task.spend(tokens=task.attempt)
        if task.attempt == 1:
            raise ValueError("no")
        return 1

    crew.hire(judge, 2)
    job = crew.job(th.Sum(), fanout=1, deadline=60)
    job.submit(0).result(60)
    eventually(lambda: job.info().spent == {"tokens": 3})
    rows = job.table(seats=True).to_pylist()
    assert [(row["state"], row["spend_tokens"]) for row in rows] == [("fresh", 2), ("replaced", 1)]
    assert {row["worker"] for row in rows} == {"w0", "w1"}


def test_short_cancelled_and_trimmed_rounds(shared, crew, caplog):
    crew.hire(lambda task, number: 1 / task.input if task.seat else 1.0, 2)
    job = crew.job(th.Sum(), fanout=2, quorum=1, floor=1, attempts=1, deadline=60, keep_values=True)
    assert job.table().num_rows == job.table(seats=True).num_rows == 0
    for input in 1, 1, 0:
        job.submit(input).result(60)
    job.pause()
    job.submit(5, key="dropped")
    job.cancel()
    job.resume()
    job.seal(4, 60)
    job.trim(before_round=2)
    table = job.table()
    assert [
        tuple(row.values()) for row in table.select(["round", "status", "value", "cancelled"]).to_pylist()
    ] == [
        (2, "complete", 2.0, False),
        (3, "short", None, False),
        (4, "short", None, True),
    ]
    assert table.schema.metadata[b"expired_rounds"] == b"1" and "leaves out 1 expired round" in caplog.text
    exported = command(shared, "job", "export", job.name, "--format", "parquet", "--seats", "--after", 2)
    seats = pandas.read_parquet(io.BytesIO(exported.stdout_bytes))
    assert seats["state"].tolist() == ["fresh", "failed", "unoffered", "unoffered"]
    assert "ZeroDivisionError" in seats["error"][1]
    assert "need --format parquet" in command(shared, "job", "export", job.name, "--seats", status=2).output


def test_expired_rounds_are_passed_over(crew):
    crew.hire(lambda task, number: 1, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=3, keep=0.5)  # some are kept from their deadlines
    list(job.map({n: n for n in range(PAGE_ROUNDS + 9)}))
    job.update(keep=None, deadline=60)
    job.submit(0, key="kept").result(60)
    eventually(lambda: job.table(seats=True)["key"].to_pylist() == ["kept"], 120)


def test_stored_values_are_blobs_unless_loaded(shared, crew):
    data = bytes(range(256)) * 20_000
    crew.hire(lambda task, number: data, 1)
    job = crew.job(th.Collect(), fanout=1, deadline=60, keep_values=True)

    async def read():
        async with aio.connect(shared.profile()) as client:
            own = await client.job(job.name)
            assert [seal.key async for seal in own.map([{"id": "a"}], key="id")] == ["a"]
            return await own.table(seats=True), await own.table(seats=True, load=True)

    unloaded, loaded = asyncio.run(read())
    assert unloaded["value"][0].as_py().startswith('{"$blob":') and loaded["value"].to_pylist() == [data]
    assert job.table(load=True)["value"][0].as_py()[0]["item"] == data


def test_values_that_history_stores_apart(shared, crew):
    crew.hire(lambda task, number: bytes([task.seat]) * 60_000, 80)
    job = crew.job(th.Collect(), fanout=80, quorum=1, deadline=60, keep_values=True)
    assert job.submit(0).result(60).record.result
    sent = [bytes([seat]) * 60_000 for seat in range(80)]
    assert job.table(seats=True)["value"].to_pylist() == sent
    assert [each["item"] for each in job.table()["value"][0].as_py()] == sent
    assert "after=1" in str(Api(shared)("GET", JOB + "/table", job=job.name, expect=413))


def test_without_pyarrow_the_error_names_the_extra(crew, monkeypatch):
    job = crew.job(th.Sum())
    monkeypatch.setattr(importlib.util, "find_spec", lambda name: None)
    with pytest.raises(th.Invalid, match=r"tallyhouse\[parquet\]"):
        job.table()
