from tests.known.symptom import known, shows
from tests.seats.test_receipts import move_after


@known("the leader's word is late, and the worker cannot tell that no forced recovery has lost its receipt")
def test_a_worker_with_an_old_receipt_is_not_given_another_seat_by_a_gateway_that_lags():
    bench, mover, _ = move_after(12, deadline=60)
    bench.nodes["b"].lag()
    bench.run(0.5)
    shows(len(mover.tasks) == 2)
    assert len(mover.tasks) == 1
