from types import SimpleNamespace

from msgspec.structs import replace

from tallyhouse.web.seals import _events
from tallyhouse.wire.calls import Seals
from tallyhouse.wire.cursor import Cursor
from tests.known.symptom import known, shows
from tests.seats.bench import Bench


@known("an event's id names a job and a round, which a restored cluster uses again")
def test_a_streams_last_id_tells_a_lost_round_from_the_one_that_took_its_number():
    bench = Bench(fanout=1)
    bench.hire("a", work_s=0)
    bench.submit()
    [lost], job = bench.seals, SimpleNamespace(id=1, spec=bench.shards[1].machine.jobs[1].spec)
    pages = (Seals([seal], False) for seal in (lost, replace(lost, cluster="restored")))
    old, new = (_events(job, Cursor(0), page).events.splitlines()[2] for page in pages)
    shows(old == new == b"id: 1-1")
    assert old != new
