from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_absent_fleets import end
from tests.seats.test_late_seats import busiest_second, run_paying


@known("a whole queue starts once its workers have been away for long, and cannot be put back")
def test_a_backlog_outlasts_a_slow_restart_of_its_workers():
    bench = Bench(fanout=1, deadline=8)
    workers = bench.hire("abc", work_s=0.3, slots=2)
    bench.submit(250)
    bench.run(0.5)
    end(bench, workers, 7)
    bench.hire("abc", work_s=0.3, slots=2)
    bench.run(14)
    shows(any(seal.status == "short" and seal.waiting for seal in bench.seals))
    assert len(bench.seals) == 250


@known("its schedule may take all of its rate, and would leave none for the rounds that are open")
def test_a_periodic_job_keeps_to_its_rate_when_its_workers_come_late():
    bench = Bench(input=0, fanout=2, every=0.5, rate=4, deadline=15)
    bench.run(5)
    bench.hire("ab", work_s=0.05, slots=1)
    shows(busiest_second(run_paying(bench, 2)) > 4 + 2)
