"""Traces across the real cores of workers, a relay and gateways."""

import numpy as np
import pytest

from tallyhouse import limits
from tallyhouse.errors import Overloaded, Unauthorized, Unavailable
from tallyhouse.model.outcome import Code
from tallyhouse.wire.spans import Spans
from tallyhouse.wire.worker import RETRYING_BYTES
from tallyhouse.worker import results
from tallyhouse.worker.dialer import Moved
from tests.relay.bench import Machine

EVERY_SEAT = [0, 1, 2, 3]


def seats_in(node):
    return sorted(np.concatenate(node.rows)["seat"].tolist())


def lost_on_their_way(node, number):
    """Seats that the leader may deal again, at no cost in attempts."""
    accounted_for = (
        node.seats(number, "running") + node.seats(number, "reached") + node.seats(number, "dropped")
    )
    return [seat for seat in node.seats(number, "sent") if seat not in accounted_for]


def test_an_input_crosses_the_link_once_and_every_result_gets_its_outcome():
    machine, question = Machine(), b"\xa8question"
    tasks = machine.ask(1, 4, input=question)
    assert [task.input for task in tasks.values()] == ["question"] * 4
    assert machine.down.count(question) == 1
    machine.finish(tasks)
    assert seats_in(machine.active) == EVERY_SEAT
    machine.active.answer(1)
    machine.run(0.2)
    assert [task.outcome for task in machine.outcomes] == [1] * 4
    assert machine.relay.workers.kept_bytes == 0


@pytest.mark.parametrize("error", [b"", b"429", b"x" * 100_000 + b"429"], ids=len)
def test_a_retry_reaches_the_shard_and_its_task_keeps_its_seat_through_a_switch(error):
    machine = Machine()
    tasks, old, new = machine.ask(1, 4), machine.active, machine.standby
    machine.workers[1].rest(tasks[1], error, machine.now)
    machine.run(0.2)
    assert [report.error for report in old.retrying] == [error[-RETRYING_BYTES:]]
    assert machine.relay.workers.bulky.taken_bytes == 0
    old.stalled = True
    machine.until(lambda: 1 in new.rounds and new.seats(1, "running") == EVERY_SEAT)
    machine.workers[1].wake(tasks[1])
    machine.finish(tasks)
    assert seats_in(new) == EVERY_SEAT and not new.retrying


def test_more_outcomes_than_a_box_holds_all_arrive():
    machine = Machine(workers=1)
    for task in [machine.ask(number, 1, wait_s=0.02) for number in range(1, 151)]:
        machine.workers[1].finish(task[1], results.of_value("vote"), machine.now)
    machine.run(0.5)
    machine.active.answer(7)
    machine.run(0.2)
    assert [task.outcome for task in machine.outcomes] == [7] * 150
    assert machine.relay.workers.kept_bytes == 0


def test_a_burst_of_large_values_holds_up_no_other_result_and_survives_a_switch():
    machine = Machine(workers=8)
    large, small = machine.ask(1, 8, deadline=30), machine.ask(2, 8)
    old, new = machine.active, machine.standby
    old.stalled = True
    for number in large:
        machine.workers[number].finish(large[number], results.of_value(bytes(600_000)), machine.now)
    machine.run(0.02)
    machine.finish(small)
    [waiting] = old.unread.values()
    assert len(waiting) < 1_300_000
    assert all(task.ticket in waiting for task in small.values())
    machine.until(lambda: 1 in new.rounds and new.seats(1, "running"))
    assert new.seats(1, "running") == list(range(8))
    machine.until(lambda: new.gateway.roster.unanswered.sum() == 16, 0.2)


def test_a_worker_that_has_not_read_its_last_tasks_is_given_no_more():
    machine = Machine()
    machine.backlogged = [2]
    machine.run(0.15)
    assert machine.ask(1, 4).keys() == {1, 3, 4}
    machine.backlogged = []
    machine.until(lambda: machine.workers[2].tasks, 0.2)


def test_an_idle_relay_forwards_no_beat_and_seldom_wakes():
    machine = Machine(workers=40)
    machine.counts.clear()
    machine.run(10)
    assert machine.counts["steps"] <= 110 and machine.counts["writes"] <= 65
    assert machine.active.live() == 40
    assert not any(worker.hangup for worker in machine.workers.values())


def test_a_stalled_gateway_is_left_in_150_ms_with_every_seat_and_result():
    machine = Machine()
    tasks = machine.ask(1, 4)
    machine.finish({1: tasks[1]}, "sent before")
    old, new = machine.active, machine.standby
    ids, old.stalled = set(old.gateway.roster.connection_of), True
    machine.finish({2: tasks[2]}, "lost on the way")
    assert machine.until(lambda: machine.active is new) + 0.05 <= 0.15
    machine.run(0.05)
    assert new.seats(1, "running") == EVERY_SEAT  # a result's seat is held until it has an outcome
    assert seats_in(new) == sorted([tasks[1].seat, tasks[2].seat])
    assert new.gateway.roster.connection_of.keys() == ids
    machine.finish({3: tasks[3], 4: tasks[4]})
    new.answer(1)
    machine.run(0.2)
    assert [task.outcome for task in machine.outcomes] == [1] * 4
    assert not new.gateway.roster.busy_slots(slice(None)).any()


def test_a_gateway_that_keeps_falling_behind_keeps_its_relays():
    machine = Machine()
    machine.ask(1, 4, deadline=30)
    node = machine.active
    for stall_s in 0.08, 0.1, 0.12, 0.14, 0.18, 0.22, 0.3, 0.3:
        machine.down = b""
        machine.until(lambda: machine.down)
        node.stalled = True
        machine.run(stall_s)
        node.stalled = False
        machine.run(0.02)
    assert machine.active is node and not machine.relay.links.counters


def test_a_link_that_turns_idle_is_not_taken_for_silent():
    machine = Machine()
    for number in range(1, 6):
        machine.finish(machine.ask(number, 4))
        machine.active.answer(number)
        machine.run(1)
    assert not machine.relay.links.counters


def test_a_seat_whose_task_was_lost_with_its_link_is_given_back():
    machine = Machine()
    machine.ask(1, 4, wait_s=0.5)
    node = machine.active
    machine.frozen.add("relay")
    assert not machine.ask(2, 4, wait_s=0.02)
    node.hang_up(*node.links)
    machine.run(0.02)
    assert (node.seats(1, "excused"), node.seats(1, "reached")) == (EVERY_SEAT, EVERY_SEAT)
    assert lost_on_their_way(node, 2) == EVERY_SEAT
    assert node.live() == 4  # until the next gateway has had time to count them
    machine.run(0.8)
    assert node.live() == 0


def test_a_seat_whose_task_is_stuck_at_a_frozen_relay_is_given_back_before_its_grace_is_over():
    machine = Machine()
    machine.ask(1, 4, deadline=30, wait_s=0.5)
    node = machine.active
    machine.frozen.add("relay")
    assert not machine.ask(2, 4, deadline=30, wait_s=1.5)
    assert (node.seats(1, "excused"), node.seats(1, "reached")) == (EVERY_SEAT, EVERY_SEAT)
    assert lost_on_their_way(node, 2) == EVERY_SEAT


def test_a_seat_whose_task_is_stuck_at_a_relay_is_given_back_when_its_worker_dials_the_same_gateway():
    machine = Machine()
    gateway = machine.active.gateway
    machine.frozen.add("relay")
    assert not machine.ask(1, 4, deadline=30)
    connection = gateway.numbers.take()
    gateway.connections.connect(connection, machine.now)
    machine.workers[1].disconnect()
    machine.active.unread[connection] += machine.workers[1].connect(machine.now + 1)
    machine.run(1.5)
    assert lost_on_their_way(machine.active, 1) == EVERY_SEAT


def test_a_relay_does_not_leave_one_starved_gateway_for_another():
    machine = Machine()
    machine.ask(1, 4, deadline=30, wait_s=0.2)
    active = machine.active
    for node in active, machine.standby:
        node.gateway.relays.stalled_s = 0.2
    machine.run(0.1)
    for _ in range(5):
        active.stalled = True
        machine.run(0.3)
        active.stalled = False
        machine.run(0.02)
    assert machine.active is active


def test_no_grace_runs_from_a_switch_to_a_stalled_gateway_until_it_has_reported_the_seats():
    machine = Machine()
    for number in range(1, 71):  # enough seats for their inventories to gather
        machine.ask(number, 4, deadline=30, wait_s=0.01)
    machine.run(0.2)
    old, new, switched_at = machine.active, machine.standby, machine.now
    new.stalled = True
    machine.relay.lose(machine.relay.links.active, Unavailable("closed"), machine.now)
    machine.run(0.3)
    assert machine.active is new is not old
    new.stalled = False
    while new.seats(1, "running") != EVERY_SEAT:
        assert new.greeted <= switched_at + 0.02 and machine.now < switched_at + 1
        machine.run(0.005)
    machine.until(lambda: new.greeted > switched_at + 0.3, 0.5)


def test_a_cancelled_task_is_not_held_after_a_switch():
    machine = Machine()
    tasks, old, new = machine.ask(1, 4), machine.active, machine.standby
    connection = old.gateway.roster.connection_of[machine.workers[1].welcome.worker]
    old.gateway.outbox.cancel(np.array([connection]), 1 << 32 | 1, np.array([tasks[1].seat]))
    machine.run(0.2)
    assert tasks[1].outcome == Code.CANCELLED
    old.stalled = True
    machine.run(0.3)
    assert new.seats(1, "running") == sorted(tasks[number].seat for number in (2, 3, 4))


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_frozen_or_lost_relays_seats_are_excused_from_then_until_the_longest_grace_is_over(is_lost):
    machine = Machine()
    machine.ask(1, 4, deadline=60, wait_s=0.2)
    node, froze_at = machine.active, machine.now
    machine.frozen.add("relay")
    if is_lost:
        node.hang_up(*node.links)
    machine.until(lambda: not node.seats(1, "running"), 0.02 if is_lost else 0.25)
    while machine.now < froze_at + 3.2:
        assert node.seats(1, "excused") == EVERY_SEAT
        assert all(froze_at <= since <= froze_at + 0.15 for since in node.graces_began(1))
        machine.run(0.05)


@pytest.mark.parametrize("work_s", [0.05 + 0.015 * step for step in range(8)])
def test_a_relay_that_goes_idle_never_seems_to_lag(work_s):
    machine = Machine()
    tasks, node = machine.ask(1, 4, wait_s=work_s), machine.active
    machine.finish(tasks)
    node.answer(1)
    for _ in range(300):
        machine.run(0.005)
        assert not node.gateway.roster.unsure.any()
        assert machine.now < node.gateway.relays._links["promised"].max() + 0.03


def test_a_lagging_relay_gets_no_task_and_loses_nothing_by_catching_up():
    machine = Machine()
    machine.ask(1, 4, deadline=30, wait_s=0.2)
    node, machine.cut = machine.active, True
    machine.run(0.3)
    assert node.seats(1, "excused") == EVERY_SEAT
    assert not machine.ask(2, 4)
    machine.cut = False
    machine.run(0.1)
    assert (node.seats(1, "running"), node.seats(1, "excused")) == (EVERY_SEAT, [])
    assert node.seats(2, "running") == EVERY_SEAT


def test_a_link_that_falls_far_behind_but_still_delivers_is_never_lost():
    machine = Machine()
    machine.ask(1, 4, wait_s=0.2)
    node, machine.cut = machine.active, True
    [(connection, link)] = node.links.items()
    for _ in range(40):  # its frames arrive at half the rate at which they are made
        machine.run(0.15)
        node.unread[connection] += link.outbox.pop(0)
        assert sorted(node.seats(1, "running") + node.seats(1, "excused")) == EVERY_SEAT
    assert node.seats(1, "excused") == EVERY_SEAT


def test_a_link_that_is_behind_has_its_grace_renewed_while_other_workers_leave():
    machine = Machine()
    machine.ask(1, 4, wait_s=0.2)
    node = machine.active
    [(connection, link)] = node.links.items()
    leavers = [machine.join() for _ in range(3)]
    machine.run(0.3)
    machine.cut = node.stalled = machine.standby.stalled = True
    for number in leavers:
        machine.run(0.4)
        node.unread[connection] += link.outbox.pop(0)
        node.gateway.connections.close(node.gateway.relays.member(connection, number))
        node.turn(machine.now)
        assert min(node.graces_began(1)) >= machine.now - 0.001


def test_a_relay_that_stalled_blames_neither_its_gateway_nor_its_workers():
    machine = Machine()
    machine.ask(1, 4, deadline=30, wait_s=0.2)
    node = machine.active
    machine.frozen |= {"relay", 1, 2, 3, 4}
    machine.run(0.6)
    machine.frozen.clear()
    for _ in range(100):
        machine.run(0.005)
        assert sorted(node.seats(1, "running") + node.seats(1, "excused")) == EVERY_SEAT
    assert machine.active is node and node.seats(1, "running") == EVERY_SEAT


def test_a_thawed_relay_does_not_vouch_for_a_worker_that_died_meanwhile():
    machine = Machine()
    machine.ask(1, 4)
    machine.frozen.add("relay")
    machine.run(0.3)
    machine.frozen.add(1)
    machine.run(0.9)
    machine.frozen.remove("relay")
    counts = [machine.run(0.01) or machine.active.live() for _ in range(60)]
    assert max(counts) == counts[-1] == 3


def test_a_closed_socket_is_evidence_at_once_and_silence_after_three_beats():
    machine = Machine()
    tasks, node = machine.ask(1, 4), machine.active
    machine.kill(1)
    assert machine.until(lambda: tasks[1].seat not in node.seats(1, "running")) <= 0.11
    assert not node.graces_began(1) and tasks[1].seat in node.seats(1, "reached")
    machine.frozen.add(2)
    assert 0.5 <= machine.until(lambda: tasks[2].seat not in node.seats(1, "running")) <= 1.1
    assert node.live() == 2
    machine.frozen.clear()
    machine.until(lambda: node.live() == 3, 0.2)


def test_a_welcome_for_a_worker_that_has_gone_does_not_reach_the_next_with_its_number():
    machine = Machine(workers=0)
    node, number = machine.active, machine.join()
    machine.until(lambda: node.gateway.roster.hellos)
    [first] = node.gateway.roster.connection_of
    node.stalled = True
    machine.kill(number)
    assert machine.join() == number
    machine.relay.wake_at = machine.now
    welcome, machine._arrived = machine._arrived, []
    machine.run(0.02)
    machine._arrived, node.stalled = welcome, False
    machine.run(0.2)
    assert machine.workers[number].welcome.worker != first
    assert list(node.gateway.roster.connection_of) == [machine.workers[number].welcome.worker]


def test_a_crowded_node_moves_a_whole_relay_only_if_that_helps():
    machine = Machine(workers=30)
    machine.ask(1, 4, deadline=600)
    old, new = machine.active, machine.standby
    name = machine.relay.links.standby.dial.node
    old.gateway.rebalancer._node = here = machine.relay.links.active.dial.node

    def told(counts):
        old.gateway.rebalancer.balance(counts)
        machine.run(0.5)
        return machine.active is new

    assert not any(told({here: [30], name: [0]}) for _ in range(120))
    assert any(told({here: [30, 60], name: [0]}) for _ in range(400))
    machine.run(0.1)
    assert new.seats(1, "running") == EVERY_SEAT
    assert (new.live(), len(old.gateway.roster.hellos)) == (30, 0)


def test_a_revoked_token_ends_the_link():
    machine = Machine()

    def refuse(token):
        raise Unauthorized("revoked")

    for node in machine.nodes.values():
        node.gateway.connections._authorize = refuse
        node.gateway.connections.set_nodes({})
    machine.until(lambda: machine.relay.links.refusal)
    assert not any(node.gateway.roster.hellos for node in machine.nodes.values())


def test_workers_and_their_results_are_kept_through_a_long_outage():
    machine = Machine()
    tasks = machine.ask(1, 4)
    for node in machine.nodes.values():
        node.stalled = True
    machine.finish(tasks)
    machine.run(25)
    assert not any(worker.hangup for worker in machine.workers.values()) and len(machine.workers) == 4
    for node in machine.nodes.values():
        node.stalled = False
    assert machine.until(lambda: any(node.rows for node in machine.nodes.values())) < 3
    assert machine.relay.workers.counters["joined"] == 4


def test_the_worker_that_holds_most_goes_when_the_relay_holds_too_much(monkeypatch):
    monkeypatch.setattr(limits, "RELAY_KEPT_BYTES", 50_000)
    machine = Machine()
    tasks, greedy = machine.ask(1, 4), machine.workers[2]
    machine.finish({1: tasks[1]}, "x" * 20_000)
    machine.finish({2: tasks[2]}, "x" * 40_000)
    assert isinstance(greedy.hangup, Overloaded)
    assert machine.workers.keys() == {1, 3, 4}


def test_a_draining_relay_spreads_its_workers_moves_and_keeps_their_seats_owed():
    machine = Machine(workers=40)
    machine.ask(1, 4)
    node, workers = machine.active, list(machine.workers.values())
    machine.relay.drain()
    assert 0.3 <= machine.until(lambda: not machine.workers) <= 0.5
    assert all(isinstance(worker.hangup, Moved) for worker in workers)
    machine.run(0.02)
    assert node.seats(1, "excused") == EVERY_SEAT


def test_a_task_on_its_way_to_a_worker_that_the_relay_sends_away_is_dealt_again():
    machine = Machine()
    machine.frozen.add("relay")
    machine.ask(1, 4, wait_s=0.02)
    machine.relay.workers.move(1)
    machine.relay.step(Spans.of([]), machine.now)
    machine._serve_links()
    machine.run(0.02)
    assert len(lost_on_their_way(machine.active, 1)) == 1
