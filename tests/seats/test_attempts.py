"""Only evidence about a worker ends a seat's attempt, and news of an earlier attempt changes nothing."""

import pytest
from msgspec.msgpack import decode, encode
from msgspec.structs import astuple

from tallyhouse.rounds.leading.seating.attempts import Attempts
from tallyhouse.rounds.replicated.state import SeatLog
from tests.seats.bench import ABSTAIN, FAIL, Bench, counts
from tests.seats.test_moves import waiting_for_one


@pytest.mark.parametrize("change", ["election", "sessions"])
@pytest.mark.usefixtures("forgetful_workers")
def test_a_seat_that_was_handed_back_given_out_again_and_went_silent_stays_silent(change):
    bench = Bench(floor=0.3, deadline=60, attempts=2)
    [mover], _ = bench.hire("a", work_s=0), bench.hire("c")
    bench.submit()
    returners = bench.shards[1].leader._tending._returners
    returners.introduce = lambda *_: False  # as if it moved just too late
    mover.hang_up()
    mover.connect("b")
    bench.run(0.3)
    assert len(mover.tasks) == 2
    del returners.introduce
    [second] = bench.hire("b")
    bench.run(0.5)
    assert [task.seat for task in second.tasks] == [mover.tasks[1].seat]
    second.freeze()
    bench.run(3.1)
    assert bench.labels() == {"fresh": 1, "running": 1, "silent": 1}
    for _ in range(2):
        if change == "election":
            bench.elect()
        else:
            for name in bench.nodes:
                bench.shards[1].attach((0, name), bench.now)
        bench.run(3.3)
        assert bench.labels() == {"fresh": 1, "running": 1, "silent": 1}


@pytest.mark.parametrize("with_leader", [False, True])
def test_a_seat_that_waits_at_one_lost_gateway_after_another_uses_no_attempt(with_leader):
    bench = Bench(input=0, every=30, fanout=1, floor=1.0, deadline=600, attempts=2)
    [busy] = bench.hire("a", slots=1)
    bench.run(30)
    assert (len(busy.tasks), bench.labels(2)) == (1, {"waiting": 1})
    for lost, following in "ab", "bc", "ca", "ab":
        bench.nodes[lost].kill()
        if with_leader:
            bench.elect()
        busy.connect(following)
        bench.restart(lost)
        bench.run(3.5)
        assert bench.labels(2) == {"waiting": 1}
    assert not bench.shards[1].leader.rounds[1 << 32 | 2].seats.retried
    busy.work_s = 0
    bench.run(0.5)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 1}] * 2


def test_a_seat_log_of_an_earlier_release_keeps_its_offers_and_used_attempts():
    stored = encode([{"east": b"\x03", "west": b"\x04"}, [b"\x02"], b"\x08", "v1"])
    log, attempts = decode(stored, type=SeatLog), Attempts(0b1111, allowed=2)
    attempts.restore(log)
    assert (attempts.offered, attempts.retried, attempts.unsent, log.version) == (0b111, 0b10, 0b1000, "v1")
    attempts.reach(0b111)
    assert attempts.spent == 0b10


@pytest.mark.parametrize("dies", [False, True])
def test_a_round_goes_on_from_a_seat_log_of_an_earlier_release(dies, monkeypatch):
    to_log = Attempts.to_log
    monkeypatch.setattr(Attempts, "to_log", lambda *args: SeatLog(*astuple(to_log(*args))[:4]))
    bench, slow = waiting_for_one()
    bench.run(1)
    monkeypatch.undo()
    bench.nodes["a"].kill()
    bench.elect()
    bench.run(2.5)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    if not dies:
        slow.answer()
        slow.connect("b")
    bench.run(0.8)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1} if dies else {"fresh": 3}]


def test_an_overdue_round_with_no_version_counts_the_workers_that_have_come():
    bench = Bench(deadline=2)
    bench.submit()
    for node in bench.nodes.values():
        node.lag()
    bench.hire("abc", version="v1")
    bench.run(2.5, leaders=False)
    for node in bench.nodes.values():
        node.recover()
    bench.run(0.2)
    assert [counts(seal) for seal in bench.seals] == [{"waiting": 3}]


def test_a_seat_that_is_abstained_from_in_a_later_attempt_has_failed_for_good_even_in_a_grace():
    bench = Bench(fanout=2, floor=1.0)
    bench.hire("a", work_s=0)
    [first] = bench.hire("a", value=FAIL)
    bench.submit()
    [second] = bench.hire("b", value=ABSTAIN)
    first.answer()
    bench.run(0.5)
    bench.elect()
    bench.run(0.2)
    second.answer()
    bench.run(0.2)
    assert [(seal.closed_by, counts(seal)) for seal in bench.seals] == [
        ("exhausted", {"fresh": 1, "failed": 1})
    ]
