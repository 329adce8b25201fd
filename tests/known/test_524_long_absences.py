from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_absent_fleets import end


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
