"""What a driver can do, through a real cluster."""

import asyncio
import itertools
import threading
import time
from collections import Counter

import numpy as np
import pytest

import tallyhouse as th
from tallyhouse.wire.calls import ChangeJob
from tallyhouse.wire.transport.link import Link
from tests.worker.hosts import eventually


def echo(task, number):
    return task.input


def test_a_round_has_its_value_contributors_and_one_digest_on_every_node(shared, client, crew):
    crew.hire(lambda task, number: task.input["n"] * number)
    job = crew.job(th.Sum(), quorum=1, keep_values=True)
    seal = job.submit({"n": 2}, key="first").result(timeout=10)
    assert (seal.round, seal.key, seal.status, seal.fresh, seal.late) == (1, "first", "complete", 10, 0)
    assert (seal.value, seal.quorum, seal.floor) == (90, 10, 5)
    people = seal.contributors()
    assert [(each.origin, each.seat) for each in people] == [(1, seat) for seat in range(10)]
    assert seal.values() == [2 * int(each.worker[1:]) for each in people]
    assert len(set(seal.rows()["worker"])) == 10
    for node in shared.names:
        with th.connect(shared.profile(), node=node) as pinned:
            theirs = pinned.job(job.name).seal(1)
            assert (theirs.digest, theirs.contributors()) == (seal.digest, people)


def test_attaching_needs_the_same_definition_or_none(client, crew):
    job = crew.job(th.Sum())
    assert client.job(job.name).id == client.job(job.name, **crew.definition(th.Sum())).id == job.id
    with pytest.raises(th.Conflict, match="fanout"):
        client.job(job.name, **crew.definition(th.Sum(), fanout=11))
    with pytest.raises(th.NotFound):
        client.job("never made")


@pytest.mark.parametrize(
    ("wrong", "told"),
    [
        ({"fanout": "10"}, "fanout"),
        ({"fanout": 0}, "fanout"),
        ({"needs": "judge"}, "needs"),
        ({"quorum": 90}, "quorum"),
        ({"deadline": float("nan")}, "deadline"),
        ({"late": "sometimes"}, "late"),
        ({"dedline": 3}, "dedline"),
        ({"aggregate": th.Sum}, "aggregate"),
        ({"close": "decided"}, "Vote"),
        ({"input": 1}, "every"),
        ({"input": object(), "every": 1}, "cannot encode"),
    ],
)
def test_a_bad_definition_is_named_and_leaves_no_job(client, crew, wrong, told):
    with pytest.raises(th.Invalid, match=told):
        client.job(crew.handler, **crew.definition(th.Sum()) | wrong)
    with pytest.raises(th.NotFound):
        client.job(crew.handler)


def test_a_key_gives_one_round_and_after_lets_one_driver_go_on(crew):
    job = crew.job(th.Sum(), fanout=np.int64(10), paused=True)
    assert [job.submit(1, key="a").round, job.submit(1).round, job.submit(1, key="a").round] == [1, 2, 1]
    with pytest.raises(th.Conflict, match="another input"):
        job.submit(2, key="a")
    assert job.submit("ours", after=2).round == 3
    with pytest.raises(th.Conflict, match="at round 3"):
        job.submit("theirs", after=2)


def test_map_is_lazy_and_in_order_and_a_restart_repeats_nothing(shared, crew):
    ran, taken, threads = Counter(), [], set()

    async def answer(task, number):
        ran[task.input] += 1
        await asyncio.sleep(0.02 * (task.input % 3))
        return task.input

    def inputs():
        for n in range(40):
            taken.append(n)
            threads.add(threading.current_thread())
            yield f"item-{n}", n

    crew.hire(answer, 3)
    job = crew.job(th.Sum(), fanout=3, quorum=1, deadline=10)
    first = list(itertools.islice(job.map(inputs(), window=4), 15))
    assert 15 <= len(taken) <= 18 and threads == {threading.current_thread()}
    with th.connect(shared.profile()) as restarted:
        again = list(restarted.job(job.name).map(dict(inputs())))
    assert [(seal.key, seal.value) for seal in again] == [(f"item-{n}", 3 * n) for n in range(40)]
    assert again[:15] == first
    assert ran == dict.fromkeys(range(40), 3) and job.info().sealed == 40
    with pytest.raises(th.Invalid, match="pairs"):
        next(job.map(["ab"]))


def test_the_async_client_does_the_same(shared, crew):
    crew.hire(echo, 3)

    async def inputs():
        for n in range(5):
            yield str(n), n

    async def drive():
        client = await th.aio.connect(shared.profile())
        job = await client.job(crew.handler, **crew.definition(th.Sum(), fanout=3, quorum=1))
        mapped = [seal async for seal in job.map(inputs())]
        last = await (await job.submit(7)).result(timeout=10)
        await job.close()
        assert [seal.value for seal in [*mapped, last]] == [0, 3, 6, 9, 12, 21]
        assert {seal async for seal in job.seals()} == {*mapped, last}
        assert sorted(each.worker for each in await last.contributors()) == ["w0", "w1", "w2"]
        await client.close()

    asyncio.run(drive())


def test_a_periodic_job_follows_its_input_and_its_reader_ends_when_it_closes(crew):
    crew.hire(echo, 3)
    job = crew.job(th.Sum(), fanout=3, quorum=1, every=0.05, input=1, late="refuse")
    values = []
    for number, seal in enumerate(job.seals(timeout=10), 1):
        assert seal.round == number
        values.append(seal.value)
        if number == 2:
            job.set_input(5)
        if seal.value == 15:
            job.close()
    assert values[:2] == [3, 3] and values == sorted(values) and values[-1] == 15
    assert [seal.value for seal in job.seals(after=1, follow=False)] == values[1:]


def test_start_at_is_kept(crew):
    crew.hire(lambda task, number: time.time(), 1)
    job = crew.job(th.Sum(), fanout=1, every=60, input=0, paused=True)
    start = time.time() + 0.5
    job.resume(start_at=start)
    assert start - 0.05 < job.seal(1).value < start + 0.5


def test_a_slow_call_does_not_shift_start_at(shared, crew, monkeypatch):
    async def slowly(link, call, *reply, real=Link.call):
        if isinstance(getattr(call, "call", None), ChangeJob):
            await asyncio.sleep(1)
        return await real(link, call, *reply)

    crew.hire(lambda task, number: time.time(), 1)
    job = crew.job(th.Sum(), fanout=1, every=60, input=0, paused=True)
    monkeypatch.setattr(Link, "call", slowly)
    start = time.time() + 1.5
    with th.connect(shared.profile(), node="a") as pinned:  # or else it would leave so slow a node
        pinned.job(job.name).resume(start_at=start)
    assert start - 0.05 < job.seal(1).value < start + 0.9


def test_pause_update_resume_close_and_delete(client, crew):
    crew.hire(echo, 3)
    job = crew.job(th.Sum(), quorum=1)
    job.pause()
    queued = job.submit(1)
    with pytest.raises(TimeoutError, match=r"round 1 .* did not seal within 0\.2 s"):
        queued.result(timeout=0.2)
    with pytest.raises(th.NotFound, match="not sealed"):
        job.seal(1, timeout=0)
    job.update(fanout=3)
    with pytest.raises(th.Invalid, match="floor"):
        job.update(floor=2)
    job.resume()
    assert queued.result(timeout=10).value == 3 and job.spec.fanout == 3
    job.pause()
    dropped = job.submit(2)
    with pytest.raises(th.Conflict, match="paused with 1 input queued"):
        job.close()
    job.cancel()
    job.close()
    assert dropped.result(timeout=10).cancelled
    for refused in (lambda: job.submit(3), job.resume):
        with pytest.raises(th.JobClosed):
            refused()
    assert job.seal(1, timeout=0).value == 3
    assert [(info.state, info.sealed) for info in client.jobs() if info.name == job.name] == [("closed", 2)]
    job.delete()
    assert job.name not in [info.name for info in client.jobs()]
    anew = client.job(job.name, **crew.definition(th.Sum(), fanout=3))
    with pytest.raises(th.NotFound):
        job.seal(1)
    job.delete()
    assert anew.id != job.id and anew.submit(4).round == 1


@pytest.mark.parametrize("standing", [{}, {"input": 100}])
def test_closing_a_periodic_job_lets_its_queued_inputs_run_and_nothing_after_them(crew, standing):
    crew.hire(echo, 1)
    job = crew.job(th.Sum(), fanout=1, every=0.2, deadline=5, paused=True, **standing)
    for number in range(8):
        job.submit(number)
    job.resume()
    job.close()
    assert job.info().opened < 8
    assert [seal.value for seal in job.seals(timeout=10)] == list(range(8))


def test_changes_made_at_once_all_land(shared, crew):
    async def drive():
        async with th.aio.connect(shared.profile()) as client:
            one = await client.job(crew.handler, **crew.definition(th.Sum()))
            two = await client.job(crew.handler)
            await asyncio.gather(one.update(fanout=7), two.update(deadline=9), one.pause())
            return await two.info()

    info = asyncio.run(drive())
    assert (info.spec.fanout, info.spec.deadline, info.state) == (7, 9, "paused")


def test_waiting_for_workers_counts_only_those_that_match(client, crew):
    crew.hire(echo, 2, tags=["gpu"])
    crew.hire(echo, 3)
    assert client.wait_for_workers(2, handler=crew.handler, tags=["gpu"], timeout=5).count == 2
    with pytest.raises(TimeoutError, match=r"3 workers did not appear within 0\.5 s: 2 are live"):
        client.wait_for_workers(3, handler=crew.handler, tags=["gpu"], timeout=0.5)
    assert client.live().age < 2
    eventually(lambda: [node.state for node in client.status().nodes] == ["serving"] * 3)


def test_closing_rules(crew):
    async def answer(task, number):
        await asyncio.sleep(0.6 if number >= 8 else 0)
        return "fail" if number >= 8 else "pass"

    crew.hire(answer)
    rules = [
        {},
        {"grace": 1.2},
        {"close": "deadline"},
        {"close": "decided"},
        {"close": "decided", "floor": 0.9},
    ]
    rounds = [crew.job(th.Vote(), deadline=1.5, **rule).submit(0) for rule in rules]
    quorum, graced, deadline, decided, floored = (round.result(timeout=10) for round in rounds)
    assert quorum.value.counts == {"pass": 8} and quorum.record.closed_by == "quorum"
    assert graced.value.counts == deadline.value.counts == {"pass": 8, "fail": 2}
    assert graced.record.elapsed < 1.5 <= deadline.record.elapsed
    assert decided.record.closed_by == "decided" and decided.value.decided and 6 <= decided.fresh <= 8
    assert floored.fresh >= 9


def test_a_grace_ends_without_the_workers_that_never_answer(crew):
    crew.hire(lambda task, number: asyncio.sleep({8: 0.2, 9: 60}.get(number, 0), 1))
    seal = crew.job(th.Sum(), deadline=20, grace=1).submit(0).result(timeout=10)
    assert (seal.status, seal.value, seal.record.owed, seal.record.closed_by) == ("complete", 9, 1, "quorum")
    assert seal.record.elapsed >= 1


def test_a_decided_vote_stops_the_tasks_that_cannot_change_it(crew):
    begun, stopped = set(), []

    async def answer(task, number):
        begun.add(number)
        try:
            while len(begun) < 10:  # a task that is stopped before it begins never reaches its handler
                await asyncio.sleep(0.01)
            return await asyncio.sleep(60 if number >= 6 else 0, "pass")
        except asyncio.CancelledError:
            stopped.append(number)
            raise

    crew.hire(answer)
    job = crew.job(th.Vote(), deadline=60, close="decided")
    seal = job.submit(0, key="essay").result(timeout=10)
    assert (seal.status, seal.record.closed_by, seal.value.winner) == ("partial", "decided", "pass")
    eventually(lambda: sorted(stopped) == [6, 7, 8, 9], timeout=5)


def test_an_undecided_vote_waits_for_the_last_seat(crew):
    crew.hire(lambda task, number: asyncio.sleep(0.5 * (number == 8), "yn"[number % 2]), 9)
    seal = crew.job(th.Vote(), fanout=9, deadline=10, close="decided").submit(0).result(timeout=10)
    assert seal.value.counts == {"y": 5, "n": 4}
