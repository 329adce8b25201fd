import contextlib

import pytest

from tallyhouse.model.outcome import Code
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
