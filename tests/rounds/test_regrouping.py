"""A log replays from a snapshot as it was first applied, whichever definitions were one object."""

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse import Lead, Vote
from tallyhouse.rounds import regrouping
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.entry import FORMAT, decode_entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.wire.history import one_by_one
from tests.rounds.bench import Bench, new_shard

WAVES = {"fanout": 3, "wave": 1, "until": Lead(1), "floor": 0.3}


def log_of(fields, updates_before):
    """Eight rounds that seal in one entry. The job is set to what it is before some of them."""
    bench = Bench(**{"aggregate": Vote(), "fanout": 1, "late_window": 0} | fields)
    for number in range(1, 9):
        if number in updates_before:
            bench.change(spec={"deadline": 2})
        bench.submit(key=f"k{number}")
    rows = [bench.rows(number, [0], "yes")[0].tobytes() for number in range(1, 9)]
    bench._report(results=b"".join(rows), blobs=encode(bench.rows(1, [0], "yes")[1]))
    bench.run(0.1)
    bench.change(state="closed")
    assert max(len(decode_entry(data).sealed_keys()) for data in bench.entries) == 8
    return bench.entries


def first_applied(log, version):
    """As a leader of that format had it: its entries, the snapshot before each, and its last state."""
    machine, entries, states = Machine(), [], []
    for data in log:
        states.append(bytes(snapshot.capture(machine)()))
        entries.append(encode(replace(decode_entry(data), format=version, numbering=machine.numbering)))
        machine.apply(decode_entry(entries[-1]))
    return entries, states, machine


@pytest.mark.parametrize("version", [6, FORMAT])
@pytest.mark.parametrize("updates_before", [(), (4,), (3, 7), (2, 3, 4, 5)])
@pytest.mark.parametrize("fields", [{}, WAVES])
def test_from_every_snapshot(fields, updates_before, version):
    entries, states, first = first_applied(log_of(fields, updates_before), version)
    for at, state in enumerate(states):
        shard = new_shard()
        shard.review = regrouping.review(state, entries[at:])
        shard.restore(state, 0.0)
        seq = shard.machine.seq
        for data in entries[at:]:
            shard.apply(data, 0.0)
        assert list(one_by_one(shard.machine.records)) == list(one_by_one(first.records))[seq:]
        assert sorted(shard.machine.retiring) == sorted(first.retiring)
        assert not shard.review.is_doubtful


def test_a_snapshot_that_its_log_does_not_bear_out_is_doubted():
    entries, states, _ = first_applied(log_of({}, ()), 6)
    machine = snapshot.restore(states[2])
    machine.seq += 3
    assert regrouping.review(bytes(snapshot.capture(machine)()), entries[2:]).is_doubtful
