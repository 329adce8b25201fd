"""A worker's saves and spend under many names, long outages, slow links and retries."""

import pytest
from msgspec.msgpack import decode

from tallyhouse import limits
from tallyhouse.gateway import notes
from tallyhouse.wire import worker as wire
from tallyhouse.worker.notebook import Notebook
from tests.seats.bench import FAIL, Bench
from tests.seats.test_notes import job_of, save, spend
from tests.worker.scripted import rows


def ticket(number):
    return bytes([1, 0, 0, 0, number]).ljust(wire.TICKET_BYTES, b"\0")


def sent(notebook, now):
    return [decode(blob, type=wire.Note) for _, _, blob in rows(notebook.take_frames(0, now))]


def confirm(notebook, some, now):
    notebook.confirm([(note.serial, "") for note in some], now)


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
