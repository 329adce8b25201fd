"""Records are kept from when their round seals in order, however late that is."""

import math
from contextlib import closing

import pytest
from msgspec.msgpack import encode
from msgspec.structs import replace

from tallyhouse.rounds.replicated import records, snapshot
from tallyhouse.rounds.replicated.entry import FORMAT, decode_entry
from tallyhouse.rounds.replicated.keeping import stretches
from tallyhouse.rounds.replicated.keeping.retention import Retention
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.rewind import as_restored, put_back, rewound
from tallyhouse.storage.history import History
from tallyhouse.wire.history import Lookup, Record, one_by_one
from tallyhouse.wire.mesh import round_key
from tests.rounds.bench import Bench, new_shard

KEEP_S = 5
LATER = range(2, 8)
KINDS = records.seal_key, records.detail_key, records.kept_input_key
KEYS = [key_of(1, n) for key_of in KINDS for n in LATER] + [records.label_key(1, b"kk%d" % n) for n in LATER]


def settled_behind_the_first():
    bench = Bench(fanout=1, keep=KEEP_S, keep_inputs=True, late_window=0)
    for number in 1, *LATER:
        bench.submit(key=f"k{number}")
    bench._report(results=b"".join(bench.rows(n, [0])[0].tobytes() for n in LATER), blobs=encode([]))
    bench.run(0.1)
    assert (bench.shard.machine.jobs[1].sealed, bench.shard.machine.jobs[1].settled) == (0, len(LATER))
    return bench


def resume(bench, machine, away_s):
    state = bytes(snapshot.capture(machine)())
    bench.now += away_s
    if away_s:
        bench._rounds.clear()
    for shard in bench.shard, bench.follower:
        shard.follow(bench.now)
        shard.restore(state, bench.now)
    bench.elect(machine.cuts[-1].term + 1)


def left(history, machine, now, keys=KEYS):
    while history.write(now, Retention(machine)):
        pass
    rows = history.answer(Lookup(keys, 1 << 20)).rows
    return [row.key for row in rows if not Retention(machine).has_expired(row, now)]


@pytest.mark.parametrize("new_keep_s", [KEEP_S, 0.5])
def test_through_an_outage_and_a_change_of_keep(tmp_path, new_keep_s):
    bench = settled_behind_the_first()
    bench.change(spec={"keep": new_keep_s})
    name = Record(1, records.name_key(100), b"judge", 400.0)
    with closing(History(tmp_path / "shard")) as history:
        history.add(bench.follower.machine.records)
        assert left(history, Machine(), 9000) == left(history, bench.follower.machine, 9000) == KEYS
        assert Retention(bench.follower.machine).expiry(name) == math.inf
        resume(bench, bench.follower.machine, 9000)
        bench.run(0.5)
        machine = snapshot.restore(bench.follower.snapshot()())
        assert machine.jobs[1].sealed == LATER[-1]
        keys = [*KEYS, records.kept_input_key(1, 1)]
        assert left(history, machine, 9000 + KEEP_S, keys) == keys
        assert 9000 + KEEP_S < Retention(machine).expiry(name) < 9003 + KEEP_S
        assert not left(history, machine, 9003 + KEEP_S, keys)
        left(history, machine, 20_000)
        assert not history.answer(Lookup(keys, 1 << 20)).rows


def test_through_a_restore_of_a_backup_that_was_taken_after_their_guessed_expiry():
    bench, machine = settled_behind_the_first(), Machine()
    old = bench.follower.machine
    machine.clock, machine.seq, machine.jobs[1] = 500.0, old.seq, rewound(old, old.jobs[1])
    put_back(machine.jobs[1], {round_key(1, number): b"\0" for number in (1, *LATER)})
    kept = [each for each in one_by_one(old.records) if each.key in KEYS and as_restored(machine, each)]
    assert len(kept) == len(KEYS)
    resume(bench, machine, 500)
    bench.run(5)
    machine = bench.follower.machine
    sealed_at = bench.seals[-1].started + bench.seals[-1].elapsed
    assert machine.jobs[1].sealed == LATER[-1]
    assert all(0 <= Retention(machine).expiry(each) - sealed_at - KEEP_S < 2 for each in kept)


def test_for_rounds_that_opened_before_jobs_knew_their_latest_deadline():
    bench, old = Bench(fanout=1, keep=KEEP_S, deadline=300), new_shard()
    bench.submit(key="slow"), bench.submit(key="quick")
    for data in bench.entries:
        old.apply(encode(replace(decode_entry(data), format=4)), 0.0)
    resume(bench, old.machine, 0)
    bench.run(0.5)
    assert bench.send(2, [0]) == [2]
    [seal] = [each for each in bench.follower.machine.records if records.is_seal(each.key)]
    assert Retention(bench.follower.machine).expiry(seal) == math.inf
    bench.run(20)
    assert bench.send(1, [0]) == [1]
    assert Retention(bench.follower.machine).expiry(seal) > bench.now + KEEP_S


def test_a_shelved_input_is_kept_while_its_round_is_open_and_no_longer():
    bench, shelved = settled_behind_the_first(), Record(1, records.input_key(1, 1), b"input", 62.0)
    assert not Retention(bench.follower.machine).has_expired(shelved, 9000)
    resume(bench, bench.follower.machine, 9000)
    bench.run(0.5)
    assert Retention(bench.follower.machine).has_expired(shelved, 9000)


def test_a_job_that_is_always_late_has_few_stretches_and_they_cover_every_round():
    job = Bench(keep=1000).shard.machine.jobs[1]
    for number in range(1, 200):
        job.opened = number
        stretches.note_sealing(job, None, 0.7 * number, FORMAT)
        job.settle(number)
    assert len(job.stretches) <= stretches.MOST_STRETCHES
    assert all(0 <= job.needs_until(number) - 0.7 * number - 1000 < 30 for number in range(1, 200))
