"""What `seats()` is told of a seat that had several workers."""

import pytest

from tallyhouse.model._packing import pack
from tallyhouse.model.explaining.seats import seats_of
from tallyhouse.model.seal import Detail
from tallyhouse.rounds.replicated import trails
from tests.seats.bench import FAIL, Bench


@pytest.fixture
def seat_of(monkeypatch):
    kept, at_seal = [], trails.at_seal
    monkeypatch.setattr(trails, "at_seal", lambda *given: kept.append(at_seal(*given)) or kept[-1])

    def read(bench):
        names = {each.core.welcome.worker: each.name for each in bench.workers if each.core.welcome}
        return seats_of(bench.seals[0], Detail(pack(b""), names=names, trail=kept[0]))[0]

    return read


def test_a_seats_error_is_that_of_the_worker_that_it_names(seat_of):
    bench = Bench(fanout=1, attempts=2, keep_values=True)
    [first] = bench.hire("a", value="no number")
    bench.submit()
    bench.hire("b", work_s=0, value=FAIL)
    first.answer()
    bench.run(1)
    assert [seat_of(bench)[name] for name in ("worker", "error", "attempts")] == ["w1", "wrong_type", 2]


@pytest.mark.parametrize("has_election", [False, True])
@pytest.mark.parametrize("has_spare", [False, True])
def test_an_offer_that_was_lost_with_its_gateway_counts(seat_of, has_spare, has_election):
    bench = Bench(fanout=1, keep_values=True)
    [first] = bench.hire("a")
    bench.run(0.2)
    bench.nodes["a"].lag()
    bench.submit()
    assert first.tasks
    bench.nodes["a"].kill()
    bench.hire("b" * has_spare, work_s=2)
    bench.run(4)
    if has_election:
        bench.elect()
    bench.run(7)
    assert seat_of(bench)["attempts"] == 1 + has_spare
