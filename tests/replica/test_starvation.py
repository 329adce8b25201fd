"""When a leader that stalls makes way, and for how long its followers bear its stalls."""

import pytest

from tallyhouse.replica.starvation import MOST_BURDEN_S, TENURE_S, Starvation, burden_s
from tallyhouse.stalls import MOST_S


@pytest.mark.parametrize(("core_share", "makes_way"), [(0.15, True), (0.5, True), (0.9, False)])
def test_a_leader_that_keeps_stalling_makes_way_only_if_it_is_denied_its_core(core_share, makes_way):
    starvation, unfit_at = Starvation(), []
    for now in range(20):
        starvation.measure(1000 + core_share * now, now)
        unfit_at += [now] * starvation.is_unfit(MOST_S, True, now)
    assert bool(unfit_at) == makes_way and all(now > TENURE_S for now in unfit_at)


def test_a_leader_that_was_busy_makes_way_soon_after_it_starves():
    starvation = Starvation()
    for now in range(20):
        starvation.measure(min(now, 18) + 0.15 * max(0, now - 18), now)
        assert starvation.is_unfit(MOST_S, True, now) == (now > 18)


def test_thousands_of_rounds_are_a_burden_only_after_a_fault():
    assert burden_s(5000) == burden_s(200, is_after_fault=True) == 0
    assert burden_s(5000, is_after_fault=True) == MOST_BURDEN_S
