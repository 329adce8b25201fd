"""When a handler's processes start and end, and how a task learns that its worker is stopping."""

import asyncio
import os
import sys
import time

import pytest

import tallyhouse as th
from tallyhouse import values
from tests.worker.hosts import eventually, program_of, script
from tests.worker.scripted import tasks
from tests.worker.test_worker import gone


def test_a_spare_has_run_its_hooks_before_a_crash_needs_it(gateway, profile, tmp_path):
    body = f"""
        worker.on_start(lambda: open(f"{tmp_path}/{{os.getpid()}}.ready", "w").close(), per_process=True)
        worker.handler("h", isolate=True)(lambda task: os._exit(1) if task.input else os.getpid())
    """
    with script(profile, body, "slots=1") as process:
        gateway.accept()
        (first,) = {gateway.ask(origin)[1] for origin in (1, 2, 3)}
        ready = lambda: {int(each.stem) for each in tmp_path.glob("*.ready")} - {process.pid, first}  # noqa: E731
        (spare,) = eventually(ready)
        gateway.ask(4, "crash")
        assert gateway.ask(5)[1] == spare


@pytest.mark.parametrize("limit", ["max_tasks=3", "max_memory=400e6"])
def test_a_process_is_renewed_and_saves_its_work_first(gateway, profile, tmp_path, limit):
    body = f"""
        import atexit
        cache = []
        @worker.handler("h", isolate=True, {limit})
        def leak(task):
            cache.append(b"x" * 140_000_000)
            atexit.register(lambda: open("{tmp_path}/saved", "a").write("."))
            return os.getpid()
    """
    with script(profile, body, "slots=1"):
        gateway.accept()
        pids = [gateway.ask(origin)[1] for origin in range(1, 8)]
        assert [pids.count(pid) for pid in dict.fromkeys(pids)] == [3, 3, 1]
        eventually(lambda: gone(pids[0]) and gone(pids[3]))
        assert (tmp_path / "saved").read_text() == "." * 6


@pytest.mark.parametrize(
    "options",
    [{"max_tasks": 0}, {"max_tasks": True}, {"max_memory": "1G"}, {"max_tasks": 1, "isolate": False}],
)
def test_a_bad_limit_is_refused_at_once(gateway, options):
    with pytest.raises(th.Invalid, match="max_"):
        th.Worker(gateway.profile).handler("h", **{"isolate": True} | options)


COMMAND = """
import json, os, select, sys
task = json.loads(input())
open(task["input"], "w").close()
select.select([int(os.environ["TALLYHOUSE_DRAIN_FD"])], [], [])
print(json.dumps({"value": [task["draining"], True]}))
"""


def draining_worker(profile, kind):
    def plain(task):
        before = task.draining
        os.mkdir(task.input)
        while not task.draining:
            time.sleep(0.01)
        return [before, task.draining]

    async def awaited(task):
        return await asyncio.to_thread(plain, task)

    worker = th.Worker(profile)
    if kind == "command":
        worker.command("h", [sys.executable, "-c", COMMAND])
    else:
        worker.handler("h", isolate=kind == "isolated")(awaited if kind == "async" else plain)
    return worker


@pytest.mark.parametrize("kind", ["async", "plain", "isolated", "command"])
def test_a_running_task_sees_its_worker_drain(gateway, profile, tmp_path, kind):
    with program_of(draining_worker, profile, kind) as process:
        gateway.accept()
        gateway.send(tasks(1, input=str(tmp_path / "begun"), remaining_ms=30_000))
        eventually((tmp_path / "begun").exists)
        process.terminate()
        assert values.decode(gateway.row()[2]) == [False, True]
