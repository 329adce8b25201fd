"""One piece of work, as each kind of handler. Its first attempt may hang or fail, after a save."""

import asyncio
import sys
import time
from pathlib import Path

import tallyhouse as th

KINDS = "async", "plain", "isolated", "command"


def begin(task):
    """Returns whether to hang."""
    task.spend(tokens=10)
    if task.attempt == 1 and task.input["first"]:
        task.save({"step": 7})
        task.spend(tokens=1, dollars=0.25)
        if task.input["first"] != "hang":
            raise RuntimeError("the first attempt")
        return True
    return False


def end(task):
    task.spend(tokens=100)
    return [task.attempt, task.saved, task.meta]


def act(task):
    if begin(task):
        while not task.cancelled:
            time.sleep(0.02)
        return None
    return end(task)


async def act_async(task):
    await asyncio.sleep(600 * begin(task))
    return end(task)


def worker_of(profile, name, **options):
    worker = th.Worker(profile, name=name, slots=4, **options)
    worker.handler("async")(act_async)
    worker.handler("plain")(act)
    worker.handler("isolated", isolate=True)(act)
    worker.command("command", [sys.executable, str(Path(__file__).with_name("program.py"))])
    return worker
