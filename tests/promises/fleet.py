"""Real workers in processes of their own, which write down all that they are asked, answer and told.

A task's input says how to behave. Each line is written before what it describes can be seen by the
cluster, and unbuffered, so the record of a killed process is whole.
"""

import asyncio
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import msgspec

import tallyhouse as th

ROOT = Path(__file__).parents[2]
HANDLER = "answer"
TOP = 10**9  # good values are from 0 to this


def question(name, work_s=0.02, slow=0.0, slow_s=0.0, bad=0.0):
    """An input. Most answer within `work_s`, a share `slow` within `slow_s`, and a share `bad` wrongly."""
    return {"name": name, "work_s": work_s, "slow": slow, "slow_s": slow_s, "bad": bad}


class Fleet:
    """One process with `count` workers. It ends when its parent does."""

    def __init__(self, profile, folder, name, count):
        self.name, self.count, self.log = name, count, Path(folder) / f"{name}.fleet"
        self.log.touch()
        command = [sys.executable, "-m", "tests.promises.fleet", profile, self.log, name, str(count)]
        with self.log.with_suffix(".stderr").open("ab") as errors:
            self.process = subprocess.Popen(command, cwd=ROOT, stdin=subprocess.PIPE, stderr=errors)

    def freeze(self):
        self.process.send_signal(signal.SIGSTOP)

    def thaw(self):
        self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.process.stdin.close()


def read_lines(path):
    """The whole lines of a record, which may still be growing."""
    data = Path(path).read_bytes()
    return msgspec.json.Decoder().decode_lines(data[: data.rfind(b"\n") + 1])


def _worker(profile, name, write):
    worker = th.Worker(profile, name=name, slots=256)

    @worker.handler(HANDLER)
    async def answer(task):
        ask, seat = task.input, (name, task.job, task.round, task.seat)
        write("task", *seat, time.monotonic(), task.remaining, ask["name"])
        await asyncio.sleep(random.uniform(0, ask["slow_s" if random.random() < ask["slow"] else "work_s"]))
        # Drawn afresh on each run, so that only the value really sent can explain a seal.
        value = random.choice([None, "6"]) if random.random() < ask["bad"] else random.randrange(TOP)
        write("result", *seat, time.monotonic(), value)
        if value is None:
            raise RuntimeError("asked to fail")
        return value

    @worker.on_outcome
    def note(told):
        seat = name, told.job, told.origin, told.seat
        write("outcome", *seat, time.monotonic(), told.state, told.round, told.reason)

    return worker


async def _serve(profile, log, name, count):
    out = os.open(log, os.O_WRONLY | os.O_APPEND)

    def write(*fields):
        os.write(out, msgspec.json.encode(fields) + b"\n")

    await asyncio.gather(*(_worker(profile, f"{name}-{n}", write).serve() for n in range(int(count))))


def _die_with_parent():
    os.read(0, 1)
    os._exit(1)


if __name__ == "__main__":
    threading.Thread(target=_die_with_parent, daemon=True).start()
    asyncio.run(_serve(*sys.argv[1:]))
