"""A job's changes add up to the job, and their size is that of what has changed."""

from random import Random

from msgspec.structs import replace

from tallyhouse import Sum, limits, values
from tallyhouse.model.job import JobSpec
from tallyhouse.rounds.replicated.changes import copy_of
from tallyhouse.rounds.replicated.entry import FORMAT, CheckedSubmit, Entry, Open, Unspool
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.parts.held import Hold, Lease
from tallyhouse.rounds.replicated.rewind import put_back, rewound
from tallyhouse.rounds.replicated.state import Queued, Saved
from tallyhouse.wire.calls import ChangeJob, CreateJob, Submit
from tallyhouse.wire.objects import Reference
from tests.rounds.mirror import Mirror

SPEC = JobSpec(handler="h", aggregate=Sum(), fanout=8, deadline=60)


def apply(machine, *commands, **fields):
    answers = machine.apply(Entry(FORMAT, machine.clock + 0.01, commands=list(commands), **fields))
    assert not any(isinstance(each, Exception) for each in answers), answers


def submit(machine, numbers):
    inputs = {n: values.encode(Random(n).randbytes(200)) for n in numbers}
    calls = [Submit(job=1, input=data, request=b"%d" % n, key=f"k{n}") for n, data in inputs.items()]
    apply(machine, *(CheckedSubmit(call, 0, searched=1 << 30, may_spool=True) for call in calls))


def with_backlog(monkeypatch, in_memory, count):
    monkeypatch.setattr(limits, "QUEUED_INPUTS", in_memory)
    apply(machine := Machine(), CreateJob(job=1, name="job", spec=SPEC))
    submit(machine, range(count))
    return machine, machine.jobs[1]


def test_a_deep_backlog_costs_only_what_moves_in_it(monkeypatch):
    (machine, job), mirror = with_backlog(monkeypatch, 2000, 8000), Mirror()
    assert len(job.spool) == 6000 and mirror.follow(machine) > 500_000
    assert mirror.follow(machine) == 0
    submit(machine, range(8000, 8003))
    assert mirror.follow(machine) < 500
    apply(machine, opens=[Open(1, machine.clock, 8)] * 3)
    apply(machine, Unspool(1, job.spool.first, [Queued(b"%d" % n, None, b"") for n in range(3)]))
    assert job.opened == 3 and len(job.spool) == 6000 and mirror.follow(machine) < 500
    apply(machine, ChangeJob(job=1, client=b"c", serial=1, cancel=["k1000", "k5000"]))
    assert 0 < mirror.follow(machine) < 5000
    apply(machine, ChangeJob(job=1, client=b"c", serial=2, state="paused"))
    apply(machine, ChangeJob(job=1, client=b"c", serial=3, state="deleted"))
    assert not job.has_queued and mirror.follow(machine) < 500


def test_a_save_costs_one_seats_state(monkeypatch):
    (machine, _), mirror = with_backlog(monkeypatch, 10, 1), Mirror()
    apply(machine, opens=[Open(1, machine.clock, 8)])
    [round_], states = machine.open.values(), {seat: Saved(bytes(10_000)) for seat in range(8)}
    round_.asked = replace(round_.asked, saved=states)
    assert mirror.follow(machine) > 80_000
    round_.asked = replace(round_.asked, saved=states | {3: Saved(b"x" * 10_000)})
    assert 10_000 < mirror.follow(machine) < 10_500


def test_an_idle_job_is_not_copied_again_but_one_whose_object_is_confirmed_is(monkeypatch):
    (machine, job), mirror = with_backlog(monkeypatch, 10, 20), Mirror()
    reference = Reference(1, bytes(16), 1, bytes(32)).pack()
    apply(machine, Lease(1, 0, [(reference, "put")]))
    mirror.follow(machine)
    apply(machine)
    assert copy_of(machine, job, mirror.copies[1]) is mirror.copies[1]
    apply(machine, Hold(1, 0, [reference], [], 0))
    assert mirror.follow(machine) > 0


def test_a_spool_is_restored_up_to_its_first_missing_block(monkeypatch):
    machine, job = with_backlog(monkeypatch, 10, 40)
    inputs = {1 << 32 | number: b"" for number in range(1, 11)}
    put_back(job := rewound(machine, job), inputs, [range(31, 41), range(11, 21)])
    assert job.submitted == 20
