"""Loads for seats and closing rules. Their pools have few workers to spare, so a seat that is lost shows."""

import asyncio
import random
from contextlib import suppress
from time import monotonic as now

from events import log, uid
from tangle import shapes, some_settings

import tallyhouse as th


async def asking(d, name, conduct, lanes=2, keyed=True, **spec):
    """A job with so many inputs under way at a time. Its audit reads every round's seats."""
    h = await d.job(name, conduct | {"seats": True}, keep_values=True, **spec)

    async def lane():
        for _ in d.count(2):
            if r := await h.submit(uid(), f"k{uid()}" if keyed else None):
                await h.answer(r)
            await asyncio.sleep(random.uniform(0, 0.3))

    for _ in range(lanes):
        d.go(lane())


async def attempts(d):
    """Failures, abstentions and Retry, on six workers that nothing befalls."""
    few, work = {"handler": "few", "deadline": 20}, {"w": [0, 0.8]}
    await asking(d, "fails", work | {"fail": 0.25}, 4, fanout=3, **few)
    await asking(d, "twice", work | {"fail": 0.25}, 4, fanout=4, attempts=2, **few)
    await asking(d, "abstains", work | {"bad": 0.25}, fanout=3, **few)
    await asking(d, "slack", work | {"fail": 0.2}, fanout=4, quorum=0.75, floor=0.25, **few)
    await asking(d, "retries", work | {"retry": 0.18, "after": 0.4, "fail": 0.1}, 4, fanout=3, **few)
    await asking(d, "quota", work | {"first": {"retry": 0.8}, "after": 0.2, "fail": 0.1}, 4, fanout=3, **few)
    await asking(d, "tags", work | {"fail": 0.2, "retry": 0.1}, 3, panel={"x": 2, "y": 1}, **few)
    await asking(
        d, "tides", work | {"fail": 0.15, "kind": "vote"}, 3, fanout=4, wave=2, until=th.Lead(2), **few
    )


async def patience(d):
    """Six workers that are killed, paused and drained two at a time."""
    pairs, work = {"handler": "pairs", "deadline": 20}, {"w": [0.2, 2]}
    await asking(d, "patient", work, 3, fanout=6, patience=8, **pairs)
    await asking(d, "hasty", work, 3, fanout=6, handler="pairs", deadline=4)
    await asking(d, "spares", work | {"fail": 0.15}, 4, fanout=3, attempts=2, **pairs)
    await asking(
        d, "drains", {"w": [2, 5], "fail": 0.15}, 6, fanout=3, attempts=2, handler="pairs", deadline=40
    )
    await asking(d, "single", work, fanout=4, attempts=1, **pairs)
    await asking(
        d, "moves", work | {"first": {"retry": 0.6, "w": [0, 0.2]}, "after": 0.3}, 3, fanout=4, **pairs
    )
    await asking(
        d, "sides", work | {"kind": "vote", "fail": 0.1}, 3, panel={"x": 3, "y": 2}, rate=30, **pairs
    )
    paid = work | {"kind": "vote", "steps": 1}
    await asking(d, "swells", paid, 3, fanout=6, wave=2, until=th.Lead(3), budget={"all": 1e9}, **pairs)


async def benching(d):
    """One worker of five is too slow for short deadlines, and in the run's second half also fails."""

    async def watching():
        for _ in d.count():
            t0 = now()
            with suppress(TimeoutError):
                for worker, cause in (await d.client.status()).live.benched:
                    log("benched", w=worker, cause=cause, t0=t0)
            await asyncio.sleep(0.5)

    flawed = {"handler": "flawed", "fanout": 5}
    d.go(watching())
    await asking(d, "brisk", {"first": {"w": [2, 3]}}, 4, deadline=0.7, **flawed)
    await asking(d, "roomy", {"first": {"w": [4, 6]}}, 1, deadline=20, **flawed)
    await asyncio.sleep((d.until - now()) / 2)
    await asking(d, "sour", {"first": {"fail": 1}}, 1, deadline=8, **flawed)


async def closing(d):
    """Each closing rule, and a job with no workers."""
    work = {"w": [0, 0.4], "slow": 0.3}
    await asking(d, "graced", work, fanout=6, quorum=0.5, grace=0.8)
    await asking(d, "whole", work, fanout=4, close="deadline", deadline=2)
    await asking(d, "first", work | {"hang": 0.1}, fanout=8, quorum=0.5, floor=0.25)
    await asking(d, "strict", work | {"bad": 0.1}, fanout=4, floor=1)
    await asking(d, "nobody", {}, 1, handler="nobody", fanout=2, deadline=2)


async def stragglers(d):
    """Late work among submitted rounds, which often finds none open."""
    work = {"w": [0, 0.3], "slow": 0.3, "fail": 0.05}
    for name, lanes in ("trickle", 1), ("stream", 4):
        await asking(d, name, work, lanes, keyed=False, fanout=6, quorum=0.5, late="carry", late_share=16)


async def medley(d):
    """Random definitions that never change, on the small pools."""
    for n in range(16):
        conduct = {"kind": "vote", "w": [0, random.choice([0.1, 0.6])], "after": random.choice([0.05, 0.5])}
        conduct |= {odds: random.choice([0, 0, 0.12]) for odds in ("slow", "bad", "fail", "retry")}
        spec = random.choice(shapes("vote", random.random() < 0.3)) | some_settings(5)
        spec |= {"budget": None, "every": None, "deadline": random.choice([2, 6, 15, 15])}
        spec = {setting: value for setting, value in spec.items() if value is not None}
        handler = random.choice(["few", "pairs", "pairs"])
        await asking(d, f"medley{n}", conduct, keyed=random.random() < 0.7, handler=handler, **spec)
