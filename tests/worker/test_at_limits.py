"""A drain needs no new thread or descriptor, and a task that has no thread waits or goes back unspent."""

import asyncio
import signal
import socket
import threading

import pytest

from tallyhouse import values
from tallyhouse.wire import worker as wire
from tallyhouse.wire.transport import names
from tests.worker.hosts import script
from tests.worker.scripted import outcomes, tasks
from tests.worker.test_last_notes import LONG

AT_LIMITS = """
    import resource, threading

    def refuse(_):
        raise RuntimeError("can't start new thread")

    @worker.handler("h")
    def grade(task):
        if task.input is None:
            threading.Thread.start = refuse
            resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3))
        else:
            print("began", flush=True)
            time.sleep(task.input)
        return 1
"""


def reach_limits(gateway, process):
    gateway.accept()
    gateway.ask(1)
    assert process.stdout.readline() == "counted 1 None\n"


def test_sigterm_at_the_limits_finishes_the_tasks_in_hand(gateway, profile):
    with script(profile, AT_LIMITS) as process:
        reach_limits(gateway, process)
        gateway.send(tasks(2, 3, input=0.3, **LONG))
        assert process.stdout.readline() == "began\n"
        process.send_signal(signal.SIGTERM)
        assert [gateway.row(), gateway.row()] == [(2, values.INT, 1), (3, values.INT, 1)]
        gateway.send(outcomes(2, 2) + outcomes(3, 3))
        assert (process.wait(20), process.stderr.read()) == (0, "")


def test_the_grace_still_ends_and_a_task_that_had_no_thread_goes_back_unstarted(gateway, profile):
    stuck = "threading.Thread(target=time.sleep, args=[99]).start(); worker.run()"
    with script(profile, AT_LIMITS, "grace=0.5", last=stuck) as process:
        reach_limits(gateway, process)
        gateway.send(tasks(2, 3, input=99, once=True, **LONG))
        assert process.stdout.readline() == "began\n"
        process.send_signal(signal.SIGTERM)
        rows = []
        while len(rows) < 2:
            kind, _, payload = gateway.frame()
            rows += wire.ROW.iter_unpack(payload) if kind == wire.NUMBERS else []
        assert process.wait(20) == 0
    told = {ticket[4]: (kind, word) for ticket, kind, word in rows}
    assert told == {2: (wire.RELEASED, 0), 3: (wire.RELEASED, wire.DECLINED)}


def test_a_wait_for_a_thread_is_not_the_tasks_own_time(gateway, profile):
    with script(profile, AT_LIMITS) as process:
        reach_limits(gateway, process)
        gateway.send(
            tasks(2, input=1.5, **LONG) + tasks(3, input=0, extra=wire.Extra(timeout_ms=600), **LONG)
        )
        assert [gateway.row(), gateway.row()] == [(2, values.INT, 1), (3, values.INT, 1)]


def test_a_name_keeps_its_last_addresses_while_no_thread_can_look_it_up(monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    known = asyncio.run(names.resolve("localhost"))
    monkeypatch.setattr(threading.Thread, "start", refuse)
    assert asyncio.run(names.resolve("localhost")) == known
    with pytest.raises(socket.gaierror, match="can't start new thread"):
        asyncio.run(names.resolve("never-looked-up.invalid"))
