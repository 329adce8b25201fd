"""A worker never stops its own heartbeats, and none are sent for one that is frozen, dead or stuck for good.

Each handler here waits for the test, which first counts heartbeats. So no test judges how long a gap is.
"""

import logging
import sys
import threading
from contextlib import suppress

import psutil
import pytest

from tallyhouse import values
from tallyhouse.model.outcome import Code
from tallyhouse.wire import worker as wire
from tallyhouse.worker.command import Lines
from tests.worker.hosts import eventually, script, serving
from tests.worker.scripted import outcomes, tasks
from tests.worker.test_commands import command
from tests.worker.test_staying_useful import OBEY
from tests.worker.test_worker import gone, worker_of

# It holds the GIL until the test writes to its pipe.
HOLDS_THE_GIL = """
    @worker.handler("h")
    def hold(task):
        os.mkfifo(sys.argv[1] + ".go")
        go = os.open(sys.argv[1] + ".go", os.O_RDWR)
        print(flush=True)
        return ctypes.PyDLL(None).read(go, ctypes.create_string_buffer(1), 1)
"""


def falls_silent(gateway):
    gateway.socket.settimeout(1)
    with suppress(TimeoutError):
        for _ in range(40):
            gateway.frame()
        return False
    return True


def stand_in_of(gateway, worker_pid):
    """The other process that has the worker's connection."""
    address = gateway.socket.getpeername()
    for process in psutil.process_iter(["cmdline"]):
        with suppress(psutil.Error):
            is_one = process.pid != worker_pid and "stand_in.py" in " ".join(process.info["cmdline"] or [])
            if is_one and any(each.laddr == address for each in process.net_connections()):
                return process
    raise AssertionError("there is none")


def test_heartbeats_go_on_while_a_handler_holds_the_gil(gateway, profile):
    with script(profile, HOLDS_THE_GIL) as process:
        gateway.accept()
        gateway.frame()
        gateway.send(tasks(1, remaining_ms=30_000))
        process.stdout.readline()
        assert [gateway.frame()[0] for _ in range(8)] == [wire.BEAT] * 8
        profile.with_suffix(".toml.go").write_text("!")
        assert gateway.row() == (1, values.INT, 1)


@pytest.mark.slow
def test_a_worker_that_is_stuck_past_all_its_deadlines_falls_silent(gateway, profile):
    with script(profile, HOLDS_THE_GIL):
        gateway.accept()
        gateway.frame()
        gateway.send(tasks(1))
        assert falls_silent(gateway)


def test_nothing_is_sent_for_a_frozen_worker_and_a_dead_ones_connection_closes(gateway, profile):
    with script(profile, HOLDS_THE_GIL) as process:
        gateway.accept()
        gateway.send(tasks(1, remaining_ms=60_000))
        process.stdout.readline()
        stand_in = stand_in_of(gateway, process.pid)
        psutil.Process(process.pid).suspend()
        assert falls_silent(gateway)
        process.kill()
        gateway.socket.settimeout(10)
        with pytest.raises((EOFError, ConnectionError)):
            gateway.frame()
        eventually(lambda: gone(stand_in.pid))


@pytest.mark.parametrize("fault", ["kill", pytest.param("suspend", marks=pytest.mark.slow)])
def test_a_stand_in_that_fails_is_replaced(gateway, profile, fault):
    with script(profile, "worker.handler('h')(lambda task: 1)") as process:
        gateway.accept()
        gateway.frame()
        stand_in = stand_in_of(gateway, process.pid)
        getattr(stand_in, fault)()
        try:
            gateway.listener.settimeout(20)
            while True:  # a frozen one says nothing on the connections that it is given
                connection = gateway.listener.accept()[0]
                connection.settimeout(1)
                with connection, suppress(TimeoutError):
                    if connection.recv(1):
                        break
            assert gateway.accept().identity == b"me"
            assert gateway.ask(1) == (values.INT, 1)
        finally:
            with suppress(psutil.NoSuchProcess):
                stand_in.kill()


def test_a_worker_that_can_have_no_stand_in_says_so_and_works(gateway, monkeypatch, caplog):
    monkeypatch.setattr(sys, "executable", "/bin/false")
    with serving(worker_of(gateway, lambda task: 1)):
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 1)
    assert "busy handlers may stop heartbeats" in caplog.text


def test_a_log_handler_that_hangs_holds_up_no_task(gateway):
    entered, free = threading.Event(), threading.Event()

    class Hanging(logging.Handler):
        def emit(self, record):
            entered.set()
            free.wait(30)

    log, hanging = logging.getLogger("tallyhouse.worker"), Hanging(logging.WARNING)
    log.addHandler(hanging)
    try:
        with serving(worker_of(gateway, lambda task: 1 // task.input)):
            gateway.accept()
            gateway.send(tasks(1, input=0))
            gateway.row()
            gateway.send(outcomes(Code.HANDLER_ERROR, 1))
            assert entered.wait(10)
            assert gateway.ask(2, 1) == (values.INT, 1)
            free.set()
    finally:
        free.set()
        log.removeHandler(hanging)


def test_a_commands_large_input_holds_up_no_other_task(gateway, monkeypatch):
    free, request = threading.Event(), Lines.request

    def slowly(self, task):
        assert task.round != 1 or free.wait(30)
        return request(self, task)

    monkeypatch.setattr(Lines, "request", slowly)
    with serving(command(gateway.profile, OBEY)):
        try:
            gateway.accept()
            gateway.send(tasks(1, input="say(value=1) #" + "." * 100_000))
            assert gateway.ask(2, "say(value=2)") == (values.INT, 2)
        finally:
            free.set()
        assert gateway.row() == (1, values.INT, 1)
