"""`python -m tests.rounds.test_snapshot` writes the stored sample for a new format. Old ones stay."""

import tracemalloc
from pathlib import Path

import pytest
from msgspec.msgpack import decode, encode

from tallyhouse.aggregates import Collect
from tallyhouse.consensus.service import AstrayError
from tallyhouse.errors import Invalid
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.entry import FORMAT
from tallyhouse.rounds.replicated.sheets import SEAT_OUTCOME
from tests.rounds.bench import Bench, new_shard

SAMPLES = Path(__file__).parent


def midway():
    """Round 1 is sealed. Round 2 is open, with a fresh result, a late one and a refusal."""
    bench = Bench(aggregate=Collect(), late="carry")
    bench.submit("first", key="k")
    bench.send(1, range(8), "one")
    bench.submit("second")
    assert bench.send(1, [8], "late") + bench.send(2, [0], 2.5) == [2, 2]
    assert bench.send(2, [0], worker=7) == [Code.SEAT_TAKEN]
    return bench


def snapshot_and_later_entries(bench):
    snapshot, taken = bench.shard.snapshot(), len(bench.entries)
    bench.send(2, range(1, 8), "two")
    bench.change(state="closed")
    bench.run(34)
    return snapshot(), bench.entries[taken:]


def replay(snapshot, entries):
    shard = new_shard()
    shard.restore(snapshot, 0.0)
    for entry in entries:
        shard.apply(entry, 0.0)
    return shard


def test_a_restored_replica_writes_the_same_history_as_one_that_applied_everything():
    bench = midway()
    history = replay(*snapshot_and_later_entries(bench)).machine.records
    assert records.ledger_key(1, 2) in [record.key for record in history]
    assert history == bench.follower.machine.records[-len(history) :]


def test_a_restored_leader_remembers_outcomes_and_keys():
    bench = midway()
    bench.shard.follow(bench.now)
    bench.shard.restore(bench.follower.snapshot()(), bench.now)
    bench.elect(2)
    assert bench.send(1, [0, 8]) + bench.send(2, [0], worker=7) == [1, 2, Code.SEAT_TAKEN]
    assert bench.submit("first", key="k") == 1


def test_writing_a_snapshot_takes_far_less_memory_than_the_seats_in_it():
    bench = Bench(input=0, every=0.05, deadline=0.05, fanout=2000)
    bench.run(15)
    finish = bench.shard.snapshot()
    tracemalloc.start()
    try:
        finish()
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < bench.shard.machine.seats_held * SEAT_OUTCOME.itemsize / 2


def test_the_stored_sample_of_format_1_keeps_opening():
    shard = replay(*decode((SAMPLES / "shard-v1.msgpack").read_bytes()))
    [seal] = shard.seals
    items = [item.item for item in Collect().read(seal.result, seal.names)]
    assert (seal.round, seal.fresh, seal.late, items) == (2, 8, 1, ["late", 2.5, *["two"] * 7])
    assert (shard.machine.jobs[1].state, shard.machine.jobs[1].retired) == ("closed", 2)


@pytest.mark.parametrize("count_differs", [True, False])
def test_a_replica_that_numbers_its_records_otherwise_knows_until_it_has_the_leaders_state(count_differs):
    bench = midway()
    bench.follower.restore(bench.follower.snapshot()(), bench.now)
    bench.submit()
    assert not bench.follower.is_corrupt
    bench.follower.machine._store(b"only here", b"", 0.0)
    if not count_differs:
        bench.shard.machine._store(b"only there", b"", 0.0)
    with pytest.raises(AstrayError):
        bench.submit()
    assert bench.follower.is_corrupt and not bench.shard.is_corrupt
    bench.follower.restore(bench.shard.snapshot()(), bench.now)
    bench.submit()
    assert not bench.follower.is_corrupt


def test_a_newer_format_is_refused_by_name():
    with pytest.raises(Invalid, match="format 99"):
        new_shard().restore(encode((99, [])), 0.0)
    with pytest.raises(Invalid, match="format 99"):
        new_shard().apply(encode((99, 0.0)), 0.0)


if __name__ == "__main__":
    with open(SAMPLES / f"shard-v{FORMAT}.msgpack", "xb") as file:
        file.write(encode(snapshot_and_later_entries(midway())))
