import pytest

from tests.seats.bench import Bench


def test_a_seal_has_the_wall_clocks_time_though_the_shards_clock_has_just_jumped():
    bench = Bench(fanout=1)
    bench.hire("a", work_s=0)
    bench.surroundings.wall_time = lambda: 1.8e9 + bench.now
    bench.surroundings.phase = -1.8e9 - 60  # as last surveyed
    began = bench.surroundings.wall_time()
    bench.submit()
    assert began < bench.seals[0].sealed_at <= bench.surroundings.wall_time()


@pytest.mark.parametrize(("key", "keep_values"), [(None, False), ("k", False), ("k", True)])
def test_a_stall_while_an_entry_is_made_is_in_neither_of_a_seals_times(key, keep_values):
    bench = Bench(fanout=1, keep_values=keep_values)
    bench.hire("a", work_s=0)
    bench.surroundings.wall_time = lambda: 1000 + bench.now + 0.3
    bench.surroundings.age_s = lambda clock: bench.now + 0.3 - clock
    bench.submit(key=key)
    [seal] = bench.seals
    assert seal.sealed_at == pytest.approx(1000 + seal.started + seal.elapsed)
