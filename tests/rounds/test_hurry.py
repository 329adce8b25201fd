from tallyhouse.wire import bitmaps
from tallyhouse.wire.mesh import HURRY_S, round_key
from tests.rounds.bench import Bench


def after_rounds_of(seconds):
    bench = Bench()
    for number in 1, 2, 3:
        bench.submit()
        assert bench.fills[-1].terms.lull == bench.fills[-1].terms.due
        bench.run(seconds)
        bench.send(number, range(10))
    bench.submit()
    return bench


def test_a_round_that_seals_as_usual_has_a_lull_and_hurries_nobody():
    bench = after_rounds_of(0.5)
    assert 0.55 < bench.fills[-1].terms.lull - bench.fills[-1].terms.start < 0.7
    bench.run(0.45)
    bench.send(4, range(8))
    bench.run(1)
    assert (len(bench.seals), bench.hurries) == (4, [])


def test_a_slow_round_hurries_its_unanswered_seats_once_before_the_lull():
    bench = after_rounds_of(0.5)
    bench.send(4, range(6))
    bench.lose(4, [9])
    while not bench.hurries and bench.now < bench.fills[-1].terms.due:
        bench.run(0.005)
    assert bench.now < bench.fills[-1].terms.lull - HURRY_S / 2
    bench.run(0.5)
    seats = bitmaps.pack(0b1111 << 6)
    assert bench.hurries == [(round_key(1, 4), seats, bench.fills[-1].terms.start)]
