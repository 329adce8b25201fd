"""The version of a job's last grade may have broken since."""

from collections import Counter

from tests.seats.bench import FAIL, Bench
from tests.seats.test_unchosen import enqueue


def test_a_run_passes_over_it():
    bench = Bench(fanout=1)
    [old] = bench.hire("a", work_s=0.1, version="old")
    bench.submit()
    bench.run(1)
    old.value = FAIL
    bench.submit()
    bench.run(15)
    assert [seal.status for seal in bench.seals] == ["complete", "short"]
    bench.hire("a", work_s=0.1, version="new")
    enqueue(bench, 30)
    bench.run(15)
    assert Counter((seal.status, seal.version) for seal in bench.seals[2:]) == {("complete", "new"): 30}
