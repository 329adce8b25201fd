import pytest

from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_team_shares import hire, slots_held


@pytest.mark.slow
@known(
    "a quick team's count of slots is a moment old, and a slow team keeps what it takes at each peak",
    strict=False,
)
def test_a_team_with_short_tasks_gets_within_a_tenth_of_the_others_slots():
    bench = Bench(shards=2, team="quick", fanout=1, deadline=60)
    bench.job(2, shard=2, team="slow", fanout=1, deadline=60)
    workers = hire(bench)
    bench.submit(2000, job=1)
    bench.submit(500, job=2)
    quick, slow = slots_held(bench, workers, lambda task: 0.2 if task.job == "j1" else 2)
    shows(quick < 0.9 * slow)
