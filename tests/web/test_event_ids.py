from types import SimpleNamespace

from tallyhouse.web.seals import _events
from tallyhouse.wire.calls import Seals
from tallyhouse.wire.cursor import Cursor
from tests.seats.bench import Bench


def test_an_events_id_follows_its_data():
    bench = Bench(fanout=1)
    bench.hire("a", work_s=0)
    bench.submit(key="a"), bench.submit(key="b")
    job = SimpleNamespace(id=1, spec=bench.shards[1].machine.jobs[1].spec)
    lines = _events(job, Cursor(0), Seals(bench.seals, False)).events.splitlines()
    assert [line.partition(b":")[0] for line in lines] == [b"event", b"data", b"id", b""] * 2
    assert lines[2::4] == [b"id: 1-1", b"id: 1-2"]
