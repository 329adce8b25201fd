"""What a source keeps for its followers stays as long as they need it, and no longer."""

import math

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.following import links
from tallyhouse.rounds.replicated.keeping.retention import Retention
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.parts.following import LINGER_S, MARK_S
from tallyhouse.wire.calls import ChangeJob, CreateJob, TrimJob
from tallyhouse.wire.history import Record
from tests.rounds.bench import spec_of
from tests.rounds.test_trims import LATER_S, ROUNDS, sealed

FOLLOWER = CreateJob(job=2, name="second", spec=spec_of(source="job", late="refuse"))


@pytest.fixture
def jobs():
    jobs = Machine().jobs
    jobs.create(CreateJob(job=1, name="job", spec=spec_of()), 0.0)
    jobs.create(FOLLOWER, 0.0)
    return jobs


def feed(jobs, follower, cursor, clock):
    jobs[1].sealed = max(jobs[1].sealed, cursor)
    jobs[follower].following = replace(jobs[follower].following, cursor=cursor)
    links.review(jobs, jobs[1], clock)


def test_a_busy_source_lets_go_of_each_round_ten_minutes_after_it_was_fed(jobs):
    for now in range(1, 3600, 7):  # round n is fed at time n, or just after
        feed(jobs, 2, now, now)
        followed = jobs[1].followed
        held = [n for n in range(1, now + 1, 7) if followed.lingers_until(n) > now]
        assert now - LINGER_S - MARK_S <= held[0] < max(2, now - LINGER_S + 8)
        assert len(followed.marks) <= LINGER_S / MARK_S + 2


def test_rounds_linger_afresh_for_a_new_follower(jobs):
    feed(jobs, 2, 5, 0)
    feed(jobs, 2, 9, 1000)
    jobs.create(replace(FOLLOWER, job=3, name="third"), 1000)
    assert jobs[1].followed.lingers_until(1) == math.inf
    feed(jobs, 3, 9, 2000)
    assert jobs[1].followed.lingers_until(1) >= 2000 + LINGER_S


def test_a_trim_spares_the_order_of_a_keys_inputs_while_its_job_is_followed():
    bench, order = sealed(), Record(1, records.order_key(1, b"k1"), encode([1, 2]), math.inf)
    bench.command(TrimJob(job=1, last=ROUNDS))
    bench.command(FOLLOWER)
    assert not Retention(bench.follower.machine).has_expired(order, LATER_S)
    bench.command(ChangeJob(job=2, client=b"c", serial=1, state="deleted"))
    assert Retention(bench.follower.machine).has_expired(order, LATER_S)


def test_a_new_follower_revives_no_seal_that_had_expired():
    machine = Machine()
    machine.seq, jobs = 9, machine.jobs
    jobs.create(CreateJob(job=1, name="job", spec=spec_of()), 0.0)
    jobs.create(FOLLOWER, 0.0)
    feed(jobs, 2, 2, 10)
    jobs[1].sealed = 3
    jobs.create(replace(FOLLOWER, job=3, name="third"), 100)
    expiries = {1: 50, 2: 150, 3: 50}  # the first follower has kept the last alive
    seals = [Record(n, records.seal_key(1, n), b"", expires) for n, expires in expiries.items()]
    assert [Retention(machine).has_expired(each, 200) for each in seals] == [True, False, False]
