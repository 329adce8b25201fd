"""A seal records why it lacked workers, so that its explanation need not guess."""

from tallyhouse.model.explaining.explain import explain
from tallyhouse.model.seal import digest_of
from tests.rounds.bench import spec_of
from tests.seats.bench import FAIL, Bench


def explained(bench):
    seal = bench.seals[-1]
    assert digest_of(seal) == seal.digest
    return str(explain(seal, spec_of()))


def test_a_handler_that_hangs_is_not_taken_for_a_lack_of_workers():
    bench = Bench(fanout=3, deadline=1)
    bench.hire("abc", work_s=None, slots=1)
    for _ in range(3):
        bench.submit()
        bench.run(1.5)
        assert "handler hangs" in explained(bench) and "Add workers" not in explained(bench)
    assert bench.seals[-1].stuck == 3


def test_benched_workers_are_counted():
    bench = Bench(fanout=3, deadline=1, attempts=1)
    bench.hire("ab", work_s=0)
    bench.hire("c", work_s=0, value=FAIL)
    for _ in range(6):
        bench.submit()
        bench.run(0.2)
    assert (bench.seals[-1].unoffered, bench.seals[-1].benched) == (1, 1)
    assert "1 matching worker could take no seat" in explained(bench)


def test_a_rounds_own_workers_are_not_taken_for_stuck_ones_at_its_deadline():
    bench = Bench(fanout=1, deadline=60)
    bench.hire("ab", work_s=None, slots=1)
    bench.submit()
    bench.job(2, fanout=2, every=60, deadline=1, input=0)
    bench.run(0.9)
    bench.run(0.6, leaders=False)  # so that the gateways report after the deadline, and before the seal
    bench.run(0.5)
    assert (bench.seals[-1].waiting, bench.seals[-1].stuck) == (1, 0)
