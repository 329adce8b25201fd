from tallyhouse import Lead, Vote
from tests.seats.bench import FAIL, Bench, counts


def test_a_wave_that_every_worker_has_failed_seals_at_once():
    bench = Bench(aggregate=Vote(), wave=1, until=Lead(2))
    bench.hire("abc", work_s=0, value=FAIL)
    bench.submit(key="k")
    bench.run(1)
    assert [(seal.closed_by, counts(seal)) for seal in bench.seals] == [("exhausted", {"failed": 1})]
