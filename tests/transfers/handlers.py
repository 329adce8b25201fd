"""One piece of work with large values, as each kind of handler. Its first run saves, and then fails."""

import os
import sys
import tempfile
from pathlib import Path

import tallyhouse as th
from tests.transfers.rig import MB, digest, noise

KINDS = "async", "plain", "isolated", "command"


def answer(task, repo, made):
    seen = digest(task.input["log"]), digest(task.saved), digest(repo)
    return {"seen": list(seen), "text": "é" * MB, "made": made, "repo": task.input["repo"], "seat": task.seat}


def act(task):
    if task.saved is None:
        task.save(noise(1, 2 * MB)).result()
        raise RuntimeError("for the next worker")
    return answer(task, task.input["repo"].path().read_bytes(), task.put(noise(2, MB)))


async def act_async(task):
    if task.saved is None:
        task.save(noise(1, 2 * MB))
        raise RuntimeError("for the next worker")
    return answer(task, await task.input["repo"].read(), await task.put(noise(2, MB)))


def worker_of(profile, name, **options):
    worker = th.Worker(profile, name=name, slots=4, **options)
    worker.handler("async")(act_async)
    worker.handler("plain")(act)
    worker.handler("isolated", isolate=True)(act)
    os.environ["TALLYHOUSE_FILES"] = tempfile.gettempdir()
    worker.command("command", [sys.executable, str(Path(__file__).with_name("program.py"))])
    return worker
