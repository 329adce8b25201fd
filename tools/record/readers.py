"""Loads that go through each node alone, in Python and over HTTP."""

import asyncio
import json
import random
from contextlib import suppress
from time import monotonic as now

from driver import expect
from events import log

import tallyhouse as th


async def live(d):
    async def counting(node, client):
        for _ in d.count():
            handler, t0 = random.choice(["steady", "churn", "churn"]), now()
            with suppress(TimeoutError):
                got = await client.live(handler=handler)
                log("live", node=node, t0=t0, handler=handler, count=got.count, age=got.age)
            await asyncio.sleep(0.1)

    for node, client in d.pinned.items():
        d.go(counting(node, client))


async def registers(d):
    """Each key, and one job's fan-out, is a register with one writer. Two drivers also race with `after`."""
    keys, knob, chain = [await d.job(name, fanout=2) for name in ("keys", "knob", "chain")]
    key_pins, knob_pins = await d.pins(keys), await d.pins(knob)
    names = [f"r{n}" for n in range(4)]

    async def write(key, i):
        """Gives whether it was confirmed."""
        node, by_http = random.choice(d.nodes), random.random() < 0.3
        if key == "knob" and by_http:
            return await d.overwrite(node, "PATCH", "knob", "", {"spec": {"fanout": i}}, 0.7)
        if key == "knob":
            return not isinstance(await random.choice([knob, knob, *knob_pins]).update(fanout=i), Exception)
        if by_http:
            body = {"input": keys.order(i), "key": key, "replace": True}
            return await d.overwrite(node, "POST", "keys", "/rounds", body, 0.7)
        return bool(await random.choice([keys, keys, *key_pins]).submit(i, key, replace=True))

    async def writing(key):
        for n in d.count():
            i, t0 = n + 2 if key == "knob" else f"{key}/{n - random.choice([0, 0, 0, 2, 3])}", now()
            log("write", key=key, i=i, t0=t0, ok=await write(key, i))
            await asyncio.sleep(random.choice([0, 0.1, 0.5, 1]))

    async def reading(key_pin, knob_pin):
        for _ in d.count():
            key, t0 = random.choice(["knob", *names]), now()
            try:
                if key == "knob":
                    log("read", key=key, t0=t0, i=(await knob_pin.job.info()).spec.fanout)
                else:
                    seal = await key_pin.job.seal(key=key, ordered=random.random() < 0.5)
                    log("read", key=key, t0=t0, j=keys.j, r=seal.round)
                    keys.saw(
                        await random.choice(key_pins).job.seal(seal.round, timeout=0, ordered=False), "pin"
                    )
            except th.NotFound:
                log("read", key=key, t0=t0, i="NotFound")
            except TimeoutError:
                pass
            await asyncio.sleep(0.05)

    async def chaining(h):
        for n in d.count():
            with suppress(TimeoutError):
                await h.submit(f"{id(h)}/{n}", after=(await h.job.info()).submitted)
            await asyncio.sleep(random.uniform(0, 0.5))

    for key in ["knob", *names]:
        d.go(writing(key))
    for pins in zip(key_pins, knob_pins, strict=True):
        d.go(reading(*pins))
    for pin in (await d.pins(chain))[:2]:
        d.go(chaining(pin))


async def server_events(reader):
    text, is_chunked = b"", b"chunked" in await reader.readuntil(b"\r\n\r\n")
    while is_chunked and (size := int(await reader.readuntil(b"\r\n"), 16)):
        *blocks, text = (text + (await reader.readexactly(size + 2))[:-2]).split(b"\n\n")
        for block in blocks:
            yield dict(line.partition(": ")[::2] for line in block.decode().splitlines())


async def web(d):
    """Batches, `answers` and both kinds of stream, each request to any node."""
    h = await d.job("batch", {"slow": 0.02}, fanout=2, keep_values=True, keep_inputs=True)

    def saw(seal, by):
        log("got", j=h.j, r=seal["round"], digest=seal["digest"][:16], by=by)

    async def post(path, body):
        while True:
            code, got = await d.http(random.choice(d.nodes), "POST", f"/v1/jobs/batch/{path}", body, 1.5)
            if code not in (429, 503):
                expect("H3 H5 H12 status", code, [200], path=path)
                return got
            await asyncio.sleep(0.05)

    async def batches():
        for n in d.count(3):
            keys, t0 = [f"b{n}-{m}" for m in range(20)], now()
            got = await post("batch", {"rounds": [{"key": key, "input": h.order(key)} for key in keys]})
            for key, r in zip(keys, got["rounds"], strict=True):
                if isinstance(r, int):
                    log("call", op="submit", j=h.j, t0=t0, key=key, i=key, r=r, err=None)
            await asyncio.sleep(0.5)

    async def answers():
        got = {}
        while not got.get("ended"):
            body = {"cursor": got["cursor"]} if got else {}
            got = await post(f"answers?wait=1&limit={random.choice([7, 100])}", body)
            for seal in got["seals"]:
                saw(seal, "answers")
            await asyncio.sleep(0.02)

    async def stream(by, query):
        resume = ""
        while True:
            writer, path = None, f"/v1/jobs/batch/events{query}"
            with suppress(OSError, asyncio.IncompleteReadError):
                async with asyncio.timeout(random.uniform(1, 5)):
                    reader, writer = await d.dial(random.choice(d.nodes), "GET", path, headers=resume)
                    async for event in server_events(reader):
                        if event.get("event") == "end":
                            return
                        if event.get("event") == "seal":
                            resume = f"Last-Event-ID: {event['id']}\r\n"
                            saw(json.loads(event["data"]), by)
            if writer:
                writer.transport.abort()
            await asyncio.sleep(0.05)

    for work in batches(), answers(), stream("stream", ""), stream("unordered stream", "?ordered=false"):
        d.go(work)
