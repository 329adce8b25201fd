"""A task's timeout does not run while the process that is to take it loads."""

import sys

import pytest

from tallyhouse import values
from tallyhouse.wire import worker as wire
from tests.worker.hosts import script
from tests.worker.scripted import tasks

PROGRAM = """
import json, sys, time
time.sleep(3)
for task in map(json.loads, sys.stdin):
    time.sleep(task["input"])
    print(json.dumps({"task_id": task["task_id"], "value": 1}), flush=True)
"""
ISOLATED = """
worker.on_start(lambda: th.is_isolated() and time.sleep(3))
worker.handler("h", isolate=True)(lambda task: time.sleep(task.input) or 1)
"""


@pytest.mark.slow
@pytest.mark.parametrize(
    "body", [ISOLATED, f"worker.command('h', {[sys.executable, '-c', PROGRAM]})"], ids=["isolated", "command"]
)
def test_a_quick_task_outlasts_a_slow_start_and_a_hung_one_still_times_out(gateway, profile, body):
    terms = {"remaining_ms": 90_000, "expires_ms": 90_000, "extra": wire.Extra(timeout_ms=2000)}
    with script(profile, body):
        gateway.accept()
        gateway.send(tasks(1, 2, input=0, **terms) + tasks(3, input=99, **terms))
        kinds = [kind for _, kind, _ in sorted(gateway.row() for _ in range(3))]
    assert kinds == [values.INT, values.INT, wire.ERROR]
