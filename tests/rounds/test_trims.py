"""A trim expires a job's oldest rounds, keeps their outcomes, and frees their rows wherever those turn up."""

import math
from contextlib import closing

import pytest
from msgspec.msgpack import encode

from tallyhouse.errors import Conflict
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.replicated import records, snapshot
from tallyhouse.rounds.replicated.keeping import trims
from tallyhouse.rounds.replicated.keeping.retention import Retention
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.rounds.replicated.rewind import as_restored, rewound
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.storage import history_work
from tallyhouse.storage.history import History
from tallyhouse.storage.history_file import LAST_SEQ, HistoryFile
from tallyhouse.wire.calls import TrimJob
from tallyhouse.wire.history import Copy, one_by_one
from tests.rounds.bench import Bench

ROUNDS, LAST = 24, 17
LATER_S = 200  # past the outcomes' time


def sealed(together=False, **settings):
    """`together` has history pack them."""
    bench = Bench(fanout=1, deadline=30, late_window=0, keep_inputs=True, workers=ROUNDS, **settings)
    numbers = range(1, ROUNDS + 1)
    for number in numbers:
        bench.submit(key=f"{number}")
    for some in [numbers] if together else ([number] for number in numbers):
        bench._report(results=b"".join(bench.rows(n, [0])[0].tobytes() for n in some), blobs=encode([]))
        bench.run(0.05)
    assert bench.follower.machine.jobs[1].sealed == ROUNDS
    return bench


def settle(history, machine, now):
    while history.write(now, Retention(machine)):
        pass
    return history.answer(Copy(((1, LAST_SEQ),))).rows


def rounds_by_kind(rows):
    kinds = {}
    for row in rows:
        if records.job_of(row.key) and (number := records.round_of(row)):
            kinds.setdefault(row.key[4:5].decode(), set()).add(number)
    return kinds


EVERY, KEPT = set(range(1, ROUNDS + 1)), set(range(LAST + 1, ROUNDS + 1))


@pytest.fixture
def history(tmp_path):
    with closing(History(tmp_path / "shard")) as history:
        yield history


@pytest.mark.parametrize("step_rows", [3, history_work.STEP_ROWS])
@pytest.mark.parametrize("keep_values", [False, True])
@pytest.mark.parametrize("together", [False, True])
def test_seals_go_at_once_and_outcomes_only_after_their_time(
    history, monkeypatch, together, keep_values, step_rows
):
    bench = sealed(together, keep_values=keep_values)
    history.add(bench.follower.machine.records)
    assert rounds_by_kind(settle(history, bench.follower.machine, bench.now)) == dict.fromkeys("sqdk", EVERY)
    full_bytes = history.sizes[1]
    monkeypatch.setattr(history_work, "STEP_ROWS", step_rows)
    monkeypatch.setattr(history_work, "SINGLE_ROWS", 1)
    assert bench.command(TrimJob(job=1, last=LAST)).trimmed == LAST
    machine = snapshot.restore(bench.follower.snapshot()())

    rows = settle(history, machine, 30 + records.OUTCOME_MEMORY_S)
    assert rounds_by_kind(rows) == {"s": KEPT, "q": KEPT, "d": EVERY, "k": EVERY}
    bodies = {row.key: row.body for row in rows}
    for number in LAST, LAST + 1:
        detail = bodies[records.detail_key(1, number)]
        assert records.recall(number, detail, None, bench.rows(number, [0])[0], bench.now) == [number]
        other = bench.rows(number, [0], worker=7)[0]
        assert records.recall(number, detail, None, other, bench.now) != [Code.UNKNOWN]
        assert (records.detail_decoder.decode(detail).values is not None) == (keep_values and number > LAST)

    assert rounds_by_kind(settle(history, machine, LATER_S)) == dict.fromkeys("sqdk", KEPT)
    assert history.sizes[1] + history.trims.freed[1] >= full_bytes > 2 * history.sizes[1]


def test_a_trimmed_record_cannot_be_read_while_it_waits_to_be_deleted():
    bench = sealed()
    bench.command(TrimJob(job=1, last=LAST))
    machine = bench.follower.machine
    alive = [each for each in one_by_one(machine.records) if not Retention(machine).has_expired(each, 9)]
    assert rounds_by_kind(alive) == {"s": KEPT, "q": KEPT, "d": EVERY, "k": EVERY}


def test_rows_that_a_replay_or_a_peer_brings_back_go_again(tmp_path):
    bench = sealed(together=True)
    bench.command(TrimJob(job=1, last=LAST))
    machine, left = bench.follower.machine, dict.fromkeys("sqdk", KEPT)
    for _ in "first run", "restart":
        with closing(History(tmp_path / "replayed")) as history:
            settle(history, machine, LATER_S)  # its state has the trim before history is given the records
            history.add(machine.records)
            assert rounds_by_kind(settle(history, machine, LATER_S)) == left
    with closing(History(tmp_path / "behind")) as peer, closing(History(tmp_path / "empty")) as history:
        peer.add(machine.records)
        history.skip_to(machine.seq)
        assert not settle(history, machine, LATER_S)
        history.absorb(peer.answer(Copy(history.gaps())))
        assert rounds_by_kind(settle(history, machine, LATER_S)) == left


def test_a_step_that_the_disk_refuses_is_made_again(history, monkeypatch):
    def refuse(file):
        raise OSError("full")

    bench = sealed()
    history.add(bench.follower.machine.records)
    history.flush()
    bench.command(TrimJob(job=1, last=LAST))
    with monkeypatch.context() as patch, pytest.raises(OSError):
        patch.setattr(HistoryFile, "commit", refuse)
        history.write(LATER_S, Retention(bench.follower.machine))
    assert rounds_by_kind(settle(history, bench.follower.machine, LATER_S)) == dict.fromkeys("sqdk", KEPT)


def test_nothing_is_trimmed_that_is_unsealed_or_that_a_follower_needs(monkeypatch):
    bench = sealed()
    bench.submit(key="open")
    assert isinstance(bench.command(TrimJob(job=1, last=ROUNDS + 1)), Conflict)
    monkeypatch.setattr(Job, "needs_until", lambda job, number: math.inf if number > 5 else -math.inf)
    assert "follows" in str(bench.command(TrimJob(job=1, last=6)))
    assert bench.follower.machine.jobs[1].trimmed == 0
    assert bench.command(TrimJob(job=1, last=5)).trimmed == 5
    assert bench.command(TrimJob(job=1, last=3)).trimmed == 5  # as a late copy


def test_frequent_trims_stay_few_and_do_not_put_each_other_off():
    machine = sealed().follower.machine
    job, numbers = machine.jobs[1], range(1, ROUNDS + 1)
    details = {
        n: each
        for each in one_by_one(machine.records)
        for n in numbers
        if each.key == records.detail_key(1, n)
    }
    for number in numbers:
        job.late_until = now = 40 + 10.0 * number
        trims.apply(machine.jobs, TrimJob(job=1, last=number), now, machine.seq)
        gone = [n for n in numbers if trims.covers(job, details[n], now)]
        assert len(job.trims) <= trims.MOST_TRIMS and max(gone, default=0) <= max(0, number - 15)
    assert len(gone) >= trims.MOST_TRIMS - 1


def test_a_restore_leaves_trimmed_rounds_out():
    bench = sealed()
    bench.command(TrimJob(job=1, last=LAST))
    old, new = bench.follower.machine, Machine()
    new.clock, new.jobs[1] = old.clock, rewound(old, old.jobs[1])
    kept = filter(None, (as_restored(new, each) for each in one_by_one(old.records)))
    assert rounds_by_kind(kept) == dict.fromkeys("sqdk", KEPT) and new.jobs[1].trimmed == LAST
