from msgspec.structs import replace

from tallyhouse.client.seal import BaseSeal
from tests.rounds.bench import Bench


def test_a_seal_says_how_many_starts_were_skipped_before_it():
    bench = Bench()
    bench.submit()
    bench.send(1, range(10))
    assert BaseSeal(replace(bench.seals[0], skipped=3), bench.spec).skipped == 3
