"""Answers that could look right and be wrong, and errors that could look like waiting."""

import asyncio
import math
import random
import time

import pytest

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.values import encode


def eventually(check):
    give_up = time.monotonic() + 10
    while not check():
        assert time.monotonic() < give_up
        time.sleep(0.02)


def refusals(crew):
    return [outcome.reason for outcome in crew.outcomes if outcome.state == "refused"]


def two_stragglers(crew, second):
    """Two of round 1's answers arrive while round 2 is open."""
    stragglers_have_begun, second_has_begun = (asyncio.Event(), asyncio.Event()), asyncio.Event()

    async def answer(task, number):
        if task.round == 2:
            second_has_begun.set()
            await asyncio.sleep(0.6)
        elif number < 2:
            stragglers_have_begun[number].set()
            try:
                await second_has_begun.wait()
            except asyncio.CancelledError:  # told that it would be refused, it answers anyway
                await second_has_begun.wait()
        else:  # or the round could close before a straggler had its task
            for has_begun in stragglers_have_begun:
                await has_begun.wait()
        return {"A": 9, "B": 1}[task.input]

    crew.hire(answer)
    job = crew.job(th.Stats(), deadline=10)
    first = job.submit("A").result(timeout=10)
    assert (first.fresh, first.value.mean) == (8, 9)
    return job.submit(second).result(timeout=10)


def test_a_late_score_does_not_move_another_items_grade(crew):
    seal = two_stragglers(crew, "B")
    assert (seal.value.mean, seal.late) == (1, 0)
    eventually(lambda: len([each for each in crew.outcomes if each.origin == 1]) == 10)
    late = [each for each in crew.outcomes if each.origin == 1 and each.state != "counted"]
    assert [each.state for each in late] == ["refused"] * 2
    assert {each.reason for each in late} <= {"other_question", "cancelled"}


def test_a_late_score_joins_a_round_that_asks_the_same(crew):
    seal = two_stragglers(crew, "A")
    assert seal.late == 2 and seal.value.count == seal.fresh + 2
    assert sorted(each.worker for each in seal.contributors() if each.origin == 1) == ["w0", "w1"]


def test_bad_values_are_counted_by_reason_and_never_as_scores(crew):
    bad = [math.nan, math.inf, None, "6", True, 11]
    crew.hire(lambda task, number: 1e308 if task.input else (bad + [6] * 8)[number], 14)
    seal = crew.job(th.Stats(lo=0, hi=10), fanout=14, quorum=1).submit(False).result(timeout=10)
    assert (seal.value.mean, seal.value.count) == (6, 8)
    assert seal.explain().failures == {"not_finite": 2, "wrong_type": 3, "out_of_range": 1}
    assert crew.job(th.Stats(), fanout=14).submit(True).result(timeout=10).value.mean == 1e308


def test_a_tie_is_a_tie_in_any_order_of_arrival(crew):
    async def answer(task, number):
        place = random.Random(task.input).sample(range(10), 10).index(number)
        await asyncio.sleep(place * 0.01)
        if (number + task.input) % 10 >= 8:
            raise ValueError("no opinion")
        return {
            "vote": ("pass", "fail")[(number + task.input) % 2],
            "top": th.Scored(1, (number + task.input) % 10),
        }

    crew.hire(answer)
    job = crew.job({"vote": th.Vote(), "top": th.TopK(3)}, quorum=1, deadline=10)
    for seal in job.map((str(order), order) for order in range(20)):
        vote = seal.value["vote"]
        assert (vote.winner, vote.counts) == (None, {"pass": 4, "fail": 4})
        assert [best.item for best in seal.value["top"]] == [0, 1, 2]


def test_inputs_and_results_at_the_size_limit_and_one_byte_over(crew):
    most = limits.INPUT_BYTES - (len(encode(bytes(1 << 17))) - (1 << 17))
    crew.hire(lambda task, number: task.input if isinstance(task.input, bytes) else bytes(most + 1), 1)
    job = crew.job(th.Collect(), fanout=1)
    assert job.submit(bytes(most)).result(timeout=10).value[0].item == bytes(most)
    with pytest.raises(th.TooLarge, match="1,048,577 bytes; the limit is 1,048,576"):
        job.submit(bytes(most + 1))
    told = job.submit("over").result(timeout=10).explain()
    assert told.round == 2 and told.failures == {"too_large": 1}
    assert "1,048,577 bytes; the limit is 1,048,576" in str(told)


def test_slow_workers_are_named_as_the_cause_and_the_deadline_can_be_raised(crew):
    crew.hire(lambda task, number: asyncio.sleep(0.9, 1))
    job = crew.job(th.Sum(), deadline=0.3)
    began = time.monotonic()
    seal = job.submit(0).result(timeout=10)
    assert time.monotonic() - began < 1.3 and seal.unchecked_value is None
    with pytest.raises(th.ShortRound, match=r"slower than the deadline of 0\.3 s"):
        _ = seal.value
    assert seal.explain().seats == {"fresh": 0, "owed": 10, "silent": 0, "failed": 0, "unoffered": 0}
    job.update(deadline=5)
    assert job.submit(1).result(timeout=10).status == "complete"


@pytest.mark.parametrize(
    ("settings", "told"),
    [
        ({"handler": "nobody"}, "10 seats never offered: no live worker had handler 'nobody'"),
        ({"needs": ["gpu"]}, "no live worker had handler .* and tags 'gpu'"),
        ({"version": "v2"}, "no live worker had handler .* at version 'v2'"),
        ({}, "7 seats never offered: only 3 live workers had"),
    ],
)
def test_missing_workers_are_named_as_the_cause(crew, settings, told):
    crew.hire(lambda task, number: 1, 3)
    seal = crew.job(th.Sum(), deadline=0.3, **settings).submit(0).result(timeout=10)
    with pytest.raises(th.ShortRound, match=told):
        _ = seal.value


def test_busy_workers_are_named_as_the_cause(crew):
    started = []
    crew.hire(lambda task, number: started.append(number) or asyncio.sleep(30), 2, slots=1)
    crew.job(th.Sum(), fanout=2, deadline=20).submit(0)
    eventually(lambda: len(started) == 2)
    seal = crew.job(th.Sum(), fanout=2, deadline=0.3, every=5, input=0).seal(1, timeout=10)
    assert (seal.status, seal.waiting) == ("short", 2)
    assert "2 seats still waiting for a free slot" in str(seal.explain())


def test_an_explanation_has_zones_and_tracebacks_after_the_workers_are_gone(client, crew):
    crew.hire(lambda task, number: 1 if number % 2 else {}["\x1b[2Jrubric"])
    job = crew.job(th.Sum(), quorum=1, floor=0.6, deadline=0.5)
    job.submit(0).result(timeout=10)
    crew.dismiss()
    told = client.job(job.name).seal(1).explain()
    assert (told.zones["west"]["fresh"], told.zones["east"]["failed"], told.status) == (5, 5, "short")
    assert sum(told.seats.values()) == told.fanout
    text = str(told)
    assert "5 seats failed: 5 handler_error" in text and "KeyError" in text and "\x1b" not in text


def test_a_reader_past_retention_is_told_the_oldest_round_kept(crew):
    crew.hire(lambda task, number: 1, 1)
    job = crew.job(th.Sum(), fanout=1, keep=1)
    job.submit(0).result(timeout=10)
    job.update(keep=None)
    time.sleep(1.1)
    job.submit(1).result(timeout=10)
    with pytest.raises(th.Expired, match=r"oldest.* 2"):
        next(job.seals(after=0))
    assert next(job.seals(after=1)).value == 1
    assert [detail is None for detail in job.details([1, 2])] == [True, False]
    assert job.contributors([1, *[2] * 100]) == [None, *[[("w0", 2, 0)]] * 100]


@pytest.mark.slow
def test_a_seal_expires_on_every_node_of_an_idle_shard(cluster):
    with th.connect() as client:
        job = client.job("idle", handler="none", aggregate=th.Sum(), fanout=1, deadline=0.05, keep=1)
        assert job.submit(0).result(timeout=10) == job.seal(1)
        time.sleep(1.5)
    for node in cluster.names:
        with th.connect(node=node) as client, pytest.raises(th.Expired):
            client.job("idle").seal(1)


@pytest.mark.parametrize("fault", ["pause", "kill"])
@pytest.mark.slow
def test_readers_go_on_with_no_gap_or_repeat_when_their_node_is_lost(cluster, fault):
    async def follow(client):
        job, rounds, last, longest = await client.job("ticks"), [], time.monotonic(), 0
        async for seal in job.seals(timeout=10):
            rounds.append(seal.round)
            last, longest = time.monotonic(), max(longest, time.monotonic() - last)
            if seal.round == 50:
                break
        return rounds, longest

    async def drive():
        clients = [await th.aio.connect() for _ in range(12)]
        job = await clients[0].job(
            "ticks", handler="h", aggregate=th.Sum(), fanout=1, every=0.05, deadline=0.05, input=0
        )
        readers = asyncio.gather(*map(follow, clients))
        await job.seal(10)
        getattr(cluster, fault)((await clients[0].status()).node)
        for rounds, longest in await readers:
            assert rounds == list(range(1, 51)) and longest < 1.05
        await asyncio.gather(*(client.close() for client in clients))

    asyncio.run(drive())
