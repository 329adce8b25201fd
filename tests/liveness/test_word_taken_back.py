"""A node that only shards' leaders hear may hide workers, but only for as long as one does hear it."""

import pytest

from tallyhouse.liveness.count import LiveCount
from tallyhouse.wire.api import CountLive
from tallyhouse.wire.census import CENSUS_S
from tests.seats.bench import Bench

C = 0, "c"


class Catalog:
    """A replica that hears nodes a and b. The second shard has no job, so its leader seldom speaks."""

    def __init__(self):
        self.bench = Bench(shards=2)
        for shard in self.bench.shards.values():
            shard._surroundings.members = "abc"
        self.bench.hire("ab")
        self.count = LiveCount(self.bench.now)

    def cut(self, *shards):
        """These shards' leaders lose node c."""
        for number in shards:
            shard = self.bench.shards[number]
            shard.detach(C, self.bench.now)
            shard.report = lambda name, *rest, report=shard.report: name != C and report(name, *rest)

    def heal(self, number):
        del self.bench.shards[number].report
        self.bench.shards[number].attach(C, self.bench.now)

    def run(self, seconds):
        counts, bench = [], self.bench
        for _ in range(round(seconds / CENSUS_S)):
            bench.run(CENSUS_S)
            for name in "ab":
                self.count.hear(name, (name, 0), bench.nodes[name].gateway.census(bench.now), bench.now)
            self.count.tick(bench.now, 0.0)
            counts.append(self.count.read(CountLive(), set("abc"), "ab", bench.now).live.count)
        return counts


@pytest.fixture(params=[2.6, 3.2, 3.8])
def catalog(request):
    catalog = Catalog()
    assert catalog.run(request.param)[-1] is None
    return catalog


@pytest.mark.parametrize("lose", [lambda node: node.kill(), lambda node: node.freeze(gone=True)])
def test_there_is_a_count_soon_after_the_leaders_lose_the_node_too(catalog, lose):
    lose(catalog.bench.nodes["c"])
    assert catalog.run(1.4)[-1] == 2


def test_there_is_none_while_another_leader_still_hears_it(catalog):
    catalog.cut(1)
    assert set(catalog.run(5)) == {None}


def test_there_is_none_soon_after_an_idle_leader_hears_it_again(catalog):
    catalog.cut(1, 2)
    assert catalog.run(1.4)[-1] == 2
    catalog.heal(2)
    assert catalog.run(1.8)[-1] is None


def test_a_new_leader_that_lacks_it_takes_back_the_word_of_the_last(catalog):
    catalog.cut(1, 2)
    catalog.bench.elect()
    assert catalog.run(1.4)[-1] == 2


@pytest.mark.parametrize("elects", [False, True])
def test_a_brief_cut_or_an_election_gives_no_count_in_a_split(catalog, elects):
    catalog.bench.elect()
    catalog.run(0.2)
    catalog.cut(1, 2)
    if elects:
        catalog.bench.elect()
    counts = catalog.run(0.6)
    catalog.heal(2)
    assert {*counts, *catalog.run(3)} == {None}
