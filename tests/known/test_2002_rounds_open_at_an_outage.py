from tallyhouse.wire.objects import OUTAGE
from tests.known.symptom import known, shows
from tests.seats.bench import Bench


@known("an open round must seal by its deadline, and only a driver can give its input another")
def test_an_input_whose_round_was_open_as_the_store_went_gets_a_grade_once_that_is_back():
    bench = Bench(fanout=1, deadline=2)
    [worker] = bench.hire("a", slots=1)
    bench.enqueue(3)
    bench.surroundings.store_alarm = "it is unmounted"
    worker.core.rest(worker.tasks[-1], f"{OUTAGE}: 503".encode(), bench.now)
    bench.run(4)
    bench.surroundings.store_alarm, worker.work_s = "", 0
    bench.run(10)
    graded = {seal.key for seal in bench.seals if seal.status == "complete"}
    assert len(graded) >= 2
    shows(len(graded) < 3)
