import pytest

from tallyhouse.model.clock import ShardClock


def test_a_new_leaders_delayed_reading_does_not_set_the_clock_back():
    clock = ShardClock(0.0)
    clock.heard(1, 10.0, 100.0)
    clock.heard(2, 10.1, 101.0)
    assert clock.read(101.0) == pytest.approx(11.0)


def test_a_clock_that_ran_ahead_follows_the_new_leader():
    clock = ShardClock(0.0)
    clock.heard(1, 10.0, 100.0)
    for step in range(1, 6):
        clock.heard(2, 9.8 + step / 10, 100.0 + step / 10)
    assert clock.read(100.5) == pytest.approx(10.3)
