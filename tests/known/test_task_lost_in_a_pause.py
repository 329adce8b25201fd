from tests.known.symptom import known, shows
from tests.seats.bench import Bench, counts


@known("a task that its silent worker never acknowledged passes for one that the worker took to its death")
def test_with_one_attempt_a_task_lost_on_its_way_to_a_paused_worker_stays_in_the_base():
    bench = Bench(attempts=1, floor=0.5, deadline=60, patience=10)
    [paused], _ = bench.hire("a", work_s=0), bench.hire("bc", work_s=0)
    paused.freeze()
    connection, paused.connection = paused.connection, None  # so that nothing reaches it
    bench.submit()
    bench.run(2)
    paused.connection, paused.frozen = connection, False
    paused.hang_up()
    paused.connect("a")
    bench.run(12)
    [seal] = bench.seals
    shows((seal.status, counts(seal)) == ("complete", {"fresh": 2, "silent": 1}))
    assert (seal.status, counts(seal)) == ("partial", {"fresh": 2, "unknown": 1})
