"""A record lasts for its job's retention: longer once that is raised, and no longer for settling early."""

import math

import pytest
from msgspec.structs import replace

from tallyhouse.replica.history.keys import has_expired
from tallyhouse.rounds.replicated import records, snapshot
from tallyhouse.rounds.replicated.keeping import raises
from tallyhouse.rounds.replicated.keeping.retention import Retention
from tallyhouse.wire.history import Record, one_by_one
from tests.rounds.bench import Bench
from tests.rounds.test_objects import Storing
from tests.transfers.rig import blob_of


def grade(bench, key):
    number = bench.submit(key=key)
    assert bench.send(number, [0]) == [number]
    return bench.now


def expiry(bench, key):
    """As a replica has it that has started from a snapshot."""
    stored = {each.key: each for each in one_by_one(bench.follower.machine.records)}
    return Retention(snapshot.restore(bench.follower.snapshot()())).expiry(stored[key])


def is_key_gone(bench, key, now):
    stored = {each.key: each for each in one_by_one(bench.follower.machine.records)}
    last = records.label_decoder.decode(stored[records.label_key(1, records.key_label(key))].body)
    return has_expired(bench.follower.machine.jobs[1], last, now)


@pytest.mark.parametrize("keep", [1000, None])
def test_a_raise_extends_what_has_yet_to_expire_and_open_rounds_too(keep):
    bench = Bench(fanout=1, keep=10, keep_inputs=True, deadline=30)
    grade(bench, "old")
    bench.run(11)
    sealed_at = grade(bench, "recent")
    bench.submit(key="open")
    bench.change(spec={"keep": keep})
    bench.send(3, [0])
    assert expiry(bench, records.seal_key(1, 1)) < bench.now and is_key_gone(bench, "old", bench.now)
    until = sealed_at + (keep or 1e9) - 1
    for number, key in (2, "recent"), (3, "open"):
        assert not is_key_gone(bench, key, until)
        assert (
            expiry(bench, records.seal_key(1, number))
            > until
            < expiry(bench, records.kept_input_key(1, number))
        )
        assert expiry(bench, records.label_key(1, records.key_label(key))) > until
        assert expiry(bench, records.detail_key(1, number)) > sealed_at + 999
    name = Record(1, records.name_key(100), b"judge", bench.now + 100)
    assert Retention(bench.follower.machine).expiry(name) > sealed_at + 999
    if keep:
        assert expiry(bench, records.seal_key(1, 2)) < until + 2 and is_key_gone(bench, "recent", until + 2)


def test_raises_add_up_and_a_lower_keep_shortens_only_later_rounds():
    bench = Bench(fanout=1, keep=10)
    first = grade(bench, "a")
    for keep in range(11, 11 + 2 * raises.MOST_RAISES):
        bench.change(spec={"keep": keep})
    bench.change(spec={"keep": 5})
    second = grade(bench, "b")
    assert len(bench.shard.machine.jobs[1].raises) == raises.MOST_RAISES
    assert expiry(bench, records.seal_key(1, 1)) == pytest.approx(first + keep, abs=0.1)
    assert expiry(bench, records.seal_key(1, 2)) == pytest.approx(second + 5, abs=0.1)


def test_a_raise_of_keep_contributors_extends_the_lists():
    bench = Bench(fanout=1, keep_contributors=1000)
    sealed_at = grade(bench, "a")
    bench.change(spec={"keep_contributors": 5000})
    assert expiry(bench, records.detail_key(1, 1)) == pytest.approx(sealed_at + 5000, abs=0.1)


def with_a_stored_result():
    bench = Storing(keep=100)
    bench.submit(key="a")
    reference = bench.upload("blob", round=1)
    bench.finish(blob_of(reference))
    return bench, bench.record(reference)


def test_a_raise_extends_the_stored_objects_of_seals():
    bench, record = with_a_stored_result()
    bench.change(spec={"keep": 1000})
    assert expiry(bench, record.key) >= expiry(bench, records.seal_key(1, 1)) > 1000


@pytest.mark.parametrize("is_raised", [False, True])
def test_every_record_can_be_judged_without_its_body_as_in_a_large_pack(is_raised):
    bench, _ = with_a_stored_result()
    if is_raised:
        bench.change(spec={"keep": 1000})
    retention = Retention(bench.machine).for_sweep()
    for record in one_by_one(bench.machine.records):
        assert retention.expiry(replace(record, body=b"")) >= retention.expiry(record)
        assert not retention.has_expired(replace(record, body=b""), 50)


@pytest.mark.parametrize("first_takes_s", [0.5, 20])
def test_a_round_that_settles_early_is_kept_from_when_it_seals_and_not_from_its_deadline(first_takes_s):
    bench = Bench(fanout=1, keep=8, deadline=3600)
    bench.submit(key="slow")
    grade(bench, "quick")
    bench.run(first_takes_s)
    assert expiry(bench, records.seal_key(1, 2)) == math.inf
    bench.send(1, [0])
    assert bench.now + 7.9 < expiry(bench, records.seal_key(1, 2)) < bench.now + 10.1
    assert not is_key_gone(bench, "quick", bench.now + 7.9) and is_key_gone(bench, "quick", bench.now + 10.1)
