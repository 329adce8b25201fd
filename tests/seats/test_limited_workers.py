"""A task that keeps asking to retry moves, and a worker whose limit is its own is benched."""

from tests.seats.bench import Bench, counts
from tests.seats.test_throttles import why


def limit(bench, worker, after_s=0.5):
    """Each of its calls is refused, and is made again after so long. Returns the calls."""
    step, due, calls = worker.step, {}, []

    def refusing(now):
        for task in worker.core.tasks.values():
            if not task.row and due.get(task, 0) <= now:
                due[task] = now + after_s
                calls.append(task)
                worker.core.wake(task)
                worker.core.rest(task, b"429", now)
        step(now)

    worker.step = refusing
    return calls


def test_one_limited_worker_costs_a_job_little_time_and_no_attempt():
    bench = Bench(fanout=1, attempts=2, deadline=600)
    bench.hire("abb", work_s=0.2, slots=4)
    limit(bench, *bench.hire("c", slots=4), after_s=2)
    bench.submit(300)
    bench.run(13)
    assert [(seal.status, seal.retried) for seal in bench.seals] == [("complete", 0)] * 300
    assert why(bench) == ""


def test_a_seat_that_no_other_worker_could_take_stays():
    bench = Bench(fanout=3, deadline=5)
    bench.hire("ab", work_s=0.02)
    calls = limit(bench, *bench.hire("c"))
    bench.submit()
    bench.run(6)
    assert counts(bench.seals[0]) == {"fresh": 2, "running": 1} and len(set(calls)) == 1


def test_one_spare_worker_takes_only_one_of_two_refused_seats():
    bench = Bench(fanout=2, deadline=5, floor=0.5)
    for worker in bench.hire("ab"):
        limit(bench, worker)
    bench.submit()
    bench.hire("c", work_s=0.02)
    bench.run(6)
    assert counts(bench.seals[0]) == {"fresh": 1, "running": 1}


def test_under_a_shared_limit_a_seat_moves_only_within_its_attempts_and_nobody_is_benched():
    bench = Bench(fanout=1, deadline=8)
    workers = bench.hire("abcabc", slots=20)
    calls = [limit(bench, worker) for worker in workers]
    bench.submit(5)
    bench.run(9)
    assert sum(len(set(each)) for each in calls) == 5 * 3
    assert [counts(seal) for seal in bench.seals] == [{"running": 1}] * 5


def test_a_new_leader_does_not_move_a_seat_as_often_again():
    bench = Bench(fanout=1, deadline=12)
    calls = [limit(bench, worker) for worker in bench.hire("abcabc")]
    bench.submit()
    bench.run(3)
    bench.elect()
    bench.run(6)
    assert sum(map(bool, calls)) == 3
