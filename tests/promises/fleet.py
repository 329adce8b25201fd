"""Real workers in processes of their own, which write down all that they are asked, answer and told.

A task's input says how to behave. A result is written down before the cluster can see it.
"""

import asyncio
import gc
import hashlib
import logging
import os
import random
import re
import signal
import socket
import sys
import time
from collections import Counter
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil

import tallyhouse as th
from tests.promises.child import end, obey, spawn, write_line

HANDLER = "answer"
SLOTS = 256
TOP = 10**9  # good values are from 0 to this
DRAG_EVERY = 11  # longer than a job remembers, so that the slow round surprises its leader
DISSENT = 0.15  # of the prompt voters, which makes most votes close
LAST_CALL_S = 6  # before its deadline, from when the provider takes any task, so that no seat fails
BAD = {None: "handler_error", "6": "wrong_type"}  # and the reason that each must be refused with


def question(name, work_s=0.02, slow=0.0, slow_s=0.0, bad=0.0, least_s=0.0, drag_s=0.0, **more):
    """An input. Most answer within `work_s`, a share `slow` within `slow_s`, and a share `bad` wrongly.

    All take `least_s` longer, and in one round of every DRAG_EVERY also `drag_s`. Of `more`, `laggard_s`
    delays the same two workers in every five, who say "fail" in a `vote`, and `size` pads the value as text.
    `limit` is the calls a second that a provider takes from each process, and `bulk` pads the input.
    """
    times = {"work_s": work_s, "slow_s": slow_s, "least_s": least_s, "drag_s": drag_s}
    return {"name": name, "slow": slow, "bad": bad} | times | more


def named(input, name):
    """The input of one key. Its padding follows from the name, so a worker can tell if it is whole."""
    padding = {"padding": hashlib.shake_128(name.encode()).digest(input["bulk"])} if "bulk" in input else {}
    return input | {"name": name} | padding


def name_if_whole(input):
    return input["name"] if input == named(input, input["name"]) else "damaged"


class Provider:
    def __init__(self):
        self._calls = Counter()

    def refuses(self, task):
        self._calls[second := (task.job, int(time.monotonic()))] += 1
        return self._calls[second] > task.input["limit"] and task.remaining > LAST_CALL_S


class Fleet:
    """One process with `count` workers, named NAME-0 and up. Another `python` may have another release."""

    def __init__(self, profile, folder, name, count, slots=SLOTS, relay="", python=sys.executable):
        self.name, self.count, self.log = name, count, Path(folder) / f"{name}.fleet"
        arguments = profile, self.log, name, count, slots, relay
        self.process = spawn("fleet", *arguments, errors=self.log.with_suffix(".stderr"), python=python)

    def wait(self):
        """Until its workers begin to connect."""
        assert self.process.stdout.readline(), f"see {self.log.with_suffix('.stderr')}"

    def freeze(self):
        self.process.send_signal(signal.SIGSTOP)

    def thaw(self):
        self.process.send_signal(signal.SIGCONT)

    def break_connections(self):
        self.process.stdin.write(b"\n")

    def kill(self):
        end(self.process)


def _worker(profile, name, slots, provider, write):
    worker = th.Worker(profile, name=name, slots=slots)
    lags = int(name.partition("-")[2]) % 5 < 2

    @worker.handler(HANDLER)
    async def answer(task):
        ask, seat = task.input, (name, task.job, task.round, task.seat)
        write("task", *seat, time.monotonic(), task.remaining, name_if_whole(ask))
        if "limit" in ask and provider.refuses(task):
            write("retry", *seat, time.monotonic())
            raise th.Retry("429", after=0.5)
        most_s = ask["slow_s" if random.random() < ask["slow"] else "work_s"]
        drag_s = 0 if task.round % DRAG_EVERY else ask["drag_s"]
        lag_s = ask.get("laggard_s", 0) if lags else 0
        await asyncio.sleep(ask["least_s"] + drag_s + lag_s + random.uniform(0, most_s))
        # Drawn afresh on each run, so that only the value really sent can explain a seal.
        value = random.choice(list(BAD)) if random.random() < ask["bad"] else random.randrange(TOP)
        if ask.get("vote"):
            value = "fail" if lags or random.random() < DISSENT else "pass"
        write("result", *seat, time.monotonic(), value)
        if value is None:
            raise RuntimeError("asked to fail")
        return str(value).ljust(ask["size"]) if "size" in ask else value

    @worker.on_outcome
    def note(told):
        seat = name, told.job, told.origin, told.seat
        write("outcome", *seat, time.monotonic(), told.state, told.round, told.reason)

    return worker


class _Connections(logging.Handler):
    """The library's log is the one place that says which node a worker is on."""

    def __init__(self, write, relay):
        super().__init__()
        self._write, self._relay = write, relay

    def emit(self, entry):
        pattern = r"worker '(.*)' is connected to node '(.*)'( through its relay)?"
        if found := re.fullmatch(pattern, entry.getMessage()):
            worker, node, relayed = found.groups()
            self._write("connected", worker, [node, self._relay] if relayed else [node], time.monotonic())
        elif "failed round" not in entry.getMessage():
            print(f"{time.monotonic():.3f}", self.format(entry), file=sys.stderr)


def _break_connections(_):
    """This process's own, to the nodes, as a proxy might."""
    for each in psutil.Process().net_connections("tcp"):
        with suppress(OSError), socket.fromfd(each.fd, each.family, each.type) as copy:
            copy.shutdown(socket.SHUT_RDWR)


async def _serve(profile, log, name, count, slots, relay):
    os.environ["TALLYHOUSE_RELAY"] = relay
    with open(log, "ab", buffering=0) as file:
        write = partial(write_line, file)
        logging.basicConfig(level=logging.INFO, handlers=[_Connections(write, Path(relay).name)])
        provider = Provider()
        workers = [_worker(profile, f"{name}-{n}", int(slots), provider, write) for n in range(int(count))]
        print(flush=True)
        await asyncio.gather(*(worker.serve() for worker in workers))


if __name__ == "__main__":
    gc.disable()  # a collection silences all of these workers at once, and the record would not show why
    obey(_break_connections)
    asyncio.run(_serve(*sys.argv[1:]))
