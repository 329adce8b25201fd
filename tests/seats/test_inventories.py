"""A worker that is back in time keeps its seats, however long it then takes to say which they are."""

import pytest
from msgspec.msgpack import decode, encode

from tallyhouse.wire.frames import HEADER, Splitter, frame
from tallyhouse.wire.worker import BEAT, HELD, HELLO, NUMBERS, ROW_BYTES
from tallyhouse.worker.results import pack_row
from tests.seats.bench import Bench, counts
from tests.seats.test_moves import assert_it_counts_the_slow_worker, waiting_for_one


def back_at_the_last_moment(is_excused):
    """The slow worker has connected to gateway b, and is frozen so that the test can speak for it."""
    bench, slow = waiting_for_one(deadline=30)
    bench.run(0.5)
    if is_excused:
        bench.nodes["a"].kill()
    else:
        slow.hang_up()
    bench.run(2.8)
    slow.connect("b")
    slow.freeze()
    return bench, slow


def assert_it_stays_owed(bench, seconds):
    for _ in range(round(seconds / 0.05)):
        bench.run(0.05)
        assert not bench.seals


either_grace = pytest.mark.parametrize("is_excused", [False, True])


@either_grace
@pytest.mark.parametrize("slow_part", ["hello", "welcome", "gateway"])
def test_a_worker_that_is_greeted_slowly_keeps_its_seat(is_excused, slow_part):
    bench, slow = back_at_the_last_moment(is_excused)
    hello = slow.node.unread.pop(slow.connection) if slow_part == "hello" else b""
    slow.node.frozen = slow_part == "gateway"
    assert_it_stays_owed(bench, 1.2)
    slow.node.frozen = slow.frozen = False
    slow.send(hello)
    assert_it_stays_owed(bench, 1)
    assert_it_counts_the_slow_worker(bench, slow)


@either_grace
def test_an_inventory_that_arrives_a_byte_at_a_time_keeps_its_seat(is_excused):
    bench, slow = back_at_the_last_moment(is_excused)
    bench.run(0.02)
    for byte in slow.core.flush(bench.now):
        slow.send(bytes([byte]))
        assert_it_stays_owed(bench, 0.1)
    slow.frozen = False
    assert_it_counts_the_slow_worker(bench, slow)


@either_grace
@pytest.mark.parametrize("fault", ["hang up", "gateway"])
def test_a_worker_whose_inventory_is_cut_short_keeps_its_seat(is_excused, fault):
    bench, slow = back_at_the_last_moment(is_excused)
    bench.run(0.02)
    slow.send(slow.core.flush(bench.now)[: HEADER.size + ROW_BYTES // 2])
    bench.run(0.3)
    lose(slow, fault)
    assert_it_stays_owed(bench, 0.3)
    slow.connect("c")
    slow.frozen = False
    assert_it_stays_owed(bench, 1)
    assert_it_counts_the_slow_worker(bench, slow)


@either_grace
def test_a_worker_that_freezes_before_its_inventory_is_not_awaited_for_ever(is_excused):
    bench, _ = back_at_the_last_moment(is_excused)
    bench.run(2.1)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1}]


def test_a_worker_that_never_finishes_its_inventory_does_not_hold_up_other_workers_graces():
    bench, slow = waiting_for_one(deadline=60, patience=0.75)
    [other] = bench.hire("b")
    other.hang_up()
    other.connect("b")
    other.core.hello.held = 1
    other.node.unread[other.connection] = frame(HELLO, encode(other.core.hello))
    bench.run(30)
    slow.hang_up()
    bench.run(3)
    assert len(bench.seals) == 1


class OlderCore:
    """A worker as earlier releases have it: no `held` in its Hello, empty beats, and no HELD for a result."""

    def __init__(self, core):
        self._core = core

    def __getattr__(self, name):
        return getattr(self._core, name)

    def connect(self, give_up_at):
        hello = decode(self._core.connect(give_up_at)[HEADER.size :])
        hello.pop("held", None)
        return frame(HELLO, encode(hello))

    def flush(self, now):
        finished = tuple(
            pack_row(task.ticket, HELD, bytes(8))[:-8] for task in self._core.tasks.values() if task.row
        )
        data = b""
        for kind, count, payload in Splitter(1 << 20).feed(self._core.flush(now)):
            if kind == NUMBERS:
                rows = (payload[at : at + ROW_BYTES] for at in range(0, len(payload), ROW_BYTES))
                payload = b"".join(row for row in rows if row[:-8] not in finished)
            data += frame(kind, b"" if kind == BEAT else payload, count)
        return data


def waiting_for_an_older_worker(**spec):
    bench = Bench(**spec)
    [slow], _ = bench.hire("a"), bench.hire("bc", work_s=0)
    slow.core = OlderCore(slow.core)
    bench.submit()
    bench.run(1)
    assert bench.labels() == {"fresh": 2, "running": 1}
    return bench, slow


def lose(slow, fault):
    {"freeze": slow.freeze, "hang up": slow.hang_up, "gateway": slow.node.kill}[fault]()


@pytest.mark.parametrize("attempts", [1, 3])
@pytest.mark.parametrize("fault", ["freeze", "hang up"])
def test_a_worker_that_never_acknowledges_is_silent_once_it_has_died(fault, attempts):
    bench, slow = waiting_for_an_older_worker(attempts=attempts, patience=0.75)
    bench.witness("a")
    lose(slow, fault)
    bench.run(1.4)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1}]


def test_a_worker_that_never_acknowledges_is_silent_after_its_lost_gateway_s_grace():
    bench, slow = waiting_for_an_older_worker()
    lose(slow, "gateway")
    assert_it_stays_owed(bench, 2.95)
    bench.run(0.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1}]


@pytest.mark.parametrize("has_finished", [False, True])
@pytest.mark.parametrize(("fault", "away_s"), [("hang up", 0.6), ("gateway", 2.8)])
def test_a_worker_that_never_acknowledges_keeps_its_seat_and_gets_no_other(fault, away_s, has_finished):
    bench, slow = waiting_for_an_older_worker()
    lose(slow, fault)
    assert_it_stays_owed(bench, away_s)
    if has_finished:
        slow.answer()
    slow.connect("b")
    bench.run(1)
    if not has_finished:
        assert bench.labels() == {"fresh": 2, "running": 1}
        assert_it_counts_the_slow_worker(bench, slow)
    assert (len(slow.tasks), [counts(seal) for seal in bench.seals]) == (1, [{"fresh": 3}])


def test_a_connection_that_waited_for_a_stalled_gateway_is_dated_from_before_the_stall():
    """So a grace that ended during the stall stays open until that worker's inventory has come."""
    bench = Bench()
    [mover] = bench.hire("b")
    bench.submit()
    node, stalled_at = bench.nodes["a"], bench.now
    node.freeze()
    mover.hang_up()
    bench.run(0.3)
    mover.connect("a")  # which stands for the gateway's accepting it as it runs again
    assert node.gateway.connections.joining_since(bench.now) == stalled_at
    node.step(bench.now)
    assert node.gateway.connections.joining_since(bench.now) == stalled_at
