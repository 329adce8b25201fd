import contextlib
import subprocess

import psutil
import pytest

from tallyhouse.model.outcome import Code
from tests.known.symptom import known, shows
from tests.worker.hosts import eventually
from tests.worker.scripted import outcomes, tasks
from tests.worker.test_sharing import isolated
from tests.worker.test_worker import gone

pytestmark = pytest.mark.slow

# Nothing reads the queue, so the write cannot end. The worker's thread says when it has begun.
WRITE = """
import multiprocessing, threading
queue = multiprocessing.SimpleQueue()
def watch():
    while queue.empty():
        time.sleep(0.01)
    print("begun", flush=True)
threading.Thread(target=watch, daemon=True).start()
def write():
    print(os.getpid(), flush=True)
    queue.put("." * 1_000_000)
"""


def start_write(gateway, process):
    gateway.accept()
    gateway.send(tasks(1, input=True, remaining_ms=60_000))
    writer = psutil.Process(int(process.stdout.readline()))
    assert process.stdout.readline() == "begun\n"
    return writer


@known("half a message on a shared queue cannot be mended, so the worker exits")
def test_a_crash_during_a_write_to_a_queue_fails_only_its_task(gateway, profile):
    with isolated(profile, WRITE, "write() if task.input else 7") as process:
        start_write(gateway, process).kill()
        with contextlib.suppress(subprocess.TimeoutExpired):
            shows("halfway through a write" in process.communicate(timeout=10)[1])
        assert process.poll() is None


@known("a cancel waits up to 30 s for a write to a shared queue")
def test_a_cancel_kills_a_process_that_is_writing_to_a_queue(gateway, profile):
    with isolated(profile, WRITE, "write()") as process:
        writer = start_write(gateway, process)
        gateway.send(outcomes(Code.CANCELLED, 1))
        with contextlib.suppress(AssertionError):
            eventually(lambda: gone(writer.pid), 3)
        assert process.poll() is None
        shows(not gone(writer.pid))
