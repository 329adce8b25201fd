import numpy as np

from tallyhouse.wire.mesh import HURRY_S, SILENT, round_key
from tests.rounds.bench import Bench


def after_rounds_of(seconds):
    bench = Bench()
    for number in 1, 2, 3:
        bench.submit()
        assert bench.asks[-1].lull == bench.asks[-1].due
        bench.run(seconds)
        bench.send(number, range(10))
    bench.submit()
    return bench


def test_a_round_that_seals_as_usual_has_a_lull_and_hurries_nobody():
    bench = after_rounds_of(0.5)
    assert 0.55 < bench.asks[-1].lull - bench.asks[-1].start < 0.7
    bench.run(0.45)
    bench.send(4, range(8))
    bench.run(1)
    assert (len(bench.seals), bench.hurries) == (4, [])


def test_a_slow_round_hurries_its_unanswered_seats_once_before_the_lull():
    bench = after_rounds_of(0.5)
    bench.send(4, range(6))
    bench.claim(4, [9], SILENT)
    while not bench.hurries and bench.now < bench.asks[-1].due:
        bench.run(0.005)
    assert bench.now < bench.asks[-1].lull - HURRY_S / 2
    bench.run(0.5)
    seats = np.arange(6, 10, dtype="<u4").tobytes()
    assert bench.hurries == [(round_key(1, 4), seats, bench.asks[-1].start)]
