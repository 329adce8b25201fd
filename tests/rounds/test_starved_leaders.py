"""When every node is starved, elections and entries take seconds. That is no sign of room for more rounds."""

import pytest

from tallyhouse.rounds.leading.starting.overload import Overload
from tallyhouse.rounds.leading.surroundings import Surroundings
from tests.rounds.test_overload import spec


def starts_of(control, jobs):
    started, job = 0, spec(every=2.0)
    for id in range(jobs):
        if control.deferral_s(job, 0.9) is None and not control.sheds(id, job):
            control.started(job)
            started += 1
    return started


@pytest.mark.parametrize(("is_starved", "starts"), [(True, range(4)), (False, [100])])
def test_shedding_outlasts_an_election_that_starvation_made_long(is_starved, starts):
    kept = Surroundings(lambda name: False, start_rate=10_000, pressure=0.5, is_starved=lambda: is_starved)
    control = Overload(kept, 0.0, unled_s=4.0)
    control.follow(0.03, 0.3)
    assert starts_of(control, 100) in starts


@pytest.mark.parametrize(("is_starved", "starts"), [(True, 0), (False, 100)])
def test_one_long_step_with_lag_is_an_overload_only_in_a_starved_process(is_starved, starts):
    control = Overload(Surroundings(lambda name: False, is_starved=lambda: is_starved), 0.0)
    control.follow(3.0, 3.0, silent_s=0.16)
    assert starts_of(control, 100) == starts
