"""The steady loads. Each runs in a process of its own, and is given a `Driver`."""

import asyncio
import random
import time

from driver import ERRORS, expect, patiently
from events import log, uid
from payloads import MIB

import tallyhouse as th


async def periodic(d):
    """Schedules, late work under each policy, and jobs that need every worker of a pool."""
    late, brisk = {"w": [0, 0.15], "slow": 0.15}, {"standing": True, "deadline": 0.6, "quorum": 0.7}
    await d.job("carry", late, fanout=16, every=0.3, late="carry", late_share=0.2, **brisk)
    await d.job("refuse", late, fanout=10, every=0.5, late="refuse", **brisk)
    await d.job("brief", late, handler="churn", fanout=12, every=0.4, late_window=1, **brisk)
    await d.job("full", {"w": [0, 0.6]}, True, handler="full", fanout=12, every=0.4, deadline=6, version="*")
    await d.job("full2", {"w": [0, 0.5]}, True, handler="full", fanout=12, every=0.5, deadline=2, version="*")
    await d.job("once", {"w": [0, 0.8]}, True, fanout=8, every=0.5, deadline=5, attempts=1)
    await d.job("panel", {"w": [0, 0.8]}, True, panel={"x": 4, "y": 3}, every=0.5, deadline=5.5)
    auto = await d.job("auto", late, fanout=12, every=0.3, **brisk)
    for i in d.count():
        await auto.call("set_input", auto.job.set_input(auto.order(i)), i=i)
        await asyncio.sleep(random.uniform(0, 1.5))


async def mapping(d, h, size, overlap=0, **options):
    for n in d.count():
        await h.map((f"k{n * (size - overlap) + m}" for m in range(size) if d.on), **options)


async def bulk(d):
    """Many small rounds that settle out of order: votes, waves, panels, versions, Retry and timeouts."""
    quick, vote = {"slow": 0.003}, {"w": [0, 0.5], "kind": "vote"}
    shaky, waves = vote | {"retry": 0.15, "bad": 0.05}, {"wave": 2, "until": th.Lead(2)}

    async def start(name, conduct, size, options, **spec):
        d.go(mapping(d, await d.job(name, conduct, **spec), size, **options))

    unordered = {"ordered": False}
    await start("small", quick, 1500, unordered, fanout=1, rate=150)
    await start("padded", quick | {"n": 6000}, 300, {"overlap": 50}, fanout=3, rate=150, keep_inputs=True)
    await start(
        "timed", {"w": [0, 0.8]}, 400, unordered | {"timeout": 1.5, "retry": False}, fanout=2, rate=100
    )
    await start(
        "all", vote | {"kind": "all", "bad": 0.05}, 60, {}, fanout=6, quorum=0.7, rate=60, late="carry"
    )
    await start("vote", shaky, 60, unordered, fanout=7, quorum=0.6, rate=70, keep_values=True)
    await start("decided", vote, 60, {}, fanout=7, close="decided", rate=70)
    await start("waves", vote, 900, unordered, fanout=6, late_window=0, rate=200, **waves)
    await start("churned", shaky, 200, unordered, handler="churn", fanout=6, rate=120, **waves)
    await start("judges", shaky, 100, unordered, panel={"x": 2, "y": 1}, rate=60)
    await start("tight", {"w": [0.1, 0.4]}, 25, {"overlap": 5}, handler="tight", fanout=4)
    await start("either", {}, 30, {"overlap": 20}, handler="full", version="v2", fanout=3, rate=30)
    mixed = await d.job("mixed", handler="full", fanout=3, rate=60)
    for version in "v1", "v2":
        d.go(mapping(d, mixed.through(await d.client.job("mixed")), 30, overlap=5, version=version))


async def long_tasks(d):
    """Saved states up to 64 KiB, spend, a budget and task_timeout."""
    steps = {"w": [0.5, 1.2], "steps": 8}
    saves = await d.job("saves", steps, handler="churn", fanout=2, deadline=40, attempts=8, keep_inputs=True)
    hangs = await d.job(
        "hangs", {"w": [0.2, 0.5], "steps": 4, "hang": 0.1}, fanout=3, deadline=20, task_timeout=3
    )
    again = await d.job(
        "again", {"w": [0.2, 0.7], "steps": 4, "retry": 0.15, "bad": 0.1}, fanout=3, deadline=20
    )
    paid = await d.job("paid", {"steps": 1}, fanout=2, budget={"all": 6})

    async def saving(conduct):
        for _ in d.count(10):
            if r := await saves.submit(uid(), f"k{uid()}", conduct):
                await saves.answer(r)
            await asyncio.sleep(0.2)

    async def paying():
        limit = 6
        for i in d.count(3):
            spent = (await patiently(paid.job.info)).spent.get("all", 0)
            if r := await paid.submit(i):
                if spent >= limit:
                    await asyncio.sleep(0.7)
                    log("held", j=paid.j, r=r)
                    limit = spent + 6
                    while isinstance(await paid.update(budget={"all": limit}), TimeoutError):
                        pass
                await paid.answer(r)

    for lane in range(24):
        d.go(saving({"state": 65_500 if lane < 6 else 100, "n": 900_000 if lane > 3 else 0}))
    d.go(paying())
    for h in hangs, again:
        d.go(mapping(d, h, 12, ordered=False, retry=False))


async def limits(d):
    """Values near 1 MiB, and results too large to be stored with their seals."""

    async def asking(name, kind, size, gap, **spec):
        h = await d.job(name, {"kind": kind, "size": size, "slow": 0.2}, deadline=20, **spec)
        for _ in d.count(gap):
            await asyncio.sleep(random.uniform(gap / 2, gap))
            keys = [None if "late" in spec else f"k{uid()}" for _ in range(2)]
            for key in keys:
                if r := await h.submit(uid(), key):
                    d.go(h.answer(r))
            if keys[0] and random.random() < 0.3:
                await asyncio.sleep(random.uniform(0, 0.4))
                await h.cancel(keys[:1], running=True)

    d.go(asking("large", "list", MIB - 15, 25, fanout=9, keep_values=True))
    d.go(asking("large-late", "list", 700_000, 15, fanout=6, quorum=0.6, late="carry", handler="churn"))
    d.go(asking("vectors", "vec", 262_000, 15, fanout=4, quorum=0.7, late="carry"))
    d.go(asking("large-waves", "all", 900_000, 25, fanout=9, wave=3, until=th.Lead(3), keep_values=True))


async def brim(d):
    """Rounds with nearly 64 MiB of values, and a job with nearly 48 MiB of saved states."""
    wide = await d.job(
        "brim", {"kind": "list", "size": MIB - 15, "w": [0, 12]}, handler="wide", fanout=63, deadline=40
    )
    steps = {"w": [8, 12], "steps": 3, "state": 65_500}
    states = await d.job("brim-states", steps, handler="churn", fanout=8, deadline=70, attempts=16, rate=80)
    d.go(mapping(d, states, 88, ordered=False, retry=False))
    for n in d.count(30):
        if r := await wide.submit(n, f"k{n}"):
            await wide.answer(r)
        await asyncio.sleep(10)


async def spool(d):
    """Queues past the 64 MiB that a job holds in memory, with repeats, replacements and cancels on disk."""

    async def cycles(name, count, size, rate):
        h = await d.job(name, {"n": size}, fanout=1, rate=rate, keep_inputs=count < 1000)
        for n in d.count(25):
            keys = [f"q{n}-{m}" for m in range(count)]
            await h.do("pause")
            await h.enqueue(keys)
            await h.cancel(random.sample(keys, count // 4))
            await h.map([f"t{n}-{m}" for m in range(8)], timeout=1, ordered=False, retry=False)
            touched = random.sample(keys[-count // 5 :], 12)
            for step in range(60):
                key = random.choice(touched)
                if step == 40:
                    await h.do("resume")
                if random.random() < 0.2:
                    await h.cancel([key])
                else:
                    await h.submit(key + random.choice(["", "/1", "/2"]), key, replace=random.random() < 0.7)
            await h.do("resume")
            await h.job.seal((await patiently(h.job.info)).submitted, timeout=None)
            for key in touched:
                await h.call("key", h.job.seal(key=key), key=key)
            await asyncio.sleep(8)

    d.go(cycles("spool", 3000, 30_000, 150))
    d.go(cycles("spool-large", 90, MIB - 200, 3))


async def ballast(d):
    """Two paused queues that fill a shard's memory, so that with one shard other jobs' go to disk early."""
    for name in "ballast1", "ballast2":
        h = await d.job(name, {"n": MIB - 200}, fanout=1)
        await h.do("pause")
        await h.enqueue([f"k{n}" for n in range(66)])


async def short_keep(d):
    """Seals that last 20 s, read again by round, key and input on both sides of that age."""
    h = await d.job("kept", {"hang": 0.01}, audited=False, fanout=2, keep=20, rate=40, keep_inputs=True)
    sealed = []

    async def keeping():
        async for seal in h.job.map(((f"e{n}", h.order(f"e{n}")) for n in d.count()), window=40):
            sealed.append(seal)

    async def rereading(pin):
        for _ in d.count():
            await asyncio.sleep(0.1)
            if not sealed:
                continue
            old, how = random.choice(sealed[-600:]), random.choice(["round", "key"])
            try:
                seal = await (
                    pin.job.seal(key=old.key) if how == "key" else pin.job.seal(old.round, timeout=0)
                )
                found = [seal.digest, len(await seal.contributors()), (await seal.input())["i"]]
                got = "same" if found == [old.digest, old.fresh, old.key] else "other"
            except ERRORS as error:
                got = type(error).__name__
            age = time.time() - old.sealed_at
            gone = ["Expired"] + ["NotFound"] * (how == "key") if age > 20 else []
            expect(
                "D12 D13 C34 retention", got, ["same", "TimeoutError", *gone], age=age, how=how, r=old.round
            )

    d.go(keeping())
    for pin in await d.pins(h):
        d.go(rereading(pin))
