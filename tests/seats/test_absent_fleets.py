"""A queue does not all start just because its workers are out of reach for a moment."""

from itertools import pairwise

import pytest

from tallyhouse.wire.calls import ChangeJob
from tests.seats.bench import Bench, counts

INPUTS = 40  # which take the fleet two deadlines


def pause(bench, workers):
    for worker in workers:
        worker.freeze()
    bench.run(2.2)
    for worker in workers:
        worker.frozen = False


def lose_their_gateway(bench, workers):
    bench.nodes["a"].kill()
    come_back_slowly(bench, workers)


def send_them_away(bench, workers):
    for worker in workers:
        bench.nodes["a"].gateway.connections.move(worker.connection, [], bench.now)
        worker.hang_up()
    come_back_slowly(bench, workers)


def come_back_slowly(bench, workers):
    bench.run(2.2)  # as from a frozen relay
    for worker in workers:
        worker.connect("b")


def busy_fleet(inputs):
    bench = Bench(deadline=6, floor=0.5)
    workers = bench.hire("aaa", work_s=0.3, slots=1)
    bench.submit(inputs)
    bench.run(0.5)
    return bench, workers


@pytest.mark.parametrize("fault", [pause, lose_their_gateway, send_them_away])
def test_a_queue_waits_for_workers_that_are_on_their_way_back(fault):
    bench, workers = busy_fleet(INPUTS)
    fault(bench, workers)
    bench.run(16)
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3}] * INPUTS


def test_a_queue_starts_once_its_workers_patience_has_run_out():
    bench, workers = busy_fleet(10)
    for worker in workers:
        worker.freeze()
    bench.run(4 + 6)
    assert [seal.status for seal in bench.seals] == ["complete"] + ["short"] * 9


@pytest.mark.parametrize("fault", [lose_their_gateway, send_them_away])
def test_no_input_waits_for_workers_that_have_come_back(fault):
    bench = Bench(fanout=4, floor=1.0)
    workers = bench.hire("aaa", work_s=0, slots=4)
    bench.submit(key="first")
    fault(bench, workers)
    bench.run(0.3)
    bench.submit(key="second")
    assert bench.shards[1].machine.jobs[1].opened == 2


def drain(bench, workers):
    for worker in workers:
        worker.core.drain(bench.now)
    bench.run(0.5)
    end(bench, workers, 1)


def end(bench, workers, gap_s=4):
    for worker in workers:
        worker.hang_up()
    bench.run(gap_s)


@pytest.mark.parametrize("fields", [{}, {"version": "v1"}, {"panel": {"t": 1}}])
@pytest.mark.parametrize("stop", [drain, end])
def test_a_restart_of_the_workers_spoils_no_backlog(stop, fields):
    bench, kind = Bench(fanout=1, deadline=8, **fields), {"version": "v1", "tags": ["t"]}
    workers = bench.hire("abc", work_s=0.3, slots=2, **kind)
    bench.enqueue(200)
    bench.run(0.5)
    stop(bench, workers)
    bench.hire("abc", work_s=0.3, slots=2, **kind)
    bench.run(12)
    assert [seal.status for seal in bench.seals] == ["complete"] * 200


@pytest.mark.parametrize("meanwhile", ["a pause", "an election"])
def test_nor_does_one_that_its_leader_did_not_see(meanwhile):
    def turn(serial, state):
        if meanwhile == "a pause":
            bench.shards[1].leader.command(ChangeJob(job=1, client=b"c", serial=serial, state=state), id)

    bench = Bench(fanout=1, deadline=8)
    workers = bench.hire("abc", work_s=0.3, slots=2)
    bench.enqueue(200)
    bench.run(0.5)
    turn(1, "paused")
    drain(bench, workers)
    turn(2, "running")
    if meanwhile == "an election":
        bench.elect()
    bench.run(4)
    bench.hire("abc", work_s=0.3, slots=2)
    bench.run(12)
    assert [seal.status for seal in bench.seals] == ["complete"] * 200


def test_single_submits_seal_short_on_time_once_their_workers_have_gone_for_good():
    bench, workers = busy_fleet(200)
    end(bench, workers, 3 + 6 + 0.5)
    assert [seal.status for seal in bench.seals] == ["complete"] + ["short"] * 199


def test_such_submits_start_at_their_rate():
    bench = Bench(fanout=1, deadline=8, rate=20)
    workers = bench.hire("abc", work_s=0.3, slots=2)
    bench.submit(250)
    bench.run(0.5)
    drain(bench, workers)
    bench.run(8 + 250 / 20 - 1.5)
    assert len(bench.seals) == 250
    assert all(next_.started - one.started > 0.99 for one, next_ in pairwise(bench.seals[30::20]))


@pytest.mark.parametrize("fields", [{}, {"version": "v1"}, {"panel": {"t": 1}}, {"rate": 500}])
def test_a_backlog_outlasts_a_slow_restart_of_its_workers(fields):
    bench, kind = Bench(fanout=1, deadline=8, **fields), {"version": "v1", "tags": ["t"]}
    workers = bench.hire("abc", work_s=0.3, slots=2, **kind)
    bench.enqueue(250)
    bench.run(0.5)
    end(bench, workers, 7)
    bench.hire("abc", work_s=0.3, slots=2, **kind)
    bench.run(14)
    assert len(bench.seals) == 250
    assert not any(seal.status == "short" and seal.waiting for seal in bench.seals)


def test_a_backlog_outlasts_the_rounds_that_lost_their_workers():
    bench = Bench(fanout=1, deadline=8)
    workers = bench.hire("abc", slots=4)
    bench.enqueue(250)
    bench.run(6)
    end(bench, workers, 7)
    bench.hire("abc", work_s=0.3, slots=2)
    bench.run(14)
    assert sum(seal.status == "complete" for seal in bench.seals) == 250 - 12
