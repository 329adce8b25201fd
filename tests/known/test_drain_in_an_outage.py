from tests.known.symptom import known, shows
from tests.seats.bench import Bench


@known("a drain that no gateway saw looks like a death")
def test_a_drain_during_an_outage_uses_no_attempt():
    bench = Bench(fanout=1, floor=1.0, deadline=60, attempts=2, patience=3)
    [worker] = bench.hire("a")
    bench.submit()
    for _ in range(2):
        bench.run(5)
        assert worker.tasks
        bench.nodes["a"].kill()
        bench.workers.remove(worker)  # it drains, and has nobody to tell
        bench.restart("a")
        [worker] = bench.hire("a")
    worker.work_s = 0
    bench.run(5)
    [seal] = bench.seals
    shows(seal.status == "short")
