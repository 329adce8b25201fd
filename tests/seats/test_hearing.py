"""A gateway's word against a worker counts only if it can hear, and no grace starts again without end."""

import pytest

from tests.seats.bench import Bench
from tests.seats.test_roll_call import outcome


def hold_frames(worker):
    """Returns a function that lets them through, as TCP does in the end."""
    held = []
    worker.send = held.append

    def release():
        del worker.send
        worker.send(b"".join(held))

    return release


@pytest.mark.parametrize("on_a", [2, 3, 7])
def test_a_small_gateway_that_hears_none_of_its_workers_cannot_call_them_silent(on_a):
    bench = Bench(fanout=on_a + 2, deadline=20, floor=0.1)
    cut_off, _ = bench.hire("a" * on_a, work_s=0.8), bench.hire("bc", work_s=0.8)
    bench.submit()
    bench.run(0.3)
    releases = [hold_frames(worker) for worker in cut_off]
    bench.run(1.6)
    for release in releases:
        release()
        bench.run(0.15)
    assert outcome(bench) == [("complete", {"fresh": on_a + 2})]


def test_workers_that_a_deaf_gateway_misses_keep_the_seats_of_a_new_round():
    bench = Bench(fanout=4, deadline=20, floor=0.1)
    cut_off, _ = bench.hire("aa", work_s=0), bench.hire("bc", work_s=0)
    releases = [hold_frames(worker) for worker in cut_off]
    bench.run(1.2)
    bench.submit()
    bench.run(0.5)
    for release in releases:
        release()
    bench.run(0.5)
    assert outcome(bench) == [("complete", {"fresh": 4})]


@pytest.mark.parametrize(("on_a", "late"), [(4, 2), (8, 3)])
def test_a_gateway_that_hears_many_beats_late_cannot_call_a_later_worker_silent(on_a, late):
    bench = Bench(fanout=on_a, deadline=20)
    unlucky, *others = bench.hire("a" * on_a, work_s=1)
    bench.submit()
    bench.run(0.3)
    release, releases = hold_frames(unlucky), [hold_frames(worker) for worker in others[:late]]
    bench.run(0.45)
    for each in releases:
        each()
    bench.run(1.2)
    release()
    bench.run(0.2)
    assert outcome(bench) == [("complete", {"fresh": on_a})]


@pytest.mark.parametrize(("on_a", "frozen", "within_s"), [(1, 1, 3.1), (3, 1, 3.1), (3, 2, 3.1), (2, 2, 4.2)])
def test_frozen_workers_are_awaited_from_their_last_frames_unless_their_node_hears_none(
    on_a, frozen, within_s
):
    bench = Bench(fanout=on_a + 2, deadline=20, floor=0.1)
    workers, _ = bench.hire("a" * on_a, work_s=0.5), bench.hire("bc", work_s=0.5)
    bench.submit()
    for worker in workers[:frozen]:
        worker.freeze()
    bench.run(within_s)
    assert outcome(bench) == [("complete", {"fresh": on_a + 2 - frozen, "silent": frozen})]


def test_a_worker_whose_connection_breaks_beside_a_frozen_gateway_has_the_whole_grace():
    """Its next dial goes to the same node, where the frozen gateway may take it."""
    bench = Bench(fanout=2, deadline=20, floor=0.1)
    sessions = bench.shards[1].leader.sessions
    [unlucky], _ = bench.hire("a", work_s=0.5), bench.hire("b", work_s=0)
    sessions.attach([(1, "a")], bench.now)
    sessions[1, "a"].heard -= 2
    bench.run(4)
    bench.submit()
    bench.run(0.3)
    unlucky.hang_up()
    bench.run(1.3)
    unlucky.connect("b")
    bench.run(0.3)
    assert outcome(bench) == [("complete", {"fresh": 2})]


def test_a_gateway_that_keeps_restarting_does_not_keep_a_dead_workers_seat():
    bench = Bench(fanout=3, deadline=30)
    _, [doomed] = bench.hire("ab", work_s=0.1), bench.hire("a")
    bench.submit()
    bench.run(0.4)
    doomed.hang_up()
    for _ in range(9):  # the wait of 3 s, and three graces
        bench.run(0.5)
        bench.nodes["c"].kill()
        bench.restart("c")
        bench.run(1)
    assert outcome(bench) == [("complete", {"fresh": 2, "silent": 1})]


def split_off_a(bench, seconds, other_leader_hears_it):
    bench.nodes["a"].lag()
    bench.nodes["a"].gone = True
    for _ in range(seconds):
        if other_leader_hears_it:
            bench.nodes["b"].gateway.hearsay.hear([("a", bench.now)])
        bench.run(1)


@pytest.mark.parametrize("sign", ["majority", "hearsay", "recovered", None])
def test_seats_stay_in_the_base_while_a_lost_node_may_be_serving_another_shard(sign):
    bench = Bench(fanout=3, deadline=30, floor=0.1)
    bench.surroundings.members = "abc"
    bench.surroundings.groups = ["a" if sign in ("majority", "recovered") else "abc", "bc"]
    bench.nodes["b"].gateway.recovered = [0] * (sign == "recovered")
    bench.surroundings.silent_s = lambda node: 5.0 * bench.nodes[node].lagging
    bench.hire("abc", work_s=1)
    bench.submit()
    bench.run(0.4)
    split_off_a(bench, 5, sign == "hearsay")
    bench.submit()
    split_off_a(bench, 3, sign == "hearsay")
    bench.nodes["a"].recover()
    bench.run(2)
    assert [seal.fresh for seal in bench.seals] == ([3, 3] if sign in ("majority", "hearsay") else [2, 2])


@pytest.mark.parametrize("is_known_sent", [False, True])
def test_a_jobs_only_attempt_is_not_written_off_while_a_split_may_hide_its_worker(is_known_sent):
    bench = Bench(fanout=3, deadline=30, floor=0.1, attempts=1)
    bench.surroundings.members, bench.surroundings.groups = "abc", ["a", "bc"]
    bench.surroundings.silent_s = lambda node: 5.0 * bench.nodes[node].lagging
    bench.hire("abc", work_s=1)
    bench.nodes["a"].lagging = not is_known_sent
    bench.submit()
    split_off_a(bench, 5, False)
    bench.nodes["a"].recover()
    bench.run(1)
    assert [seal.fresh for seal in bench.seals] == [3]
