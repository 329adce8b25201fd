from tests.known.symptom import known, shows
from tests.seats.test_returning_answerers import tasks_of_a_mover


@known("the round has no time to wait for the leader to say that the worker has answered")
def test_a_worker_that_has_its_receipt_is_not_given_a_seat_of_a_round_that_is_nearly_due():
    tasks = tasks_of_a_mover(deadline=2)
    shows(tasks == 2)
    assert tasks == 1
