from msgspec.structs import replace

from tallyhouse.client.seal import BaseSeal
from tests.rounds.bench import Bench


def test_a_seal_says_how_many_starts_were_skipped_before_it():
    bench = Bench()
    bench.submit()
    bench.send(1, range(10))
    assert BaseSeal(replace(bench.seals[0], skipped=3), bench.spec).skipped == 3


def test_a_seal_says_what_closed_its_round():
    bench = Bench()
    bench.submit()
    bench.send(1, range(10))
    assert BaseSeal(bench.seals[0], bench.spec).closed_by == "quorum"
