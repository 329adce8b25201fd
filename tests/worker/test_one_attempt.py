"""A worker does not itself run a task again if its job has one attempt."""

import asyncio
import sys

import psutil
import pytest

from tallyhouse.wire import worker as wire
from tests.worker.hosts import job_for, script, serving
from tests.worker.scripted import tasks
from tests.worker.test_worker import worker_of

PROGRAM = """
import json, os, sys, time
task = json.loads(input())
with open(sys.argv[1], "a") as runs:
    is_first = not runs.tell()
    runs.write("run\\n")
if is_first:
    print(os.getpid(), file=sys.stderr, flush=True)
    time.sleep(60)
print(json.dumps({"task_id": task["task_id"], "value": 1}))
"""


@pytest.mark.slow
@pytest.mark.parametrize(("attempts", "status"), [(1, "short"), (2, "complete")])
def test_a_command_that_a_drain_ends_runs_again_only_if_its_job_allows(
    cluster, client, tmp_path, attempts, status
):
    runs = tmp_path / "runs"
    body = f"worker.command('h', {[sys.executable, '-c', PROGRAM, str(runs)]})"
    with script(cluster.profile("worker"), body) as process:
        pending = job_for(client, 1, attempts=attempts, deadline=10).submit(0)
        program = psutil.Process(next(int(line) for line in process.stderr if line.strip().isdigit()))
        process.terminate()
        program.terminate()
        assert pending.result(20).status == status
        assert process.wait(10) == 0
    assert runs.read_text() == "run\n" * attempts


def test_a_handler_that_the_program_cancels_is_not_run_again(gateway):
    runs = []

    async def handler(task):
        runs.append(task)
        asyncio.get_running_loop().call_soon(asyncio.current_task().cancel)
        await asyncio.sleep(60)

    with serving(worker_of(gateway, handler)):
        assert gateway.accept().once
        gateway.send(tasks(1, remaining_ms=60_000, once=True))
        assert gateway.row()[1] == wire.ERROR
    assert len(runs) == 1
