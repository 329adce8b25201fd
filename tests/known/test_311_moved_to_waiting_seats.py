from tests.known.symptom import known, shows
from tests.seats.bench import Bench


@known("the gateway offers the seat before the leader can say that the worker has answered")
def test_a_worker_that_has_its_receipt_is_not_given_a_seat_that_waits_at_its_new_gateway():
    bench = Bench(input=0, every=5, fanout=2, floor=1.0, deadline=60)
    [mover], _ = bench.hire("a"), bench.hire("b", slots=1)
    bench.run(8)
    number = mover.tasks[-1].round
    mover.answer()
    bench.run(0.3)
    assert bench.labels(number) == {"fresh": 1, "waiting": 1}
    mover.hang_up()
    mover.connect("b")
    bench.run(0.5)
    seats = sum(task.round == number for task in mover.tasks)
    shows(seats == 2)
    assert seats == 1
