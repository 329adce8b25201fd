import pytest

from tallyhouse.model.clock import ReplicaClock, ShardClock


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


def test_a_gateway_takes_its_first_reading_at_once():
    clock = ShardClock(0.0)
    clock.heard(1, 10.0, 100.0)
    assert clock.read(100.0) == 10.0


def follow(clock, term, start, seconds, behind_s=0.0):
    """A leader whose clock is so far behind the replica's monotonic one is heard ten times a second."""
    for tenth in range(round(seconds * 10) + 1):
        clock.heard(term, start + tenth / 10 - behind_s, start + tenth / 10)


@pytest.mark.parametrize("last_term", [0, 1, 2])
@pytest.mark.parametrize("read_at", [[200.0], [200.0, 200.3], [200.0, 202.0, 204.0]])
def test_a_dead_leaders_readings_that_waited_out_a_freeze_cost_a_replica_no_time(last_term, read_at):
    clock = ReplicaClock(0.0)
    if last_term:
        follow(clock, last_term, 98.0, 2)
    for number, now in enumerate(read_at):
        clock.heard(2, 100.1 + number / 10, now)
    assert clock.read(300.0) == pytest.approx(300.0)


def test_readings_that_are_steadily_late_cost_a_replica_no_time():
    clock = ReplicaClock(0.0)
    for term in range(1, 6):
        follow(clock, term, 100.0 * term, 50, behind_s=0.2)
        clock.at_most(100.0 * term + 50.1, asked_at=100.0 * term + 50)
    assert clock.read(600.0) == pytest.approx(600.0)


def test_a_replica_that_is_ahead_expires_nothing_by_its_own_clock_and_follows_the_leaders_answer():
    clock = ReplicaClock(0.0)
    assert clock.trusted(5.0, 100.0) == 5.0
    follow(clock, 1, 100.0, 1.2, behind_s=60)
    assert clock.may_be_ahead and clock.trusted(5.0, 101.2) == pytest.approx(41.2)
    clock.at_most(41.2, asked_at=101.2)
    assert clock.read(101.2) == pytest.approx(41.2) == clock.trusted(5.0, 101.2)
    assert not clock.may_be_ahead
