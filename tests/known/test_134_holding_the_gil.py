import pytest

from tests.known.symptom import known, shows
from tests.worker.hosts import script
from tests.worker.scripted import tasks

# It holds the GIL until the test writes to its pipe.
BODY = """
    @worker.handler("h")
    def hold(task):
        os.mkfifo(sys.argv[1] + ".go")
        go = os.open(sys.argv[1] + ".go", os.O_RDWR)
        print(flush=True)
        return ctypes.PyDLL(None).read(go, ctypes.create_string_buffer(1), 1)
"""


def falls_silent(gateway):
    gateway.socket.settimeout(1)
    try:
        for _ in range(30):
            gateway.frame()
    except TimeoutError:
        return True
    finally:
        gateway.socket.settimeout(10)
    return False


@pytest.mark.slow
@known("heartbeats come from a thread, which needs the GIL")
def test_heartbeats_go_on_while_a_native_call_holds_the_gil(gateway, profile):
    with script(profile, BODY) as process:
        gateway.accept()
        gateway.send(tasks(1, remaining_ms=60_000))
        assert process.stdout.readline() == "\n"
        is_silent = falls_silent(gateway)
        assert process.poll() is None
    shows(is_silent)
