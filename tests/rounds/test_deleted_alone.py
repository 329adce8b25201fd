"""A job that is deleted while the catalog is out of reach, and may still have it as being created."""

from tallyhouse.errors import NotFound
from tallyhouse.rounds.replicated import records, snapshot
from tallyhouse.rounds.replicated.entry import FORMAT, Entry
from tallyhouse.wire.calls import ConfirmUnlisted, CreateJob
from tests.rounds.bench import Bench


def test_it_cannot_be_made_again_however_long_the_catalog_stays_away():
    bench = Bench()
    bench.change(state="deleted", still_listed=True)
    machine, later = bench.follower.machine, bench.now + 2 * records.OUTCOME_MEMORY_S
    machine.apply(Entry(FORMAT, later))
    assert not machine.jobs and machine.records[-1].drops_a_job
    machine = snapshot.restore(snapshot.capture(machine)())
    [answer] = machine.apply(Entry(FORMAT, later, commands=[CreateJob(job=1, name="job", spec=bench.spec)]))
    assert isinstance(answer, NotFound) and not machine.jobs
    machine.apply(Entry(FORMAT, later, commands=[ConfirmUnlisted(job=1)]))
    assert not machine.jobs.still_listed
