from tallyhouse.aggregates import Collect
from tests.known.symptom import known, shows
from tests.seats.bench import Bench


@known("the bytes that a slow link still holds are dated when they arrive")
def test_a_worker_that_freezes_during_an_upload_is_not_live_two_seconds_later():
    bench = Bench(fanout=1, aggregate=Collect())
    [worker] = bench.hire("a", value=bytes(100_000))
    bench.submit()
    worker.answer()
    upload = worker.core.flush(bench.now)
    worker.freeze()
    for at in range(0, 30_000, 1000):
        worker.send(upload[at : at + 1000])
        bench.run(0.1)
    shows(bench.nodes["a"].gateway.roster.live[worker.connection])
