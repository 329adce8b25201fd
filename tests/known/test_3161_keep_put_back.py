from tallyhouse.rounds.replicated import records
from tests.known.symptom import known, shows
from tests.rounds.bench import Bench
from tests.rounds.test_raised_keep import expiry, grade


@known("a raise adds its difference even to rounds that never had the lower keep")
def test_a_keep_that_is_lowered_and_put_back_leaves_older_seals_as_they_were():
    bench = Bench(fanout=1, keep=100)
    sealed_at = grade(bench, "a")
    bench.change(spec={"keep": 10})
    bench.change(spec={"keep": 100})
    kept_s = expiry(bench, records.seal_key(1, 1)) - sealed_at
    assert kept_s > 99
    shows(kept_s > 101)
