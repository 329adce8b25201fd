import pytest

from tests.seats.bench import Bench, counts


@pytest.mark.parametrize(("deadline", "survivors", "most_s"), [(30, "", 3.2), (30, "a", 3.2), (5, "a", 1)])
def test_a_sound_round_that_loses_all_its_workers_is_offered_again_after_one_grace(
    deadline, survivors, most_s
):
    bench = Bench(deadline=deadline)
    dying = bench.hire("abc")
    bench.submit(key="k")
    bench.hire(survivors, work_s=0)
    bench.run(0.5)
    for worker in dying:
        worker.hang_up()
    bench.run(0.1)
    bench.hire("abc", work_s=0)
    bench.run(most_s - 0.15)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]
