"""A million worker identities and 10,000 jobs pass through a cluster, and everything must level off.

Run it with `make decay`. Names are kept for ten minutes, so a much shorter run proves nothing.
"""

import argparse
import asyncio
import contextlib
import itertools
import socket
import struct
import sys
import time
import urllib.request

import psutil
import uvloop
from msgspec.msgpack import encode

import tallyhouse as th
from tallyhouse import timers, values
from tallyhouse.config.profile import load_profile
from tallyhouse.model.view import FRONT_PORT, HTTP_PORT, WORKER_PORT
from tallyhouse.node.local import LocalCluster
from tallyhouse.wire import api
from tallyhouse.wire import worker as wire
from tallyhouse.wire.calls import ReadSeals
from tallyhouse.wire.frames import PROTOCOL, Splitter, frame
from tallyhouse.wire.transport.link import Greeting, Handler, dial
from tests.worker.hosts import serving

FANOUT, CONNECTED = 100, 400
SAMPLE_S, RESTART_S, STUCK_S = 20, 60, 45
BRIEF = {"keep": 2, "keep_contributors": 2, "late_window": 1, "deadline": 2}
# How far the last quarter's peak may pass the third's: a factor, and a sum.
SLACK = {
    "replica_mb": (1.1, 0),
    "gateway_mb": (1.1, 0),
    "front_mb": (1.1, 0),
    "log_mb": (1.5, 0),  # it is cut at snapshots, several minutes apart
    "history_mb": (1.1, 0),
    "descriptors": (1.1, 0),
    "series": (1.0, 5),
    "restart_s": (1.5, 0.5),
}


class Mayfly(asyncio.Protocol):
    """A worker that answers one task, and leaves when it has the outcome."""

    def __init__(self, hello):
        self.hello, self.splitter, self.answered = hello, Splitter(1 << 20), 0
        self.gone = asyncio.Event()

    def connection_made(self, transport):
        self.transport = transport
        reset = struct.pack("ii", 1, 0)  # or a million closed connections would use up the ports
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, reset)
        transport.write(frame(wire.HELLO, encode(self.hello)))

    def connection_lost(self, error):
        self.gone.set()

    def data_received(self, data):
        for kind, _, payload in self.splitter.feed(data):
            if kind == wire.TASKS and not self.answered:
                self.answered = 1
                row = payload[: wire.TICKET_BYTES] + struct.pack("<Hq", values.INT, 1)
                self.transport.write(frame(wire.DRAIN) + frame(wire.NUMBERS, row, 1))
            elif kind in (wire.OUTCOMES, wire.MOVE, wire.REJECT):
                self.transport.abort()
            elif kind == wire.WELCOME:
                self.beat()

    def beat(self):
        if not self.transport.is_closing():
            self.transport.write(frame(wire.BEAT, count=self.answered))
            asyncio.get_running_loop().call_later(timers.BEAT_S, self.beat)


class Run:
    def __init__(self, cluster, client):
        self.cluster, self.client = cluster, client
        self.token = load_profile(cluster.profile("client")).token
        self.identities = self.jobs = self.short = self.cut_off = 0
        self.restart_s, self.samples = 0.0, []

    async def keep_a_worker(self, where, names):
        token = load_profile(self.cluster.profile("worker")).token
        while True:
            hello = wire.Hello(
                protocol=PROTOCOL, token=token, name=f"pod-{next(names)}", handlers=[("one", None)], slots=1
            )
            worker = Mayfly(hello)
            await asyncio.get_running_loop().create_connection(lambda worker=worker: worker, *where)
            await worker.gone.wait()
            self.identities += worker.answered

    async def pass_jobs(self, count, seconds):
        began = time.monotonic()
        async with asyncio.TaskGroup() as tasks:
            for number in range(count):
                await asyncio.sleep(began + seconds * number / count - time.monotonic())
                tasks.create_task(self.pass_job(f"job-{number}"))
        while self.identities < count * FANOUT:  # make up for seats that went unoffered
            await self.pass_job(f"job-{self.jobs}")

    async def pass_job(self, name):
        job = await self.client.job(name, handler="one", aggregate=th.Sum(), fanout=FANOUT, quorum=1, **BRIEF)
        seal = await (await job.submit(0, key="only")).result()
        await job.delete()
        self.jobs += 1
        self.short += seal.status == "short"

    async def never_read(self, job):
        while True:
            where = self.cluster.config("a").listen(FRONT_PORT)
            link = await dial(where, None, Greeting(token=self.token), Handler())
            link._transport.pause_reading()
            calls = []
            for _ in range(STUCK_S * 4):
                info = await job.info()
                read = api.Forward(shard=info.shard, call=ReadSeals(job=info.id, after=info.sealed, wait=5))
                calls += [asyncio.create_task(link.call(read)) for _ in range(4)]
                await asyncio.sleep(0.25)
            link.close()
            await asyncio.gather(*calls, return_exceptions=True)
            self.cut_off = self.cluster.log("a").read_text().count("for not reading")

    async def restart(self):
        """Only node c is ever restarted, so that a and b show what builds up."""
        while True:
            await asyncio.sleep(RESTART_S)
            await asyncio.to_thread(self.cluster.terminate, "c")
            began = time.monotonic()
            self.cluster.restart("c")
            while not await asyncio.to_thread(self.get, "c", "/readyz"):
                await asyncio.sleep(0.05)
            self.restart_s = time.monotonic() - began

    def get(self, node, path):
        host, port = self.cluster.config(node).listen(HTTP_PORT)
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(f"http://{host}:{port}{path}", headers=headers)
        with contextlib.suppress(OSError), urllib.request.urlopen(request, timeout=5) as reply:
            return reply.read().decode()
        return ""

    def measure(self):
        named = [
            (name, psutil.Process(pid)) for node in "ab" for name, pid in self.cluster.pids(node).items()
        ]
        memory = {
            f"{kind}_mb": sum(process.memory_info().rss for name, process in named if kind in name) / 1e6
            for kind in ("replica", "gateway", "front")
        }
        data = self.cluster.config("a").data
        return memory | {
            "log_mb": size_mb(data.glob("group-*/*")),
            "history_mb": size_mb(data.glob("history/*/*")),
            "descriptors": sum(process.num_fds() for _, process in named),
            "series": sum(not line.startswith("#") for line in self.get("a", "/metrics").splitlines()),
            "restart_s": self.restart_s,
        }

    async def watch(self):
        began = time.monotonic()
        while True:
            await asyncio.sleep(SAMPLE_S)
            self.samples.append(await asyncio.to_thread(self.measure))
            counts = {name: getattr(self, name) for name in ("identities", "jobs", "short", "cut_off")}
            figures = {"seconds": time.monotonic() - began} | counts | self.samples[-1]
            print(*(f"{name}={round(value, 1)}" for name, value in figures.items()), flush=True)

    def verdict(self):
        quarter, level = len(self.samples) // 4, True
        for name, (factor, more) in SLACK.items():
            series = [sample[name] for sample in self.samples]
            before, after = max(series[-2 * quarter : -quarter]), max(series[-quarter:])
            level &= (holds := 0 < after <= before * factor + more)
            print(f"{name}: peak {before:.1f}, then {after:.1f}: {'level' if holds else 'NOT LEVEL'}")
        print(f"{self.identities:,} identities, {self.jobs:,} jobs, {self.cut_off} stuck readers cut off")
        return level and self.cut_off > 0


def size_mb(paths):
    total = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total / 1e6


async def run(cluster, jobs, seconds):
    async with th.aio.connect(cluster.profile()) as client, asyncio.TaskGroup() as tasks:
        test, names = Run(cluster, client), itertools.count()
        standing = await client.job(
            "standing", handler="text", aggregate=th.Collect(), fanout=1, every=0.5, input=0, **BRIEF
        )
        doors = [cluster.config(node).listen(WORKER_PORT) for node in "ab"]
        work = [test.keep_a_worker(doors[k % 2], names) for k in range(CONNECTED)]
        work += [test.never_read(standing), test.restart(), test.watch()]
        running = list(map(tasks.create_task, work))
        await client.wait_for_workers(CONNECTED, timeout=30)
        await test.pass_jobs(jobs, seconds)
        for task in running:
            task.cancel()
    return test.verdict()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=10_000, help=f"each uses up {FANOUT} workers")
    parser.add_argument("--seconds", type=float, default=1440)
    parser.add_argument("--dir", help="keep the cluster's files here")
    options = parser.parse_args()
    with LocalCluster(options.dir, gateways=1) as cluster:
        worker = th.Worker(cluster.profile("worker"))
        worker.handler("text")(lambda task: "x" * 100_000)
        with serving(worker):
            sys.exit(not uvloop.run(run(cluster, options.jobs, options.seconds)))


if __name__ == "__main__":
    main()
