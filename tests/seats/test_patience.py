"""A worker that stops being heard keeps its seat for the round's patience, and a drain is free."""

import pytest

from tallyhouse.aggregates import Sum
from tallyhouse.errors import Invalid
from tallyhouse.gateway.presence.leases import Cause
from tallyhouse.gateway.seating import news
from tallyhouse.model.job import JobSpec
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.leading.tending import Tending
from tallyhouse.wire.mesh import LAST_ATTEMPT
from tests.seats.bench import FAIL, Bench, counts
from tests.seats.test_hearing import hold_frames
from tests.seats.test_moves import assert_it_counts_the_slow_worker, waiting_for_one


def spec(**fields):
    return JobSpec(handler="h", aggregate=Sum(), fanout=1, **fields)


def at_work(deadline=60, patience=None, **fields):
    """As `waiting_for_one`, with the default patience, once the task has been acknowledged."""
    bench, slow = waiting_for_one(deadline=deadline, patience=patience, **fields)
    bench.run(0.5)
    return bench, slow


def assert_awaited_for(bench, seconds):
    """A last frame may be a beat older than the freeze."""
    bench.run(seconds - 0.3)
    assert bench.labels() == {"fresh": 2, "unknown": 1}
    bench.run(0.45)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1}]


def drain(bench, worker):
    worker.core.drain(bench.now)
    worker.core.release(worker.tasks[-1], Code.CANCELLED, bench.now)
    bench.run(0.01)
    worker.hang_up()


def end_behind_a_relay(worker):
    worker.freeze()
    worker.node.gateway.connections.close(worker.connection, Cause.DEATH)


@pytest.mark.parametrize(
    ("deadline", "patience"), [(2, 0.2), (4, 2), (5, 3), (12, 3), (60, 15), (240, 60), (86_400, 60)]
)
def test_the_default_patience_follows_the_deadline(deadline, patience):
    def of(**fields):
        return spec(deadline=deadline, **fields).patience_s

    only_chance = max(3, patience)
    assert of(every=3600, late="carry") == pytest.approx(patience)
    for fields in {}, {"late": "carry"}, {"every": 3600}, {"every": 3600, "late": "refuse"}:
        assert of(**fields) == only_chance
    for no_room in {"late_share": 0}, {"late_window": 0}, {"late_window": 2.9}:
        assert of(every=3600, late="carry", **no_room) == only_chance
    assert of(patience=0.1) == 0.1


@pytest.mark.parametrize("patience", [-1, float("nan"), float("inf")])
def test_a_patience_that_is_no_time_is_refused(patience):
    with pytest.raises(Invalid, match="patience must be from 0"):
        spec(deadline=10, patience=patience)


@pytest.mark.parametrize(
    ("deadline", "patience", "seconds"), [(4, None, 3), (4, 2, 2), (60, None, 15), (10, 6, 6)]
)
@pytest.mark.parametrize("fault", ["freeze", "gateway", "election"])
def test_a_worker_is_awaited_for_the_patience_whatever_the_cause(deadline, patience, seconds, fault):
    bench, slow = at_work(deadline, patience)
    bench.witness("a")
    slow.freeze()
    if fault != "freeze":
        slow.node.kill()
    if fault == "election":
        bench.elect()
    assert_awaited_for(bench, seconds if fault == "freeze" else max(3, seconds))


@pytest.mark.parametrize("paused_s", [2, 20])
def test_a_worker_that_pauses_keeps_its_seat_from_a_spare_one(paused_s):
    bench, slow = at_work(600, floor=1.0)
    [spare] = bench.hire("a", work_s=0)
    slow.freeze()
    bench.run(paused_s)
    slow.frozen = False
    if paused_s > 15:  # by when its gateway has closed the connection
        slow.core.disconnect()
        slow.connect("b")
    bench.run(0.3)
    assert_it_counts_the_slow_worker(bench, slow)
    assert not spare.tasks


@pytest.mark.parametrize("nodes", ["abc", "aaa"])
def test_a_worker_keeps_its_seat_when_its_frames_alone_are_held_up(nodes):
    bench = Bench(deadline=20, floor=0.1)
    unlucky, *_ = bench.hire(nodes, work_s=0.8)
    bench.submit()
    bench.run(0.3)
    release = hold_frames(unlucky)
    bench.run(1.6)
    release()
    bench.run(0.5)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_a_task_that_a_silent_worker_never_acknowledged_needs_a_worker_once_the_patience_is_over():
    bench = Bench(floor=0.3)
    [cut_off], _ = bench.hire("a", work_s=0), bench.hire("bc", work_s=0)
    cut_off.freeze()
    cut_off.node = None  # so that its task is lost
    bench.submit()
    cut_off.core.disconnect()
    cut_off.frozen = False
    cut_off.connect("b")
    bench.run(3.2)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}]


def test_each_pause_has_the_whole_patience_though_the_worker_once_hung_up():
    bench, slow = at_work()
    slow.hang_up()
    slow.connect("a")
    bench.run(0.5)
    slow.freeze()
    bench.run(2)
    slow.frozen = False
    bench.run(0.5)
    slow.freeze()
    assert_awaited_for(bench, 15)


@pytest.mark.parametrize("before", [None, "pause", "silence", "election"])
@pytest.mark.parametrize(("fate", "seconds"), [("hang up", 3), ("drain", 0), ("end", 0)])
def test_a_known_fate_cuts_the_wait_short(fate, seconds, before):
    bench, slow = at_work()
    if before == "election":
        bench.elect()
    slow.frozen = before in ("pause", "silence")
    bench.run(3.5)
    slow.frozen = before == "silence" and fate != "drain"
    bench.run(0.3)
    if fate == "hang up":
        slow.hang_up()
        assert_awaited_for(bench, seconds)
    else:
        drain(bench, slow) if fate == "drain" else end_behind_a_relay(slow)
        bench.run(0.2)
        assert [counts(seal) for seal in bench.seals] == [{"fresh": 2, "silent": 1}]


def test_a_connection_that_closes_after_its_worker_has_moved_on_cuts_nothing_short():
    bench, slow = at_work()
    abandoned = slow.connection
    slow.connect("b")
    bench.run(2)
    slow.freeze()
    bench.run(2)
    bench.nodes["a"].closed.append(abandoned)
    assert_awaited_for(bench, 13)


def test_a_new_leader_awaits_a_worker_that_had_hung_up_for_the_rest_of_its_grace():
    bench, slow = at_work()
    slow.hang_up()
    bench.run(1)
    bench.elect()
    assert_awaited_for(bench, 2.2)  # the clock stood still since the last briefing


def test_a_new_leader_has_the_whole_patience_for_a_worker_that_had_hung_up_and_come_back():
    bench, slow = at_work()
    slow.hang_up()
    bench.run(1)
    slow.connect("b")
    bench.run(0.3)
    slow.node.kill()
    bench.elect()
    assert_awaited_for(bench, 15)


def test_the_patience_stands_still_while_the_whole_cluster_does():
    bench, slow = at_work()
    slow.freeze()
    bench.run(2)
    for node in bench.nodes.values():
        node.freeze()
    bench.run(20, leaders=False)
    for node in bench.nodes.values():
        node.recover()
    bench.run(10)
    slow.frozen = False
    slow.core.disconnect()
    slow.connect("b")
    bench.run(0.3)
    assert_it_counts_the_slow_worker(bench, slow)


def test_the_patience_stands_still_while_the_leader_has_no_gateway():
    bench, slow = at_work()
    slow.freeze()
    bench.run(2)
    for name in "abc":
        bench.nodes[name].kill()
    bench.run(20)
    for name in "abc":
        bench.restart(name)
    assert_awaited_for(bench, 13)


@pytest.mark.parametrize("is_deaf", [False, True])
def test_the_patience_stands_still_while_another_gateway_hears_nobody(is_deaf):
    bench, slow = at_work(patience=2)
    others = bench.hire("bbb") + [worker for worker in bench.workers if worker.node.name == "b"][:1]
    bench.witness("a")
    slow.freeze()
    releases = [hold_frames(worker) for worker in others if is_deaf]
    bench.run(1)
    for release in releases:
        release()
    bench.run(1.2)
    assert bool(bench.seals) != is_deaf
    bench.run(1)
    assert bench.seals


def test_the_patience_stands_still_while_the_leader_does():
    bench, slow = at_work(patience=1)
    slow.node.kill()
    bench.run(0.1)
    bench.run(1.2, leaders=False)
    bench.run(0.5)
    slow.connect("b")
    bench.run(0.3)
    assert_it_counts_the_slow_worker(bench, slow)


def test_a_seat_waits_for_a_busy_worker_that_pauses():
    bench = Bench(deadline=60, patience=None)
    bench.job(2, fanout=1, deadline=60)
    [busy] = bench.hire("a", slots=1)
    bench.submit(job=2)
    bench.hire("bc", work_s=0)
    bench.job(3, deadline=60, patience=None, every=100, input=0)
    bench.run(0.5)
    busy.freeze()
    bench.run(10)
    busy.frozen, busy.work_s = False, 0
    bench.run(0.5)
    assert [counts(seal) for seal in bench.seals if seal.job_id == 3] == [{"fresh": 3}]


@pytest.mark.parametrize(("usual_s", "offered_at"), [(1, 12), (8, 7)])
def test_a_seat_is_offered_again_once_waiting_would_leave_too_little_time(usual_s, offered_at):
    bench = Bench(fanout=1, deadline=20, patience=30)
    [first] = bench.hire("a", work_s=usual_s)
    bench.submit()
    bench.run(usual_s)
    bench.submit()
    [spare] = bench.hire("b", work_s=usual_s)
    bench.run(0.3)
    first.freeze()
    bench.run(offered_at - 0.7)
    assert not spare.tasks
    bench.run(usual_s + 0.6)
    assert [seal.status for seal in bench.seals] == ["complete"] * 2


def test_a_worker_is_still_awaited_when_the_one_that_took_over_its_seat_has_ended():
    bench, slow = at_work(10, 30, floor=1.0, attempts=2)
    [spare] = bench.hire("b")
    slow.freeze()
    bench.run(2.5)
    assert spare.tasks
    end_behind_a_relay(spare)
    bench.run(3)
    slow.frozen = False
    assert_it_counts_the_slow_worker(bench, slow)


@pytest.mark.parametrize("upset", ["election", "new route", "late death"])
def test_the_end_of_a_seats_earlier_worker_does_not_end_the_wait_for_its_next(upset):
    bench, first = at_work(600, 5, floor=1.0, attempts=2)
    [second] = bench.hire("b")
    first.freeze() if upset == "late death" else drain(bench, first)
    bench.run(5.5)
    second.freeze()
    bench.run(1.5)
    if upset == "late death":
        end_behind_a_relay(first)
    else:
        bench.elect() if upset == "election" else bench.shards[1].attach((0, "a"), bench.now)
    [spare] = bench.hire("c")
    bench.run(3.1)
    second.frozen = False
    assert_it_counts_the_slow_worker(bench, second)
    assert not spare.tasks


def test_a_round_that_only_awaits_a_worker_is_seldom_looked_at(monkeypatch):
    bench, slow = at_work()
    slow.freeze()
    bench.run(2)
    looks, look = [], Tending._look
    monkeypatch.setattr(Tending, "_look", lambda *args: looks.append(1) or look(*args))
    bench.run(10)
    assert len(looks) < 60


@pytest.mark.parametrize("failovers", [0, 1])
def test_drains_use_up_no_attempt(failovers):
    bench = Bench(fanout=1, deadline=60, attempts=2)
    [worker] = bench.hire("a")
    bench.submit()
    for node in "bcab":
        drain(bench, worker)
        bench.run(0.2)
        if failovers:
            bench.nodes["abc"["abc".index(node) - 1]].kill()
            bench.restart("abc"["abc".index(node) - 1])
            bench.elect()
        [worker] = bench.hire(node)
        bench.run(3.5 * failovers + 0.2)
    [last] = bench.hire("c", work_s=0)
    worker.value = FAIL
    worker.answer()
    bench.run(0.3)
    assert last.tasks and [counts(seal) for seal in bench.seals] == [{"fresh": 1}]


@pytest.mark.parametrize(("attempts", "drains"), [(1, 1), (3, LAST_ATTEMPT + 1)])
def test_a_round_seals_at_once_when_drains_leave_its_seat_no_further_offer(attempts, drains):
    bench = Bench(fanout=1, deadline=60, attempts=attempts)
    bench.hire("a")
    bench.submit()
    for _ in range(drains):
        assert not bench.seals
        [worker] = bench.workers
        bench.hire("a")
        drain(bench, worker)
        bench.workers.remove(worker)
        bench.run(0.2)
    assert [(seal.closed_by, counts(seal)) for seal in bench.seals] == [("exhausted", {"silent": 1})]


def test_a_round_whose_workers_have_all_died_seals_when_the_last_wait_ends():
    bench = Bench(fanout=1, deadline=3600, patience=None)
    workers = bench.hire("aaaa")
    bench.submit()
    for _ in range(3):
        bench.run(0.5)
        next(each for each in workers if each.tasks and each.node).hang_up()
        bench.run(2.9)
        assert not bench.seals
        bench.run(0.2)
    assert [(seal.closed_by, counts(seal)) for seal in bench.seals] == [("exhausted", {"silent": 1})]


def test_a_seat_that_two_workers_have_is_not_failed_while_one_still_works_on_it():
    """A task that was lost with its gateway is dealt again in the same attempt, though it had arrived."""
    bench = Bench(fanout=2, quorum=0.5, floor=0.5, deadline=30, close="deadline")
    [first], [other] = bench.hire("a"), bench.hire("b")
    bench.nodes["a"].lag()
    bench.submit()
    bench.nodes["a"].kill()
    [second] = bench.hire("c", value=FAIL)
    bench.run(3.3)
    first.connect("b")
    other.answer()
    bench.run(0.3)
    second.answer()
    bench.run(0.5)
    assert first.tasks[0].seat == second.tasks[0].seat
    assert bench.labels() == {"fresh": 1, "running": 1}


@pytest.mark.parametrize("fate", [drain, lambda _, worker: worker.hang_up()])
@pytest.mark.parametrize("is_sent_away", [False, True])
def test_a_seats_worker_is_awaited_when_its_other_worker_leaves_the_same_gateway(fate, is_sent_away):
    bench = Bench(fanout=1, deadline=30, patience=8)
    [first] = bench.hire("a")
    bench.submit()
    [second] = bench.hire("a")
    bench.run(0.5)
    first.freeze()
    bench.run(3.5)
    assert second.tasks
    first.frozen = False
    bench.run(5)
    first.freeze()
    if is_sent_away:
        first.node.gateway.connections.close(first.connection, Cause.EXCUSED)
    bench.run(1.5)
    fate(bench, second)
    bench.run(6)
    assert bench.labels() == {"unknown": 1}
    bench.run(0.7)
    assert bench.labels() == {"silent": 1}


def test_a_wide_round_that_hears_of_a_death_late_does_not_date_it_by_anothers(monkeypatch):
    for name, value in ("WIDE_SEATS", 1), ("WIDE_HOLDS", 1), ("GATHER_WORKER_S", 1), ("GATHER_S", 0.6):
        monkeypatch.setattr(news, name, value)
    monkeypatch.setattr(news.News, "_search_near", lambda *_: None)
    bench = Bench(fanout=2, floor=0.5, attempts=1, patience=3)
    workers = bench.hire("a" * 12)
    bench.submit()
    bench.run(0.3)
    next(worker for worker in workers if worker.tasks).freeze()
    bench.run(1.1)
    next(worker for worker in workers if not worker.tasks).freeze()
    bench.run(0.8)
    assert bench.labels() == {"running": 2}
    bench.run(0.8)
    assert bench.labels() == {"running": 1, "unknown": 1}
    bench.run(0.4)
    assert bench.labels() == {"running": 1, "silent": 1}
