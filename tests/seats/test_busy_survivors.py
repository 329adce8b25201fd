from tallyhouse.wire.frames import frame
from tallyhouse.wire.worker import BEAT
from tests.seats.bench import Bench


def test_a_death_wave_is_not_awaited_beside_workers_that_only_ever_upload():
    bench = Bench(fanout=30, deadline=2)
    busy, dying = bench.hire("a" * 21, work_s=0), bench.hire("a" * 9)
    for worker in busy:
        worker.send = lambda data, send=worker.send: send(data + frame(BEAT, bytes(2000)))
    bench.run(1)
    bench.submit()
    for worker in dying:
        worker.freeze()
    bench.run(1.5)
    assert [(seal.status, seal.fresh) for seal in bench.seals] == [("complete", 21)]
