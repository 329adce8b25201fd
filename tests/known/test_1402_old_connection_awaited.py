from tests.known.symptom import known, shows
from tests.seats.bench import Bench, counts


@known("a gateway counts its silent connections, and cannot tell that one's worker is at another")
def test_no_seat_awaits_a_worker_for_the_connection_that_it_left_open():
    bench = Bench(fanout=4, floor=0.25, deadline=60, patience=5)
    mover, pauser, _ = bench.hire("aaa", work_s=0)
    bench.run(4)
    mover.node = None  # so that its gateway sees no close
    mover.core.disconnect()
    mover.connect("b")
    bench.run(5)
    pauser.freeze()
    bench.run(1.2)
    pauser.frozen = False
    bench.run(0.5)
    bench.submit()
    bench.run(0.5)
    shows(not bench.seals and bench.labels() == {"fresh": 3, "unknown": 1})
    assert [counts(seal) for seal in bench.seals] == [{"fresh": 3, "unoffered": 1}]
