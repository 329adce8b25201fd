"""What a task saves or spends at its very end reaches the node, and before its seat does."""

import asyncio
import json
import queue
import sys
import time
from contextlib import closing, suppress
from random import Random

import pytest
from msgspec.msgpack import decode

from tallyhouse import values
from tallyhouse.errors import Unavailable
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import frame
from tallyhouse.worker.dialer import Broken, Dialer
from tests.worker.hosts import script, serving
from tests.worker.scripted import Gateway, pack, tasks, welcome
from tests.worker.test_worker import worker_of

WELCOME = frame(wire.WELCOME, pack(wire.Welcome(identity=b"me", worker=1, node="a", nodes={}, notes=True)))
LONG = {"remaining_ms": 90_000, "expires_ms": 90_000}


def notes_before(gateway, last):
    """Confirms each note until a row of that kind comes. Returns the last state, and the spend."""
    state, accounts = None, {}
    while (row := gateway.row())[1] != last:
        assert row[1] == wire.NOTE
        note = decode(row[2], type=wire.Note)
        state = values.decode(note.save) if note.save else state
        accounts[note.account] = note.spent.get("tokens", 0)
        gateway.send(frame(wire.NOTED, pack([(note.serial, "")])))
    return state, sum(accounts.values())


@pytest.mark.parametrize("is_async", [True, False])
def test_a_seat_is_handed_back_only_once_its_code_has_cleaned_up_and_saved(gateway, is_async):
    began = queue.Queue()

    def plain(task):
        began.put(task)
        while not task.cancelled:
            time.sleep(0.01)
        time.sleep(0.1)
        task.spend(tokens=5), task.save("last")

    async def waiting(task):
        try:
            began.put(task)
            await asyncio.sleep(99)
        finally:
            await asyncio.sleep(0.6)
            task.spend(tokens=5), task.save("last")

    with serving(worker_of(gateway, waiting if is_async else plain)) as [served]:
        gateway.accept(WELCOME)
        gateway.send(tasks(1, **LONG))
        began.get(timeout=10)
        served.get_loop().call_soon_threadsafe(served.cancel)
        assert notes_before(gateway, wire.RELEASED) == ("last", 5)


def test_tasks_with_states_have_their_whole_grace_and_then_send_them_all_at_once(gateway):
    began, stopped = queue.Queue(), []

    async def handler(task):
        try:
            began.put(task)
            await asyncio.sleep(99)
        finally:
            stopped.append(time.monotonic())
            task.save(bytes(20_000))

    with serving(worker := worker_of(gateway, handler, slots=50, grace=4)):
        gateway.accept(WELCOME)
        gateway.send(tasks(*range(1, 51), extra=wire.Extra(saved=b"\1"), **LONG))
        for _ in range(50):
            began.get(timeout=10)
        told_at, saved = time.monotonic(), set()
        worker.drain()
        while (row := gateway.row())[1] == wire.NOTE:
            saved.add(row[0])
    assert min(stopped) > told_at + 2.9 and saved >= set(range(1, 51))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("lines", "last"),
    [
        ([{"spend": {"tokens": 90}, "save": "x" * 70_000}], wire.ERROR),
        ([{"spend": {"tokens": 90}, "save": "x" * 70_000, "retry": 1}], wire.ERROR),
        ([{"spend": {"tokens": 90, "usd": None}, "value": 1}], values.INT),
        ([{"spend": {"usd": "free", "tokens": 90}}], wire.ERROR),
        ([{"spend": {"tokens": 90} | {str(n): 1 for n in range(70)}, "value": 1}], values.INT),
        (["a log", "another", {"spend": {"tokens": 90}}], wire.ERROR),
    ],
    ids=["a large save", "with a reply", "null", "text", "many names", "after stray lines"],
)
def test_a_commands_sound_spend_counts_whatever_comes_with_it(gateway, profile, lines, last):
    output = profile.with_name("output")
    ids = [line | {"task_id": 1} if isinstance(line, dict) else line for line in lines]
    output.write_text("".join(json.dumps(line) + "\n" for line in ids))
    program = f"import os; input(); os.write(1, open({str(output)!r}, 'rb').read()); input()"
    with script(profile, f"worker.command('h', {[sys.executable, '-c', program]})"):
        gateway.accept(WELCOME)
        gateway.send(tasks(1, **LONG))
        found = dict(gateway.row()[1:] for _ in range(2))
    assert found.keys() == {wire.NOTE, last}
    assert decode(found[wire.NOTE], type=wire.Note).spent["tokens"] == 90


def test_a_bad_amount_raises_and_the_others_count(gateway):
    with serving(worker_of(gateway, lambda task: task.spend(usd=None, tokens=90))):
        gateway.accept(WELCOME)
        gateway.send(tasks(1, **LONG))
        found = dict(gateway.row()[1:] for _ in range(2))
        note = decode(found[wire.NOTE], type=wire.Note)
        gateway.send(frame(wire.NOTED, pack([(note.serial, "")])))
    assert note.spent == {"tokens": 90} and b"'usd' in the spend must be a number" in found[wire.ERROR]


def test_a_drain_takes_its_last_notes_to_another_node_if_its_own_confirms_none(gateway):
    began = queue.Queue()

    async def handler(task):
        try:
            began.put(task)
            await asyncio.sleep(99)
        finally:
            task.spend(tokens=5), task.save("last")

    with serving(worker_of(gateway, handler)) as [served], closing(Gateway()) as other:
        nodes = {"a": gateway.address, "b": other.address}
        gateway.accept(welcome(nodes, notes=True))
        gateway.send(tasks(1, **LONG))
        began.get(timeout=10)
        served.get_loop().call_soon_threadsafe(served.cancel)
        other.accept(welcome(nodes, notes=True))
        assert notes_before(other, wire.RELEASED) == ("last", 5)


def saved_before_release_after_a_stall(gateway):
    """How many of 32 seats are, when the node reads nothing until its worker's wait for answers is over."""
    began, saved, in_order = queue.Queue(), set(), []

    async def handler(task):
        task.save(bytes(60_000))
        began.put(task)
        await asyncio.sleep(99)

    with serving(worker := worker_of(gateway, handler, slots=32, grace=0)):
        gateway.accept(WELCOME)
        gateway.send(tasks(*range(1, 33), **LONG))
        for _ in range(32):
            began.get(timeout=10)
        worker.drain()
        time.sleep(1.5)  # its beats go on, and would reset a closed connection
        with suppress(ConnectionError, EOFError):
            while len(in_order) < 32:
                origin, kind, blob = gateway.row()
                if kind == wire.RELEASED:
                    in_order.append(origin in saved)
                elif origin:  # and not a probe
                    saved.add(origin)
                    with suppress(ConnectionError):  # a copy may outlast the worker
                        gateway.send(frame(wire.NOTED, pack([(decode(blob, type=wire.Note).serial, "")])))
    return sum(in_order)


def test_a_drain_keeps_its_connection_open_for_unconfirmed_saves_in_its_time_to_close(gateway, monkeypatch):
    monkeypatch.setattr("tallyhouse.worker.session.CLOSE_S", 30)
    assert saved_before_release_after_a_stall(gateway) == 32


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("relay", ["/relay.sock", None])
@pytest.mark.parametrize("was_hurried", [False, True])
def test_a_worker_at_the_end_of_its_grace_dials_the_nodes_at_once(relay, was_hurried, seed):
    nodes = {"a": "a:1", "b": "b:1", "c": "c:1"}
    dialer = Dialer(nodes, Random(seed), 0.0, relay)
    dialer.welcomed(wire.Welcome(identity=b"me", worker=1, node="a", nodes=nodes))
    dialer.hurry_at = 0.0 if was_hurried else 9.1
    first, second = dialer.failed(Broken("killed"), 9.0), dialer.failed(Unavailable("refused"), 9.2)
    assert second.node in nodes and second.at == 9.2
    assert not was_hurried or (first.node in nodes and first.at == 9.0)


@pytest.mark.parametrize(
    ("written", "answer"),
    [
        ('{"value": 7}', (values.INT, 7)),
        ('{"task_id": 1, "value": 7}', (values.INT, 7)),
        ('{"value": 7', (wire.ERROR, b"the handler's process exited with code 0")),
    ],
)
def test_a_commands_last_line_needs_no_newline_if_it_is_whole(gateway, profile, written, answer):
    argv = ["sh", "-c", 'read line; printf "$0"', written]
    with script(profile, f"worker.command('h', {argv})"):
        gateway.accept()
        assert gateway.ask(1) == answer
