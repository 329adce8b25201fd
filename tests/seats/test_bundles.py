"""Rounds that are dealt together share their work at gateways, and each still meets its own fate."""

import gc
from collections import Counter

import pytest

from tallyhouse import Lead, values
from tallyhouse.aggregates import Vote
from tallyhouse.gateway.seating import assignments
from tallyhouse.gateway.seating.assignment import Assignment
from tallyhouse.gateway.seating.dispatch import STACK
from tallyhouse.rounds.leading import open_rounds
from tallyhouse.rounds.leading.starting.overload import Overload
from tallyhouse.rounds.replicated.entry import CheckedSubmit
from tallyhouse.wire.calls import ChangeJob, Submit
from tallyhouse.wire.mesh import round_key
from tests.rounds.test_many_open_rounds import lines_run
from tests.seats.bench import FAIL, TICK_S, Bench
from tests.seats.test_starved import hold_at_capacity


def with_rounds(count, nodes="aaa", slots=4096, **fields):
    bench = Bench(**{"deadline": 60} | fields)
    workers = bench.hire(nodes, slots=slots, keys=True)
    submit(bench, range(1, count + 1))
    return bench, workers


def submit(bench, numbers):
    for number in numbers:
        call = Submit(job=1, input=values.encode(number), request=b"%d" % number, key=f"k{number}")
        bench.shards[1].leader.command(CheckedSubmit(call, 1 << 30), id)
    bench.run(1)


def answer(bench, workers, tasks=slice(None)):
    for worker in workers:
        for task in worker.tasks[tasks]:
            worker.answer(task)
    bench.run(0.6)


def held_at(bench, node):
    return sorted(sorted(key & 0xFFFF for key in each.keys) for each in seats_at(bench, node))


def seats_at(bench, node):
    return bench.nodes[node].gateway.sessions[1].assignments


def test_a_frames_worth_of_rounds_share_an_assignment_and_keep_their_own_inputs():
    bench, workers = with_rounds(2 * STACK)
    assert len(held_at(bench, "a")) <= 3
    for worker in workers:
        asked = sorted((values.decode(task.offer.input), task.offer.key, task.round) for task in worker.tasks)
        assert asked == [(number, f"k{number}", number) for number in range(1, 2 * STACK + 1)]


def test_no_worker_gets_more_of_a_bundle_than_it_has_slots():
    bench = Bench(deadline=60, fanout=2)
    workers = [bench.hire("a", slots=slots)[0] for slots in (1, 2, 5, 8)]
    submit(bench, range(1, 9))
    assert all(len(worker.tasks) <= worker.core.hello.slots for worker in workers)
    for worker in workers:
        worker.work_s = 0.1
    bench.run(5)
    assert [seal.fresh for seal in bench.seals] == [2] * 8 and sum(len(each.tasks) for each in workers) == 16


@pytest.mark.parametrize("number", [1, 3, 6])
def test_a_failure_or_a_cancel_touches_only_its_own_round(number):
    bench, workers = with_rounds(6)
    [spare], other = bench.hire("a", slots=8, keys=True), number % 6 + 1
    workers[0].value = FAIL
    workers[0].answer(next(task for task in workers[0].tasks if task.round == number))
    bench.shards[1].leader.command(ChangeJob(job=1, cancel=[f"k{other}"], running=True), id)
    bench.run(1)
    assert [(task.round, values.decode(task.offer.input)) for task in spare.tasks] == [(number, number)]
    assert [seal.round for seal in bench.seals] == [other]
    assert {task.round for task in workers[1].core.tasks.values()} == set(range(1, 7)) - {other}
    assert sorted(map(len, held_at(bench, "a"))) == [1, 4]


def test_a_lost_worker_is_missed_in_every_round_that_it_has_yet_to_answer():
    bench, workers = with_rounds(8)
    answer(bench, workers[:1], slice(3))
    owed = sorted(task.round for task in workers[0].tasks[3:])
    workers[0].freeze()
    [spare] = bench.hire("b", slots=8)
    bench.run(8)
    assert sorted(task.round for task in spare.tasks) == owed


def test_a_lost_nodes_seats_are_adopted_a_few_rounds_at_a_time(monkeypatch):
    monkeypatch.setattr(assignments, "ADOPTED_ROUNDS", 20)
    bench, workers = with_rounds(100)
    bench.nodes["a"].kill()
    for worker in workers:
        worker.connect("b")
    counts = [0]
    for _ in range(100):
        bench.run(TICK_S)
        counts.append(sum(map(len, held_at(bench, "b"))))
        assert counts[-1] in (0, 100) or seats_at(bench, "b").joining_since < bench.now
    assert sorted(set(counts)) == list(range(0, 101, 20)) and len(held_at(bench, "b")) < 20
    bench.run(4)
    assert all(bench.labels(number) == {"running": 3} for number in range(1, 101))


@pytest.mark.parametrize("fields", [{}, {"wave": 3, "fanout": 6, "until": Lead(2)}])
def test_a_new_leader_is_told_of_unchanged_rounds_with_no_look_at_each(monkeypatch, fields):
    bench, _ = with_rounds(300, aggregate=Vote(), **fields)
    monkeypatch.setattr(open_rounds, "ENTRY_TAKEOVERS", 1)
    monkeypatch.setattr(Assignment, "describe", None)
    bench.elect()
    bench.run(0.05)
    leader = bench.shards[1].leader
    assert not leader.sessions.takeover_ends and len(leader.rounds.quiet) + len(leader.rounds.awake) < 20
    assert bench.labels(300) == {"running": 3}
    bench.nodes["a"].kill()
    bench.run(0.05)
    assert bench.labels(299) == {"unknown": 3}


def test_a_gateways_step_is_no_longer_with_ten_times_the_open_rounds():
    (few, _), (many, _) = with_rounds(200), with_rounds(2000)
    for worker in few.workers + many.workers:
        worker.core.tasks.clear()  # which the bench would go through
    assert lines_run(lambda: many.run(0.7)) < 1.2 * lines_run(lambda: few.run(0.7))


def test_an_entry_is_no_longer_with_ten_times_the_rounds_waiting_to_seal(monkeypatch):
    def first_entry(count):
        bench, _ = with_rounds(count)
        rounds = bench.shards[1].leader.rounds
        for worker in bench.workers:
            for task in worker.tasks:
                worker.answer(task)
        with monkeypatch.context() as patch:
            patch.setattr("tallyhouse.rounds.leading.tending.ENTRY_SEALS", 0)
            bench.run(1)
            assert rounds.quiet.is_full(round_key(1, count))
            patch.setattr("tallyhouse.rounds.leading.tending.ENTRY_SEALS", 5)
            return lines_run(lambda: bench.shards[1].propose(bench.now + 0.05))

    assert first_entry(2000) < 1.2 * first_entry(200)


def test_open_rounds_give_the_garbage_collector_next_to_nothing_to_search():
    def tracked():
        gc.collect()
        return Counter(map(type, gc.get_objects()))

    bench, workers = with_rounds(10)
    before = tracked()
    submit(bench, range(11, 2011))
    for worker in workers:
        worker.tasks.clear()
        worker.core = None
    assert (tracked() - before).total() < 1500


def test_rounds_with_large_inputs_are_bundled_by_their_bytes():
    bench = Bench(deadline=60)
    bench.hire("aaa", slots=64)
    bench.submit(12, input=bytes(60_000))
    bench.run(0.5)
    assert list(map(len, held_at(bench, "a"))) == [4, 4, 4]


def test_an_overloaded_leader_still_admits_rounds_in_bulk(monkeypatch):
    bench, _ = with_rounds(1)
    asked, holds_back = [], Overload.holds_back
    monkeypatch.setattr(Overload, "holds_back", lambda *given: holds_back(*given) or bool(asked.append(1)))
    hold_at_capacity(bench, monkeypatch, 1e6)
    submit(bench, range(2, 602))
    assert len(bench.shards[1].machine.open) == 601 and len(asked) < 100


def test_a_snapshot_copies_only_unread_rounds_and_lets_each_go_once_it_is_read():
    bench, workers = with_rounds(10)
    machine = bench.shards[1].machine
    frozen = machine.jobs.originals.freeze(machine)
    reading = frozen.read(frozen.keys())
    for _ in range(4):
        next(reading)
    submit(bench, range(11, 21))
    answer(bench, workers)
    assert len(bench.seals) == 20 and len(frozen._kept) == 6
    assert not next(reading)[0].sealed and len(frozen._kept) == 5
    bench.run(5)
    assert not machine.rounds and [round_.number for round_, *_ in reading if not round_.sealed] == [
        6,
        7,
        8,
        9,
        10,
    ]


@pytest.mark.parametrize(("backlog_s", "sheds"), [(2.5, False), (6, True)])
def test_only_a_lasting_backlog_of_descriptions_sheds_starts(monkeypatch, backlog_s, sheds):
    bench = Bench(input=0, every=0.2, deadline=0.5)
    bench.hire("abc", work_s=0.01, slots=8)
    bench.run(1)
    with monkeypatch.context() as patch:
        patch.setattr(assignments.SeatAssignments, "has_unreported", True)
        bench.run(backlog_s)
    bench.run(1)
    assert bool(bench.shards[1].machine.jobs[1].skipped) == sheds
