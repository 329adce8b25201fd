"""Following jobs, several seats for one worker, and weights."""

import asyncio
import random

from driver import expect, patiently
from events import uid
from loads import mapping
from stored import LARGE, asking


async def insist(h, i, key, **options):
    """Gives the round of a submit that is sent until it is answered."""
    while not (r := await h.submit(i, key, **options)):
        await asyncio.sleep(0.2)
    return r


async def revising(d, head, middle, last):
    """One key is asked again and replaced. Each stage must then answer for its source's present seal."""
    key = f"k{uid()}"
    for _ in d.count(10):
        i = uid()
        r = await insist(head, i, key, replace=True)
        if (await head.job.seal(r, timeout=None)).status == "short":
            r = await insist(head, i, key, retry=True)
        second = await patiently(lambda: middle.job.seal(key=key, timeout=30))
        expect("G4 a key's second stage", second.source.round, [r], j=middle.j, key=key)
        if second.status == "short" and not second.source.withheld:
            again = await insist(middle, i, key, retry=True)
            second = await patiently(lambda: middle.job.seal(key=key, timeout=30))
            expect("G4 a stage that was asked again", [second.round, second.source.round], [[again, r]])
        third = await patiently(lambda: last.job.seal(key=key, timeout=30))
        expect("G4 a key's third stage", third.source.round, [second.round], j=last.j, key=key)
        await asyncio.sleep(random.uniform(0, 0.5))


async def feeding(d, head):
    for n in d.count(10):
        keys = [f"q{n}-{m}" for m in range(12)]
        await head.enqueue(keys)
        await head.cancel(random.sample(keys, 2), running=random.random() < 0.5)
        await asyncio.sleep(random.uniform(1, 4))


async def pausing(d, h):
    for _ in d.count(15):
        await h.do("pause")
        await asyncio.sleep(random.uniform(1, 10))
        while isinstance(await h.do("resume"), Exception):
            pass
        await asyncio.sleep(random.uniform(1, 6))


async def stages(d):
    """A chain of three jobs with a paused branch, and a periodic job's follower, which is created late."""
    then = {"stage2": {"bad": 0.25, "of": "sum"}, "stage3": {"of": "sum"}, "branch": {"of": "sum"}}
    conduct = {"bad": 0.15, "slow": 0.1, "then": then}
    head = await d.job("stage1", conduct, handler="churn", fanout=3, attempts=1, deadline=2)
    middle = await d.job("stage2", source=head, handler="churn", fanout=2, floor=1, attempts=1)
    last = await d.job("stage3", source=middle, fanout=1, keep_inputs=True)
    d.go(pausing(d, await d.job("branch", source=head, fanout=2)))
    d.go(feeding(d, head))
    for _ in range(4):
        d.go(revising(d, head, middle, last))
    conduct = {"w": [0, 0.15], "slow": 0.15, "then": {"echo": {"of": "sum"}}}
    beat = await d.job("beat", conduct, True, fanout=4, every=0.5, deadline=0.8)
    await asyncio.sleep(4)
    await d.job("echo", source=beat, fanout=1)


async def stored_stages(d):
    """A follower, often paused, of a job whose inputs and results are stored. The run needs `--store`."""
    conduct = {"kind": "list", "size": LARGE, "n": LARGE, "then": {"digests": {"of": "list"}}}
    head = await d.job("drafts", conduct, handler="churn", fanout=2, deadline=20)
    d.go(pausing(d, await d.job("digests", source=head, fanout=1, deadline=20, keep_inputs=True)))
    d.go(asking(d, head, 3))


async def samples(d):
    """Fan-outs that need several seats of each worker, in pools that last and in one that does not."""
    shaky, long = {"w": [0, 0.6], "bad": 0.05}, {"w": [0.3, 1], "steps": 3}
    late = {"w": [0, 0.15], "slow": 0.15}
    few = await d.job("samples", shaky, handler="few", fanout=12, seats_per_worker=4, keep_values=True)
    lost = await d.job("samples-lost", long, handler="pairs", fanout=8, seats_per_worker=3, deadline=15)
    brisk = {"every": 0.6, "deadline": 0.8, "quorum": 0.7, "late": "carry"}
    await d.job("samples-late", late, True, fanout=30, seats_per_worker=2, **brisk)
    failed = await d.job(
        "samples-failed", {"fail": 1}, handler="flawed", fanout=4, seats_per_worker=3, rate=4
    )
    for h in few, lost, failed:
        d.go(mapping(d, h, 4, ordered=False, retry=False))


async def weights(d):
    """Weighted votes under each closing rule, and weighted statistics."""
    ballots = {"w": [0, 0.5], "kind": "ballots"}
    usual = {"fanout": 9, "quorum": 0.6, "rate": 30}
    for h in (
        await d.job("ballots", ballots | {"bad": 0.05}, handler="churn", **usual),
        await d.job("ballots-decided", ballots, close="decided", **usual),
        await d.job("scores", {"w": [0, 0.5], "kind": "scores"}, handler="churn", late="carry", **usual),
    ):
        d.go(mapping(d, h, 20, ordered=False))
