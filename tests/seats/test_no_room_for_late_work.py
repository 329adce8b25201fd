import pytest

from tests.seats.bench import Bench
from tests.seats.test_roll_call import outcome


@pytest.mark.parametrize("no_room", [{"late_share": 0}, {"late_window": 0}, {"late_window": 0.2}])
def test_a_periodic_round_that_takes_no_late_work_awaits_stalled_workers(no_room):
    bench = Bench(fanout=20, deadline=2, patience=None, every=4, input=0, **no_room)
    bench.hire("a" * 11, work_s=0)
    far = bench.hire("a" * 9, work_s=0.6)
    bench.run(2.5)
    earlier, had = len(bench.seals), len(far[0].tasks)
    while len(far[0].tasks) == had:
        bench.run(0.05)
    bench.run(0.3)
    for worker in far:
        worker.freeze()
    bench.run(1.8)
    assert outcome(bench)[earlier:] == [("partial", {"fresh": 11, "unknown": 9})]
