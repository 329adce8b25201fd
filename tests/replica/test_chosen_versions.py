"""How a shard's leader answers a run that names no version, and what its replicas then record."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.msgpack import decode

from tallyhouse import values
from tallyhouse.errors import Conflict
from tallyhouse.model.job import UNDECIDED
from tallyhouse.replica.intake import Intake
from tallyhouse.replica.turns import Turns
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.entry import CheckedSubmit, Rebind
from tallyhouse.rounds.replicated.jobs import Jobs
from tallyhouse.rounds.replicated.versions import binding
from tallyhouse.wire.calls import ChooseVersion, CreateJob, Submit, SubmitMany
from tallyhouse.wire.history import one_by_one
from tests.rounds.bench import spec_of
from tests.seats.bench import Bench


def rolling_out():
    """Key `old` has v1's grade, and both versions are served. History is the records that were stored."""
    bench = Bench(fanout=1)
    shard, stored = bench.shards[1], {}
    bench.hire("a", version="v1", work_s=0)
    bench.submit(key="old")
    bench.hire("b", version="v2", work_s=0)
    bench.run(1)
    stored |= {each.key: each.body for each in one_by_one(shard.machine.records)}
    archive = Mock(get=AsyncMock(side_effect=lambda keys: list(map(stored.get, keys))), clock=lambda: 0.0)
    archive.is_behind = False
    commit = AsyncMock(side_effect=lambda commands: [None] * len(commands))
    return (
        bench,
        archive,
        Intake(shard, archive, lambda: shard.leader, commit, Turns(), Mock(fullest=0.0), Mock()),
    )


def choose(intake, keys):
    return asyncio.run(intake.choose_version(ChooseVersion(job=1, keys=keys))).version


def test_a_choice_reads_no_history():
    _, archive, intake = rolling_out()
    assert choose(intake, ["old", *map(str, range(2000))]) == "v1" and not archive.get.called


def test_a_job_from_before_the_list_of_graders_pays_for_no_key_twice(monkeypatch):
    monkeypatch.setattr("tallyhouse.replica.intake.spool_refusal", lambda *_: "")
    bench, _, intake = rolling_out()
    job = bench.shards[1].machine.jobs[1]
    job.graders, job.last_version = (UNDECIDED,), "v2"
    with pytest.raises(Conflict, match="each has graded it"):
        choose(intake, ["new", "old"])
    assert choose(intake, ["new"]) == "v2"
    call = Submit(job=1, input=values.encode(0), request=b"r", key="old", version="v2", is_chosen=True)
    with pytest.raises(Conflict, match="each has graded it"):
        asyncio.run(intake.submit_many(SubmitMany(job=1, submits=[call])))


def spooled(monkeypatch, format, calls):
    """All but the first are on disk."""
    monkeypatch.setattr("tallyhouse.limits.QUEUED_INPUTS", 1)
    stored = {}
    jobs = Jobs(lambda key, body, _: stored.update({key: body}))
    jobs.follow_format(format)
    job = jobs.create(CreateJob(job=1, name="j", spec=spec_of()), 0.0)
    for number, fields in enumerate(calls):
        call = Submit(job=1, input=b"\0", request=b"r%d" % number, key=str(number), **fields)
        jobs.submit(CheckedSubmit(call, 0, searched=number, may_spool=True), 0.0)
    jobs.spools.finish_entry(jobs)
    assert len(job.spool) == len(calls) - 1
    return jobs, job, stored


def test_inputs_on_disk_are_bound_and_moved_unless_they_are_single_or_named(monkeypatch):
    run, named = {"is_backlog": True, "is_chosen": True}, {"is_backlog": True, "version": "v1"}
    jobs, job, _ = spooled(monkeypatch, 10, [run, {}, run, named])
    binding.bind_at_opening(job, "v1")
    assert [job.queued(n).version for n in range(1, 5)] == ["v1", UNDECIDED, "v1", "v1"]
    jobs.rebind(Rebind(1, "v2", ["v1"]))
    assert [job.queued(n).version for n in range(1, 5)] == ["v2", UNDECIDED, "v2", "v1"]
    assert job.chosen == ("v2",)


def test_an_entry_of_format_9_spools_an_input_with_only_the_fields_of_its_day(monkeypatch):
    _, job, stored = spooled(monkeypatch, 9, [{}, {}])
    _, [queued] = decode(stored[records.block_key(1, 2)])
    assert len(queued) == 12 and decode(job.spool.terms[1]) == [[], UNDECIDED]
