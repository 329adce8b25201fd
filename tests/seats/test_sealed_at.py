from tests.seats.bench import Bench


def test_a_seal_has_the_wall_clocks_time_though_the_shards_clock_has_just_jumped():
    bench = Bench(fanout=1)
    bench.hire("a", work_s=0)
    bench.surroundings.wall_time = lambda: 1.8e9 + bench.now
    bench.surroundings.phase = -1.8e9 - 60  # as last surveyed
    began = bench.surroundings.wall_time()
    bench.submit()
    assert began < bench.seals[0].sealed_at <= bench.surroundings.wall_time()
