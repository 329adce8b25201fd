import math

import pytest

from tallyhouse.stalls import MOST_EACH_S, MOST_S, Stalls


def after(*gaps):
    stalls, now = Stalls(), 0.0
    stalls.look(now)
    for gap in gaps:
        now += gap
        stalls.look(now)
    return stalls


def test_one_stall_earns_little_however_long():
    assert after(30).extra_s == MOST_EACH_S
    assert not after(30).is_starved


def test_a_cpu_quota_earns_the_most_within_a_second_and_it_is_gone_within_three():
    quota = [0.085, 0.015] * 10 + [0.085]
    assert after(*quota).extra_s == MOST_S
    assert after(*quota, *[0.05] * 60).extra_s == 0


def asked_after(gaps):
    stalls, now = Stalls(), 0.0
    for gap_s in (0.0, *gaps):
        stalls.look(now := now + gap_s)
    return stalls.asked_s


def test_others_are_asked_to_wait_only_for_repeated_stalls_and_in_proportion_to_them():
    assert asked_after([2.0]) == asked_after([0.1, 0.1]) == 0
    assert 0.1 < asked_after([0.1] * 20) < 0.21
    assert asked_after([0.5] * 20) == 0.8


def test_a_part_that_runs_before_the_main_loop_is_told_of_the_stall_too():
    stalls = after(0.05, 0.1, 0.05)
    assert (stalls.stalled_at(0.21), stalls.frozen_at(0.21)) == (pytest.approx(0.15), -math.inf)
    assert stalls.stalled_at(1) == stalls.frozen_at(1) == 1
    assert stalls.look(1) and not stalls.look(1)
    assert stalls.stalled_at(1.05) == stalls.frozen_at(1.05) == 1
