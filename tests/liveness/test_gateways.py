"""The live count of direct workers whose gateway is in trouble, on the real cores."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse.errors import Overloaded
from tallyhouse.gateway import server
from tallyhouse.liveness.count import LiveCount
from tallyhouse.wire.api import CountLive
from tallyhouse.wire.census import CENSUS_S
from tests.gateway.bench import TICK_S, Bench

WORKERS = 20


class Counted:
    """A catalog replica that hears one gateway, on a node whose other processes run."""

    def __init__(self):
        self.bench = Bench(WORKERS)
        self.now = self._census_at = self.bench.now
        self._count = LiveCount(self.now)
        assert self.run(1)[-1] == WORKERS

    def run(self, seconds):
        bench, counts = self.bench, []
        for _ in range(round(seconds / TICK_S)):
            bench.now = self.now
            bench.run(TICK_S)
            if bench.now >= self._census_at:
                self._census_at = bench.now + CENSUS_S
                self._count.hear("link", ("a", 0), bench.gateway.census(bench.now), bench.now)
            counts += self.stall(TICK_S)
        return counts

    def stall(self, seconds):
        counts = []
        for _ in range(round(seconds / TICK_S)):
            self.now += TICK_S
            self._count.tick(self.now, 0.0)
            counts.append(self.read(CountLive()))
        return counts

    def read(self, query):
        return self._count.read(query, {"a"}, {"a"}, self.now).live.count

    def starve(self, stalled_s, running_s, turns):
        return [count for _ in range(turns) for count in self.stall(stalled_s) + self.run(running_s)]


@pytest.mark.parametrize("phase", [0.0, 0.07, 0.13, 0.19])
def test_a_frozen_gateways_workers_count_for_most_of_two_seconds_and_the_count_is_never_unknown(phase):
    counted = Counted()
    counted.run(phase)
    assert set(counted.stall(1.4)) == {WORKERS}
    counts = counted.stall(0.5)
    assert None not in counts and counts[-1] == 0


@pytest.mark.parametrize("running_s", [TICK_S, 0.22])
@pytest.mark.parametrize("stalled_s", [0.1, 0.4, 0.65, 0.75])
def test_a_gateway_that_steps_twice_in_two_seconds_keeps_its_workers_in_the_count(stalled_s, running_s):
    assert set(Counted().starve(stalled_s, running_s, turns=6)) == {WORKERS}


@pytest.mark.parametrize("running_s", [TICK_S, 0.22])
@pytest.mark.parametrize("stalled_s", [1.0, 1.28, 1.4])
def test_a_slower_gateways_workers_are_counted_or_the_count_is_unknown(stalled_s, running_s):
    counted = Counted()
    assert set(counted.starve(stalled_s, running_s, turns=6)) <= {WORKERS, None}
    assert set(counted.run(1)[-50:]) == {WORKERS}


def test_a_frame_that_waited_out_a_stall_does_not_keep_its_worker_counted_past_two_seconds():
    counted = Counted()
    counted.stall(0.65)
    counted.run(TICK_S)
    assert counted.stall(1.3)[-1] != WORKERS


def test_a_gateway_that_froze_between_its_step_and_its_census_lists_nobody():
    bench = Bench(WORKERS)
    census = bench.gateway.census_taker.for_new_link(bench.gateway.census(bench.now + 6))
    assert census.direct_roll.joined == census.quiet == b""


def test_a_census_of_a_settled_fleet_names_no_worker_but_to_a_new_link():
    bench = Bench(WORKERS)
    bench.gateway.census(bench.now)
    bench.run(CENSUS_S)
    census = bench.gateway.census(bench.now)
    whole = bench.gateway.census_taker.for_new_link(census)
    assert len(whole.direct_roll.joined) == 8 * WORKERS
    assert len(encode(census)) <= len(encode(whole)) - 8 * WORKERS


def pumped(monkeypatch, step_s, stall_s=0.0):
    """When a gateway's steps began, and when it sent each census."""
    now, steps, censuses = [100.0], [], []

    def step():
        if len(steps) == 5:
            raise StopAsyncIteration
        steps.append(now[0])
        now[0] += step_s
        return steps[-1], 100

    async def rest(*_):
        now[0] += stall_s
        return True

    class Link:
        send = staticmethod(lambda census: censuses.append(census.stamp))

    gateway = object.__new__(server.Server)
    gateway.core, gateway._step, gateway._siblings = Bench().gateway, step, 1
    gateway._sleep, gateway.sockets = rest, SimpleNamespace(shake_hands=lambda: None)
    gateway.mesh = SimpleNamespace(links={(0, "a"): Link()}, stalls=SimpleNamespace(is_starved=True))
    gateway._census_at, gateway._census_links, gateway._wake = 0.0, set(), asyncio.Event()
    monkeypatch.setattr(server, "monotonic", lambda: now[0])
    with pytest.raises(StopAsyncIteration):
        asyncio.run(gateway.pump())
    return steps, censuses


def test_a_gateway_whose_steps_are_slow_sends_a_census_after_each(monkeypatch):
    """With a census for every third step, it was taken for frozen while it still served its workers."""
    steps, censuses = pumped(monkeypatch, 0.8)
    assert censuses == [began + 0.8 for began in steps]


def test_a_gateway_says_that_it_is_back_before_it_catches_up(monkeypatch):
    """Its workers ran out of time during that step, and the count was low where it should be unknown."""
    steps, censuses = pumped(monkeypatch, 0.2, stall_s=1.3)
    assert set(censuses) >= {*steps[1:], *(began + 0.2 for began in steps)}


def test_a_census_with_no_news_makes_the_count_unknown_where_it_would_be_low():
    counted = Counted()
    counted.stall(1.3)
    counted._count.hear("link", ("a", 0), counted.bench.gateway.census(counted.now), counted.now)
    assert set(counted.stall(0.7)) == {WORKERS, None}


def test_a_worker_that_was_sent_away_still_counts_for_its_handler_and_is_forgotten_later():
    counted = Counted()
    gateway = counted.bench.gateway
    gateway.connections.reject(1, Overloaded("go elsewhere"))
    counted.run(CENSUS_S + 0.11)
    whole, by_handler = (counted.read(query) for query in (CountLive(), CountLive(handler="h")))
    assert whole == by_handler == WORKERS
    counted.run(5)
    [kind] = gateway.census_taker.for_new_link(gateway.census(counted.now)).kinds
    assert len(kind.joined) // 8 == counted.read(CountLive(handler="h")) == WORKERS - 1


@pytest.mark.parametrize("says_hello", [False, True])
def test_a_mover_that_dies_as_it_arrives_is_not_waited_for_until_the_count_is_unknown(says_hello):
    bench = Bench(1)
    bench.frozen.add(1)
    bench.gateway.connections.connect(2, bench.now)
    if says_hello:
        bench.receive(2, bench.workers[1].connect(bench.now + 1))
        bench.workers[2], bench.heard[2] = bench.workers[1], b""
        bench.frozen.add(2)
    bench.run(0.5)
    assert bench.gateway.census(bench.now).joining_s > 0.4
    bench.run(0.4)
    assert bench.gateway.census(bench.now).joining_s < 0.1


@pytest.mark.parametrize("late", [0, 8])
def test_a_worker_whose_frames_are_being_resent_still_counts_while_others_are_heard_late(late):
    counted = Counted()
    frozen = counted.bench.frozen
    frozen.update(range(1, 2 + late))
    counted.run(0.5)
    frozen.intersection_update({1})
    assert min(counted.run(0.9)) == (WORKERS if late else WORKERS - 1)
    assert counted.run(0.5)[-1] == WORKERS - 1


@pytest.mark.parametrize("phase", [0.0, 0.07, 0.13])
def test_a_worker_that_falls_silent_on_a_starved_and_lossy_gateway_leaves_the_count_known(phase):
    counted = Counted()
    counted.run(phase)
    bench, census = counted.bench, counted.bench.gateway.census
    bench.gateway.census = lambda now: replace(census(now), is_starved=True)
    counted.stall(0.38)  # so that its last frame may be that much older than it seems
    counted.run(TICK_S)
    bench.frozen.add(next(iter(bench.workers)))
    counts = []
    for _ in range(25):
        bench.gateway.roster.detector.lossy_at = counted.now
        counts += counted.run(0.1)
    assert set(counts) == {WORKERS, WORKERS - 1} and counts[-1] == WORKERS - 1


@pytest.mark.parametrize("phase", [0.0, 0.07, 0.13, 0.19])
def test_a_worker_that_comes_straight_back_as_another_kind_counts_as_that(phase):
    """As with another team's token. It has the same connection's number, so no roll changes."""
    counted = Counted()
    counted.run(phase)
    bench, worker = counted.bench, counted.bench.workers[1]
    worker.disconnect()
    bench.gateway.connections.close(1)
    worker.hello.tags = ["new"]
    bench.join(1, worker)
    counted.run(1)
    assert [counted.read(CountLive(tags=tags)) for tags in (("new",), ())] == [1, WORKERS]
