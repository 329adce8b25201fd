import contextlib
import subprocess

import pytest

from tests.known.symptom import known, shows
from tests.worker.hosts import script
from tests.worker.scripted import tasks

BODY = """
    import socket

    class Exits(asyncio.Protocol):
        def data_received(self, data):
            sys.exit(7)

    @worker.handler("h")
    async def grade(task):
        if task.input:
            ours, theirs = socket.socketpair()
            theirs.send(b"x")
            await asyncio.get_running_loop().create_connection(Exits, sock=ours)
        return await asyncio.sleep(0.01, 1)
"""


@pytest.mark.slow
@known("an exit in a method of a protocol stops a loop that the program itself runs")
def test_an_exit_in_a_handlers_protocol_does_not_end_a_worker_under_serve(gateway, profile):
    with script(profile, BODY, last="asyncio.run(worker.serve())") as process:
        gateway.accept()
        assert gateway.ask(1)[1] == 1
        gateway.send(tasks(2, input=True))
        with contextlib.suppress(subprocess.TimeoutExpired):
            shows(process.wait(10) == 7)
        assert process.poll() is None
