from tests.known.symptom import known, shows
from tests.seats.bench import Bench, counts


@known("only its gateway knew of a silent worker with no seat, so after that one's loss it gets just a grace")
def test_a_seat_awaits_a_paused_worker_whose_node_has_been_lost():
    bench = Bench(floor=0.5, deadline=60, patience=10)
    [paused], _ = bench.hire("a", work_s=0), bench.hire("bc", work_s=0)
    paused.freeze()
    bench.run(1.5)
    bench.nodes["a"].kill()
    bench.submit()
    bench.run(5)
    paused.frozen = False
    paused.connect("b")
    bench.run(1)
    [seal] = bench.seals
    shows((seal.status, counts(seal)) == ("complete", {"fresh": 2, "unoffered": 1}))
    assert counts(seal) == {"fresh": 3}
