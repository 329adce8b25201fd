"""Descriptions that come during a commit do not hold it up, and no entry is made without them."""

from types import SimpleNamespace

import pytest

from tallyhouse.replica.routes import Routes
from tallyhouse.rounds.leading.open_rounds import READ_ROUNDS
from tallyhouse.rounds.leading.seating.seat_table import SeatTable
from tests.seats.bench import Bench

ROUNDS = 3 * READ_ROUNDS


@pytest.fixture
def bench(monkeypatch):
    """An entry is in flight, and a gateway has a report of a loss in every round. `heard` counts the read."""
    bench, hear = Bench(fanout=70, deadline=60), SeatTable.hear
    workers = bench.hire("a" * 70, slots=ROUNDS)
    bench.submit(ROUNDS)
    bench.run(1)
    shard, bench.heard, bench.replies = bench.shards[1], [], []
    shard.leader.command(None, bench.replies.append)
    bench.now += 0.03
    bench.entry = shard.propose(bench.now)
    workers[0].hang_up()
    bench.run(0.1, leaders=False)
    monkeypatch.setattr(SeatTable, "hear", lambda *arguments: bench.heard.append(1) or hear(*arguments))
    return bench


def report(bench):
    while bench.nodes["a"].reports:
        bench.shards[1].report((0, "a"), bench.nodes["a"].reports.popleft()[1], bench.now)


def test_the_entry_is_answered_first_and_the_next_has_read_them_all(bench):
    report(bench)
    bench.shards[1].apply(bench.entry, bench.now)
    assert bench.replies and not bench.heard
    bench.shards[1].propose(bench.now)
    assert len(bench.heard) == ROUNDS
    assert bench.labels(ROUNDS) == {"running": 69, "unknown": 1}


def test_they_are_read_before_their_gateway_is_given_up(bench):
    report(bench)
    bench.shards[1].detach((0, "a"), bench.now)
    bench.shards[1].apply(bench.entry, bench.now)
    assert len(bench.heard) == ROUNDS
    assert bench.labels(ROUNDS) == {"unknown": 70}


def test_a_replica_reads_a_few_in_each_turn_of_its_loop(bench):
    turns, link = [], object()
    replica = SimpleNamespace(
        group=1, mesh=SimpleNamespace(), host=SimpleNamespace(poke=lambda: None, soon=turns.append)
    )
    routes = Routes(replica, bench.shards[1])
    routes._routes[0, "a"] = SimpleNamespace(via=link, is_untried=False)
    for _, each in bench.nodes["a"].reports:
        routes._hear((0, "a"), link, each)
    for count in range(0, ROUNDS, READ_ROUNDS):
        assert len(bench.heard) == count and len(turns) == 1
        turns.pop()()
    assert len(bench.heard) == ROUNDS and not turns
