from tests.known.symptom import known, shows
from tests.seats.test_moves import waiting_for_one
from tests.seats.test_roll_call import outcome


@known("a node that hears nobody cannot tell a frozen worker from a cut")
def test_a_node_s_only_worker_is_awaited_for_no_more_than_the_patience_when_it_freezes():
    bench, slow = waiting_for_one(patience=0.2)
    slow.freeze()
    bench.run(1.1)
    shows(not bench.seals and bench.labels() == {"fresh": 2, "unknown": 1})
    assert outcome(bench) == [("complete", {"fresh": 2, "silent": 1})]
