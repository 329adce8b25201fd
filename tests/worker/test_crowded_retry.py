"""A task that has freed its slot for a `Retry` does not wait for it beside an idle worker."""

import asyncio

import tallyhouse as th
from tallyhouse.model.notes import NO_SLOT
from tallyhouse.wire import worker as wire
from tests.seats.bench import Bench
from tests.worker.hosts import serving
from tests.worker.scripted import tasks, welcome
from tests.worker.test_worker import worker_of


def test_a_task_that_finds_its_slot_taken_keeps_saying_so_and_runs_once_it_is_free(gateway):
    calls, told = [], []

    async def handler(task):
        calls.append(task.round)
        if calls == [1]:
            raise th.Retry(after=0.05)
        while len(told) < 3:
            await asyncio.sleep(0.01)
        return 1

    with serving(worker_of(gateway, handler, slots=1)):
        gateway.accept(welcome(protocol=2))
        gateway.send(tasks(1, 2, remaining_ms=60_000))
        told += [gateway.row() for _ in range(3)]
        results = (row for row in iter(gateway.row, None) if row[1] != wire.RETRYING)
        assert [next(results)[0] for _ in range(2)] == [2, 1]
    assert told[1:] == [(1, wire.RETRYING, NO_SLOT)] * 2
    assert calls == [1, 2, 1]


def say(bench, worker, error):
    worker.core.rest(worker.tasks[0], error, bench.now)
    worker.core.wake(worker.tasks[0])
    bench.run(0.5)


def test_its_seat_moves_to_an_idle_worker_and_its_error_is_kept():
    bench = Bench(fanout=1, deadline=600)
    [first] = bench.hire("a")
    bench.submit(key="k")
    [task] = first.tasks
    for error in b"busy", *[NO_SLOT] * 10:
        say(bench, first, error)
    [open_round] = bench.shards[1].leader.rounds.awake.values()
    assert open_round.retry_error == b"busy"
    [second] = bench.hire("b")
    bench.run(1)
    say(bench, first, NO_SLOT)
    assert len(second.tasks) == 1 and task.cancelled


def test_its_seat_is_on_offer_no_longer_once_it_has_stopped_asking():
    bench = Bench(fanout=1, deadline=600)
    [first] = bench.hire("a", slots=1)
    bench.submit(key="k")
    [second] = bench.hire("b", slots=1)
    bench.submit(key="other")
    for error in b"busy", *[NO_SLOT] * 10:
        say(bench, first, error)
    bench.run(0.5)
    second.answer()
    bench.run(2)
    assert len(second.tasks) == 1
