from tallyhouse.aggregates import Collect
from tests.known.symptom import known, shows
from tests.liveness.test_uploads import MBIT
from tests.seats.bench import TICK_S, Bench


@known("the gateway gets the same bytes from a live worker, and any question's answer would wait behind them")
def test_an_unpaced_worker_that_freezes_behind_many_small_values_is_soon_silent():
    bench = Bench(fanout=1, aggregate=Collect(), deadline=60, patience=0.2)
    [worker] = bench.hire("a", value=bytes(30_000), up_to=1)
    bench.submit(20)
    buffer, step_bytes = bytearray(), round(MBIT * TICK_S)
    deliver, worker.send = worker.send, buffer.extend
    for task in worker.tasks:
        worker.answer(task)
        buffer += worker.core.flush(bench.now)
    worker.freeze()
    for at in range(0, 2 * MBIT, step_bytes):
        deliver(bytes(buffer[at : at + step_bytes]))
        bench.run(TICK_S)
    assert bench.seals
    shows(worker.node.gateway.roster.live[worker.connection])
