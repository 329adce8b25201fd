import contextlib

import pytest

from tallyhouse import values
from tallyhouse.model.outcome import Code
from tallyhouse.wire import worker as wire
from tests.known.symptom import known, shows
from tests.worker.hosts import eventually
from tests.worker.scripted import outcomes
from tests.worker.test_sharing import HALF_WRITTEN, isolated, start_write
from tests.worker.test_worker import gone


@pytest.mark.slow
@known("a cancel waits up to 30 s for the items that were put on a shared queue to be read")
def test_a_cancel_kills_a_process_whose_items_nobody_reads(gateway, profile):
    with isolated(profile, HALF_WRITTEN.format(kind="Queue()"), "write(task.input)") as process:
        writer = start_write(gateway, process)
        gateway.send(outcomes(Code.CANCELLED, 1))
        with contextlib.suppress(AssertionError):
            eventually(lambda: gone(writer.pid), 3)
        assert process.poll() is None
        shows(not gone(writer.pid))


@pytest.mark.slow
@known("a process can be killed after it has taken a lock and before it has recorded that")
def test_a_lock_is_given_back_though_its_taker_is_killed_in_that_instant(gateway, profile):
    setup = """
import multiprocessing, signal, types
lock = multiprocessing.Lock()
def take_and_be_killed():
    take = lock._semlock._raw.acquire
    kill = lambda *how: take(*how) and os.kill(os.getpid(), signal.SIGKILL)
    lock._semlock._raw = types.SimpleNamespace(acquire=kill)
    lock.acquire()
"""
    with isolated(profile, setup, "take_and_be_killed() if task.input else int(lock.acquire(timeout=1))"):
        gateway.accept()
        assert gateway.ask(1, True)[0] == wire.ERROR
        answer = gateway.ask(2)
        shows(answer == (values.INT, 0))
        assert answer == (values.INT, 1)
