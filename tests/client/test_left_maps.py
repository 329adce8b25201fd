"""The inputs that `map` has taken from an iterator run, though its reader has gone."""

import asyncio
import contextlib
import itertools
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import tallyhouse as th
from tallyhouse.client import mapping, ramp, window
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


@pytest.fixture
def job(crew, monkeypatch):
    """Its maps submit one input, and hold back the rest."""
    monkeypatch.setattr(ramp.Ramp, "room", lambda self, now: 1 - self._rounds)
    monkeypatch.setattr(mapping, "LEAVE_S", 30)
    crew.hire(lambda task, number: task.input, 1)
    return crew.job(th.Sum(), fanout=1, deadline=20)


def rows(taken):
    for n in range(1000):
        taken.append(str(n))
        yield str(n), n


def keys_of(job):
    return [job.seal(number + 1, 30).key for number in range(job.info().submitted)]


@pytest.mark.parametrize("how", ["break", "close the client"])
def test_a_sync_map(shared, job, how):
    taken = []
    with th.connect(shared.profile()) as client:
        seals = client.job(job.name).map(rows(taken))
        next(seals)
        if how == "break":
            del seals
            assert job.info().submitted == len(taken)
    assert keys_of(job) == taken and len(taken) > 1


@pytest.mark.parametrize("then", ["close the client", "close the job", "submit"])
def test_an_async_map_that_is_left_by_a_break(shared, job, then):
    taken = []

    async def drive():
        async with asyncio.timeout(40), th.aio.connect(shared.profile()) as client:
            own = await client.job(job.name)
            async for _ in own.map(rows(taken)):
                break
            if then == "close the job":
                await own.close()
            elif then == "submit":
                taken.append((await own.submit(0, key="later")).key)

    asyncio.run(drive())
    assert keys_of(job) == taken and len(taken) > 2


@pytest.mark.parametrize("is_async", [False, True])
def test_a_map_that_ends_with_its_callers_error(shared, job, is_async):
    def stop(key, error):
        raise KeyError(key)

    async def drive():
        async with asyncio.timeout(40), th.aio.connect(shared.profile()) as client:
            return [seal async for seal in (await client.job(job.name)).map(rows(taken), on_conflict=stop)]

    taken = []
    job.submit("another input", key="0")
    with pytest.raises(KeyError):
        asyncio.run(drive()) if is_async else list(job.map(rows(taken), on_conflict=stop))
    assert keys_of(job) == taken and len(taken) > 2


def test_a_cancel_spares_the_job_those_inputs(job):
    with contextlib.closing(job.map(rows([]))) as seals:
        next(seals)
        job.cancel()
    assert keys_of(job) == ["0"]


def test_with_no_workers_left_they_stay_queued_until_some_come(crew, job):
    with contextlib.closing(job.map(rows(taken := []))) as seals:
        next(seals)
        crew.leave()
        job.pause()
    assert job.info().submitted == len(taken) > 2 and job.unsent() == []
    job.resume()
    eventually(lambda: "waits for workers" in job.info().blocked)


def interrupted(pairs, after):
    yield from itertools.islice(pairs, after)
    raise KeyboardInterrupt


@pytest.mark.parametrize("where", ["in the source", "while an input is encoded"])
def test_ctrl_c(job, monkeypatch, where):
    taken, encode, strikes = [], window.encode_input, [4]

    def encode_input(value):
        if value in strikes and where != "in the source":
            strikes.clear()
            raise KeyboardInterrupt
        return encode(value)

    monkeypatch.setattr(window, "encode_input", encode_input)
    with pytest.raises(KeyboardInterrupt):
        list(job.map(interrupted(rows(taken), after=5)))
    assert keys_of(job) == taken == list("01234")


@pytest.mark.parametrize("is_closed", [True, False])
@pytest.mark.parametrize("how", ["cancel", "break", "break and wait a moment", "keep it"])
def test_an_async_map_however_its_program_ends(shared, job, how, is_closed):
    taken, kept = [], []

    async def drive():
        client = await th.aio.connect(shared.profile())
        seals = (await client.job(job.name)).map(rows(taken))
        await anext(seals)
        if how == "cancel":
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(seals), 0.1)
        kept.append(seals if how == "keep it" else None)
        del seals
        for _ in range(5 * (how == "break and wait a moment")):
            await asyncio.sleep(0)
        if is_closed:
            await client.close()

    asyncio.run(drive())
    assert keys_of(job) == taken and len(taken) > 2


@pytest.mark.parametrize("keys", [["0"], None])
def test_another_drivers_cancel_of_one_key_or_of_all(shared, job, keys):
    taken = []
    job.pause()
    with th.connect(shared.profile()) as other, ThreadPoolExecutor() as pool:
        run = pool.submit(list, job.map(rows(taken)))
        eventually(lambda: job.info().submitted == 1)
        other.job(job.name).cancel(keys)
        job.resume()
        with pytest.raises(th.Cancelled):
            run.result(30)
    assert (keys_of(job), [key for key, _ in job.unsent()]) == ((taken, []) if keys else (["0"], taken[1:]))


def test_those_that_a_closed_job_refuses_are_handed_back(job):
    job.close()
    with pytest.raises(th.JobClosed):
        next(job.map(rows(taken := [])))
    assert job.unsent() == [(key, int(key)) for key in taken] != []


def test_a_program_that_exits_without_closing_its_client(shared, job):
    program = """
import sys, tallyhouse.client.sync, tallyhouse as th
th.client.ramp.Ramp.room = lambda self, now: 1 - self._rounds
th.client.mapping.LEAVE_S = 30
seals = th.connect(sys.argv[1]).job(sys.argv[2]).map((str(n), n) for n in range(5))
next(seals)
"""
    subprocess.run([sys.executable, "-c", program, shared.profile(), job.name], check=True, timeout=60)
    assert keys_of(job) == list("01234")
