"""Loads that start and drain workers of their own."""

import asyncio
import itertools
import random

from driver import expect, patiently
from events import uid
from workers import make_worker


class Crew:
    def __init__(self, d, handler):
        self._d, self._handler, self._numbers, self._serving = d, handler, itertools.count(1), {}

    def hire(self, tags=None):
        profile = str(self._d.home / "fleet.toml")
        worker = make_worker(profile, self._handler, next(self._numbers), self._handler, "", "", tags=tags)
        self._serving[worker] = asyncio.create_task(worker.serve())
        return worker

    async def drain(self, *workers):
        for worker in workers:
            worker.drain()
        await asyncio.gather(*(self._serving.pop(worker) for worker in workers))

    async def counted(self, is_enough):
        while True:
            count = (await patiently(lambda: self._d.client.live(handler=self._handler))).count
            if count is not None and is_enough(count):
                return
            await asyncio.sleep(0.1)


async def backlogs(d):
    """A backlog waits under its floor of workers, says why, and is graded once they are there."""
    crew = Crew(d, "shifts")
    h = await d.job("backlog", handler="shifts", fanout=4, floor=0.75, deadline=10)
    for n in d.count(15):
        workers = [crew.hire() for _ in range(random.choice([0, 1, 2]))]
        before = await patiently(h.job.info)
        while isinstance(await h.enqueue([f"b{n}-{m}" for m in range(40)]), Exception):
            pass
        await asyncio.sleep(random.uniform(3, 8))
        info = await patiently(h.job.info)
        expect("T8 a backlog without workers", [info.settled, bool(info.blocked)], [[before.settled, True]])
        workers += [crew.hire() for _ in range(4 - len(workers))]
        await h.job.seal(info.submitted, timeout=None)
        expect("T8 a backlog's short rounds", (await patiently(h.job.info)).short, [before.short])
        await crew.drain(*workers)
        await crew.counted(lambda count: count == 0)


async def trades(d):
    """Six workers can just fill a panel of three tags. Each is replaced in turn, its successor first."""
    crew, sets = Crew(d, "judges"), ["x", "xy", "xy", "yz", "xyz", "z"]
    workers = [crew.hire(tags) for tags in sets]
    await crew.counted(lambda count: count == len(sets))
    panel = {"x": 2, "y": 2, "z": 2}
    h = await d.job("trades", {"w": [0, 1]}, audited=False, handler="judges", panel=panel, deadline=5)

    async def asking():
        for _ in d.count(8):
            if r := await h.submit(uid(), f"k{uid()}"):
                record = (await h.job.seal(r, timeout=None, ordered=False)).record
                left_out = record.silent + record.unoffered
                expect("S25 a panel's seats that left its base", left_out, [0], seal=repr(record))

    for _ in range(8):
        d.go(asking())
    for _ in d.count(8):
        at = random.randrange(len(sets))
        old, workers[at] = workers[at], crew.hire(sets[at])
        await crew.counted(lambda count: count > len(sets))
        await crew.drain(old)
        await crew.counted(lambda count: count == len(sets))
        await asyncio.sleep(random.uniform(0, 0.5))
