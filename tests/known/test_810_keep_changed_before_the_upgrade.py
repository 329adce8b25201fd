from tallyhouse.backup.survey import Contents
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.wire.calls import ChangeJob
from tests.known.symptom import known, shows
from tests.rounds.bench import Bench


@known("before the audit log, nothing recorded that a job had had a shorter `keep`")
def test_a_backup_misses_no_seal_that_an_old_release_was_asked_to_expire():
    machine = Bench().shard.machine
    for serial, keep in enumerate([2.0, None], 1):
        change = ChangeJob(job=1, client=b"old", serial=serial, spec={"keep": keep})
        machine.apply(Entry(6, machine.clock, commands=[change]))
        assert machine.jobs[1].spec.keep == keep
    machine.jobs[1].sealed = 3
    holes = Contents(None, {1: machine}, {1: [3]}).holes
    shows(holes == ["job 'job' lacks 2 of its 3 seals"])
    assert not holes
