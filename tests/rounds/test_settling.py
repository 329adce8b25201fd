"""Promise 2: rounds that settle behind an open one, and rounds that a cancel or a delete stops."""

import asyncio

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from tallyhouse import limits, values
from tallyhouse.model.outcome import Code
from tallyhouse.replica.history import keys
from tallyhouse.replica.history.reads import ready_rounds
from tallyhouse.rounds.replicated import records, snapshot
from tallyhouse.rounds.replicated.entry import Reuse
from tallyhouse.rounds.replicated.keeping.retention import Retention
from tallyhouse.rounds.replicated.rewind import as_restored, put_back, rewound
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.wire.cursor import Cursor
from tallyhouse.wire.mesh import round_key
from tests.replica.test_old_rounds import Stored
from tests.rounds.bench import Bench, spec_of

ALL = range(10)


def with_rounds(count, keyed=True, **fields):
    bench = Bench(**{"deadline": 60} | fields)
    for number in range(1, count + 1):
        bench.submit(number, key=f"k{number}" if keyed else None)
    return bench, bench.follower.machine.jobs[1]


def closed(bench):
    return [seal.round for seal in bench.seals]


@pytest.mark.parametrize("keyed", [True, False])
def test_a_round_settles_behind_an_open_one_and_is_sealed_with_it(keyed):
    bench, job = with_rounds(4, keyed)
    bench.send(3, ALL)
    bench.send(2, ALL)
    assert (closed(bench), job.sealed, job.settled, job.open_count) == ([3, 2], 0, 2, 2)
    bench.send(1, ALL)
    assert (closed(bench), job.sealed, job.settled, job.early) == ([3, 2, 1], 3, 3, b"")


@pytest.mark.parametrize(("late", "inputs"), [("carry", [1, 2, 3]), ("auto", [1, 2, 1])])
def test_a_round_that_late_work_could_join_waits_for_every_earlier_one(late, inputs):
    bench = Bench(deadline=60, late=late)
    for input in inputs:
        bench.submit(input)
    bench.send(3, ALL)
    bench.send(2, ALL)
    assert 3 not in closed(bench)
    bench.send(1, ALL)
    assert closed(bench)[-1] == 3 and bench.follower.machine.jobs[1].sealed == 3


def test_a_settled_round_leaves_memory_and_the_cap_and_still_answers_a_resend(monkeypatch):
    monkeypatch.setattr(limits, "OPEN_ROUNDS", 1)
    monkeypatch.setattr(limits, "SUBMITTED_ROUNDS", 2)
    bench, job = with_rounds(3)
    assert job.opened == 2
    bench.send(2, range(8))
    bench.run(5)
    machine = snapshot.restore(snapshot.capture(bench.follower.machine)())
    assert job.opened == 3 and list(machine.rounds) == [round_key(1, 1), round_key(1, 3)]
    assert machine.jobs[1] == job
    assert bench.send(2, [0]) == [Code.RETIRED]
    assert bench.recall(2, [0, 9]) == [2, Code.OTHER_QUESTION]
    assert bench.submit(key="new") == 4


def test_a_new_leader_goes_on_from_a_snapshot_with_settled_rounds():
    bench, _ = with_rounds(3)
    bench.send(2, ALL)
    bench.shard.follow(bench.now)
    bench.shard.restore(bench.follower.snapshot()(), bench.now)
    bench.elect(2)
    bench.run(1)
    bench.send(3, ALL)
    bench.send(1, ALL)
    assert closed(bench) == [2, 3, 1] and bench.shard.machine.jobs[1].sealed == 3


def test_a_settled_seal_is_kept_until_a_reader_in_order_can_have_had_it():
    bench, _ = with_rounds(2, keep=1)
    bench.send(2, ALL)
    [stored] = [each for each in bench.follower.machine.records if each.key == records.seal_key(1, 2)]
    bench.run(30)
    assert not Retention(bench.follower.machine).has_expired(stored, 1000)
    bench.send(1, ALL)
    assert Retention(bench.follower.machine).expiry(stored) >= bench.now + 1


def test_a_keys_earlier_round_that_settles_last_does_not_hide_its_later_one():
    bench, job = with_rounds(1)
    again = bench.submission("corrected", key="k1")
    again.replaces, again.earlier = 1, [(1, job.labels[b"kk1"][1])]
    bench.command(again)
    bench.send(2, ALL)
    bench.run(5)
    bench.send(1, ALL)
    machine = bench.follower.machine
    found = asyncio.run(keys.latest(machine, Stored(machine), job, [b"kk1"]))
    assert (found[b"kk1"].round, job.early_labels) == (2, {})


@pytest.mark.parametrize("late", ["auto", "carry"])
def test_a_cancel_closes_open_rounds_with_what_they_hold(late):
    bench, _ = with_rounds(4, late=late)
    assert bench.send(2, range(6)) == [2] * 6
    bench.change(cancel=["k2", "k3"], running=True)
    told = [(seal.round, seal.status, seal.fresh, seal.closed_by, seal.cancelled) for seal in bench.seals]
    assert told == [(2, "partial", 6, "cancelled", False), (3, "short", 0, "cancelled", False)]
    assert bench.send(2, [0, 7]) == [2, Code.LATE_REFUSED]


def test_a_cancel_outlives_its_leader_and_spares_later_rounds():
    bench, job = with_rounds(3)
    bench.shard.leader.rounds.touch_in_turn = id  # it never acts on the cancel
    bench.change(cancel=True, running=True, until=2)
    assert not bench.seals
    bench.elect(2)
    bench.run(0.1)
    assert (closed(bench), job.open_count) == ([1, 2], 1)


def test_a_run_stops_only_the_rounds_that_no_other_caller_was_given():
    bench = Bench(deadline=60)
    for key in "ab":
        submission = bench.submission(key=key)
        submission.call.owner = b"first"
        bench.command(submission)
    bench.command(Reuse(replace(submission.call, owner=b"second"), 0, 2, 2))
    bench.change(cancel=True, running=True, owner=b"first")
    assert closed(bench) == [1]
    bench.change(cancel=True, running=True, owner=b"second")
    assert closed(bench) == [1, 2]


def test_a_delete_closes_open_rounds_at_once():
    bench, _ = with_rounds(2, keyed=False, late="carry")
    bench.change(state="deleted")
    assert [seal.closed_by for seal in bench.seals] == ["cancelled"] * 2


def test_a_restore_keeps_settled_rounds_and_asks_only_the_open_ones_again():
    old, job = with_rounds(5)
    old.send(2, ALL)
    old.send(5, ALL)
    data = encode(rewound(old.follower.machine, job))
    old.send(3, ALL)
    bench = Bench(deadline=60)
    for shard in bench.shard, bench.follower:
        job = shard.machine.jobs[1] = decode(data, type=Job)
        put_back(job, {round_key(1, n): values.encode(n) for n in range(1, 6)})
        shard.machine.jobs.recount()
    kept = filter(None, (as_restored(shard.machine, each) for each in old.follower.machine.records))
    assert [records.round_of(each) for each in kept if records.is_seal(each.key)] == [2, 5]
    bench.elect(2)
    bench.run(4)
    assert [round_.number for round_ in shard.machine.open.values()] == [1, 3, 4]
    for number in 3, 1, 4:
        bench.send(number, ALL)
    assert (closed(bench), job.sealed, job.settled, shard.machine.jobs.held.total) == ([3, 1, 4], 5, 5, 0)


@given(
    st.permutations(range(1, 30)), st.sets(st.integers(1, 29), min_size=1), st.integers(1, 4), st.booleans()
)
def test_a_cursor_gets_each_round_that_it_wants_once_it_has_settled(order, wanted, most, wants_all):
    job = Job(1, "job", spec_of(), spec_of(), "running", None, 0.0, opened=29)
    cursor, wanted, read = (
        Cursor() if wants_all else Cursor.of(wanted),
        set(order) if wants_all else wanted,
        [],
    )
    for count, number in enumerate(order, 1):
        job.settle(number)
        while count % 3 != 1 and (numbers := ready_rounds(job, cursor.call(1, most, 0.0), most)):
            read += numbers
            cursor.take(numbers)
        assert count % 3 == 1 or sorted(read) == sorted(wanted.intersection(order[:count]))
    assert cursor.after == max(wanted)
