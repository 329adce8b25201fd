import contextlib
import subprocess

import pytest

from tests.known.symptom import known, shows
from tests.worker.hosts import script
from tests.worker.scripted import tasks
from tests.worker.test_staying_useful import EXITING_PROTOCOL


@pytest.mark.slow
@known("uvloop calls two of a protocol's methods in a way that cannot be wrapped")
@pytest.mark.parametrize("method", ["connection_made", "connection_lost"])
def test_an_exit_in_a_handlers_protocol_does_not_end_a_worker_on_uvloop(gateway, profile, method):
    with script(profile, EXITING_PROTOCOL, last="uvloop.run(worker.serve())") as process:
        gateway.accept()
        gateway.send(tasks(1, input=method))
        with contextlib.suppress(subprocess.TimeoutExpired):
            shows(process.wait(10) == 7)
        assert process.poll() is None
