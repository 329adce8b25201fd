"""A save that was held up on its way undoes no later one, and a slow shard makes none old."""

import pytest

from tallyhouse import values
from tallyhouse.errors import Unavailable
from tallyhouse.wire.spans import Spans
from tallyhouse.worker.notebook import Notebook
from tests.seats.bench import FAIL, Bench
from tests.seats.test_notes import save
from tests.seats.test_saves_and_spend import confirm, drain, sent, ticket


def at_work():
    bench = Bench(fanout=1, deadline=600, attempts=5)
    [first] = bench.hire("a", notes=True)
    bench.submit(key="k")
    return bench, first


def state(bench):
    [round_] = bench.shards[1].machine.open.values()
    return values.decode(round_.asked.saved[0].state)


@pytest.mark.parametrize("has_election", [False, True])
@pytest.mark.parametrize("fate", ["moves and drains", "dies"])
def test_a_thawed_gateway_undoes_no_later_workers_save(fate, has_election):
    bench, first = at_work()
    bench.nodes["a"].freeze()
    save(bench, first, "unread")
    bench.run(2)
    if fate == "dies":
        first.freeze()
    else:
        first.connect("c")
        save(bench, first, "moved")
        bench.run(0.5)
        drain(bench, first)
    [second] = bench.hire("b", notes=True)
    bench.run(15)
    save(bench, second, "last")
    bench.run(1)
    if has_election:
        bench.elect()
    bench.nodes["a"].recover()
    bench.run(3)
    assert state(bench) == "last"


def test_a_worker_that_comes_back_to_a_thawed_gateway_has_its_saves_kept():
    bench, first = at_work()
    bench.nodes["a"].freeze()
    [second] = bench.hire("b", notes=True)
    bench.run(15)
    save(bench, second, "the stand-in's")
    bench.run(0.5)
    second.hang_up()
    bench.nodes["a"].recover()
    first.connect("a")
    save(bench, first, "last")
    bench.run(3)
    assert state(bench) == "last"


@pytest.mark.parametrize("has_election", [False, True])
def test_a_save_that_the_network_held_undoes_no_later_workers(has_election):
    bench, first = at_work()
    save(bench, first, "held")
    node, connection, held = first.node, first.connection, first.core.flush(bench.now)
    node.lag()
    first.connect("c")
    bench.run(0.1)
    [second] = bench.hire("b", notes=True)
    drain(bench, first)
    while not second.tasks:
        node.unread[connection] = held[:10]  # its heartbeat
        bench.run(0.1)
    save(bench, second, "last")
    bench.run(0.4)
    if has_election:
        bench.elect()
    node.unread[connection] = held
    node.recover()
    bench.run(3)
    assert state(bench) == "last"


def replaced_while_silent():
    """Gives a save that the first worker made before its silence, and that has yet to arrive."""
    bench, first = at_work()
    bench.run(0.5)
    save(bench, first, "held")
    held = first.core.flush(bench.now)
    first.freeze()
    [second] = bench.hire("b", notes=True)
    bench.run(6)
    return bench, first, second, held


@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("lead_s", [0, 0.1], ids=["at once", "behind a heartbeat"])
@pytest.mark.parametrize("last", ["held", "the stand-in's"])
def test_a_dead_workers_save_that_the_network_held_stands_only_if_it_is_the_last(last, lead_s, is_closed):
    bench, first, second, held = replaced_while_silent()
    if last != "held":
        save(bench, second, last)
    bench.run(0.5)
    first.send(held[:10])
    bench.run(lead_s)
    first.send(held[10:])
    if is_closed:
        first.hang_up()
    bench.run(5)
    assert state(bench) == last


def test_a_worker_that_wakes_on_its_old_connection_has_its_first_save_kept():
    bench, first, second, _ = replaced_while_silent()
    save(bench, second, "the stand-in's")
    bench.run(0.5)
    second.hang_up()
    first.frozen = False
    save(bench, first, "last")
    bench.run(0.95)
    assert state(bench) == "last"
    assert not first.core.notes and not first.core.notes.refusals


def test_700_large_saves_reach_the_gateway_in_a_third_of_a_second_though_none_is_synced():
    notebook, arrived = Notebook(), 0
    for number in range(700):
        notebook.save(ticket(1)[:-2] + number.to_bytes(2), bytes(60_000), 0)
    for trip in range(17):
        some = sent(notebook, trip / 50)
        arrived += sum(note.save is not None for note in some)
        confirm(notebook, [note for note in some if note.save is None], (trip + 1) / 50)
    assert arrived == 700


def test_a_burst_of_saves_waits_for_no_heartbeat_and_finds_the_window_as_the_last_left_it():
    notebook = Notebook()
    for now in 0, 0.5:
        for number in range(200):
            notebook.save(ticket(number), bytes(60_000), now)
        assert notebook.is_due
        confirm(notebook, first := sent(notebook, now), now)
        while notebook:
            confirm(notebook, sent(notebook, now), now)
    assert len(first) > 60


@pytest.mark.parametrize(("size", "rests"), [(256 << 10, False), (100 << 10, True)])
def test_a_gateway_does_not_rest_after_a_full_read(size, rests):
    bench = Bench(fanout=1, deadline=600)
    [worker] = bench.hire("a", notes=True)
    bench.submit(8)
    for task in worker.tasks:
        save(bench, worker, bytes(60_000), task)
    gateway = bench.nodes["a"].gateway
    gateway.receive(Spans.of([(worker.connection, worker.core.flush(bench.now, True)[:size])]), bench.now)
    assert (gateway.next_step(bench.now) != bench.now) == rests


@pytest.mark.parametrize("count", [1, 4], ids=["one round", "a bundle"])
def test_a_thawed_gateway_gives_out_no_seat_as_it_was_before_the_freeze(count):
    bench = Bench(fanout=1, deadline=600, attempts=5)
    [first] = bench.hire("a", notes=True)
    bench.run(0.5)
    bench.nodes["a"].freeze()
    bench.submit(count)
    first.hang_up()
    first.connect("b")
    bench.run(8)
    assert len(first.tasks) == count
    for task in first.tasks:
        save(bench, first, "last", task)
    bench.run(2)
    [second] = bench.hire("a", notes=True)
    bench.nodes["a"].recover()
    bench.nodes["a"].lag()
    bench.run(0.5)
    bench.nodes["a"].recover()
    first.hang_up()
    bench.run(8)
    assert [task.saved for task in second.tasks] == ["last"] * count


@pytest.mark.parametrize("has_election", [False, True])
def test_a_failed_attempt_that_goes_on_saving_does_not_displace_its_successors_first_save(has_election):
    bench, first = at_work()
    first.value = FAIL
    save(bench, first, "first")
    first.answer()
    [second] = bench.hire("b", notes=True)
    bench.run(1)
    bench.nodes["b"].lag()
    save(bench, second, "second")
    bench.run(0.3)
    save(bench, first, "after it failed")
    bench.run(0.3)
    if has_election:
        bench.elect()
    bench.nodes["b"].recover()
    bench.run(1)
    assert (state(bench), second.core.notes.refusals) == ("second", [])


def test_a_task_that_has_failed_by_its_timeout_is_refused_a_save():
    bench, first = at_work()
    [task] = first.tasks
    task.is_timed_out, first.value = True, FAIL
    first.answer()
    bench.run(0.5)
    with pytest.raises(Unavailable, match="task_timeout"):
        task.save("too late").result(0)
