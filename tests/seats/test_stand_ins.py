"""A seat that has two workers is owed while either has it."""

import pytest

from tests.seats.bench import ABSTAIN, Bench
from tests.seats.test_roll_call import outcome


def with_a_stand_in():
    """One of two seats is answered. The other's worker is paused, and a spare has been given it too."""
    bench = Bench(fanout=2, deadline=12)
    [judge], _ = bench.hire("a"), bench.hire("a", work_s=0)
    bench.submit(key="k")
    [spare] = bench.hire("b")
    bench.run(0.5)
    judge.freeze()
    bench.run(1.5)
    assert [task.seat for task in spare.tasks] == [judge.tasks[0].seat]
    spare.value = ABSTAIN
    return bench, judge, spare


@pytest.mark.parametrize("has_election", [False, True])
@pytest.mark.parametrize("is_back_first", [False, True])
def test_a_stand_in_does_not_abstain_for_a_worker_that_is_back_in_time(is_back_first, has_election):
    bench, judge, spare = with_a_stand_in()
    judge.frozen = not is_back_first
    bench.run(0.3)
    spare.answer()
    bench.run(0.3)
    if has_election:
        bench.elect()
    bench.run(0.3)
    judge.frozen = False
    bench.run(4)
    judge.answer()
    bench.run(0.2)
    assert outcome(bench) == [("complete", {"fresh": 2})]


def test_an_abstention_is_final_once_the_first_worker_is_given_up():
    bench, _, spare = with_a_stand_in()
    [third] = bench.hire("c", work_s=0)
    spare.answer()
    bench.run(2)
    assert (third.tasks, outcome(bench)) == ([], [("complete", {"fresh": 1, "failed": 1})])
