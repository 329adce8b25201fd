"""What a shard stores lasts as long as whatever leans on it, and no longer."""

import asyncio
import math

import numpy as np
import pytest
from msgspec.msgpack import decode, encode

from tallyhouse.aggregates import Collect, Fields, VectorMean
from tallyhouse.model.job import DAY
from tallyhouse.replica.history import keys
from tallyhouse.rounds.replicated import records, snapshot
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.rewind import as_restored, put_back, rewound
from tallyhouse.wire.calls import CreateJob
from tallyhouse.wire.history import DROP
from tallyhouse.wire.mesh import round_key
from tests.rounds.bench import Bench, spec_of

LABEL = records.key_label("k")


def stored(bench):
    return {record.key: record for record in bench.follower.machine.records}


def replacing(bench, number):
    command = bench.submission("new", key="k")
    command.call.replace, command.replaces, command.earlier = True, number, [(number, b"hash")]
    return bench.command(command)


def with_queued_replacement():
    bench = Bench()
    bench.submit("old", key="k")
    bench.change(state="paused")
    assert replacing(bench, 1) == 2
    return bench


def test_a_close_that_drops_a_replacement_leaves_the_key_its_open_round():
    bench = with_queued_replacement()
    bench.change(cancel=True)
    bench.change(state="closed")
    machine = bench.follower.machine
    assert asyncio.run(keys.latest(machine, None, machine.jobs[1], [LABEL]))[LABEL].round == 1
    put_back(job := rewound(machine, machine.jobs[1]), {1 << 32 | 1: b"old"})
    assert job.labels[LABEL][0] == 1


def test_a_label_that_an_earlier_release_dropped_is_mended():
    bench = with_queued_replacement()
    bench.change(state="closed")
    machine = Machine()
    for data in bench.entries:
        entry = decode(data, type=Entry)
        entry.format = 3
        machine.apply(entry)
    assert LABEL not in machine.jobs[1].labels
    machine.apply(Entry(4, machine.clock))
    assert machine.jobs[1].labels[LABEL][0] == 1


def test_a_replacement_that_a_backup_missed_leaves_the_key_its_earlier_round():
    machine = with_queued_replacement().follower.machine
    job = rewound(machine, machine.jobs[1])
    put_back(job, {round_key(1, 1): b"old"})
    assert job.labels[LABEL][0] == 1


def test_a_key_is_kept_while_an_earlier_seal_of_it_is():
    bench = Bench()
    bench.submit("old", key="k")
    bench.send(1, range(10))
    bench.change(spec={"keep": 1})
    bench.send(replacing(bench, 1), range(10))
    assert stored(bench)[records.seal_key(1, 2)].expires < 2
    assert stored(bench)[records.label_key(1, LABEL)].expires == math.inf


@pytest.mark.parametrize(("late_window", "overdue_s"), [(3600, 0), (0, 5000)])
def test_names_are_kept_as_long_as_a_list_that_has_them(late_window, overdue_s):
    bench = Bench(keep_contributors=1, late_window=late_window)
    bench.submit()
    rows, _ = bench.rows(1, [0])
    bench._report(results=rows.tobytes(), blobs=encode([]), names={100: "w"})
    bench.run(0.05)
    bench.now += overdue_s
    bench.run(6)
    assert stored(bench)[records.name_key(100)].expires >= stored(bench)[records.detail_key(1, 1)].expires


def test_kept_values_go_with_their_list_if_the_result_does_not_need_them():
    aggregate = Fields({"gradient": VectorMean(110_000), "note": Collect()})
    bench = Bench(aggregate=aggregate, keep_values=True, keep_contributors=100, quorum=1)
    bench.submit()
    for seat in range(10):
        bench.send(1, [seat], {"gradient": np.ones(110_000), "note": "n"})
    bench.run(0.5)
    assert not bench.seals[0].is_stored_apart and records.page_key(1, 1, 0) in stored(bench)
    assert 100 < stored(bench)[DROP + records.pages_prefix(1, 1)].expires < 102


def test_a_round_that_was_stored_with_no_version_has_its_jobs():
    bench = Bench(version="v1")
    bench.submit()
    machine = bench.follower.machine
    machine.open[round_key(1, 1)].version = "*"  # as a snapshot of format 1 is read
    assert snapshot.restore(snapshot.capture(machine)()).open[round_key(1, 1)].version == "v1"


def test_a_key_that_was_graded_again_while_a_backup_ran_keeps_its_earlier_grade():
    bench = Bench()
    bench.send(bench.submit("old", key="k"), range(10))
    machine = snapshot.restore(bench.follower.snapshot()())
    bench.send(replacing(bench, 1), range(10))
    record = as_restored(machine, stored(bench)[records.label_key(1, LABEL)])
    assert records.label_decoder.decode(record.body) == records.Asked(1, b"hash")


def detail_lasts_s(bench):
    number = bench.submit()
    bench.send(number, range(8))
    return stored(bench)[records.detail_key(1, number)].expires - bench.now


@pytest.mark.parametrize(
    ("settings", "lasts_s"),
    [
        ({}, DAY),
        ({"keep_values": True}, math.inf),
        ({"keep_values": True, "keep": 30 * DAY}, 30 * DAY),
        ({"keep_values": True, "keep_contributors": DAY}, DAY),
    ],
)
def test_kept_values_last_as_long_as_their_seal_unless_the_job_says_otherwise(settings, lasts_s):
    bench = Bench(**settings)
    bench.follower.restore(bench.follower.snapshot()(), bench.now)
    assert detail_lasts_s(bench) == pytest.approx(lasts_s, abs=1)


def test_large_kept_values_and_their_workers_names_last_as_long_as_their_seal():
    bench = Bench(aggregate=VectorMean(110_000), keep_values=True, quorum=1)
    bench.submit()
    rows, blobs = bench.rows(1, [0], np.ones(110_000))
    bench._report(results=rows.tobytes(), blobs=encode(blobs), names={100: "w"})
    for seat in range(1, 10):
        bench.send(1, [seat], np.ones(110_000))
    bench.run(0.5)
    kept = records.page_key(1, 1, 0), records.page_key(1, 1, 1), records.name_key(100)
    assert [stored(bench)[key].expires for key in kept] == [math.inf] * 3


@pytest.mark.parametrize(("old_s", "lasts_s"), [(DAY, math.inf), (3600, 3600)])
def test_a_job_of_format_4_with_the_default_of_its_day_keeps_its_values_from_now_on(old_s, lasts_s):
    bench, old = Bench(keep_values=True), spec_of(keep_values=True, keep_contributors=old_s)
    for shard in bench.shard, bench.follower:
        machine = Machine()
        machine.apply(Entry(4, 0.0, commands=[CreateJob(job=1, name="job", spec=old)]))
        shard.restore(snapshot.capture(machine)(), bench.now)
    bench.elect(2)
    assert detail_lasts_s(bench) == pytest.approx(lasts_s, abs=1)
    job = bench.shard.machine.jobs[1]
    assert old.attaches_to(job.first_spec, job.spec)
    assert bench.spec.attaches_to(job.first_spec, job.spec) == (old_s == DAY)
