"""Judges in processes of their own. They are forked, so that loading one takes no CPU from the others."""

import asyncio
import gc
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time

from tallyhouse import Worker


class Judges:
    def __init__(self, folder, profile, handler):
        self._folder, self._usual, self._serials = folder, [str(profile), handler], itertools.count()
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        self._parent = subprocess.Popen([sys.executable, "-P", __file__], text=True, process_group=0, **pipes)

    def start(self, tag, slots, shortest, longest, failing=0):
        """Returns its pid, which no other process is given before `close`."""
        serial = next(self._serials)
        log = str(self._folder / f"{tag}-{serial}.log")
        order = [log, *self._usual, tag, slots, shortest, longest, failing, str(serial)]
        print(json.dumps(order), file=self._parent.stdin, flush=True)
        return int(self._parent.stdout.readline())

    def notes(self, tag, kind):
        """Each one's time and two words, in order of time."""
        texts = (path.read_text() for path in self._folder.glob(f"{tag}-*.log"))
        lines = (line for text in texts for line in text.split("\n")[:-1])  # the last may be half written
        return sorted((float(at), a, b) for at, said, a, b in map(str.split, lines) if said == kind)

    def close(self):
        with self._parent:
            os.killpg(self._parent.pid, signal.SIGKILL)


def judge(log, profile, handler, tag, slots, shortest, longest, failing, seed):
    worker, rng, running = Worker(profile, slots=slots, tags=[tag], grace=0.5), random.Random(seed), set()
    descriptor = os.open(log, os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def note(*words):
        os.write(descriptor, " ".join(map(str, (time.monotonic(), *words))).encode() + b"\n")

    @worker.handler(handler)
    async def grade(task):
        note("call", task.job, task.input)
        running.add(call := object())
        try:
            await asyncio.sleep(rng.uniform(shortest, longest))
        finally:
            running.remove(call)
        if rng.random() < failing:
            raise RuntimeError("the model failed")
        return 1

    def sample():
        while True:
            time.sleep(0.05)
            note("busy", len(running), slots)

    threading.Thread(target=sample, daemon=True).start()
    worker.run()


def fork_judges():
    gc.freeze()
    for order in sys.stdin:
        if not (pid := os.fork()):
            return judge(*json.loads(order))
        print(pid, flush=True)
    return os.killpg(0, signal.SIGKILL)  # the tests have ended


if __name__ == "__main__":
    fork_judges()
