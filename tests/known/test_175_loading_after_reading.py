import sys

import pytest

from tallyhouse.model.outcome import Code
from tests.known.symptom import known, shows
from tests.worker.hosts import eventually, script
from tests.worker.scripted import outcomes, tasks

PROGRAM = """
import json, os, sys, time
for line in sys.stdin:
    while not os.path.exists(sys.argv[1]):  # it loads on first use
        print(os.getpid(), file=sys.stderr, flush=True)
        time.sleep(0.1)
    print(json.dumps({"task_id": json.loads(line)["task_id"], "value": os.getpid()}), flush=True)
"""


@pytest.mark.slow
@known("a command that has read its first line looks like one at work")
def test_a_command_that_loads_after_its_first_line_outlives_its_cancelled_task(gateway, profile):
    loaded = profile.with_name("loaded")
    body = f"worker.command('h', {[sys.executable, '-c', PROGRAM, str(loaded)]})"
    with script(profile, body, "slots=1") as process:
        gateway.accept()
        gateway.send(tasks(1, remaining_ms=20_000))
        loading = next(int(line) for line in process.stderr if line.strip().isdigit())
        gateway.send(outcomes(Code.CANCELLED, 1))
        eventually(lambda: gateway.frame()[1] == 1)
        loaded.touch()
        answering = gateway.ask(2)[1]
    assert isinstance(answering, int)
    shows(answering != loading)
