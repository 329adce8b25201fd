"""Promise 3, while more rounds are due a look than a leader gets through in a second."""

import pytest

from tests.seats import test_many_rounds
from tests.seats.bench import TICK_S
from tests.seats.test_many_rounds import TimedBench


@pytest.mark.parametrize(("jobs", "every"), [(1, 0.06), (200, 20)])
def test_a_round_whose_deadline_passes_at_the_back_of_the_line_seals_on_time(monkeypatch, jobs, every):
    bench = TimedBench(monkeypatch)
    bench.hire("a", slots=1024, tags=["fleet"])
    for job in range(2, 2 + jobs):
        bench.job(job, input=0, every=every, deadline=15 if job == 2 else 60, fanout=1, needs=("fleet",))
    shard = bench.shards[1]
    bench.run(1)
    first = next(iter(shard.machine.open.values()))
    bench.run(first.due - 0.3 - shard.clock.read(bench.now))
    monkeypatch.setattr(test_many_rounds, "LOOK_S", 2 / len(shard.machine.open))
    shard.leader.rounds.touch(reversed(shard.machine.open))
    while not first.sealed:
        bench.run(TICK_S)
    assert shard.clock.read(bench.now) < first.due + 1
