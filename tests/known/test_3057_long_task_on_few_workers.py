from tests.known.symptom import known, shows
from tests.seats.bench import FAIL, Bench


@known("a worker has one outcome for a seat, so it cannot take the seat again")
def test_a_long_task_has_all_its_attempts_on_fewer_workers():
    bench = Bench(fanout=1, deadline=60, task_timeout=0.2, attempts=8)
    workers = bench.hire("abc", work_s=0.2, value=FAIL)
    bench.submit()
    bench.run(4)
    tasks = sum(len(worker.tasks) for worker in workers)
    shows(tasks == len(workers))
    assert tasks == 8
