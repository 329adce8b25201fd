"""A quiet round has no seat table, and ends just as one with a table would."""

import itertools
from random import Random

import pytest
from msgspec.structs import replace

from tallyhouse.rounds.leading import open_rounds, quiet
from tallyhouse.rounds.leading.seating import seat_table
from tallyhouse.rounds.leading.seating.small_deals import COSTLY_BYTES
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.wire.calls import ChangeJob
from tests.seats.bench import FAIL, Bench


def with_rounds(count, nodes="abc", **fields):
    bench = Bench(**{"deadline": 60, "late": "refuse"} | fields)
    workers = [bench.hire(node, zone=f"z{place % 2}", slots=count)[0] for place, node in enumerate(nodes)]
    bench.submit(count)
    bench.run(1)
    return bench, workers


def answer_all(bench, workers):
    for worker in workers:
        for task in worker.tasks:
            worker.answer(task)
        bench.run(0.6)


def move(bench, workers):
    bench.nodes["a"].kill()
    bench.run(0.3)
    workers[0].connect("b")


def move_and_elect(bench, workers):
    move(bench, workers)
    bench.run(0.1)
    bench.elect()


def fail(bench, workers):
    workers[0].value = FAIL
    answer_all(bench, [workers.pop(0)])
    bench.hire("b", work_s=0.1, slots=8)


def lose_for_good(bench, workers):
    bench.nodes["a"].kill()
    workers.pop(0).freeze()
    bench.hire("b", work_s=0.1, slots=8)


def elect_and_lose(bench, workers):
    bench.elect()
    lose_for_good(bench, workers)


def answer_and_elect(bench, workers):
    answer_all(bench, [workers.pop()])
    bench.elect()


def cancel(bench, workers):
    answer_all(bench, [workers.pop()])
    bench.shards[1].leader.command(ChangeJob(job=1, cancel=True, running=True, until=2), id)


def nothing(bench, workers):
    pass


STORIES = nothing, move, move_and_elect, fail, lose_for_good, elect_and_lose, answer_and_elect, cancel


@pytest.mark.parametrize("story", STORIES)
@pytest.mark.parametrize("fields", [{}, {"quorum": 0.6}, {"keep_values": True, "deadline": 8}])
def test_it_logs_and_seals_what_a_table_would(monkeypatch, story, fields):
    def told():
        bench, workers = with_rounds(4, **fields)
        logs = [round_.seats for round_ in bench.shards[1].machine.open.values()]
        story(bench, workers)
        bench.run(4)
        answer_all(bench, workers)
        bench.run(17 if len(bench.seals) < 4 else 0)
        assert len(bench.seals) == 4
        seals = sorted(bench.seals, key=lambda seal: seal.round)
        times = [seal.elapsed for seal in seals]
        return logs, [replace(seal, elapsed=0.0, digest=b"") for seal in seals], times

    *quietly, times = told()
    monkeypatch.setattr(quiet, "QUIET_SEATS", 0)
    *with_tables, usual_times = told()
    assert quietly == with_tables and times == pytest.approx(usual_times, abs=0.25)


@pytest.mark.parametrize("story", [nothing, move, move_and_elect, answer_and_elect])
def test_no_table_is_made_while_every_worker_keeps_its_seats(monkeypatch, story):
    bench, workers = with_rounds(40)
    monkeypatch.setattr(seat_table.SeatTable, "hear", None)
    story(bench, workers)
    bench.run(5)
    answer_all(bench, workers)
    assert [seal.status for seal in bench.seals] == ["complete"] * 40


def test_a_new_leader_takes_over_in_slices_and_the_nearest_deadlines_first(monkeypatch):
    monkeypatch.setattr(open_rounds, "ENTRY_TAKEOVERS", 5)
    bench, _ = with_rounds(20)
    bench.job(2, deadline=30)
    bench.hire("abc", slots=3)
    bench.submit(3, job=2)
    bench.run(1)
    bench.elect()
    leader = bench.shards[1].leader
    assert not leader.rounds.quiet and not leader.rounds.awake
    bench.shards[1].propose(bench.now + 1e-6)
    assert [divmod(key, 1 << 32) for key in leader.rounds.quiet] == [(2, 1), (2, 2), (2, 3), (1, 1), (1, 2)]


@pytest.mark.parametrize(("deadline", "gateways"), [(60, 1), (5, 3)])
def test_a_small_round_with_time_to_wait_goes_to_one_gateway(deadline, gateways):
    bench = Bench(deadline=deadline)
    workers = bench.hire("abc" * 12, slots=32)
    for _ in range(40):
        bench.submit(2)
    assert len(bench.inputs_sent) == 80 * gateways
    assert all(sum(len(each.tasks) for each in workers if each.node.name == node) > 30 for node in "abc")


@pytest.mark.parametrize(("size", "is_once"), [(COSTLY_BYTES, True), (COSTLY_BYTES // 2, False)])
def test_a_large_input_is_sent_once_though_no_gateway_has_workers_to_spare(size, is_once):
    bench = Bench(deadline=60)
    workers = bench.hire("abc" * 4, slots=32)
    for _ in range(30):
        bench.submit(input=bytes(size))
    assert (len(bench.inputs_sent) == 30) == is_once
    assert all(each.tasks for each in workers) and sum(len(each.tasks) for each in workers) == 90


@pytest.mark.parametrize("story", STORIES)
def test_a_snapshot_is_of_the_moment_when_it_was_taken(story):
    bench, workers = with_rounds(4)
    rng, taken = Random(0), []
    run = bench.run

    def run_and_capture(seconds):
        for part in itertools.repeat(seconds / 2, 2):
            machine = bench.shards[1].machine
            taken.append((snapshot.capture(machine), bytes(snapshot.capture(machine)())))
            run(part)

    bench.run = run_and_capture
    story(bench, workers)
    rng.shuffle(workers)
    answer_all(bench, workers)
    bench.run(4)
    assert bench.seals and all(bytes(finish()) == expected for finish, expected in taken)
