"""A worker's saves and spend under many names, long outages, slow links and retries."""

import pytest
from msgspec.msgpack import decode

from tallyhouse import limits, values
from tallyhouse.gateway import notes
from tallyhouse.model.outcome import Code
from tallyhouse.rounds.replicated.notes import supersedes
from tallyhouse.rounds.replicated.state import Saved
from tallyhouse.wire import worker as wire
from tallyhouse.wire.mesh import SeatNote
from tallyhouse.worker.notebook import Notebook
from tests.seats.bench import FAIL, Bench
from tests.seats.test_notes import job_of, save, spend
from tests.worker.scripted import rows


def ticket(number):
    return bytes([1, 0, 0, 0, number]).ljust(wire.TICKET_BYTES, b"\0")


def sent(notebook, now):
    return [decode(blob, type=wire.Note) for _, _, blob in rows(notebook.take_frames(0, now))]


def confirm(notebook, some, now):
    notebook.confirm([wire.Noted(note.serial) for note in some], now)


@pytest.mark.parametrize("first", [0, 100], ids=["from the start", "after 64 others"])
def test_names_past_the_limit_cost_a_budgeted_one_nothing(first):
    bench = Bench(fanout=1, budget={"tokens": 1e6})
    [worker] = bench.hire("a", notes=True)
    bench.submit()
    for call in range(first + 200):
        spend(bench, worker, **{f"tool-{call}": 1}, **{"tokens": 10} if call >= first else {})
    bench.run(0.05)
    bench.elect()
    bench.run(1)
    assert job_of(bench).spent["tokens"] == 2000
    assert len(job_of(bench).spent) == limits.NOTE_NAMES + bool(first) and not worker.core.notes


@pytest.mark.parametrize("is_connected", [False, True])
def test_a_long_outage_loses_only_spend_that_was_sent_half_an_hour_ago(is_connected):
    notebook = Notebook()
    for now in range(2000):
        notebook.spend(ticket(1), {"tokens": 1})
        if is_connected or not now:
            sent(notebook, now)
    notebook.resend()
    counted = 0
    while notebook:
        confirm(notebook, some := sent(notebook, 2000), 2000)
        counted += sum(note.spent["tokens"] for note in some)
    assert counted == 2000 - (61 if is_connected else 1)


def test_a_save_that_is_still_on_its_way_is_not_sent_again_and_nor_is_a_queue_of_later_ones():
    notebook = Notebook()
    for number in range(3):
        notebook.save(ticket(number), bytes(60_000), 0)
    saves = []
    for now in range(60):
        notebook.save(ticket(9), bytes(60_000), now)
        saves += [note.serial for note in sent(notebook, now) if note.save]
    assert len(saves) == len(set(saves)) == 5


def test_the_window_grows_with_what_the_cluster_confirms():
    notebook, trips = Notebook(), 0
    for number in range(250):
        notebook.save(ticket(number), bytes(60_000), 0)
    while notebook:
        confirm(notebook, sent(notebook, trips / 50), (trips := trips + 1) / 50)
    assert trips <= 8


def test_a_save_that_a_full_gateway_dropped_is_sent_again(monkeypatch):
    monkeypatch.setattr(notes, "WAITING_BYTES", 250_000)
    bench = Bench(fanout=1, deadline=600)
    [worker] = bench.hire("a", notes=True)
    bench.submit(4)
    for task in worker.tasks:
        save(bench, worker, bytes(60_000), task)
    bench.run(1)
    assert worker.core.notes
    bench.run(4)
    assert [len(each.asked.saved) for each in bench.shards[1].machine.open.values()] == [1] * 4
    assert not worker.core.notes and not worker.core.notes.refusals


@pytest.mark.parametrize("kind", [wire.RETRYING, wire.ERROR])
def test_no_row_that_moves_a_seat_overtakes_its_save(kind):
    bench, told = Bench(fanout=1, deadline=600), []
    [worker] = bench.hire("a", value=FAIL, notes=True)
    bench.submit(20)
    send, rounds = worker.send, list(bench.shards[1].machine.open.values())

    def watch(data):
        told.extend(bool(rounds[origin - 1].asked.saved) for origin, its, _ in rows(data) if its == kind)
        send(data)

    worker.send = watch
    for task in worker.tasks:
        save(bench, worker, bytes(60_000), task)
        worker.answer(task) if kind == wire.ERROR else worker.core.rest(task, b"busy", bench.now)
    bench.run(0.5)
    assert told == [True] * 20


def paused_past_its_patience():
    bench = Bench(fanout=1, deadline=600, attempts=5)
    [first] = bench.hire("a", notes=True)
    bench.submit(key="k")
    save(bench, first, "before the pause")
    bench.run(0.5)
    first.freeze()
    return bench, first


def wake(bench, worker, node):
    worker.hang_up()
    worker.frozen = False
    worker.connect(node)
    bench.run(0.5)


def drain(bench, worker):
    worker.core.drain(bench.now)
    bench.run(0.1)
    worker.core.release(worker.tasks[0], Code.CANCELLED, bench.now)
    bench.run(0.1)
    worker.hang_up()


@pytest.mark.parametrize("node", "ac")
def test_a_worker_that_outlasts_its_stand_in_has_its_saves_kept(node):
    bench, first = paused_past_its_patience()
    [second] = bench.hire("b", notes=True)
    bench.run(6)
    save(bench, second, "the stand-in's")
    bench.run(0.5)
    second.hang_up()
    bench.elect()
    bench.run(0.5)
    save(bench, first, "last")
    wake(bench, first, node)
    drain(bench, first)
    [third] = bench.hire("c", notes=True)
    bench.run(7)
    assert [task.saved for task in third.tasks] == ["last"]


def test_a_save_that_was_held_up_does_not_undo_a_later_one_and_is_not_confirmed():
    bench, first = paused_past_its_patience()
    [second] = bench.hire("b", notes=True)
    bench.run(6)
    wake(bench, first, "a")
    bench.nodes["b"].lag()
    save(bench, second, "held up")
    bench.run(0.5)
    save(bench, first, "last")
    bench.run(0.5)
    bench.elect()
    bench.nodes["b"].recover()
    bench.run(1)
    [round_] = bench.shards[1].machine.open.values()
    assert values.decode(round_.asked.saved[0].state) == "last"
    assert second.core.notes.refusals == ["another worker has had its seat, and has saved since"]


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("fault", ["", "election before", "election after"])
def test_a_seat_that_waits_for_a_slot_gets_what_was_saved_meanwhile(node, fault):
    bench, first = paused_past_its_patience()
    bench.job(2, fanout=1, deadline=600, needs=("other",))
    [busy] = bench.hire(node, notes=True, slots=1, tags=["other"])
    bench.run(0.5)
    bench.submit(job=2)
    bench.run(6)
    wake(bench, first, "c")
    if fault == "election before":
        bench.elect()
        bench.run(1)
    if fault == "election after":
        bench.nodes[node].freeze()
    save(bench, first, "last")
    bench.run(0.3)
    if fault == "election after":
        bench.nodes[node].updates.clear()
        bench.nodes[node].recover()
        bench.elect()
    bench.run(1)
    drain(bench, first)
    busy.answer()
    bench.run(4)
    assert [(task.job, task.saved) for task in busy.tasks] == [("j2", None), ("j1", "last")]


def test_an_entry_from_before_format_7_keeps_the_later_attempts_state():
    assert not supersedes(SeatNote(1, 0, 0, 1, wire.Note(9, b"a")), Saved(b"b", 1, 2, 1))


def test_large_saves_reach_the_gateway_while_the_shard_stalls_and_so_outlive_their_worker():
    bench = Bench(fanout=1, deadline=600)
    [worker] = bench.hire("a", notes=True)
    bench.submit(30)
    bench.nodes["a"].lag()
    for step in range(8):
        for task in worker.tasks:
            save(bench, worker, [step, bytes(60_000)], task)
        bench.run(0.5)
    worker.hang_up()
    bench.elect()
    bench.nodes["a"].recover()
    bench.run(1)
    rounds = bench.shards[1].machine.open.values()
    assert min(values.decode(each.asked.saved[0].state)[0] for each in rounds) >= 6


@pytest.mark.parametrize("has_election", [False, True])
def test_a_drained_seat_is_not_dealt_while_its_last_save_waits_at_the_gateway(has_election):
    bench = Bench(fanout=1, deadline=600)
    [first] = bench.hire("a", notes=True, slots=200)
    bench.submit(200)
    bench.run(0.5)
    [second] = bench.hire("b", notes=True, slots=200)
    first.core.drain(bench.now)
    bench.run(0.3)
    for task in reversed(first.tasks):
        save(bench, first, bytes(60_000), task)
    first.send(first.core.flush(bench.now, is_last=True))
    for task in first.tasks:
        first.core.release(task, Code.CANCELLED, bench.now)
    bench.run(0.01)
    first.hang_up()
    if has_election:
        bench.elect()
    bench.run(4)
    assert [task.saved is not None for task in second.tasks] == [True] * 200
