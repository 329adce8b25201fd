from random import Random

import pytest

from tallyhouse.rounds.leading.presence.hearing import MOST_STOPS, Hearing, Stops


@pytest.mark.parametrize("seed", range(20))
def test_the_clock_counts_just_the_time_outside_its_stops_in_whatever_order_they_come(seed):
    random, stops, running = Random(seed), Stops(), set(range(-100, 100))
    for _ in range(20):
        start = random.randrange(100)
        end = start + random.randrange(6)
        stops.add(start, end)
        running -= set(range(start, end))
        time, seconds = random.randrange(100), random.randint(1, 40)
        assert stops.before(time, seconds) == sorted(tick for tick in running if tick < time)[-seconds]


def test_old_stops_are_merged_and_still_count():
    stops, count = Stops(), 3 * MOST_STOPS
    for start in range(0, 2 * count, 2):
        stops.add(start, start + 1)
    assert stops.before(2 * count, count + 5) == -5 and len(stops._stops) == MOST_STOPS


def test_lost_packets_stop_only_a_patience_that_covers_every_way_back():
    hearing = Hearing()
    hearing.stop(90, 100, is_deaf=False)
    assert (hearing.ran_out(2, 100), hearing.ran_out(3, 100)) == (98, 87)


def test_upsets_hold_the_clock_for_a_grace_each_and_three_in_all():
    hearing = Hearing()
    hearing.upset(100, 100)
    assert (hearing.ran_out(10, 102.9), hearing.ran_out(10, 103), hearing.ran_out(1, 101)) == (90, 93, 100)
    for at in range(102, 130, 2):
        hearing.upset(at, at)
        assert hearing.ran_out(10, at + 1) == max(100, at + 1 - 9) - 10
