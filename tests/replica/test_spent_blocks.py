"""A queue on disk leaves no rows behind."""

from tallyhouse import limits
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.entry import FORMAT, CheckedSubmit, Entry, Unspool
from tallyhouse.rounds.replicated.state import Queued
from tallyhouse.wire.history import DROP
from tests.replica.test_spools import change, inputs_that_ran, paused_story, send
from tests.seats.test_bulk import call, machine_after


def test_once_it_is_empty_and_a_later_one_is_unharmed():
    with paused_story() as story:
        keys = [f"k{number}" for number in range(40)]
        for some in keys[:20], keys[20:]:
            change(story, state="paused")
            send(story, list(map(story.submit, some)))
            story.world.clock.run(3)
            change(story, state="running")
            assert inputs_that_ran(story)[-20:] == some
            story.world.clock.run(3)
            assert not any(records.is_block(key) for history in story.histories() for key, _ in history)


def test_nor_many_if_it_never_empties(monkeypatch):
    monkeypatch.setattr(limits, "QUEUED_INPUTS", 0)
    machine = machine_after()
    machine.jobs[1].opened = machine.jobs[1].sealed = 65_533
    for number in range(4):
        machine.apply(Entry(FORMAT, 2.0, commands=[CheckedSubmit(call(number), 0, may_spool=True)]))
    orders = []
    for number in range(65_534, 65_537):
        machine.records = []
        machine.apply(Entry(FORMAT, 3.0, commands=[Unspool(1, number, [Queued(b"", None, b"r")])]))
        orders.append([each.key for each in machine.records if each.key.startswith(DROP)])
    assert orders == [[], [DROP + records.block_key(1, 0)[:-2]], []]
    assert limits.SPOOLED_INPUTS + 2 * 65_536 < records.BLOCK_KEYS
