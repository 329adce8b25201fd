from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_late_seats import busiest_second, run_paying


@known("its schedule may take all of its rate, and would leave none for the rounds that are open")
def test_a_periodic_job_keeps_to_its_rate_when_its_workers_come_late():
    bench = Bench(input=0, fanout=2, every=0.5, rate=4, deadline=15)
    bench.run(5)
    bench.hire("ab", work_s=0.05, slots=1)
    shows(busiest_second(run_paying(bench, 2)) > 4 + 2)
