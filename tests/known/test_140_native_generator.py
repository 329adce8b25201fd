import pytest

from tallyhouse import values
from tests.known.symptom import known, shows
from tests.worker.test_sharing import isolated

# Like a library's private generator, its state is native memory that is seeded once, at import.
SETUP = "state = ctypes.create_string_buffer(os.urandom(6))"


@pytest.mark.slow
@known("a native library's own generator is copied to every isolated process")
def test_isolated_processes_do_not_share_a_native_librarys_generator(gateway, profile):
    answer = "[ctypes.CDLL(None).nrand48(state) for _ in range(4)] if task.input else os._exit(1)"
    with isolated(profile, SETUP, answer):
        gateway.accept()
        first, _, second = (gateway.ask(origin, origin % 2)[1] for origin in (1, 2, 3))
    assert len(values.decode(first)) == len(values.decode(second)) == 4
    shows(first == second)
