"""An outage can fail all of a run's rounds before `map` has heard that their job is slowed."""

import asyncio

import pytest

from tallyhouse.wire.calls import Taken
from tests.client.scripted import add, scripted_map
from tests.model.test_explain import sealed
from tests.seats.test_bad_rows import ask, bench_that_fails


@pytest.mark.parametrize(("slowdown", "last_round"), [("it starts only probes", 3), ("", 2)])
def test_a_failed_round_is_judged_by_news_from_after_its_seal(slowdown, last_round):
    async def run():
        keys, seals = [], []

        async def submit(call):
            first = len(keys) + 1
            keys.extend(each.key for each in call.submits)
            answers = list(range(first, len(keys) + 1))
            return Taken(answers, len(keys), len(seals), len(keys), "", slowdown if seals else "")

        async def read(after):
            for number, key in enumerate(keys[len(seals) :], len(seals) + 1):
                status, seats = ("short", {"failed": 10}) if number == 2 else ("complete", {"fresh": 10})
                seals.append(sealed(round=number, key=key, version="v", status=status, eligible=10, **seats))
            return seals[after:]

        async with scripted_map(submit, read) as mapper:
            items = [add(mapper, key) for key in ("quick", "slow")]
            await mapper.until(lambda: all(item.outcome for item in items))
        return [item.outcome.round for item in items]

    assert asyncio.run(run()) == [1, last_round]


def test_a_job_still_knows_of_the_outage_that_left_it_no_work():
    bench = bench_that_fails(lambda row: True)
    ask(bench, range(6))
    bench.run(1)
    shard = bench.shards[1]
    throttles, job = shard.leader.fleet.throttles, shard.machine.jobs[1]
    assert len(bench.seals) == 6 and not throttles.slowdown(job)
    assert "probes" in throttles.trouble(job)
