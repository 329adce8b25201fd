"""With a deadline of 2 s, the cluster's own trouble is still not taken for workers' silence."""

import pytest

from tallyhouse.wire.frames import frame
from tallyhouse.wire.worker import BEAT
from tests.seats.bench import Bench
from tests.seats.test_roll_call import outcome


@pytest.mark.parametrize("queue_s", [0.5, 0.85, 1.4])
@pytest.mark.parametrize("frame_bytes", [2000, 400_000])
def test_uploads_that_fill_the_network_confirm_no_silence(frame_bytes, queue_s):
    bench = Bench(fanout=20, deadline=2, needs=["t"])
    bench.hire("a" * 11, work_s=0, tags=["t"]), bench.hire("a" * 9, work_s=0.6, tags=["t"])
    [uploader] = bench.hire("a")
    bench.run(1)
    bench.submit()
    send, queued = uploader.send, []
    for worker in bench.workers:
        worker.send = lambda data, worker=worker: queued.append((worker, data))
    upload = frame(BEAT, bytes(frame_bytes - len(frame(BEAT)))) * (400_000 // frame_bytes)
    for _ in range(round(queue_s / 0.01)):
        send(upload[:2000])
        upload = upload[2000:]
        bench.run(0.01)
    send(upload)
    for worker in bench.workers:
        del worker.send
    for worker, data in queued:
        worker.send(data)
    bench.run(1)
    assert outcome(bench) == [("complete", {"fresh": 20})]
