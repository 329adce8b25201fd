"""A worker that stays stuck on the GIL must fall silent, as tests/worker/test_heartbeats.py requires.

These two are not stuck, and still drop out of the live count.
"""

import pytest

from tallyhouse.timers import BEAT_S
from tests.known.symptom import known, shows
from tests.worker.hosts import script
from tests.worker.scripted import tasks

pytestmark = pytest.mark.slow

COMPUTING = """
    import threading
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])  # so that other tests keep theirs
    everyone = threading.Barrier(256, lambda: print(flush=True))

    @worker.handler("h")
    def compute(task):
        everyone.wait()
        while True:
            pass
"""


def has_a_gap(gateway):
    gateway.socket.settimeout(3 * BEAT_S)
    try:
        for _ in range(24):
            gateway.frame()
    except TimeoutError:
        return True
    return False


@known("heartbeats come from a thread, which needs the GIL", strict=False)
def test_heartbeats_go_on_while_a_short_native_call_holds_the_gil(gateway, profile):
    with script(profile, "worker.handler('h')(lambda task: ctypes.PyDLL(None).usleep(1_500_000))") as process:
        gateway.accept()
        gateway.send(tasks(1, remaining_ms=60_000))
        fell_silent = has_a_gap(gateway)
        assert process.poll() is None
    shows(fell_silent)


@known("the wait for the GIL grows with the threads that compute", strict=False)
def test_heartbeats_go_on_while_hundreds_of_threads_compute(gateway, profile):
    with script(profile, COMPUTING, "slots=256") as process:
        gateway.accept()
        gateway.send(tasks(*range(1, 257), remaining_ms=30_000))
        assert process.stdout.readline() == "\n"
        fell_silent = has_a_gap(gateway)
        assert process.poll() is None
    shows(fell_silent)
