"""Calls end with their results, and no work goes on that nobody wants, through a real cluster."""

import asyncio
import contextlib
import json
import subprocess
import sys
import threading
import time

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.client import waiters
from tallyhouse.config.profile import load_profile
from tallyhouse.model.view import FRONT_PORT, endpoint
from tests.client.test_questions import tallyhouse

pytestmark = pytest.mark.slow

GEVENT_DRIVER = """
from gevent import monkey
monkey.patch_all()
import sys, gevent, tallyhouse as th
with th.connect(sys.argv[1], timeout=10) as one, th.connect(sys.argv[1], timeout=10) as other:
    def run(n):
        job = (one, other)[n % 2].job(sys.argv[2])
        return sum(seal.value for seal in job.map({f"{n}-{k}": k for k in range(50)}))
    print([each.value for each in gevent.joinall([gevent.spawn(run, n) for n in range(4)])])
"""


@pytest.fixture
def job(crew):
    crew.hire(lambda task, _: task.input, count=1)
    return crew.job(th.Sum(), fanout=1, deadline=10)


def in_a_client(profile, job, drive):
    async def main():
        async with asyncio.timeout(30), th.aio.connect(profile) as client:
            return await drive(await client.job(job.name))

    return asyncio.run(main())


def test_an_async_map_gives_seals_to_a_source_that_waits_for_them(shared, job):
    async def drive(job):
        queue, values = asyncio.Queue(), []

        async def source():
            yield "first", 0
            while (value := await queue.get()) < 3:
                yield str(value), value + 1
            raise ValueError("the source broke")

        with pytest.raises(ValueError, match="broke"):
            async for seal in job.map(source()):
                values.append(seal.value)
                queue.put_nowait(seal.value)
        return values

    assert in_a_client(shared.profile(), job, drive) == [0, 1, 2, 3]


def test_a_cancel_withdraws_what_a_map_has_taken_and_not_yet_sent(client, crew):
    crew.hire(lambda task, _: asyncio.sleep(task.input, 1), count=1, slots=2)
    job = crew.job(th.Sum(), fanout=1, deadline=10)
    seals = job.map({str(n): 0.5 if n else 0 for n in range(1000)}, window=500)
    next(seals)
    client.job(job.name).cancel()
    submitted = job.info().submitted
    time.sleep(1)
    assert job.info().submitted == submitted < 500
    with pytest.raises(th.Cancelled):
        list(seals)


def test_a_cancel_leaves_a_map_the_grades_that_are_stored(client, crew):
    crew.hire(lambda task, _: 1, count=1, slots=32)
    job, inputs = crew.job(th.Sum(), fanout=1, deadline=20), {str(n): n for n in range(1000)}
    list(job.map(inputs))

    def then_cancelled():
        yield from inputs.items()
        client.job(job.name).cancel()

    assert sum(seal.reused for seal in job.map(then_cancelled(), window=2000)) == 1000


def test_many_results_are_awaited_with_few_calls(shared, job):
    async def drive(job):
        await job.pause()
        rounds = [await job.submit(n) for n in range(200)]
        results = asyncio.gather(*(round.result() for round in reversed(rounds)))
        await asyncio.sleep(0.2)
        assert sum(len(peer.attempts) for peer in job._connection._peers.values()) <= waiters.OWN_POLLS + 2
        with pytest.raises(TimeoutError, match="round 100 "):
            await rounds[99].result(0.1)
        await job.resume()
        return [seal.value for seal in await results]

    assert in_a_client(shared.profile(), job, drive) == list(range(199, -1, -1))


def test_a_large_call_goes_up_a_narrow_way_once(shared, crew):
    job, profile, sent = crew.job(th.Sum(), paused=True), load_profile(shared.profile()), []

    async def pipe(reader, writer, is_narrow):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(8192):
                sent.append(len(data) * is_narrow)
                writer.write(data)
                await asyncio.sleep(is_narrow * len(data) / 500_000)

    async def serve(address):
        async def relay(reader, writer):
            back, forth = await asyncio.open_connection(*endpoint(address, FRONT_PORT))
            await asyncio.gather(pipe(reader, forth, True), pipe(back, writer, False))

        server = await asyncio.start_server(relay, "127.0.0.1", 0)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def main():
        nodes = {name: await serve(address) for name, address in profile.nodes.items()}
        async with th.aio.connect(replace(profile, nodes=nodes)) as client:
            await (await client.job(job.name)).submit(bytes(900_000))

    asyncio.run(main())
    assert sum(sent) < 2_700_000  # a busy machine may move any call once


def test_a_record_too_large_for_the_fan_out_is_named_before_anything_is_sent(shared, crew, tmp_path):
    job, file = crew.job(th.Sum(), fanout=2000), tmp_path / "essays.jsonl"
    file.write_text("".join(json.dumps({"id": n, "text": "x" * 150_000 * n}) + "\n" for n in range(2)))
    run = tallyhouse(shared, "submit", job.name, file, "--key", "id")
    assert run.returncode == 1 and "line 2: the input of key '1'" in run.stderr and not job.info().submitted
    crew.hire(lambda task, _: 1, count=1)
    with pytest.raises(th.TooLarge, match="key 'big'"):
        list(job.map({"big": "x" * 150_000}))


@pytest.mark.parametrize("size", [1 << 20, 3 << 20], ids=["read whole", "read in pieces"])
@pytest.mark.parametrize(
    ("name", "text"),
    [("a.jsonl", '{"id": 0}\n{"id": 1}\n{"id": 2, "text": "%s"}'), ("a.csv", "id,text\n1,a\n2,%s\n")],
)
def test_with_no_store_a_huge_record_is_named_before_anything_is_sent(
    shared, crew, tmp_path, name, text, size
):
    job, file = crew.job(th.Sum()), tmp_path / name
    file.write_text(text % ("x" * size))
    run = tallyhouse(shared, "submit", job.name, file, "--key", "id")
    assert run.returncode == 1 and f"{name}: line 3: " in run.stderr and not job.info().submitted
    assert "the limit is 1,048,576 unless the cluster has a --store" in run.stderr


def test_needs_attach_in_any_order(client, crew):
    job = crew.job(th.Sum(), needs=["a", "b"])
    assert client.job(job.name, **crew.definition(th.Sum(), needs=["b", "a"])).id == job.id


def test_the_blocking_client_works_under_gevent(shared, job):
    command = [sys.executable, "-c", GEVENT_DRIVER, shared.profile(), job.name]
    run = subprocess.run(command, capture_output=True, text=True, timeout=40)
    assert (run.stdout, run.stderr) == (f"{[1225] * 4}\n", "")


def test_a_blocking_cancel_reads_its_keys_on_the_callers_thread(crew):
    def keys():
        threads.append(threading.current_thread())
        yield "b"

    job, threads = crew.job(th.Sum(), paused=True), []
    kept, dropped = job.submit(1, key="a"), job.submit(2, key="b")
    job.cancel(keys())
    assert threads == [threading.current_thread()]
    with pytest.raises(th.Invalid, match="not one key"):
        job.cancel("a")
    crew.hire(lambda task, number: 1, 3)
    job.resume()
    assert not kept.result(20).cancelled and job.seal(dropped.round, 20).cancelled
