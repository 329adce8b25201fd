"""A worker never stops its own heartbeats, and sends none while a native call holds its GIL."""

import json
import logging
import os
import statistics
import sys
import threading
import time
from contextlib import suppress
from itertools import count, pairwise
from types import SimpleNamespace

import numpy as np
import psutil
import pytest

from tallyhouse import values
from tallyhouse.model.outcome import Code
from tallyhouse.timers import BEAT_S
from tallyhouse.worker import turns
from tallyhouse.worker.command import Lines
from tests.worker.hosts import script, serving
from tests.worker.scripted import outcomes, tasks
from tests.worker.test_children import OBEY
from tests.worker.test_commands import command
from tests.worker.test_worker import worker_of


@pytest.mark.slow
@pytest.mark.timed(alone=True)  # each turn at the GIL also waits for a core
def test_heartbeats_go_on_while_every_slot_computes(gateway, profile):
    body = """
        import threading
        sys.setswitchinterval(0.05)  # with such turns, a heartbeat would surely take seconds
        everyone = threading.Barrier(32, lambda: print(flush=True))

        @worker.handler("h")
        def compute(task):
            everyone.wait()
            while True:
                pass
    """
    with script(profile, body) as process:
        gateway.accept()
        gateway.send(tasks(*range(1, 33), remaining_ms=30_000))
        process.stdout.readline()
        heard = [gateway.frame() and time.monotonic() for _ in range(16)]
    assert statistics.median(later - at for at, later in pairwise(heard)) < 1.6 * BEAT_S


@pytest.mark.parametrize("handler", ["meet", "lambda task: asyncio.to_thread(meet, task)"])
def test_turns_shorten_as_threads_are_added_and_the_programs_come_back(gateway, profile, handler):
    body = f"""
        import threading
        sys.setswitchinterval(0.25)
        everyone = threading.Barrier(32)

        def meet(task):
            everyone.wait(20)
            return sys.getswitchinterval()

        worker.handler("h")({handler})
    """
    last = """
        worker.run()
        [thread.join(10) for thread in threading.enumerate() if thread.name == "tallyhouse-io"]
        print(sys.getswitchinterval())
    """
    with script(profile, body, "grace=4", last=last) as process:
        gateway.accept()
        gateway.send(tasks(*range(1, 33), remaining_ms=30_000))
        assert gateway.row()[2] == pytest.approx(turns.LEAST_TURN_S)
        for _ in range(31):
            gateway.row()
        gateway.send(outcomes(1, *range(1, 33)))
        process.terminate()
        assert float(process.communicate(timeout=20)[0].split()[-1]) == pytest.approx(0.25)


def test_a_worker_that_is_stuck_on_the_gil_falls_silent_though_its_task_has_time_and_then_answers(
    gateway, profile
):
    body = """
        @worker.handler("h")
        def hold(task):
            return ctypes.PyDLL(None).read(os.open(task.input, os.O_RDWR), ctypes.create_string_buffer(1), 1)
    """
    os.mkfifo(go := profile.with_name("go"))
    with script(profile, body):
        gateway.accept()
        gateway.send(tasks(1, input=str(go), remaining_ms=60_000))
        gateway.socket.settimeout(1)
        with suppress(TimeoutError):
            for _ in range(20):
                gateway.frame()
            pytest.fail("it is still heard")
        gateway.socket.settimeout(10)
        go.write_text(".")
        assert gateway.row() == (1, values.INT, 1)


def test_a_worker_takes_one_descriptor(gateway, profile):
    with script(profile, "worker.handler('h')(lambda task: 1)") as process:
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 1)
        assert len(psutil.Process(process.pid).net_connections("tcp")) == 1
        unix = psutil.Process(process.pid).net_connections("unix")
        assert len(unix) <= 2  # the pair that wakes its event loop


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


def test_a_commands_large_input_is_written_in_steps_between_which_other_threads_can_run():
    task = SimpleNamespace(job="j", key="é", round=1, seat=0, seed=1, remaining=2.5, input=np.arange(1e4) / 7)
    task.offer, task.draining = SimpleNamespace(input=values.encode(task.input)), False
    task.ticket, task.attempt, task.meta, task.saved = b"", 1, {}, None
    task.host, task.has_files = SimpleNamespace(has_store=False), False
    task.source, task.asked_bytes = None, len(task.offer.input)
    steps = count()
    sys.setprofile(lambda *_: next(steps))
    try:
        line = Lines(count(1), print).request(task)
    finally:
        sys.setprofile(None)
    assert next(steps) > len(task.input)
    assert line == json.dumps(json.loads(line)).encode() + b"\n"
    assert np.array_equal(values.from_json(json.loads(line)["input"]), task.input)
