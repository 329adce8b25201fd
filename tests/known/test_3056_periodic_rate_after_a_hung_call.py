from tests.known.symptom import known, shows
from tests.seats.bench import Bench


@known("its rounds keep their schedule, and a gateway knows no rate")
def test_a_periodic_job_keeps_to_its_rate_when_a_hung_call_ends():
    bench = Bench(input=0, every=0.1, fanout=4, deadline=8, rate=40)
    [hung, *_] = workers = bench.hire("abca", work_s=0, slots=1)
    bench.run(1)
    hung.work_s = None
    bench.run(4)
    hung.work_s, before = 0, sum(len(worker.tasks) for worker in workers)
    bench.run(1)
    shows(sum(len(worker.tasks) for worker in workers) - before > 50)
