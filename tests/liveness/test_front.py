"""What a front makes of the replicas' counts."""

import asyncio

from tallyhouse.front import live
from tallyhouse.liveness.count import Count
from tallyhouse.wire.api import CountLive, Live


def test_a_count_that_went_stale_while_the_front_stalled_is_asked_for_again(monkeypatch):
    now, answers = [0.0], [(3.0, 5), (0.0, 2)]

    async def gather(router, query):
        stall_s, workers = answers.pop(0)
        now[0] += stall_s
        return [Count(Live(count=workers, age=0.25))]

    monkeypatch.setattr(live, "_gather", gather)
    monkeypatch.setattr(live, "monotonic", lambda: now[0])
    assert asyncio.run(live.count_live(None, CountLive())) == Live(count=2, age=0.25)


def test_a_count_with_a_worker_that_ran_out_during_a_slow_try_is_asked_for_again(monkeypatch):
    now, answers = [0.0], [(0.1, 5, 1.89), (0.0, 2, 0.3)]

    async def gather(router, query):
        took_s, workers, unheard_s = answers.pop(0)
        now[0] += took_s
        return [Count(Live(count=workers, age=0.25), unheard_s=unheard_s)]

    monkeypatch.setattr(live, "_gather", gather)
    monkeypatch.setattr(live, "monotonic", lambda: now[0])
    assert asyncio.run(live.count_live(None, CountLive())).count == 2
