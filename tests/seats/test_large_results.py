"""Small rounds whose results are large, as a vote's is with many choices, delay only their own jobs."""

import itertools

from tallyhouse.aggregates import Vote
from tallyhouse.rounds.leading import tending
from tests.seats.bench import Bench

VOTE = Vote([f"{n:0256}" for n in range(100)])


def test_they_go_a_few_to_an_entry_and_another_job_has_its_turn(monkeypatch):
    monkeypatch.setattr(tending, "ENTRY_BYTES", 60_000)
    bench, sizes = Bench(fanout=1, deadline=60, aggregate=VOTE), []
    shard = bench.shards[1]
    shard.leader._surroundings.stopwatch = itertools.count(step=1e-5).__next__
    bench.job(2, fanout=1, deadline=60, aggregate=VOTE)
    [worker] = bench.hire("a", value=VOTE.choices[0], slots=64)
    for job, key in [*((1, str(n)) for n in range(40)), (2, "only")]:
        bench.submit(job=job, key=key)
    usual = shard.apply

    def apply(*given):
        before = len(shard.seals)
        usual(*given)
        sizes.append(len(shard.seals) - before)

    shard.apply = apply
    for task in list(worker.tasks):
        worker.answer(task)
    bench.run(3)
    assert len(bench.seals) == 41 and max(sizes) <= 3
    assert [seal.job_id for seal in bench.seals].index(2) < 9
