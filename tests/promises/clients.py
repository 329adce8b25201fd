"""The process of drivers and readers. It writes down what they send and get back, and judges nothing."""

import asyncio
import hashlib
import itertools
import json
import os
import random
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from time import monotonic

import msgspec
import uvloop

import tallyhouse as th
from tests.promises.child import obey, write_line
from tests.promises.fleet import HANDLER, TOP, named

EDGES = [0, TOP // 10, TOP // 2, TOP]
AGGREGATES = {
    "sum": (th.Sum, lambda total: total),
    "stats": (th.Stats, lambda stats: [stats.count, stats.mean, stats.min, stats.max]),
    "histogram": (partial(th.Histogram, EDGES), lambda histogram: list(map(int, histogram.counts))),
    "vote": (th.Vote, lambda vote: [vote.winner, vote.counts]),
    "collect": (th.Collect, lambda items: [int(each.item) for each in items]),
}
ROAMING = ("roaming-1", "roaming-2")  # readers that may use any node, so that promise 3 covers them
LEAD_S = 0.5
END_S = 90
BATCH = 30
PILE = 100  # large inputs behind each slow one, which is more than a job may hold


def fingerprint(thing):
    return hashlib.sha256(msgspec.json.encode(thing)).hexdigest()[:16]


def describe_seal(seal, listed, aggregate, values=None):
    value, guarded = seal.unchecked_value, False
    try:
        _ = seal.value
    except th.ShortRound:
        guarded = True
    return msgspec.structs.asdict(seal.record) | {
        "print": fingerprint(seal.record),
        "list_print": fingerprint(listed),
        "listed": listed,
        "value": None if value is None else AGGREGATES[aggregate][1](value),
        "values": values,
        "guarded": guarded,
    }


class Clients:
    def __init__(self, folder, write):
        self.folder, self.write = folder, write
        self.plan = json.loads((folder / "plan.json").read_text())
        self.connect = partial(th.aio.connect, self.plan["profile"])
        self.latest = {}  # by job: the last round that any reader has had

    async def run(self, finish):
        self.admin = await self.connect()
        jobs = await self.create_all(self.plan["jobs"])
        nodes = self.plan["nodes"]
        readers = {name: await self.connect() for name in ROAMING}
        readers |= {node: await self.connect(node=node, timeout=None) for node in nodes}
        following = [
            self.start(self.follow(reader, await client.job(job.name)))
            for reader, client in readers.items()
            for job in jobs
        ]
        loops = [*map(self.count, nodes), *map(self.look_back, nodes)]
        loops += await self.drivers(jobs)
        running = list(map(self.start, loops))
        print(flush=True)
        await finish.wait()
        self.write("end", monotonic())
        for task in running:
            task.cancel()
        await asyncio.gather(*(job.close() for job in jobs))
        await asyncio.wait(following, timeout=END_S)
        for node in nodes:
            await self.archive(node, whole=node == nodes[0])

    def start(self, coroutine):
        async def noting_errors():
            try:
                await coroutine
            except Exception as error:
                self.write("error", monotonic(), f"{coroutine.__name__}: {error!r}")

        return asyncio.create_task(noting_errors())

    async def create_all(self, plans):
        """A job goes to the lightest shard, so a heavy one keeps a shard free for those marked `apart`."""
        apart = [name for name, plan in plans.items() if plan.get("apart")]
        ballast = apart and await self.create("ballast", "sum", {}, fanout=60_000, every=1, deadline=1)
        jobs = [await self.create(name, **plan) for name, plan in plans.items() if name not in apart]
        if apart:
            shard = (await ballast.info()).shard
            await ballast.delete()
            jobs += [await self.create(name, **plans[name]) for name in apart]
            assert [job.name for job in jobs if (await job.info()).shard == shard] == apart
        return jobs

    async def create(self, name, aggregate, input, apart=False, pace_s=None, driver=None, **settings):
        periodic = "every" in settings
        return await self.admin.job(
            name, handler=HANDLER, aggregate=AGGREGATES[aggregate][0](), paused=periodic,
            input=input if periodic else None, **settings,
        )  # fmt: skip

    async def drivers(self, jobs):
        loops, probed = [], set()
        for job in jobs:
            plan, shard = self.plan["jobs"][job.name], (await job.info()).shard
            asked = monotonic()
            if job.spec.every:
                await job.resume(start_at=time.time() + LEAD_S)
            spec = msgspec.structs.asdict(job.spec) | {"aggregate": plan["aggregate"], "shard": shard}
            self.write("job", job.name, spec | {"first": asked + LEAD_S, "slack": monotonic() - asked})
            if "driver" in plan:
                loops.append(getattr(self, plan["driver"])(job, plan["input"]))
            elif not job.spec.every:
                loops += [self.submit(job.name, plan["input"], plan.get("pace_s", 0.2)) for _ in range(2)]
            elif job.spec.late == "auto":
                loops.append(self.steer(job, plan["input"]))
            elif self.plan["probes"] and shard not in probed:
                probed.add(shard)
                loops.append(self.probe(job, shard, plan["input"]))
        return loops

    async def follow(self, reader, job):
        async for seal in job.seals():
            self.write("read", reader, job.name, seal.round, monotonic(), fingerprint(seal.record))
            self.latest[job.name] = max(seal.round, self.latest.get(job.name, 0))

    async def submit(self, name, input, pace_s):
        """Two of these send the same keys, each too impatient to sit out a failover."""
        jobs = [await (await self.connect()).job(name) for _ in range(2)]
        for n in itertools.count():
            key, round = f"k{n}", None
            while round is None:
                try:
                    async with asyncio.timeout(random.choice([0.002, 0.1, 1])):
                        round = await random.choice(jobs).submit(named(input, key), key=key)
                except TimeoutError:
                    continue
                except th.Overloaded as error:
                    self.write("overloaded", name, monotonic(), str(error))
                    await asyncio.sleep(pace_s)
            self.write("submitted", name, key, round.round, monotonic())
            await asyncio.sleep(pace_s)

    async def enqueue(self, job, key, input):
        asked = monotonic()
        while True:
            with suppress(th.Overloaded):
                round = await job.submit(named(input, key), key=key)
                break
            await asyncio.sleep(0.2)
        self.write("submitted", job.name, key, round.round, monotonic())
        self.write("enqueued", job.name, key, round.round, asked, monotonic())
        return round

    async def withdraw(self, job, input):
        """Queues a batch, cancels some or all of it, and at once submits some of those keys again."""
        for batch in itertools.count():
            keys = [f"k{batch}-{n}" for n in range(BATCH)]
            rounds = await asyncio.gather(*(self.enqueue(job, key, input) for key in keys))
            for _ in range(5):
                await asyncio.sleep(random.uniform(0, 0.2))
                chosen, asked = random.choice([None, random.sample(keys, BATCH // 2)]), monotonic()
                await job.cancel(chosen)
                self.write("cancel", job.name, chosen, asked, monotonic())
                again = random.sample(keys, BATCH // 2)
                rounds += await asyncio.gather(*(self.enqueue(job, key, input) for key in again))
            await max(rounds, key=lambda round: round.round).result()

    async def flood(self, job, input):
        """Keeps a backlog, and notes what the job says holds it up."""
        rounds = []
        for n in itertools.count():
            rounds.append(await self.enqueue(job, f"k{n}", input))
            if n >= BATCH:
                await rounds[n - BATCH].result()
                self.write("blocked", job.name, monotonic(), (await job.info()).blocked)

    async def pile_up(self, job, input):
        """Large inputs are answered behind a slow one, so that they have to move to history."""
        for n in itertools.count(step=PILE):
            slow = await self.enqueue(job, f"k{n}", input | {"least_s": job.spec.deadline / 2})
            for later in range(n + 1, n + PILE):
                await self.enqueue(job, f"k{later}", input)
            await slow.result()

    async def steer(self, job, input):
        for n in itertools.count():
            await job.set_input(input | {"name": f"q{n}"})
            await asyncio.sleep(1)

    async def probe(self, job, shard, input):
        """Commits one change after another, to show how long a client finds the shard stopped."""
        last = monotonic()
        while True:
            await job.set_input(input)
            self.write("commit", shard, last, last := monotonic())
            await asyncio.sleep(0.01)

    async def count(self, node):
        client = await self.connect(node=node)
        while True:
            asked = monotonic()
            try:
                async with asyncio.timeout(1):
                    live = await client.live()
                self.write("live", node, asked, monotonic(), live.count, live.age)
            except TimeoutError:
                self.write("unanswered", node, asked, monotonic())
            await asyncio.sleep(0.1)

    async def look_back(self, node):
        """Asks one node, without waiting, for a round that some reader has only just had."""
        client = await self.connect(node=node)
        jobs = {name: await client.job(name) for name in self.plan["jobs"]}
        while True:
            await asyncio.sleep(0.05)
            for name, round in random.sample(sorted(self.latest.items()), min(1, len(self.latest))):
                try:
                    async with asyncio.timeout(1):
                        seal = await jobs[name].seal(round, timeout=0)
                        prints = fingerprint(seal.record), fingerprint(await seal.contributors())
                except th.NotFound:
                    prints = None, None
                except TimeoutError:
                    continue
                self.write("copy", node, name, round, monotonic(), *prints)

    async def archive(self, node, whole):
        async def fetch(name, seal):
            async with room:
                listed = await seal.contributors()
                prints = fingerprint(seal.record), fingerprint(listed)
                self.write("copy", node, name, seal.round, monotonic(), *prints)
                if whole:
                    self.write("seal", name, seal.round, await self.describe(name, seal, listed))

        room = asyncio.Semaphore(8)
        async with self.connect(node=node) as client:
            for name in self.plan["jobs"]:
                seals = [seal async for seal in (await client.job(name)).seals(follow=False)]
                self.write("kept", node, name, [seal.round for seal in seals])
                await asyncio.gather(*(fetch(name, seal) for seal in seals))

    async def describe(self, name, seal, listed):
        plan = self.plan["jobs"][name]
        values = await seal.values() if plan.get("keep_values") else None
        return describe_seal(seal, listed, plan["aggregate"], values)


async def _main(folder):
    finish, loop = asyncio.Event(), asyncio.get_running_loop()
    obey(lambda _: loop.call_soon_threadsafe(finish.set))
    with open(folder / "clients.log", "ab", buffering=0) as file:
        await Clients(folder, partial(write_line, file)).run(finish)
        os._exit(0)  # the thread that reads stdin would hold up a normal exit


if __name__ == "__main__":
    uvloop.run(_main(Path(sys.argv[1])))
