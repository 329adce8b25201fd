from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_roll_call import move, outcome


@known("its workers take 1.5 s to notice, and the patience is 0.2 s")
def test_a_round_of_two_seconds_keeps_the_seats_of_a_frozen_nodes_workers():
    bench = Bench(deadline=2)
    stranded, *_ = bench.hire("abc", work_s=0.5)
    bench.submit()
    bench.run(0.35)
    bench.nodes["a"].freeze(gone=True)
    bench.run(1.4)
    move(stranded, "b")
    bench.run(0.5)
    shows(outcome(bench) == [("complete", {"fresh": 2, "silent": 1})])
    assert outcome(bench) == [("complete", {"fresh": 3})]
