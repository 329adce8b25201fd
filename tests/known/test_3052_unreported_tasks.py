from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_roll_call import move, outcome


@known("no leader can tell a task that was sent in a gateway's last moment from one that never was")
def test_a_task_that_a_frozen_gateway_had_yet_to_report_runs_once():
    bench = Bench()
    stranded, _ = bench.hire("a" * 6, work_s=0.3), bench.hire("b" * 14, work_s=0.3)
    bench.job(2, input=0, fanout=20, quorum=0.8, deadline=2, every=2.5, late="carry", patience=0.2)
    while len(stranded[0].tasks) < 2:
        bench.run(0.005)
    bench.nodes["a"].freeze(gone=True)
    spares = bench.hire("c" * 8, work_s=0.3)
    bench.run(1.5)
    for worker in stranded:
        move(worker, "b")
    bench.run(0.2)
    assert [status for status, _ in outcome(bench)] == ["complete"] * 2
    shows(any(spare.tasks for spare in spares))
