"""Saves and spend are counted once, and reach the next worker, whatever is lost on the way."""

from random import Random

import pytest
from msgspec.msgpack import encode

from tallyhouse import limits, values
from tallyhouse.errors import Invalid
from tallyhouse.model.notes import checked_amounts
from tallyhouse.rounds.replicated.entry import decode_entry
from tallyhouse.wire import worker as wire
from tallyhouse.wire.calls import ChangeJob
from tallyhouse.wire.frames import frame
from tallyhouse.wire.mesh import round_key
from tallyhouse.worker.task import TaskNote
from tests.seats.bench import FAIL, Bench


def job_of(bench, job=1):
    return bench.shards[1].machine.jobs[job]


def save(bench, worker, state, task=None):
    worker.core.note(TaskNote((task or worker.tasks[-1]).ticket, values.encode(state)), bench.now)


def spend(bench, worker, **amounts):
    worker.core.note(TaskNote(worker.tasks[-1].ticket, amounts=amounts), bench.now)


def change(bench, serial, **fields):
    answers = []
    bench.shards[1].leader.command(ChangeJob(job=1, client=b"c", serial=serial, **fields), answers.append)
    bench.run(0.3)
    assert answers == [job_of(bench)]


@pytest.mark.parametrize("seed", range(6))
def test_spend_counts_once_through_lost_connections_gateways_and_leaders(seed):
    bench, rng, billed = Bench(deadline=600), Random(seed), 0
    workers = bench.hire("abc", notes=True)
    bench.submit(key="k")
    for _ in range(150):
        amount = rng.randrange(100)
        spend(bench, worker := rng.choice(workers), tokens=amount)
        billed += amount
        bench.run(rng.choice([0.005, 0.01, 0.015, 0.05]))
        if (fault := rng.randrange(12)) == 0:
            bench.elect()
        elif fault == 1:
            bench.nodes[name := rng.choice("abc")].kill()
            bench.restart(name)
        elif fault == 2:
            worker.hang_up()
        elif fault == 3:
            node = bench.nodes[rng.choice("abc")]
            node.lagging = not node.lagging
        for each in workers:
            if each.node is None:
                each.connect(rng.choice("abc"))
        assert job_of(bench).spent.get("tokens", 0) <= billed
    for node in bench.nodes.values():
        node.recover()
    bench.run(5)
    assert job_of(bench).spent == {"tokens": billed}
    assert not any(worker.core.notes for worker in workers)


def test_a_note_that_reached_its_gateway_outlives_its_worker_and_the_leader():
    bench = Bench(fanout=1, deadline=600)
    [first] = bench.hire("a", notes=True)
    bench.submit(key="k")
    bench.nodes["a"].lag()
    save(bench, first, "half way")
    spend(bench, first, tokens=7)
    bench.run(0.3)
    first.hang_up()
    bench.elect()
    bench.nodes["a"].recover()
    [second] = bench.hire("b", notes=True)
    bench.run(7)
    assert [(task.saved, task.attempt) for task in second.tasks] == [("half way", 2)]
    assert job_of(bench).spent == {"tokens": 7}


def test_a_save_that_comes_with_a_failure_is_resumed_and_an_earlier_worker_cannot_undo_a_later_one():
    bench = Bench(fanout=1, deadline=600)
    [first] = bench.hire("a", value=FAIL, notes=True)
    bench.submit(key="k")
    [second] = bench.hire("b", value=FAIL, notes=True)
    save(bench, first, 1)
    first.answer()
    bench.run(0.5)
    assert second.tasks[0].saved == 1
    save(bench, second, 2)
    bench.run(0.5)
    save(bench, first, 3)
    bench.run(0.5)
    [third] = bench.hire("c", notes=True)
    second.answer()
    bench.run(0.5)
    assert (third.tasks[0].saved, third.tasks[0].attempt) == (2, 3)
    third.answer()
    bench.run(0.5)
    assert bench.shards[1].machine.rounds[round_key(1, 1)].asked.saved is None


def test_a_worker_that_did_not_ask_gets_the_offer_that_it_knows():
    bench = Bench(fanout=2, task_timeout=5)
    [old], [new] = bench.hire("a", once=True), bench.hire("a", notes=True)
    bench.submit(key="k")
    assert (old.tasks[0].offer.extra, old.core.welcome.notes) == (None, False)
    assert (new.tasks[0].offer.extra, new.core.welcome.notes) == (wire.Extra(timeout_ms=5000), True)


def test_a_flood_of_saves_is_logged_a_little_at_a_time_and_refused_past_the_jobs_room():
    bench = Bench(fanout=30, deadline=600)
    bench.surroundings.memory_bytes = 5 * limits.MIB * 4 // 3 + 8192  # a job may hold 3/4 of what is left
    bench.job(2, fanout=1)
    workers = bench.hire("abc" * 10, notes=True)
    bench.submit(4)
    shard, sizes = bench.shards[1], []
    apply = shard.apply

    def measure(entry, now):
        sizes.append(sum(len(each.note.save) for each in decode_entry(entry).notes))
        return apply(entry, now)

    shard.apply = measure
    for worker in workers:
        for task in worker.tasks:
            save(bench, worker, bytes(60_000), task)
    bench.run(2)
    held = [len(round_.asked.saved or {}) for round_ in shard.machine.open.values()]
    refusals = [text for worker in workers for text in worker.core.notes.refusals]
    assert max(sizes) < 600_000 and sum(held) == 5 * limits.MIB // 60_259 == 120 - len(refusals)
    assert "of values and saved states" in refusals[0]


def test_a_budget_holds_queued_inputs_until_it_is_raised_even_in_a_job_that_is_closing():
    bench = Bench(fanout=1, budget={"tokens": 10})
    [worker] = bench.hire("a", slots=1, notes=True)
    bench.submit(3)
    spend(bench, worker, tokens=10, dollars=0.5)
    bench.run(0.1)
    worker.answer()
    bench.run(2)
    bench.elect()
    bench.run(4)
    assert (job_of(bench).opened, bench.shards[1].leader.is_idle(bench.now)) == (1, True)
    assert bench.shards[1].leader.why_blocked(job_of(bench)) == "it has spent 10 tokens, and its budget is 10"
    change(bench, 1, state="closed")
    change(bench, 2, spec={"budget": {"tokens": 11}})
    assert len(worker.tasks) == 2


def test_a_periodic_job_stops_at_its_budget_and_misses_no_start_for_it():
    bench = Bench(fanout=1, input=0, every=1, deadline=1, budget={"tokens": 1})
    [worker] = bench.hire("a", work_s=0, notes=True)
    bench.run(2)
    spend(bench, worker, tokens=1)
    bench.run(1)
    opened, skipped = job_of(bench).opened, job_of(bench).skipped
    bench.run(5)
    assert job_of(bench).opened == opened
    change(bench, 1, spec={"budget": None})
    bench.run(2)
    assert (job_of(bench).opened - opened, job_of(bench).skipped) in [(2, skipped), (3, skipped)]


def test_a_note_with_a_forged_ticket_or_a_bad_amount_is_refused_and_counts_for_nothing():
    bench = Bench(fanout=1)
    [worker], [stranger] = bench.hire("a", notes=True), bench.hire("a", notes=True, slots=1)
    bench.submit(key="k")
    worker, stranger = (worker, stranger) if worker.tasks else (stranger, worker)
    stranger.core.note(TaskNote(worker.tasks[0].ticket, amounts={"tokens": 5}), bench.now)
    spend(bench, worker, tokens=-5)
    bench.run(0.5)
    assert stranger.core.notes.refusals == ["this worker was not offered that task"]
    assert "must be a number from 0" in worker.core.notes.refusals[0]
    assert job_of(bench).spent == {} and not worker.core.notes and not stranger.core.notes


@pytest.mark.parametrize(
    "blob",
    [
        b"",
        b"\x82\xa6serial\x01\xa5spent\x81\xa1\xff\x01",
        b"\x81\xa1x" + b"\x91" * 100_000,
        bytes(limits.MIB),
    ],
    ids=["empty", "not text", "deep", "long"],
)
@pytest.mark.parametrize("is_forged", [False, True])
def test_a_note_that_cannot_be_read_is_dropped_and_its_worker_goes_on(blob, is_forged):
    bench = Bench(fanout=1)
    [worker] = bench.hire("a", notes=True)
    bench.submit(key="k")
    ticket = bytes(22) if is_forged else worker.tasks[0].ticket
    worker.send(frame(wire.VALUES, encode([wire.ROW.pack(ticket, wire.NOTE, 0), [blob]])))
    spend(bench, worker, tokens=1)
    worker.answer()
    bench.run(0.5)
    assert (job_of(bench).spent, [seal.status for seal in bench.seals]) == ({"tokens": 1}, ["complete"])


def test_an_amount_too_large_for_a_float_is_refused_like_any_other():
    with pytest.raises(Invalid, match="must be a number from 0"):
        checked_amounts("the spend", {"tokens": 10**400})


def test_a_stream_of_notes_shares_entries_and_a_result_takes_its_jobs_along():
    bench, seen = Bench(deadline=600, fanout=1), set()
    [worker] = bench.hire("a", notes=True)
    bench.submit()
    for _ in range(40):
        spend(bench, worker, tokens=1)
        bench.run(0.005)
        seen.add(job_of(bench).spent.get("tokens"))
    assert len(seen - {None}) <= 5
    spend(bench, worker, tokens=1)
    bench.run(0.005)
    worker.answer()
    while not bench.seals:
        bench.run(0.005)
    assert job_of(bench).spent == {"tokens": 41}
