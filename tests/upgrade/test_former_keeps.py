"""Before format 7, a job did not record that it had had a shorter `keep`."""

import pytest
from msgspec.msgpack import decode, encode

from tallyhouse.backup.survey import Contents
from tallyhouse.model.audit import Author
from tallyhouse.rounds.replicated.entry import FORMAT, Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.rewind import rewound
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.calls import ChangeJob, CreateJob
from tests.rounds.bench import spec_of
from tests.teams.test_reserves import restored


@pytest.mark.parametrize(
    ("changes", "missing"),
    [
        ([{"keep": 2.0}, {"keep": None}], 1),
        ([{"keep": 2.0, "priority": 1}, {"deadline": 5.0, "keep": None}], 1),
        ([{"keep": None}], 3),
        ([{"keep_contributors": 600.0}, {"keep_contributors": 700.0}], 3),
    ],
)
def test_a_backup_misses_no_seal_that_an_old_release_was_asked_to_expire(changes, missing):
    machine = Machine()
    machine.apply(Entry(6, 1.0, commands=[CreateJob(job=1, name="job", spec=spec_of())]))
    for serial, spec in enumerate(changes, 1):
        change = ChangeJob(job=1, client=b"old", serial=serial, spec=spec, author=Author("token", 0.0))
        assert machine.apply(Entry(6, 1.0, commands=[change])) == [machine.jobs[1]]
    machine.jobs[1].opened = machine.jobs[1].sealed = 3
    for sealed in 4, 5:
        machine = restored(machine)
        machine.apply(Entry(FORMAT, 2.0))
        machine.jobs[1].opened = machine.jobs[1].sealed = sealed
    machine.jobs[1] = decode(encode(rewound(machine, machine.jobs[1])), type=Job)
    holes = Contents(None, {1: machine}, {1: [3, 5]}).holes
    assert holes == [f"job 'job' lacks {missing} of its 5 seals"]
