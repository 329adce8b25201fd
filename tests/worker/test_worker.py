"""A real Worker on real sockets, against a gateway that the test drives."""

import asyncio
import gc
import os
import signal
import sys
import threading
import time
import weakref
from contextlib import suppress

import numpy as np
import psutil
import pytest

import tallyhouse as th
from tallyhouse import values
from tallyhouse.model.outcome import Code
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import frame
from tests.worker.hosts import eventually, program_of, script, serving
from tests.worker.scripted import outcomes, pack, tasks


def worker_of(gateway, handler, **options):
    worker = th.Worker(gateway.profile, **options)
    worker.handler("h")(handler)
    return worker


def gone(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def plain(task):
    if task.input == "abstain":
        raise th.Abstain("not my field")
    return [task.input, task.job, task.round, task.seat, task.seed, task.remaining]


async def awaited(task):
    await asyncio.sleep(0)
    return plain(task)


HANDLERS = {"plain": plain, "async": awaited, "wrapped": lambda task: awaited(task)}


def telling_worker(profile, kind, isolate):
    worker = th.Worker(profile)
    worker.handler("h", isolate=isolate)(HANDLERS[kind])
    worker.on_outcome(lambda _: 1 / 0)
    worker.on_outcome(lambda outcome: print(outcome, flush=True))
    return worker


@pytest.mark.parametrize("isolate", [False, True])
@pytest.mark.parametrize("kind", HANDLERS)
def test_every_kind_of_handler_sees_the_same_task(gateway, profile, kind, isolate):
    with program_of(telling_worker, profile, kind, isolate=isolate) as process:
        gateway.accept()
        asked_at = time.monotonic()
        *seen, remaining = values.decode(gateway.ask(3, b"x")[1])
        assert seen == [b"x", "job", 3, 0, 731142923]
        assert max(0, 2 - (time.monotonic() - asked_at)) <= remaining <= 2
        assert gateway.ask(4, "abstain") == (wire.ABSTAINED, b"not my field")
        told = [process.stdout.readline() for _ in range(2)]
    assert told[0] == f"{th.Outcome('job', 3, 0, 'counted', 3)}\n" and "origin=4" in told[1]


def test_heartbeats_go_on_while_an_async_handler_blocks_the_loop(gateway, caplog):
    async def blocker(task):
        time.sleep(2.2)
        return 1

    with serving(worker_of(gateway, blocker)):
        gateway.accept()
        gateway.send(tasks(1))
        beats = 0
        while gateway.frame()[0] == wire.BEAT:
            beats += 1
    assert beats >= 7
    assert "event loop has been blocked" in caplog.text
    assert "in blocker" in caplog.text


def test_cancelled_and_expired_tasks_are_stopped(gateway):
    stopped, told = [], []

    async def forever(task):
        try:
            await asyncio.Event().wait()
        finally:
            stopped.append(task.round)

    worker = worker_of(gateway, forever)
    worker.on_outcome(lambda outcome: told.append(outcome.reason))
    with serving(worker):
        gateway.accept()
        gateway.send(tasks(1, expires_ms=100) + tasks(2))
        assert gateway.row() == (1, wire.RELEASED, 0)
        gateway.send(outcomes(Code.CANCELLED, 2))
        eventually(lambda: stopped == [1, 2])
    assert told == ["too_old", "cancelled"]


@pytest.mark.parametrize("kind", ["thread", "coroutine"])
def test_a_slot_is_free_only_once_its_code_has_stopped(gateway, kind):
    free, entered, was_cancelled = threading.Event(), [], []

    def thread(task):
        entered.append(task.round)
        free.wait()
        was_cancelled.append(task.cancelled)
        return 1

    async def coroutine(task):
        entered.append(task.round)
        while not free.is_set():
            with suppress(asyncio.CancelledError):
                await asyncio.sleep(0.01)
        was_cancelled.append(task.cancelled)
        return 1

    worker = worker_of(gateway, thread if kind == "thread" else coroutine, slots=1)
    worker.handler("other")(lambda task: entered.append(task.round) or 2)
    with serving(worker):
        gateway.accept()
        gateway.send(tasks(1))
        eventually(lambda: entered)
        gateway.send(outcomes(Code.CANCELLED, 1) + tasks(2, handler="other"))  # one more than it has room for
        assert [gateway.frame()[1] for _ in range(4)] == [0] * 4
        assert gateway.accept().busy == 2
        assert (gateway.row()[:2], entered) == ((2, wire.HELD), [1])
        free.set()
        assert gateway.row() == (2, values.INT, 2)
        assert (gateway.frame()[1], was_cancelled) == (2, [True])


def crashing_worker(profile):
    loaded = []

    def handler(task):
        if task.input == "crash":
            os.kill(os.getpid(), signal.SIGKILL)
        if task.input:
            print("began", flush=True)
            time.sleep(task.input)
        return [*loaded, os.getpid(), np.random.random()]

    worker = th.Worker(profile)
    worker.handler("h", isolate=True)(handler)
    worker.on_start(lambda: loaded.append("model"))
    return worker


def test_an_isolated_handler_gets_start_up_state_and_survives_crashes(gateway, profile):
    with program_of(crashing_worker, profile) as process:
        gateway.accept()
        model, first, draw = values.decode(gateway.ask(1)[1])
        assert (model, first != process.pid) == ("model", True)
        assert b"died of signal 9" in gateway.ask(2, "crash")[1]
        _, second, other_draw = values.decode(gateway.ask(3)[1])
        assert draw != other_draw
        gateway.send(tasks(4, input=60))
        assert process.stdout.readline() == "began\n"
        gateway.send(outcomes(Code.CANCELLED, 4))
        eventually(lambda: gone(second))
        third = values.decode(gateway.ask(5)[1])[1]
        process.terminate()
        assert process.wait(10) == 0
    assert gone(third)


def test_a_command_that_misbehaves_costs_one_task(gateway):
    program = "import sys, json\nfor line in sys.stdin: exec(json.loads(line)['input']); sys.stdout.flush()"
    worker = th.Worker(gateway.profile)
    worker.command("h", [sys.executable, "-c", program])
    with serving(worker):
        gateway.accept()
        assert b"it wrote 'hello\\n'; expected" in gateway.ask(1, "print('hello')")[1]
        assert b"exited with code 3" in gateway.ask(2, "sys.exit(3)")[1]
        assert b"over the limit" in gateway.ask(3, "print('x' * 9_000_000)")[1]
        assert gateway.ask(4, """print('{"error": "no"}')""") == (wire.ERROR, b"no")
        assert gateway.ask(5, """print('{"abstain": "pass"}')""") == (wire.ABSTAINED, b"pass")
        assert gateway.ask(6, """print('{"value": 2.5}')""") == (values.FLOAT, 2.5)


def test_a_result_is_resent_after_a_reset_and_after_silence(gateway):
    with serving(worker_of(gateway, lambda task: 5)):
        assert gateway.accept().identity == b""
        gateway.send(tasks(1, remaining_ms=20_000))  # a finished task is HELD only before its deadline
        assert gateway.row() == (1, values.INT, 5)
        assert gateway.accept().identity == b"me"
        assert gateway.row()[:2] == (1, wire.HELD)
        assert gateway.row() == (1, values.INT, 5)
        gateway.beating = False
        with pytest.raises((EOFError, ConnectionError)):
            gateway.row()
        gateway.accept()
        assert gateway.row()[:2] == (1, wire.HELD)
        assert gateway.row() == (1, values.INT, 5)


def test_overload_is_a_retry_and_a_bad_token_is_not(gateway):
    with serving(worker_of(gateway, plain)) as (served,):
        for error in ("Overloaded", "Unauthorized"):
            gateway.accept(frame(wire.REJECT, pack(wire.Reject(error=error, message="said the node"))))
        eventually(served.done)
    with pytest.raises(th.Unauthorized, match="said the node"):
        served.result()


def test_cancelling_serve_gives_up_seats_and_leaves_no_thread(gateway):
    before, entered = set(threading.enumerate()), threading.Event()

    async def forever(task):
        entered.set()
        await asyncio.Event().wait()

    with serving(worker_of(gateway, forever)) as (served,):
        gateway.accept()
        gateway.send(tasks(1))
        entered.wait(5)
    assert served.cancelled()
    assert gateway.row() == (1, wire.RELEASED, 0)
    assert set(threading.enumerate()) <= before


def test_a_handlers_fork_takes_neither_the_connection_nor_sigterm(gateway, profile):
    body = """
        @worker.handler("h")
        def fork(task):
            if pid := os.fork():
                if task.input == "terminate":
                    time.sleep(0.2)
                    os.kill(pid, 15)
                return pid if task.input == "stay" else os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
            time.sleep(0 if task.input == "exit" else 20)
            sys.exit(4)
    """
    with script(profile, body) as process:
        gateway.accept()
        assert gateway.ask(1, "terminate")[1] == -15
        assert gateway.ask(2, "exit")[1] == 4
        orphan = gateway.ask(3, "stay")[1]
        process.kill()
        try:
            with pytest.raises((EOFError, ConnectionError)):
                gateway.row()
        finally:
            os.kill(orphan, signal.SIGKILL)


def test_isolated_children_die_with_a_killed_worker(gateway, profile):
    with script(profile, "worker.handler('h', isolate=True)(lambda task: time.sleep(60))") as process:
        gateway.accept()
        gateway.send(tasks(1))
        family = eventually(lambda: len(found := psutil.Process(process.pid).children(True)) == 3 and found)
        process.kill()
        eventually(lambda: all(gone(child.pid) for child in family))


def test_sigterm_ends_a_worker_whose_loop_is_blocked_for_good(gateway, profile):
    """Python 3.15 can put off a signal that comes during `print(flush=True)` until the next call returns."""
    body = "@worker.handler('h')\nasync def stuck(task): os.write(1, os.linesep.encode()); time.sleep(60)"
    with script(profile, body, "grace=1") as process:
        gateway.accept()
        gateway.send(tasks(1))
        process.stdout.readline()
        process.terminate()
        assert gateway.row() == (1, wire.RELEASED, 0)
        assert process.wait(3) == 0


@pytest.mark.parametrize("options", [{"tags": "judge"}, {"slots": 0}, {"name": ""}, {"grace": -1}])
def test_bad_settings_are_refused_at_once(gateway, options):
    with pytest.raises(th.Invalid):
        th.Worker(gateway.profile, **options)


def test_a_task_sent_ahead_waits_for_its_start(gateway):
    with serving(worker_of(gateway, lambda task: time.monotonic())):
        gateway.accept()
        sent = time.monotonic()
        gateway.send(tasks(1, start_ms=80))
        assert gateway.row()[2] - sent > 0.075


def test_an_async_task_leaves_nothing_for_the_collector(gateway):
    ran = []

    async def handler(task):
        ran.append(weakref.ref(asyncio.current_task()))
        return 1

    gc.disable()
    try:
        with serving(worker_of(gateway, handler)):
            gateway.accept()
            gateway.send(tasks(1))
            gateway.row()
            eventually(lambda: ran[0]() is None)
    finally:
        gc.enable()
