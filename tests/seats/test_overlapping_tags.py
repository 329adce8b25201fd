"""A panel is filled whenever its workers could fill it, however their tags overlap."""

import itertools
from random import Random

import pytest

from tallyhouse.model.matching import match
from tests.seats.bench import Bench
from tests.seats.test_panels import panel_bench
from tests.seats.test_roll_call import outcome


def test_a_panel_is_filled_by_just_enough_workers_whose_tags_overlap():
    bench = panel_bench(dict.fromkeys("wxyz", 1), deadline=2)
    for node, tags in zip("abca", ["xy", "yz", "zw", "wx"], strict=True):
        bench.hire(node, work_s=0, tags=list(tags))
    bench.submit()
    bench.run(3)
    assert outcome(bench) == [("complete", {"fresh": 4})]


@pytest.mark.parametrize("seed", range(12))
def test_any_workers_that_could_just_fill_a_panel_fill_each_round_of_a_backlog(seed):
    rng = Random(seed)
    panel = {tag: rng.randint(1, 2) for tag in "vwxyz"}
    bench = panel_bench(panel, deadline=2, floor=1.0)
    seats = [tag for tag, count in panel.items() for _ in range(count)]
    for tag in rng.sample(seats, len(seats)):
        tags = sorted({tag, *rng.sample(list(panel), rng.randint(0, 2))})
        bench.hire(rng.choice("abc"), work_s=rng.uniform(0, 0.2), tags=tags, slots=1 + seed % 3)
    bench.submit(6)
    bench.run(3)
    assert outcome(bench) == [("complete", {"fresh": len(seats)})] * 6


@pytest.mark.parametrize("seed", range(50))
def test_a_matching_is_as_large_as_any(seed):
    """By Hall's theorem, it lacks as many workers as the worst-off set of tags does."""
    rng, tags = Random(seed), range(5)
    wanted = [rng.randint(0, 6) for _ in tags]
    pools = [rng.sample(tags, rng.randint(1, 3)) for _ in range(6)]
    sizes = [rng.randint(0, 4) for _ in pools]
    taken = match(wanted, pools, [[size // 2 for size in sizes], sizes])
    for pool, size in enumerate(sizes):
        assert sum(taken[tag][pool] for tag in pools[pool]) == sum(each[pool] for each in taken) <= size
    assert all(taken[tag].total() <= wanted[tag] for tag in tags)

    def lack(some):
        workers = sum(size for pool, size in zip(pools, sizes, strict=True) if set(pool) & set(some))
        return sum(wanted[tag] for tag in some) - workers

    subsets = (some for count in range(6) for some in itertools.combinations(tags, count))
    assert sum(wanted) - sum(each.total() for each in taken) == max(map(lack, subsets))


@pytest.mark.parametrize("plenty", "az")
@pytest.mark.parametrize("nodes", ["aaaaa", "abcab", "aabcc"])
@pytest.mark.parametrize("slots", [1, 4])
def test_too_few_workers_fill_each_tag_s_floor_first(plenty, nodes, slots):
    bench = panel_bench({plenty: 4, "b": 4}, floor=0.5, deadline=0.5)
    bench.hire(nodes[:3], work_s=0.05, tags=[plenty], slots=slots)
    bench.hire(nodes[3:], work_s=0.1, tags=[plenty, "b"], slots=slots)
    bench.submit(3)
    bench.run(1.5)
    assert [(seal.status, seal.panel["b"].fresh) for seal in bench.seals] == [("complete", 2)] * 3


@pytest.mark.parametrize("seed", [3, 6, 11, 12, 15, 16])
def test_too_few_workers_fill_the_floors_first_though_they_were_busy_when_the_round_opened(seed):
    rng, bench = Random(seed), Bench(fanout=1, deadline=5)
    panel = {tag: rng.choice([2, 4]) for tag in "xyz"[: rng.randint(2, 3)]}
    floors = [tag for tag, count in panel.items() for _ in range(count // 2)]
    rng.shuffle(floors)
    nodes = rng.choice(["a", "abc"])
    for tag in floors:
        node, work_s = rng.choice(nodes), rng.uniform(0.6, 1)
        tags = sorted({tag, *rng.sample(list(panel), rng.randint(0, 2))})
        bench.hire(node, work_s=work_s, slots=1, tags=tags)
    bench.submit(len(floors))
    bench.job(2, fanout=0, panel=panel, floor=0.5, deadline=3, every=4, input=0)
    bench.run(2.5)
    assert [(seal.status, seal.fresh) for seal in bench.seals if seal.job_id == 2] == [
        ("complete", len(floors))
    ]


def test_a_plentiful_tags_zones_and_workers_take_turns_beside_a_tag_that_is_contested():
    bench = panel_bench({"x": 1, "y": 4})
    bench.hire("a", work_s=0, tags=["x", "y"])
    zones = [bench.hire("a" * 8, work_s=0, tags=["y"], zone=zone) for zone in ("east", "west")]
    for _ in range(12):
        bench.submit()
    assert outcome(bench) == [("complete", {"fresh": 5})] * 12
    assert all({"east", "west"} <= seal.zones.keys() for seal in bench.seals)
    assert all(worker.tasks for workers in zones for worker in workers)
