from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_absent_fleets import end
from tests.seats.test_late_seats import run_paying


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


@known("the rounds that a free judge has begun all finish, whatever their other seats cost")
def test_a_late_paid_judge_passes_the_budget_by_no_more_than_the_slots():
    bench = Bench(fanout=2, panel={"rules": 1, "llm": 1}, deadline=60, budget={"usd": 5})
    bench.hire("a", work_s=0, slots=2, tags=["rules"])
    bench.submit(100)
    bench.run(2)
    [paid] = bench.hire("b", work_s=0.1, slots=2, tags=["llm"])
    run_paying(bench, 4)
    shows(len(paid.tasks) > 5 + 4)
    assert bench.seals
