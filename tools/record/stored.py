"""Inputs, results and saved states that go through the store. The run needs `--store`."""

import asyncio
import random
from contextlib import suppress
from time import monotonic as now

import payloads
from driver import ERRORS, expect, patiently
from events import uid
from payloads import MIB

import tallyhouse as th

LARGE = MIB + 50_000


async def asking(d, h, gap, keyed=True, **conduct):
    """One round at a time, some of which are cancelled as they run."""
    for _ in d.count(6):
        key = f"k{uid()}" if keyed else None
        if r := await h.submit(uid(), key, conduct):
            if key and random.random() < 0.1:
                await asyncio.sleep(random.uniform(0, 0.4))
                await h.cancel([key], running=True)
            await h.answer(r)
        await asyncio.sleep(random.uniform(0, gap))


async def sharing(d, h):
    """Backlogs whose inputs all name one blob."""
    for n in d.count(10):
        blob = await patiently(lambda n=n: h.job.put(payloads.pad(n, 300_000)))
        await h.enqueue([f"b{n}-{m}" for m in range(6)], blob=[blob, n, 300_000])
        await asyncio.sleep(random.uniform(2, 6))


async def saving(d, h):
    """Once the rounds have ended, none of their states is left in the store."""
    await asyncio.gather(*(asking(d, h, 0.3) for _ in range(6)))
    await h.job.seal((await patiently(h.job.info)).submitted, timeout=None)
    if (d.home.parent / "followed").exists():  # a backup that is killed holds up deleting for minutes
        return
    until = max(now(), d.until) + 30
    while (left := list(d.home.parent.glob(f"store/*/*/{h.job.id}/*"))) and now() < until:
        await asyncio.sleep(0.5)
    expect("V3 states that outlast their rounds", [path.name for path in left], [[]])


async def stored(d):
    """Each way into the store, on workers that are killed, paused and drained."""
    usual = {"handler": "churn", "deadline": 20, "floor": 0.01, "attempts": 6}
    large = {"kind": "list", "size": LARGE, "slow": 0.3}
    inputs = await d.job("stored-inputs", {"n": LARGE, "slow": 0.3}, fanout=3, keep_inputs=True, **usual)
    results = await d.job("stored-results", large, fanout=3, keep_values=True, **usual)
    late = await d.job("stored-late", large, fanout=4, quorum=0.5, late="carry", **usual)
    model = await d.job("stored-model", {"kind": "tensors", "size": 30_000, "slow": 0.3}, fanout=4, **usual)
    blobs = await d.job("stored-blobs", {"kind": "put", "size": 5000}, fanout=2, keep_inputs=True, **usual)
    steps = {"w": [0.6, 1.4], "steps": 5, "state": 70_000}
    states = await d.job("stored-states", steps, fanout=2, late_window=0, **usual)
    for h in inputs, inputs, results, model:
        d.go(asking(d, h, 2))
    d.go(asking(d, late, 3, keyed=False))
    d.go(sharing(d, blobs))
    d.go(saving(d, states))


async def trim(h):
    with suppress(*ERRORS):  # it is refused while a follower needs one of the rounds
        await h.job.trim(before_round=(await h.job.info()).sealed + 1)


async def reusing(d, h):
    """A blob is named again as a trim deletes it. The submit is refused, or the blob stays."""
    for n in d.count(12):
        blob = await patiently(lambda n=n: h.job.put(payloads.pad(n, 5000)))
        first, second = (h.order(f"{n}-{m}", blob=[blob, n, 5000]) for m in range(2))
        await (await patiently(lambda x=first: h.job.submit(x, key=x["i"]))).result()
        await asyncio.sleep(random.choice([0, 2.5]))  # by when the blob has left the shard's memory
        await trim(h)
        await asyncio.sleep(random.choice([0, random.uniform(0, 3)]))
        try:
            seal = await (await patiently(lambda x=second: h.job.submit(x, key=x["i"]))).result()
            await asyncio.sleep(3)
            given = await patiently(seal.input)
            got = await patiently(given["blob"][0].read) == payloads.pad(n, 5000)
        except (th.Expired, th.Damaged) as error:
            got = type(error).__name__
        expect("V2 a blob that is named again after a trim", got, [True, "Expired"], j=h.j, n=n)


async def trimmed(d):
    """Trims beside submits that name their blobs, and beside a follower whose results pass them on."""
    conduct = {"kind": "put", "size": 5000, "then": {"stored-passed": {"kind": "passed", "of": "put"}}}
    head = await d.job("trimmed", conduct, audited=False, handler="churn", fanout=1, attempts=8)
    await d.job("stored-passed", source=head, handler="churn", fanout=2)
    brief = {"fanout": 1, "deadline": 1, "late_window": 0, "keep_inputs": True}
    for n in range(6):
        d.go(reusing(d, await d.job(f"reused{n}", audited=False, **brief)))
    for n in d.count(8):
        await head.enqueue([f"t{n}-{m}" for m in range(5)])
        await asyncio.sleep(random.uniform(0, 1.5))
        await trim(head)
