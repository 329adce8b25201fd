"""The bounds on the inputs that a shard holds, on its state machine alone."""

import itertools

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.msgpack import encode

from tallyhouse import limits
from tallyhouse.aggregates import Sum
from tallyhouse.errors import Conflict, Overloaded, TooLarge
from tallyhouse.model.job import JobSpec
from tallyhouse.replica.history.exports import PAGE_BYTES
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.entry import FORMAT, CheckedSubmit, Entry, Open
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.rewind import rewound
from tallyhouse.wire.calls import ChangeJob, CreateJob, Submit
from tests.rounds.bench import Bench

LARGE = bytes(limits.INPUT_BYTES)


class Log:
    def __init__(self, jobs, format=FORMAT, **settings):
        self.machine, self.format, self._serials = Machine(), format, itertools.count(1)
        spec = JobSpec(handler="h", aggregate=Sum(), **{"fanout": 3, "deadline": 10} | settings)
        for job in range(1, jobs + 1):
            self.command(CreateJob(job=job, name=f"job-{job}", spec=spec))

    def command(self, command):
        return self.machine.apply(Entry(self.format, 0.0, commands=[command]))[0]

    def submit(self, job, data, opens=False, key=None):
        call = Submit(job=job, input=data, request=b"%d" % next(self._serials), key=key, input_hash=b"hash")
        return self.command(CheckedSubmit(call, 0, Open(job, 0.0, 0) if opens else None))

    def change(self, job, **fields):
        return self.command(ChangeJob(job=job, client=b"c", serial=next(self._serials), **fields))

    def fill(self, job, data, opens=False, key=lambda count: None):
        """How many more it takes."""
        count = 0
        while not isinstance(self.submit(job, data, opens, key(count)), Overloaded):
            count += 1
        return count


def test_open_rounds_count_toward_a_jobs_bound_but_did_not_in_format_1():
    assert Log(1).fill(1, LARGE, opens=True) == 63
    assert Log(1, format=1).fill(1, LARGE, opens=True) == 257 + 64


@pytest.mark.parametrize("size", [1, 1500])
def test_the_fullest_job_fits_in_a_page_of_a_backup(size):
    log = Log(1)
    for opens in True, False:
        log.fill(1, bytes(size), opens, lambda count, opens=opens: f"{opens}{count}".ljust(200, "\U0001f600"))
    job = log.machine.jobs[1]
    assert job.opened > 10_000 and log.machine.jobs.held.refusal(job, 5000)
    assert len(encode(rewound(log.machine, job))) < limits.LINK_FRAME_BYTES - 2 * PAGE_BYTES


def test_a_hundred_backlogs_leave_room_for_a_job_that_holds_little():
    log = Log(101)
    for job in range(1, 101):
        log.fill(job, bytes(50_000))
    assert log.fill(101, bytes(1000)) > 250
    assert log.machine.jobs.held.total <= limits.SHARD_INPUT_BYTES


def test_an_update_cannot_take_queued_inputs_past_the_limit_of_a_submit():
    log, old = Log(1), Log(1, format=1)
    assert log.submit(1, LARGE) == old.submit(1, LARGE) == 1
    assert isinstance(log.change(1, spec={"fanout": 257}), TooLarge)
    assert log.change(1, spec={"fanout": 256}).spec.fanout == 256
    assert old.change(1, spec={"fanout": 257}).spec.fanout == 257


@given(
    st.lists(st.tuples(st.sampled_from(["queue", "open", "stand", "closed"]), st.integers(1, 2), st.binary()))
)
def test_a_snapshot_counts_what_the_log_counted(steps):
    log = Log(2, every=1)
    for action, job, data in steps:
        if action == "closed":
            log.change(job, state=action)
        elif action == "stand":
            log.change(job, input=data)
        elif action == "queue":
            log.submit(job, data)
        elif log.machine.jobs[job].has_input:
            log.machine.apply(Entry(FORMAT, 0.0, opens=[Open(job, 0.0, 0)]))
    ours, theirs = log.machine.jobs, snapshot.restore(snapshot.capture(log.machine)()).jobs
    assert (ours.held.total, ours.unopened_bytes) == (theirs.held.total, theirs.unopened_bytes)


def test_a_large_standing_input_skips_starts_at_the_bound_and_goes_on_as_rounds_seal():
    bench = Bench(input=bytes(1_000_000), workers=0, every=0.01, deadline=1)
    for _ in range(15):
        bench.run(0.1)
        assert bench.follower.machine.jobs.held.total <= limits.JOB_INPUT_BYTES
    job = bench.follower.machine.jobs[1]
    assert job.skipped > 20 and job.opened > 100


@pytest.mark.parametrize("format", [9, FORMAT])
def test_a_close_drops_a_paused_queue_only_in_an_entry_from_before_format_10(format):
    log = Log(1, format)
    log.submit(1, b"\0", opens=True), log.change(1, state="paused"), log.submit(1, b"\0", key="k")
    answer, job = log.change(1, state="closed"), log.machine.jobs[1]
    if format > 9:
        assert isinstance(answer, Conflict) and (job.state, job.submitted) == ("paused", 2)
    else:
        assert (job.state, job.submitted, job.open_count, b"kk" in job.labels) == ("closed", 1, 1, False)
