from tests.known.symptom import known, shows
from tests.seats.test_recent_returners import later_offers, with_a_returner


@known("the leader cannot tell whether a worker came back before or after the connection that has closed")
def test_a_worker_that_returns_and_then_hangs_up_for_good_uses_an_attempt():
    bench, worker = with_a_returner("b")
    worker.freeze()
    bench.submit()
    worker.hang_up()
    bench.run(3)
    assert worker.tasks
    offers = later_offers(bench)
    shows(offers == 2)
    assert offers == 1
