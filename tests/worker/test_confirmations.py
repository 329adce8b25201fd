"""A handler can learn whether its save or spend is kept, and pays nothing if it does not ask."""

import asyncio
import gc
import json
import queue
import sys
import threading
import time

import pytest
from msgspec.msgpack import decode

import tallyhouse as th
from tallyhouse import values
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import frame
from tallyhouse.worker.confirmations import Confirmation
from tallyhouse.worker.results import of_value
from tests.worker.hosts import program_of, script, serving
from tests.worker.scripted import outcomes, pack, tasks
from tests.worker.test_last_notes import LONG, WELCOME
from tests.worker.test_worker import worker_of


def next_note(gateway):
    _, kind, blob = gateway.row_after_retries()
    assert kind == wire.NOTE
    return decode(blob, type=wire.Note)


def answer(gateway, note, *rest):
    gateway.send(frame(wire.NOTED, pack([(note.serial, *(rest or [""]))])))


def is_silent(gateway):
    """For two heartbeats."""
    return all(gateway.frame()[0] == wire.BEAT for _ in range(2))


async def awaiting(task):
    return [await task.save("state"), await asyncio.wait_for(task.spend(usd=1), 9), await task.spend(usd=1)]


def blocking(task):
    return [task.save("state").result(), task.spend(usd=1).result(9), task.spend(usd=1).result()]


async def blocking_its_loop(task):
    return blocking(task)


@pytest.mark.parametrize("handler", [awaiting, blocking, blocking_its_loop])
def test_a_handler_goes_on_once_each_is_confirmed(gateway, handler):
    with serving(worker_of(gateway, handler)):
        gateway.accept(WELCOME)
        gateway.send(tasks(1, **LONG))
        save = next_note(gateway)
        assert is_silent(gateway)
        answer(gateway, save)
        answer(gateway, next_note(gateway))
        answer(gateway, next_note(gateway), "", False)
        assert values.decode(gateway.row()[2]) == [None, True, False]


@pytest.mark.parametrize("handler", [awaiting, blocking])
@pytest.mark.parametrize("is_old", [False, True], ids=["refused", "by a node that takes no notes"])
def test_one_that_cannot_be_kept_raises(gateway, handler, is_old):
    with serving(worker_of(gateway, handler)):
        gateway.accept(None if is_old else WELCOME)
        gateway.send(tasks(1, **LONG))
        if not is_old:
            answer(gateway, next_note(gateway), "no room")
        _, kind, text = gateway.row()
    assert kind == wire.ERROR and text.endswith(b"are upgraded" if is_old else b"Unavailable: no room")


def test_ignored_ones_leave_nothing_behind_though_none_is_answered(gateway, caplog):
    done = threading.Event()
    earlier = [each for each in gc.get_objects() if type(each) is Confirmation]  # other tests' garbage

    def handler(task):
        for step in range(2000):
            task.save(step), task.spend(usd=1)
        task.save("last").add_done_callback(lambda _: done.set())

    with serving(worker_of(gateway, handler, grace=0)):
        gateway.accept(WELCOME)
        gateway.send(tasks(1, **LONG))
        notes = (decode(blob, type=wire.Note) for _, kind, blob in iter(gateway.row, 0) if kind == wire.NOTE)
        note = next(each for each in notes if each.save == values.encode("last"))
        assert sum(type(each) is Confirmation for each in gc.get_objects()) == len(earlier) + 1
        answer(gateway, note)
        assert done.wait(10)
    assert "never retrieved" not in caplog.text


def test_a_callback_that_blocks_stops_no_heartbeat(gateway):
    release = threading.Event()

    def handler(task):
        task.save(1).add_done_callback(lambda _: release.wait(30))
        task.save(2).result()
        return task.save(3).result()

    with serving(worker_of(gateway, handler)):
        gateway.accept(WELCOME)
        gateway.send(tasks(1, **LONG))
        while (row := gateway.row())[1] == wire.NOTE:
            answer(gateway, decode(row[2], type=wire.Note))
        release.set()
    assert row[1] == values.BLOB


def test_after_a_stall_past_the_grace_only_saves_that_arrived_are_confirmed_and_the_rest_fail(gateway):
    began, arrived = queue.Queue(), set()

    async def handler(task):
        began.put((task, task.save(bytes(60_000)), task.spend(usd=1)))
        await asyncio.sleep(99)

    with serving(worker := worker_of(gateway, handler, slots=32, grace=0)):
        gateway.accept(WELCOME)
        gateway.send(tasks(*range(1, 33), **LONG))
        running = [began.get(timeout=10) for _ in range(32)]
        while len(arrived) < 2:
            origin, _, blob = gateway.row()
            if (note := decode(blob, type=wire.Note)).save:
                arrived.add(origin)
                answer(gateway, note)
        worker.drain()
        errors = {task.round: saved.exception(10) for task, saved, _ in running}
    assert {origin for origin, error in errors.items() if error is None} == arrived
    assert all(isinstance(spent.exception(0), th.Unavailable) for *_, spent in running)
    assert isinstance(running[0][0].save("too late").exception(0), th.Unavailable)


def test_a_run_that_spent_runs_again_only_once_that_is_counted_and_budget_is_left(gateway):
    runs = []

    def handler(task):
        runs.append(task)
        if len(runs) == 1:
            task.spend(usd=1)
            raise th.Retry(after=0)
        return len(runs)

    with serving(worker_of(gateway, handler)):
        gateway.accept(WELCOME)
        gateway.send(tasks(1, **LONG))
        time.sleep(0.2)
        for _ in range(4):
            answer(gateway, next_note(gateway), "", False)
        assert len(runs) == 1
        while (row := gateway.row_after_retries())[1] == wire.NOTE:
            answer(gateway, decode(row[2], type=wire.Note), "", True)
    assert row == (1, values.INT, 2)


COMMAND = """
import json, sys
for line in sys.stdin:
    me, heard = {"task_id": json.loads(line)["task_id"]}, []
    for said in json.loads(sys.argv[1]):
        print(json.dumps(me | said), flush=True)
        heard += [json.loads(input())] if "confirm" in said else []
    print(json.dumps(me | {"save": "unread", "confirm": True}), json.dumps(me | {"value": heard}), sep="\\n")
    sys.stdout.flush()
"""


def test_a_command_is_told_of_the_lines_that_ask_and_of_none_after_its_reply(gateway, profile):
    lines = [{"save": 0}, {"save": 1, "spend": {"usd": 1}, "confirm": "both"}, {"save": 2, "confirm": True}]
    with script(profile, f"worker.command('h', {[sys.executable, '-c', COMMAND, json.dumps(lines)]})"):
        gateway.accept(WELCOME)
        for number in 1, 2:
            gateway.send(tasks(number, **LONG))
            unread = []
            while (row := gateway.row())[1] == wire.NOTE:
                note = decode(row[2], type=wire.Note)
                if note.save == values.encode("unread"):
                    unread.append(note)
                else:
                    answer(gateway, note, "no room" if note.save == values.encode(2) else "", not note.spent)
            answer(gateway, unread[0] if unread else next_note(gateway))
            assert values.decode(row[2]) == [
                {"task_id": number, "confirm": "both", "confirmed": True, "has_budget": False},
                {"task_id": number, "confirm": True, "confirmed": False, "error": "no room"},
            ]


def isolating(profile, name):
    worker = th.Worker(profile)
    worker.handler("h", isolate=True)(globals()[name])
    worker.on_outcome(
        lambda _: print(sum(type(each) is Confirmation for each in gc.get_objects()), flush=True)
    )
    return worker


@pytest.mark.parametrize("handler", ["awaiting", "blocking", "blocking_its_loop"])
def test_an_isolated_handler_goes_on_once_each_is_confirmed_or_raises(gateway, profile, handler):
    with program_of(isolating, profile, handler):
        gateway.accept(WELCOME)
        gateway.send(tasks(1, **LONG))
        save = next_note(gateway)
        assert is_silent(gateway)
        answer(gateway, save)
        answer(gateway, next_note(gateway))
        answer(gateway, next_note(gateway), "", False)
        assert values.decode(gateway.row()[2]) == [None, True, False]
        gateway.send(tasks(2, **LONG))
        answer(gateway, next_note(gateway), "no room")
        _, kind, text = gateway.row()
    assert kind == wire.ERROR and text.endswith(b"Unavailable: no room")


def ignoring(task):
    for step in range(2000):
        task.save(step), task.spend(usd=1)
    return 1


def test_those_that_an_isolated_handler_ignores_leave_nothing_in_its_worker(gateway, profile):
    with program_of(isolating, profile, "ignoring") as process:
        gateway.accept(WELCOME)
        gateway.send(tasks(1, **LONG))
        while gateway.row()[1] == wire.NOTE:
            pass
        gateway.send(outcomes(1, 1))
        assert int(process.stdout.readline()) <= 2


def oversize(task):
    return bytes(2 << 20)


def test_an_isolated_result_that_is_too_large_says_so_as_any_other_does(gateway, profile):
    with program_of(isolating, profile, "oversize"):
        gateway.accept()
        kind, text = gateway.ask(1)
    assert (kind, text) == (wire.ERROR, of_value(oversize(None))[2]) and text.startswith(wire.OVERSIZE_TEXTS)
