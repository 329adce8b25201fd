"""What a restore keeps of a round that was open, and of its job."""

import pytest
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from tallyhouse import Lead, Vote, values
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.rounds.replicated.rewind import mark_old_states, put_back, rewound
from tallyhouse.rounds.replicated.state import Job, Queued, Round, Saved
from tallyhouse.wire.calls import LAST_ROUND, ChangeJob, Submit
from tallyhouse.wire.mesh import round_key
from tests.seats.bench import TICK_S, Bench

ROUND_KEEPS = "key asked"  # as its place in the queue
ROUND_MARKS = "spec version stopped_with"  # on its saved states, or by a withdrawal
ROUND_REMAKES = """question started eligible skipped sealed errors seats stood_still pages shelved_bytes
    held_s is_reviewed has_twin place is_whole trail most_seats opening"""
JOB_REWINDS = "queue labels opened retired had_opened early_count retired_place trims"
JOB_FORGETS = "serials stamps"  # of the old cluster's clients


def restored(old, is_old_format=False):
    machine = old.shards[1].machine
    job = decode(encode(rewound(machine, machine.jobs[1])), type=Job)
    if is_old_format:
        job.queue[0].saved[0].made_by = b""
        mark_old_states(job)
    put_back(job, {round_key(1, n): values.encode(0) for n in range(1, job.submitted + 1)})
    bench, job.awaits_workers = Bench(), True
    bench.shards[1].machine.jobs[1] = job
    bench.shards[1].machine.jobs.recount()
    bench.elect()
    bench.run(3.1)
    return bench


def change(bench, **fields):
    answers = []
    bench.shards[1].leader.command(ChangeJob(job=1, client=b"c", serial=1, **fields), answers.append)
    while not answers:
        bench.run(TICK_S)
    assert isinstance(answers[0], Job)


def with_a_saved_state(**fields):
    bench = Bench(fanout=1, deadline=60, **fields)
    bench.hire("a", version="v1", tags=["t"])
    bench.submit(key="k")
    [round_] = bench.shards[1].machine.open.values()
    round_.asked = replace(round_.asked, saved={0: Saved(b"\x07", 0, 1, 1)})
    return bench


CASES = {
    "the same version": ({"version": "v1"}, {}, "v1", True),
    "the same panel": ({"version": "v1", "panel": {"t": 1}}, {"deadline": 90}, "v1", True),
    "mixed versions": ({"version": "*"}, {}, "v2", True),
    "another version": ({"version": "v1"}, {"version": "v2"}, "v2", False),
    "another fleet": ({}, {}, "v2", False),
    "other needs": ({"version": "v1", "needs": ("t",)}, {"needs": ["u"]}, "v1", False),
    "another panel": ({"version": "v1", "panel": {"t": 1}}, {"panel": {"t": 2}, "fanout": 2}, "v1", False),
}


@pytest.mark.parametrize("when", ["before", "before an old backup", "after", "after two restores"])
@pytest.mark.parametrize("case", CASES)
def test_a_saved_state_goes_only_to_the_kind_of_worker_that_made_it(case, when):
    fields, update, version, is_given = CASES[case]
    bench = with_a_saved_state(**fields)
    if when.startswith("before"):
        change(bench, spec=update)
    bench = restored(bench, is_old_format="old" in when)
    if when.startswith("after"):
        bench = restored(bench) if "two" in when else bench
        change(bench, spec=update)
    [worker] = bench.hire("a", version=version, tags=["t", "u"], notes=True)
    bench.run(1)
    assert [task.saved for task in worker.tasks] == [7 if is_given else None]


@pytest.mark.parametrize(("graded", "given"), [("before", {"v2": 7}), ("after", {"v1": 7})])
@pytest.mark.parametrize("version", ["v1", "v2"])
def test_an_old_backups_state_goes_to_the_version_that_graded_before_it(version, graded, given):
    bench = Bench(fanout=1, deadline=60, version="v1")
    bench.hire("a", version="v1")
    [second] = bench.hire("b", version="v2")
    if graded == "after":
        bench.submit(key="saved")
    change(bench, spec={"version": "v2"})
    bench.submit(key="graded")
    second.answer()
    bench.run(0.3)
    if graded == "before":
        bench.submit(key="saved")
    [round_] = bench.shards[1].machine.open.values()
    round_.asked = replace(round_.asked, saved={0: Saved(b"\x07", 0, 1, 1)})
    bench = restored(bench, is_old_format=True)
    change(bench, spec={"version": version})
    [worker] = bench.hire("a", version=version, notes=True)
    bench.run(1)
    assert [task.saved for task in worker.tasks] == [given.get(version)]


def test_a_runs_timeout_still_stops_its_own_inputs():
    old = Bench(fanout=1, deadline=60)
    old.hire("a", slots=1)
    for key, owner in ("open", b"run"), ("queued", b"run"), ("another's", b"other"):
        call = Submit(job=1, input=values.encode(0), request=key.encode(), key=key, owner=owner)
        old.shards[1].leader.command(CheckedSubmit(call, 0), id)
    change(old, until=LAST_ROUND, owner=b"run", stop_in=20)
    bench = restored(old)
    [(_, owner)] = bench.shards[1].machine.jobs[1].timeouts
    change(bench, cancel=True, until=LAST_ROUND, owner=owner, running=True)
    bench.hire("a", work_s=0)
    bench.run(1)
    assert [seal.key for seal in bench.seals if seal.fresh] == ["another's"]


def test_rounds_that_a_confirmed_cancel_has_yet_to_seal_do_not_run_again():
    old = Bench(fanout=1, deadline=60)
    old.hire("a", slots=8)
    for key in "xyz":
        old.submit(key=key)
    change(old, cancel=["x", "z"], running=True)
    assert not old.seals
    bench = restored(old)
    [worker] = bench.hire("a", work_s=0, slots=8)
    bench.run(1)
    assert len(worker.tasks) == 1
    assert sorted((seal.round, seal.key, seal.fresh) for seal in bench.seals) == [
        (1, "x", 0),
        (2, "y", 1),
        (3, "z", 0),
    ]


def test_a_job_with_waves_waits_only_for_its_first_waves_floor():
    old = Bench(aggregate=Vote(), fanout=32, wave=4, until=Lead(4), deadline=60)
    old.submit(key="k")
    bench = restored(old)
    bench.hire("abcabc", work_s=0, value="yes")
    bench.run(1)
    assert [seal.status for seal in bench.seals] == ["complete"]


def test_every_field_of_a_round_is_accounted_for():
    assert sorted(f"{ROUND_KEEPS} {ROUND_MARKS} {ROUND_REMAKES}".split()) == sorted(Round.__struct_fields__)


def test_every_other_field_of_a_job_and_of_an_input_is_kept():
    machine = with_a_saved_state().shards[1].machine
    job, [round_] = machine.jobs[1], machine.open.values()
    kept = set(Job.__struct_fields__) - {*JOB_REWINDS.split(), *JOB_FORGETS.split()}
    marks = {name: object() for name in kept - {"id", "sealed", "state"}}
    of_input = {name: object() for name in set(Queued.__struct_fields__) - {"input", "owners", "saved"}}
    round_.asked = replace(round_.asked, **of_input)
    after = rewound(machine, job := replace(job, **marks))
    assert all(getattr(after, name) == getattr(job, name) for name in kept)
    assert all(getattr(after.queue[0], name) is mark for name, mark in of_input.items())
