import pytest

from tests.known.symptom import known, shows
from tests.seats.bench import Bench


@pytest.mark.parametrize("rate", [4, 6])
@known("its schedule leaves too little of its rate for the rounds that are open")
def test_a_periodic_job_finishes_the_rounds_that_opened_with_no_worker(rate):
    bench = Bench(input=0, fanout=2, every=0.5, rate=rate, deadline=15)
    bench.run(3)
    bench.hire("ab", work_s=0)
    bench.run(16)
    shows(any(seal.status == "short" for seal in bench.seals))
    assert len(bench.seals) > 30
