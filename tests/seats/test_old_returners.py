"""A new session names every worker that has ever reconnected. One that did so long ago has not just come."""

from tests.seats.bench import Bench


def test_a_frozen_worker_uses_an_attempt_though_its_gateway_has_a_new_session():
    bench = Bench(fanout=1, floor=1.0, attempts=2, deadline=30, patience=0.5)
    for node in "abc":
        bench.witness(node)
    [first] = bench.hire("a")
    first.hang_up()
    first.connect("a")
    bench.run(10)
    first.freeze()
    bench.submit()
    bench.shards[1].attach((0, "a"), bench.now)  # as when its route changes
    for _ in range(3):
        bench.run(3)
        bench.hire("b")[0].freeze()
    bench.run(3)
    offered = [worker for worker in bench.workers if worker.tasks]
    assert first in offered and len(offered) == 2
