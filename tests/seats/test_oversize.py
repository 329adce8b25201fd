"""A result that is refused for its size is final, and its round is never complete."""

from functools import reduce

import pytest

from tallyhouse import Collect, Lead, Vote, limits
from tallyhouse.wire import worker as wire
from tallyhouse.worker import results
from tests.seats.bench import Bench

RELEASED_COMMAND = "the handler's process failed: it wrote a line over the limit of 8,388,608 bytes"


class Unaffordable:
    def model_dump(self, **_):
        raise MemoryError


RESULTS = {
    "bytes": lambda: results.of_value(bytes(limits.VALUE_BYTES)),
    "depth": lambda: results.of_value(reduce(lambda inner, _: [inner], range(70), 0)),
    "an integer": lambda: results.of_value(10**2000),
    "memory": lambda: results.of_value(Unaffordable()),
    "a released worker's command": lambda: results.of_text(wire.ERROR, RELEASED_COMMAND),
}


def first_answers(result, has_election=False, **spec):
    bench = Bench(**{"fanout": 4, "quorum": 0.5, "aggregate": Collect()} | spec)
    workers = bench.hire("abcabcab", value="small")
    bench.submit()
    first = next(worker for worker in workers if worker.tasks)
    first.core.finish(first.tasks[0], result, bench.now)
    bench.run(0.3)
    if has_election:
        bench.elect()
    for worker in workers:
        worker.work_s = 0
    bench.run(11)
    [seal] = bench.seals
    return seal, sum(len(worker.tasks) for worker in workers)


@pytest.mark.parametrize("has_election", [False, True])
@pytest.mark.parametrize("what", RESULTS)
def test_it_is_not_drawn_again(what, has_election):
    seal, calls = first_answers(result := RESULTS[what](), has_election)
    assert (seal.status, seal.failures, calls) == ("partial", {"too_large": 1}, 4)
    assert list(seal.errors) == [result[2].decode()]


def test_no_later_wave_makes_up_for_it():
    seal, _ = first_answers(RESULTS["bytes"](), fanout=6, wave=2, until=Lead(2), aggregate=Vote())
    assert (seal.status, seal.failures) == ("partial", {"too_large": 1})


def test_a_worker_whose_results_are_all_too_large_is_not_benched_to_make_rounds_complete():
    bench = Bench(fanout=3, aggregate=Collect())
    bench.hire("ab", work_s=0, value="small")
    bench.hire("c", work_s=0, value=bytes(limits.VALUE_BYTES))
    for _ in range(12):
        bench.submit()
    assert [seal.status for seal in bench.seals] == ["partial"] * 12


def test_a_handler_that_raises_of_some_other_size_has_only_failed():
    try:
        (lambda: limits.check_size("the result", 2, 1))()
    except Exception as error:
        seal, calls = first_answers(results.of_exception(error), quorum=1.0)
    assert (seal.status, calls) == ("complete", 5)
