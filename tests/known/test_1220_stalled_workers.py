from tests.known.symptom import known, shows
from tests.seats.test_stalls_at_a_limit import slowed, tasks_started_in


@known("a slowed job cannot tell stalled workers from tasks that have become longer")
def test_tasks_do_not_pile_up_at_stalled_workers():
    bench = slowed()
    for worker in bench.workers:
        worker.work_s = None
    shows(tasks_started_in(bench, 2) > 70)
