import contextlib

import pytest

from tallyhouse import values
from tallyhouse.model.outcome import Code
from tallyhouse.wire import worker as wire
from tests.known.symptom import known, shows
from tests.worker.hosts import eventually
from tests.worker.scripted import outcomes
from tests.worker.test_shared_locks import HALF_WRITTEN, SMALL_FILES, start_write
from tests.worker.test_sharing import isolated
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


def after_a_death(gateway, profile, setup, question):
    """The answer to `question` in the process that follows one that ran `die`."""
    setup = f"import multiprocessing\n{setup}"
    with isolated(profile, setup, f"die() if task.input else int({question})", options="slots=1"):
        gateway.accept()
        assert gateway.ask(1, True)[0] == wire.ERROR
        kind, answer = gateway.ask(2)
    assert kind != wire.ERROR
    return answer


@known("a queue loses a place if its writer dies between giving up the place and writing the item")
def test_a_crash_just_as_an_item_is_sent_costs_a_queue_no_place(gateway, profile):
    setup = """
queue = multiprocessing.Queue(1)
def die():
    os.write = lambda *_: os._exit(1)
    queue.put(1)
    time.sleep(60)
"""
    shows(after_a_death(gateway, profile, setup, "queue.qsize()"))


@known("a dead process's unsent items still count as a JoinableQueue's unfinished tasks")
def test_a_crash_leaves_no_unsent_item_to_be_joined(gateway, profile):
    setup = """
queue = multiprocessing.JoinableQueue()
queue._wlock.acquire()
die = lambda: queue.put(1) or os._exit(1)
"""
    shows(after_a_death(gateway, profile, setup, "queue._unfinished_tasks.get_value()"))


@known("nobody can finish a dead process's message that was over its limit on file size")
def test_a_worker_outlives_a_death_halfway_through_an_item_over_the_limit_on_file_size(gateway, profile):
    setup = SMALL_FILES + HALF_WRITTEN.format(kind="Queue()")
    with isolated(profile, setup, "limit() or write(task.input)") as process:
        start_write(gateway, process).kill()
        with contextlib.suppress(AssertionError):
            eventually(lambda: process.poll() is not None, 3)
        shows(process.poll() is not None)
