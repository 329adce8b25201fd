import select

import pytest

from tests.known.symptom import known, shows
from tests.worker.hosts import script
from tests.worker.scripted import tasks
from tests.worker.test_heartbeats import HOLDS_THE_GIL

GRACE_S = 3


@pytest.mark.slow
@known("a worker needs the GIL to reconnect")
def test_a_worker_reconnects_while_a_handler_holds_the_gil(gateway, profile):
    with script(profile, HOLDS_THE_GIL) as process:
        gateway.accept()
        gateway.frame()
        gateway.send(tasks(1, remaining_ms=60_000))
        assert process.stdout.readline() == "\n"
        for _ in range(8):  # by when the handler has surely entered its native call
            gateway.frame()
        gateway.hang_up()
        has_dialled, _, _ = select.select([gateway.listener], [], [], GRACE_S)
        profile.with_suffix(".toml.go").write_text("!")
        assert gateway.accept().identity == b"me"
    shows(not has_dialled)
