from tallyhouse.rounds.leading.starting.overload import Overload
from tallyhouse.rounds.leading.surroundings import Surroundings
from tests.known.symptom import known, shows
from tests.rounds.test_overload import spec


@known("lag is the shard's, and its window counts seats, so it cannot tell whose bytes are the cause")
def test_a_small_job_skips_no_start_while_another_jobs_values_slow_every_commit():
    control, clock, skipped = Overload(Surroundings(lambda name: False), 0.0), 0.0, 0
    control.started(spec(), rounds=30)
    for took_s in [0.002] * 100 + [0.5] * 6:
        clock += took_s
        control.lag.committed(took_s, clock)
        control.follow(0.0, clock)
        skipped += control.sheds(2, spec(every=0.5))
    shows(skipped > 0)
    assert not control.explain(2, spec(every=0.5))
