"""The seats of the dead do not stay unknown past their patience."""

import pytest

from tallyhouse.wire.frames import frame
from tallyhouse.wire.worker import BEAT
from tests.seats.bench import ABSTAIN, Bench
from tests.seats.test_hearing import hold_frames
from tests.seats.test_retry_moves import refuse
from tests.seats.test_roll_call import outcome


def test_most_workers_freeze_beside_a_few_that_only_ever_upload():
    bench = Bench(fanout=30, floor=0.2, deadline=2, every=0.2, input=0, late="refuse")
    busy, dying = bench.hire("a" * 9, work_s=0), bench.hire("a" * 21, work_s=0.3)
    for worker in busy:
        worker.send = lambda data, send=worker.send: send(data + frame(BEAT, bytes(2000)))
    bench.run(1)
    earlier = len(bench.seals)
    for worker in dying:
        worker.freeze()
    bench.run(4)
    seals = bench.seals[earlier:]
    assert {seal.status for seal in seals} == {"complete"} and seals[-1].fresh == 9
    assert max(seal.elapsed for seal in seals) < 1.5


def test_a_seat_whose_last_task_went_to_a_dead_worker_does_not_wait_for_another_that_reconnected():
    bench = Bench(fanout=2, floor=0.5, deadline=30, attempts=2)
    bench.hire("a", work_s=0)
    [first] = bench.hire("a")
    bench.submit(key="k")
    bench.run(0.5)
    first.hang_up()
    bench.run(2.7)
    [second] = bench.hire("a")
    second.freeze()
    bench.run(0.5)
    [other] = bench.hire("b")
    other.hang_up()
    other.connect("c")
    bench.run(4)
    assert len(second.tasks) == 1 and outcome(bench) == [("complete", {"fresh": 1, "silent": 1})]


def test_a_round_under_its_floor_seals_once_its_silent_seat_has_no_attempt_left():
    bench = Bench(fanout=2, floor=1.0, deadline=30, attempts=1)
    _, [dead] = bench.hire("a", work_s=0), bench.hire("a")
    bench.submit()
    bench.run(0.5)
    dead.freeze()
    bench.run(3.5)
    assert outcome(bench) == [("short", {"fresh": 1, "silent": 1})]


@pytest.mark.parametrize("elects", ["never", "before", "after"])
def test_a_seat_with_two_workers_is_awaited_until_both_have_abstained_and_no_longer(elects):
    bench = Bench(fanout=2, floor=0.5, deadline=30, patience=8)
    first, other = bench.hire("aa", value=ABSTAIN)
    other.value = 1
    bench.submit()
    [second] = bench.hire("b", value=ABSTAIN)
    refuse(bench, first)
    bench.nodes["b"].lag()  # so that the first is not recalled
    refuse(bench, first)
    bench.nodes["b"].kill()
    if elects == "before":
        bench.elect()
    first.answer()
    bench.run(0.6)
    assert bench.labels() == {"running": 1, "unknown": 1}
    second.connect("c")
    second.answer()
    bench.run(0.2)
    if elects == "after":
        bench.elect()
    other.answer()
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 1, "failed": 1})]


def test_a_seat_that_has_moved_is_awaited_until_its_last_worker_has_abstained_and_no_longer():
    bench = Bench(fanout=2, floor=0.5, deadline=30, patience=8)
    [first], _ = bench.hire("a"), bench.hire("a", work_s=0)
    bench.submit()
    [second] = bench.hire("b", value=ABSTAIN)
    refuse(bench, first), refuse(bench, first)
    assert first.tasks[0].outcome and second.tasks
    bench.nodes["b"].kill()
    bench.run(1)
    assert bench.labels() == {"fresh": 1, "unknown": 1}
    second.connect("c")
    second.answer()
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 1, "failed": 1})]


def test_a_worker_that_abstains_as_it_is_recalled_does_not_account_for_the_other():
    bench = Bench(fanout=2, floor=0.5, deadline=30, patience=8)
    [first], _ = bench.hire("a", value=ABSTAIN), bench.hire("a", work_s=0)
    bench.submit()
    [second] = bench.hire("b")
    refuse(bench, first)
    bench.nodes["a"].lag()
    refuse(bench, first)
    release = hold_frames(first)
    first.answer()
    bench.nodes["a"].recover()
    bench.run(0.15)
    bench.nodes["b"].kill()
    release()
    bench.run(2)
    [open_round] = bench.shards[1].leader.rounds.awake.values()
    assert open_round.seats.failed and open_round.seats.attempts.recalled
    second.connect("c")
    second.answer()
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 2})]


@pytest.mark.parametrize("has_answered", [False, True])
def test_a_silent_worker_that_has_had_a_seat_keeps_no_other_unknown(has_answered):
    bench = Bench(fanout=3, floor=0.1, deadline=30, patience=8)
    _, silent = bench.hire("aa")
    bench.submit()
    if has_answered:
        silent.answer()
    bench.run(0.5)
    silent.freeze()
    bench.run(1.5)
    assert bench.labels() == {"running": 1, "fresh" if has_answered else "unknown": 1, "unoffered": 1}


def test_a_silent_worker_with_no_seat_is_awaited_beside_one_that_has_a_seat():
    bench = Bench(fanout=4, floor=0.1, deadline=30, patience=8)
    _, holder, spare = bench.hire("aaa")
    spare.freeze()
    bench.run(1.2)
    bench.submit()
    bench.run(0.5)
    holder.freeze()
    bench.run(1.5)
    assert bench.labels() == {"running": 1, "unknown": 2, "unoffered": 1}
