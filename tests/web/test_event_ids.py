from types import SimpleNamespace

from msgspec.structs import replace

from tallyhouse.model.witness import latest
from tallyhouse.web.seals import _cursor_from, _events, _without_witness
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
    assert lines[2::4] == [f"id: 1-{seal.round}-{latest([seal])}".encode() for seal in bench.seals]


def test_an_id_or_a_cursor_names_the_seal_that_settled_last():
    bench = Bench(fanout=1)
    bench.hire("a", work_s=0)
    bench.submit(key="a"), bench.submit(key="b")
    job = SimpleNamespace(id=1, spec=bench.shards[1].machine.jobs[1].spec)
    slow, quick = replace(bench.seals[0], elapsed=60.0), bench.seals[1]
    page = _events(job, Cursor(0), Seals([slow, quick], False))
    last_id = page.events.splitlines()[-2].decode().removeprefix("id: ")
    assert _without_witness(last_id) == ("1-2", latest([slow])) and page.place.witness == latest([slow])
    assert page.place.call(1, 1, 0.0).witness == latest([slow]) != latest([quick])
    assert _cursor_from(f"1-2--{latest([slow])}", job) == Cursor(2, witness=latest([slow]))
    assert _cursor_from("1-2-", job) == Cursor(2) and _without_witness("1-2") == ("1-2", None)
