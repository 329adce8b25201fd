from tallyhouse import Collect
from tallyhouse.rounds.leading.starting import arrears
from tallyhouse.rounds.leading.starting.overload import Overload
from tallyhouse.rounds.leading.surroundings import Surroundings
from tests.known.symptom import known, shows
from tests.rounds.test_overload import spec
from tests.seats.bench import Bench
from tests.seats.test_notes import job_of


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


@known("nothing tells the size of such values until the first has come")
def test_a_first_burst_of_large_items_keeps_to_its_window(monkeypatch):
    monkeypatch.setattr(arrears, "WINDOW_BYTES", 100_000)
    monkeypatch.setattr(arrears, "BYTES_PER_S", 1)
    bench = Bench(fanout=1, aggregate=Collect())
    bench.hire("abc", work_s=0.3, value=bytes(10_000), slots=64)
    bench.submit(40)
    shows(job_of(bench).open_count > 10)
    assert job_of(bench).open_count
