"""Late work that is waiting joins its job's next round, however quick that is."""

import pytest

from tests.seats.bench import Bench
from tests.seats.test_roll_call import delay_updates


def with_a_waiting_result():
    bench = Bench(fanout=2, floor=0.5, quorum=0.5, late="carry")
    _, [slow] = bench.hire("a", work_s=0), bench.hire("b")
    bench.submit()
    slow.answer()
    bench.run(0.5)
    assert len(bench.seals) == 1 and not slow.tasks[0].outcome
    return bench, slow


@pytest.mark.parametrize("has_election", [False, True])
def test_a_round_waits_for_the_gateway_that_has_it(has_election):
    bench, slow = with_a_waiting_result()
    if has_election:
        bench.elect()
        bench.run(0.5)
    bench.nodes["b"].freeze()
    bench.submit()
    bench.nodes["b"].recover()
    delay_updates(bench, "b", 0.1)
    bench.run(0.3)
    assert ([seal.late for seal in bench.seals], slow.tasks[0].outcome) == ([0, 1], 2)


def test_one_whose_worker_has_gone_holds_up_no_round():
    bench, slow = with_a_waiting_result()
    slow.hang_up()
    bench.run(5)
    bench.submit()
    assert len(bench.seals) == 2
