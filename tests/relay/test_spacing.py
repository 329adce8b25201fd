"""A node's budget of packets, as the spacing of a link's writes."""

import pytest

from tallyhouse.gateway.presence import packets
from tallyhouse.gateway.presence.packets import Budget, Senders
from tallyhouse.wire.frames import frame
from tallyhouse.wire.relay import BURST_WRITES, MOST_SPACING_S
from tallyhouse.wire.worker import BEAT
from tallyhouse.worker import results
from tests.relay.bench import STEP_S, Machine

SPACING_S = 0.1


@pytest.fixture
def machine(monkeypatch):
    """Its node's budget is for one write in each SPACING_S."""
    monkeypatch.setattr(packets, "NODES_AND_CLIENTS_PER_S", 0)
    monkeypatch.setattr(packets, "PACKETS_PER_S", packets.REPLIED_EXCHANGE / SPACING_S)
    machine = Machine()
    machine.ask(1, 1, deadline=60, wait_s=1)  # which keeps the link busy
    return machine


def later_tasks(machine):
    cores = machine.workers.values()
    return [(core, task) for core in cores for task in core.tasks.values() if task.round > 1]


def test_a_stream_of_rounds_is_carried_whole_in_the_writes_that_the_budget_allows(machine):
    began, before, pulsed = machine.now, machine.counts["writes"], set()
    for number in range(2, 152):
        machine.ask(number, 4, deadline=30, wait_s=0)
        for core, task in later_tasks(machine):
            core.finish(task, results.of_value(1), machine.now)
        for _ in range(4):
            machine.run(STEP_S)
            pulsed.add(machine.relay.links.active.pulsed)
    allowed = (seconds := machine.now - began) / SPACING_S + BURST_WRITES + 2
    assert machine.counts["writes"] - before <= allowed + seconds  # and the standby's
    assert len(pulsed) <= allowed
    machine.run(0.5)
    finished = sum(bool(task.row) for _, task in later_tasks(machine))
    assert machine.active.gateway.roster.unanswered.sum() == finished > 500
    assert not machine.relay.links.counters and machine.active.gateway.relays.judge(machine.now) is None


def test_each_of_a_gateways_writes_is_answered_before_tcp_would_acknowledge_it_alone(machine):
    link, waits_s = machine.relay.links.active, []
    for number in range(2, 30):
        pulsed = link.pulsed
        machine.ask(number, 1, deadline=30, wait_s=0)
        machine.until(lambda pulsed=pulsed: link.pulsed > pulsed)
        waits_s.append(machine.until(lambda: link.reported >= link.pulsed))
        machine.run(number % 7 * 3 * STEP_S)
    assert max(waits_s) < 0.04


def test_a_result_after_a_quiet_spell_goes_at_once(machine):
    machine.run(1)
    tasks = machine.ask(2, 1, wait_s=2 * STEP_S)
    assert len(tasks) == 1
    machine.finish(tasks)
    assert sum(map(len, machine.active.rows)) == 1


@pytest.mark.parametrize("size", [1, 40, 300, 70_000])
@pytest.mark.parametrize("ahead_s", [0.15, 0.24, 0.4])
def test_a_task_that_waited_for_its_links_turn_still_starts_on_time(machine, size, ahead_s):
    starts = {}
    for number in range(2, 10):
        starts[number] = machine.now + ahead_s
        machine.ask(number, 1, deadline=90, input=bytes(size), wait_s=3 * STEP_S, start=ahead_s)
    machine.run(ahead_s + SPACING_S)
    late_s = [task.starts - starts[task.round] for _, task in later_tasks(machine)]
    assert len(late_s) == 8 and min(late_s) >= -0.001 and max(late_s) < 3 * STEP_S


def test_a_hold_leaves_its_results_the_time_to_wait_for_their_links_turn(machine):
    """Or each round would seal a spacing after its hold, and so lengthen the next one's."""
    wanted_at = machine.now + 1
    [task] = machine.ask(2, 1, deadline=30, wait_s=0.3, hold=1).values()
    assert task.starts + task.offer.hold_ms / 1000 == pytest.approx(wanted_at - SPACING_S, abs=3 * STEP_S)


def test_a_worker_that_has_missed_two_beats_gets_only_the_seats_that_are_left(machine):
    machine.frozen.add(4)
    heard = machine.relay.workers._detector.heard
    machine.until(lambda: machine.now > heard[4] + 0.67)
    assert set(machine.ask(2, 3, wait_s=0.02)) | set(machine.ask(3, 3, wait_s=0.02)) == {1, 2, 3}
    assert machine.active.gateway.roster.live.sum() == 4 and set(machine.ask(4, 4, wait_s=0.25)) == {
        1,
        2,
        3,
        4,
    }


def planned(senders, share=None):
    budget = Budget()
    if share:
        budget.share(*share)
    budget.plan(Senders(*senders))
    return budget


def test_the_spacing_grows_with_what_else_the_node_receives_up_to_a_limit():
    few, storm, strays = planned((33, 0, 33, 0)), planned((333, 0, 333, 0)), planned((300, 0, 300, 1000))
    assert few.spacing_s < 0.01 < storm.spacing_s < 0.06 < strays.spacing_s < 0.13
    assert not any(each.is_exceeded for each in (few, storm, strays))
    assert planned((111, 0, 111, 0), (4000, [4000] * 3)).spacing_s == pytest.approx(storm.spacing_s, rel=0.01)
    too_many = planned((2000, 0, 2000, 0))
    assert too_many.spacing_s == MOST_SPACING_S and too_many.is_exceeded


def test_a_few_relays_are_not_slowed_for_the_sake_of_many_direct_workers():
    assert planned((10, 0, 10, 13_000)).spacing_s < 0.01
    assert not planned((0, 0, 0, 13_000)).is_exceeded


def test_a_gateway_that_is_over_its_budget_says_so(machine, monkeypatch):
    assert not machine.active.gateway.census(machine.now).is_over_budget
    monkeypatch.setattr(packets, "PACKETS_PER_S", 1)
    machine.run(1)
    assert machine.active.gateway.census(machine.now).is_over_budget
    assert len(machine.ask(2, 4, wait_s=0.5)) == 4


def test_over_its_budget_a_gateway_gives_a_worker_that_lost_its_relay_only_the_seats_that_are_left(
    machine, monkeypatch
):
    for _ in range(2):
        machine.join()
    machine.run(0.5)
    monkeypatch.setattr(packets, "PACKETS_PER_S", 1)
    gateway, stray = machine.active.gateway, machine.workers[6]
    machine.kill(6)
    stray.disconnect()
    gateway.connections.connect(direct := gateway.numbers.take(), machine.now)
    machine.active.unread[direct] = stray.connect(machine.now + 1)

    def tasks_after(number, seats):
        machine.ask(number, seats, wait_s=0)
        for _ in range(4):
            machine.run(0.1)
            machine.active.unread[direct] += frame(BEAT)
        return int(gateway.roster.given[direct])

    assert tasks_after(2, 1) == tasks_after(3, 5) == tasks_after(4, 5) == 0
    assert gateway.roster.live[direct] and tasks_after(5, 6) == 1
