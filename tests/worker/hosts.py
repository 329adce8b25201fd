"""Ways to have workers running while a test does something else."""

import asyncio
import subprocess
import sys
import textwrap
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import tallyhouse as th


def eventually(condition, timeout=10):
    end = time.monotonic() + timeout
    while not (found := condition()):
        assert time.monotonic() < end, "the condition never held"
        time.sleep(0.01)
    return found


def known_live(read):
    """The count is unknown, and has no details, for a moment after any pause of the machine."""
    return eventually(lambda: (live := read()).count is not None and [live])[0]


def job_for(client, workers, **settings):
    client.wait_for_workers(workers, timeout=20)
    usual = {"handler": "h", "aggregate": th.Sum(), "fanout": workers, "quorum": 1, "deadline": 2}
    return client.job("job", **usual | settings)


@contextmanager
def serving(*workers):
    """All on one event loop, in another thread. They are cancelled at the end."""
    loop = asyncio.new_event_loop()
    served = [loop.create_task(worker.serve()) for worker in workers]
    thread = threading.Thread(target=loop.run_until_complete, args=[asyncio.wait(served)], daemon=True)
    thread.start()
    try:
        yield served
    finally:
        for task in served:
            loop.call_soon_threadsafe(task.cancel)
        thread.join(10)
        loop.close()


@contextmanager
def running(*command):
    process = subprocess.Popen(
        list(map(str, command)), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    with process:
        try:
            yield process
        finally:
            process.kill()


def script(profile, body, options="", prefix=(), first="", last="worker.run()"):
    """A worker in a process of its own, which prints each outcome as `state round reason`."""
    source = (
        f"{first}import asyncio, ctypes, os, sys, time, tallyhouse as th\n"
        f"worker = th.Worker(sys.argv[1], {options})\n"
        "worker.on_outcome(lambda o: print(o.state, o.round, o.reason, flush=True))\n"
        f"{textwrap.dedent(body)}\n{textwrap.dedent(last)}"
    )
    return running(*prefix, sys.executable, "-c", source, profile)


def program_of(make, *arguments, **options):
    """Runs the worker that a test module's function makes, in a program of its own, as isolation needs."""
    source = (
        f"import sys; sys.path.append({str(Path(__file__).parents[2])!r})\n"
        f"from {make.__module__} import {make.__name__} as make\n"
        f"make(*{list(map(str, arguments))}, **{options}).run()"
    )
    return running(sys.executable, "-c", source)


def leader_of(client, group):
    """A group has none for a moment whenever its leadership moves."""
    return eventually(lambda: client.status().leaders[group])
