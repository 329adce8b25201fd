from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_roll_call import outcome


@known("traffic that no gateway sees gives the same signs as a death wave")
def test_a_full_link_takes_no_seat_though_its_gateway_hears_other_workers():
    bench = Bench(fanout=20, deadline=2)
    _, far = bench.hire("a" * 11, work_s=0), bench.hire("a" * 9, work_s=0.6)
    bench.submit()
    queued = []
    for worker in far:
        worker.send = lambda data, worker=worker: queued.append((worker, data))
    bench.run(1.2)
    for worker in far:
        del worker.send
    for worker, data in queued:
        worker.send(data)
    bench.run(0.5)
    shows(outcome(bench) == [("complete", {"fresh": 11, "silent": 9})])
    assert outcome(bench) == [("complete", {"fresh": 20})]
