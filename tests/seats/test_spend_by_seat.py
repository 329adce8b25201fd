"""History says which seat and worker each amount of a job's spend was for, once."""

from collections import Counter

import pytest
from msgspec.msgpack import decode
from msgspec.structs import replace

from tallyhouse.model.notes import SeatSpend
from tallyhouse.rounds.replicated import notes, records
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.keeping import trims
from tallyhouse.rounds.replicated.rewind import as_restored
from tallyhouse.rounds.replicated.state import Trim
from tallyhouse.wire import worker as wire
from tallyhouse.wire.history import one_by_one
from tallyhouse.wire.mesh import SeatNote, round_key
from tallyhouse.worker.notebook import Notebook
from tallyhouse.worker.task import TaskNote
from tests.seats.bench import Bench
from tests.seats.test_notes import job_of, spend
from tests.seats.test_saves_and_spend import confirm, sent


def stored(bench, kinds=b"ce"):
    return [each for each in one_by_one(bench.shards[1].machine.records) if each.key[4:5] in kinds]


def charged(found):
    """Tokens, by round, seat and worker."""
    totals = Counter()
    for record in {each.key: each for each in found}.values():
        for part in decode(record.body, type=list[SeatSpend]):
            totals[part.round, part.seat, part.worker] += part.amounts["tokens"]
    return totals


def test_spend_is_filed_under_its_own_task_through_elections_and_after_the_seal():
    bench = Bench(fanout=1, deadline=600)
    [worker] = bench.hire("a", notes=True)
    bench.submit(3)
    tasks, found = list(worker.tasks), []
    for step in range(40):
        for tokens, task in enumerate(tasks, 1):
            worker.core.note(TaskNote(task.ticket, amounts={"tokens": tokens}), bench.now)
        if step == 20:
            worker.answer(tasks[0])
        if step % 9 == 4:
            found += stored(bench)
            bench.elect()
        bench.run(0.03)
    bench.run(4)
    name = worker.core.hello.name
    assert len(bench.seals) == 1 and job_of(bench).spent == {"tokens": 240}
    assert charged(found + stored(bench)) == {
        (task.round, 0, name): 40 * n for n, task in enumerate(tasks, 1)
    }


def test_a_note_that_comes_again_or_out_of_order_charges_nothing_twice():
    bench = Bench(fanout=2, deadline=600)
    bench.submit()
    first = wire.Note(1, account=1, spent={"tokens": 5}, charges={"tokens": [(1, 1, 0, 5)]})
    charges = {"tokens": [(1, 1, 0, 5), (2, 1, 1, 7), (2, 9, 0, 1)]}  # the job has no round 9
    second = wire.Note(2, account=1, spent={"tokens": 13}, charges=charges)
    for note in first, second, first, second:
        entry = Entry(10, bench.now, notes=[SeatNote(round_key(1, 1), 0, 0, 77, note, name="w")])
        notes.record(bench.shards[1].machine, entry)
    assert charged(stored(bench)) == {(1, 0, "w"): 5, (1, 1, "w"): 7}


def test_more_charges_than_a_note_holds_wait_for_the_next():
    notebook, count, found, totals = Notebook(), 2 * wire.NOTE_CHARGES + 5, Counter(), {}
    for number in range(count):
        ticket = (b"\1\0\0\0" + number.to_bytes(4, "little")).ljust(wire.TICKET_BYTES, b"\0")
        notebook.spend(ticket, {"tokens": 2, "usd": 1})
    while notebook:
        confirm(notebook, [note := sent(notebook, 0)[0]], 0)
        assert sum(map(len, note.charges.values())) <= wire.NOTE_CHARGES
        totals[note.account] = note.spent
        for name, parts in note.charges.items():
            found.update({(name, number): amount for _, number, _, amount in parts})
    assert found == {(name, n): each for name, each in [("tokens", 2), ("usd", 1)] for n in range(count)}
    assert sum(map(Counter, totals.values()), Counter()) == {"tokens": 2 * count, "usd": count}


@pytest.mark.parametrize("fanout", [1, 40])
def test_a_restore_keeps_an_open_rounds_spend_and_a_trim_drops_it(fanout):
    bench = Bench(fanout=fanout, floor=0.01, deadline=600)
    [worker] = bench.hire("a", notes=True)
    bench.submit()
    spend(bench, worker, tokens=3)
    bench.run(0.2)
    [record], machine = stored(bench), bench.shards[1].machine
    assert as_restored(machine, record) == record
    assert as_restored(machine, replace(record, key=records.spend_key(1, 2) + bytes(8))) is None
    trimmed = replace(job_of(bench), trims=(Trim(1, 0.0, record.seq),))
    assert trims.covers(trimmed, record, bench.now)
    assert any(each.start <= record.key < each.end for each in trims.to_delete(trimmed, bench.now).ranges)


def test_a_job_with_no_spend_and_no_meta_stores_neither():
    bench = Bench(fanout=1)
    bench.hire("a", work_s=0.01, notes=True)
    bench.submit(5)
    bench.run(1)
    assert len(bench.seals) == 5 and not stored(bench) + stored(bench, b"m")
