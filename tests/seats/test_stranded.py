"""Workers that the cluster's own trouble puts out of reach keep their seats, however short the patience."""

import pytest

from tallyhouse.gateway.presence.leases import Cause
from tallyhouse.wire.frames import frame
from tallyhouse.wire.worker import BEAT
from tests.seats.bench import Bench
from tests.seats.test_roll_call import move, outcome


def freeze_node(bench, workers):
    bench.nodes["a"].freeze(gone=True)


def freeze_gateway(bench, workers):
    bench.nodes["a"].freeze()


def kill_node(bench, workers):
    bench.nodes["a"].kill()


def freeze_leaders_node(bench, workers):
    bench.nodes["a"].freeze(gone=True)
    bench.run(0.2, leaders=False)
    bench.elect()


def freeze_node_and_then_elect(bench, workers):
    bench.nodes["a"].freeze(gone=True)
    bench.run(1.25)
    bench.elect()


def cut_from_workers(bench, workers):
    for worker in workers:
        worker.send = lambda data: None


faults = pytest.mark.parametrize(
    "fault",
    [
        freeze_node,
        freeze_gateway,
        kill_node,
        freeze_leaders_node,
        freeze_node_and_then_elect,
        cut_from_workers,
    ],
)


def strand(bench, workers, fault, meanwhile=lambda: None):
    back_at = bench.now + 1.5
    fault(bench, workers)
    meanwhile()
    bench.run(back_at - bench.now)
    for worker in workers:
        vars(worker).pop("send", None)
        move(worker, "b")


@faults
@pytest.mark.parametrize("deadline", [2, 3])
def test_a_stranded_worker_keeps_its_seat(fault, deadline):
    bench = Bench(fanout=6, deadline=deadline)
    workers = bench.hire("aabbcc", work_s=0.5)
    bench.submit()
    bench.run(0.25)
    strand(bench, workers[:2], fault)
    bench.run(1.5)
    assert outcome(bench) == [("complete", {"fresh": 6})]


@faults
def test_a_round_that_starts_meanwhile_waits_for_them(fault):
    bench = Bench(fanout=6, deadline=2)
    workers = bench.hire("aabbcc", work_s=0.05)
    bench.run(0.5)
    starts = bench.now + 1.1
    strand(bench, workers[:2], fault, lambda: (bench.run(starts - bench.now), bench.submit()))
    bench.run(1.2)
    assert outcome(bench) == [("complete", {"fresh": 6})]


@pytest.mark.parametrize("fault", [freeze_node, kill_node, freeze_leaders_node])
def test_no_seat_waits_for_a_worker_once_all_are_back(fault):
    bench = Bench(fanout=8, deadline=2)
    workers = bench.hire("aabbcc", work_s=0.05)
    bench.run(0.5)
    strand(bench, workers[:2], fault)
    bench.run(0.1)
    bench.submit()
    bench.run(0.3)
    assert outcome(bench) == [("complete", {"fresh": 6, "unoffered": 2})]


def test_the_round_is_partial_if_its_deadline_comes_first():
    bench = Bench(deadline=2)
    bench.hire("abc", work_s=1.2)
    bench.submit()
    bench.run(0.8)
    bench.nodes["a"].freeze(gone=True)
    bench.run(1.3)
    assert outcome(bench) == [("partial", {"fresh": 2, "unknown": 1})]


def test_a_worker_that_died_with_its_node_is_awaited_for_one_way_back():
    bench = Bench(patience=0.2)
    bench.hire("abc", work_s=0.5)
    bench.submit()
    bench.run(0.3)
    bench.nodes["a"].kill()
    bench.run(2.8)
    assert not bench.seals
    bench.run(0.4)
    assert outcome(bench) == [("complete", {"fresh": 2, "silent": 1})]


@pytest.mark.parametrize("elects", [False, True])
def test_the_dead_of_other_nodes_are_not_awaited_meanwhile(elects):
    bench = Bench(fanout=6, deadline=2)
    stranded, dead, *_ = bench.hire("abbbcc", work_s=0.5)
    bench.run(0.5)
    bench.submit()
    bench.run(0.25)
    dead.freeze()
    bench.nodes["a"].kill()
    if elects:
        bench.elect()
    move(stranded, "c")
    bench.run(1.3)
    assert outcome(bench) == [("complete", {"fresh": 5, "silent": 1})]


@pytest.mark.parametrize("elects_after", [None, 0.3, 1.1])
@pytest.mark.parametrize(("patience", "workers"), [(0.2, 2), (1, 2), (None, 1)])
def test_a_node_that_is_cut_from_its_few_workers_keeps_their_seats(patience, workers, elects_after):
    bench = Bench(fanout=workers + 2, deadline=3, patience=patience)
    cut_off, _ = bench.hire("a" * workers, work_s=0.5), bench.hire("bc", work_s=0.5)
    bench.submit()
    bench.run(0.25)
    strand(
        bench, cut_off, cut_from_workers, lambda: elects_after and (bench.run(elects_after), bench.elect())
    )
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": workers + 2})]


def test_a_round_that_starts_meanwhile_waits_for_a_node_s_only_worker():
    bench = Bench(deadline=2, patience=None)
    workers = bench.hire("abc", work_s=0.05)
    bench.run(0.5)
    strand(bench, workers[:1], cut_from_workers, lambda: (bench.run(1.1), bench.submit()))
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 3})]


def test_a_node_s_only_worker_gets_the_patience_like_any_other():
    bench = Bench(fanout=4, patience=0.2)
    dead, _ = bench.hire("ab"), bench.hire("bc", work_s=0)
    bench.submit()
    bench.run(0.5)
    for worker in dead:
        worker.freeze()
    bench.run(1.1)
    assert outcome(bench) == [("complete", {"fresh": 2, "silent": 2})]


def lose_some_beside_spares(lost, **spec):
    bench = Bench(**{"fanout": 20, "quorum": 0.8, "deadline": 2, "patience": 0.2, "late": "carry"} | spec)
    stranded, _ = bench.hire("a" * lost), bench.hire("b" * (20 - lost), work_s=1.7)
    bench.submit()
    spares = bench.hire("c" * 8, work_s=0.5)
    bench.run(0.45)
    bench.nodes["a"].freeze(gone=True)
    return bench, stranded, spares


def test_spare_workers_complete_a_round_that_stranded_seats_would_leave_partial():
    bench, _, _ = lose_some_beside_spares(6)
    bench.run(1.3)
    assert outcome(bench) == [("complete", {"fresh": 20})]


def test_a_stranded_seat_stays_in_the_base_though_its_stand_in_has_died():
    bench, _, spares = lose_some_beside_spares(6)
    bench.witness("c")
    bench.run(0.6)
    assert sum(len(spare.tasks) for spare in spares) == 6
    for spare in spares:
        spare.hang_up()
    bench.run(1.1)
    assert outcome(bench) == [("partial", {"fresh": 14, "unknown": 6})]


@pytest.mark.parametrize(("lost", "spec"), [(2, {}), (6, {"deadline": 10}), (6, {"attempts": 1})])
def test_no_task_is_run_twice_for_few_seats_or_with_time_to_wait_or_with_one_attempt(lost, spec):
    bench, _, spares = lose_some_beside_spares(lost, **spec)
    bench.run(3.5)
    assert bench.seals and not any(spare.tasks for spare in spares)


def lose_a_node_as_a_round_starts(fault):
    bench = Bench()
    stranded, _ = bench.hire("a" * 6, work_s=0.3), bench.hire("b" * 14, work_s=0.3)
    bench.job(2, input=0, fanout=20, quorum=0.8, deadline=2, every=2.5, late="carry", patience=0.2)
    while len(stranded[0].tasks) < 2:
        bench.run(0.005)
    spares = bench.hire("c" * 8, work_s=0.3)
    lost_at = bench.now
    bench.surroundings.silent_s = lambda node: bench.now - lost_at if node == "a" else 0.0
    fault(bench, stranded)
    return bench, stranded, spares


@pytest.mark.parametrize(
    ("fault", "away_s"), [(kill_node, 0.5), (freeze_node, 1.6), (freeze_leaders_node, 1.4)]
)
def test_no_task_is_run_twice_if_its_worker_is_due_back_within_the_deadline(fault, away_s):
    bench, stranded, spares = lose_a_node_as_a_round_starts(fault)
    bench.run(away_s)
    for worker in stranded:
        move(worker, "b")
    bench.run(0.2)
    assert not any(spare.tasks for spare in spares)
    assert outcome(bench)[1:] == [("complete", {"fresh": 20})]


def test_spares_complete_the_round_if_a_killed_nodes_workers_are_not_back_when_due():
    bench, _, spares = lose_a_node_as_a_round_starts(kill_node)
    bench.run(1.3)
    assert sum(len(spare.tasks) for spare in spares) == 6
    assert outcome(bench)[1:] == [("complete", {"fresh": 20})]


def trickle(bench, uploader, seconds):
    send, upload, held = uploader.send, frame(BEAT, bytes(400_000)), []
    uploader.send = held.append
    for _ in range(round(seconds / 0.05)):
        send(upload[:2000])
        upload = upload[2000:]
        bench.run(0.05)
    del uploader.send
    send(upload + b"".join(held))


@pytest.mark.parametrize("queue_s", [0.5, 1.4])
@pytest.mark.parametrize("node", "ab")
def test_a_slow_upload_takes_no_seat_from_the_workers_that_share_its_link(node, queue_s):
    bench = Bench(fanout=20, deadline=2, needs=["t"], patience=None)
    _, far = bench.hire("a" * 11, work_s=0, tags=["t"]), bench.hire("a" * 9, work_s=0.6, tags=["t"])
    uploader, _ = bench.hire(node * 2)
    bench.run(1)
    bench.submit()
    queued = []
    for worker in far:
        worker.send = lambda data, worker=worker: queued.append((worker, data))
    trickle(bench, uploader, queue_s)
    for worker in far:
        del worker.send
    for worker, data in queued:
        worker.send(data)
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 20})]


def test_endless_uploads_hold_up_no_verdict_on_the_dead():
    bench = Bench(patience=0.2, needs=["t"])
    dead, *_ = bench.hire("aaa", work_s=0.5, tags=["t"])
    uploader, _ = bench.hire("bb")
    bench.submit()
    bench.run(0.3)
    dead.freeze()
    trickle(bench, uploader, 1.1)
    assert outcome(bench) == [("complete", {"fresh": 2, "silent": 1})]


def test_a_greeting_that_stalls_holds_no_input_for_long():
    bench = Bench(fanout=2, floor=1, patience=None)
    _, sent_away = bench.hire("ab", work_s=0)
    bench.nodes["b"].gateway.connections.close(sent_away.connection, Cause.EXCUSED)
    sent_away.freeze()
    bench.submit()
    bench.run(0.5)
    bench.nodes["c"].accept(sent_away)  # and its hello never comes
    assert not bench.shards[1].machine.jobs[1].opened
    bench.run(1.1)
    assert bench.shards[1].machine.jobs[1].opened
