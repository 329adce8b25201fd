"""Watches a cluster from outside, through each node: its live count, its failovers and its state."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable

import numpy as np

from tallyhouse import aio
from tallyhouse.config.profile import Profile
from tallyhouse.drill import records
from tallyhouse.drill.clock import Clock
from tallyhouse.drill.records import Interval, Rows
from tallyhouse.errors import TallyhouseError
from tallyhouse.wire.api import NodeStatus, NodeUsage, ReadUsage, Status

SAMPLE_S = 0.1
CALL_S = 1.0
USAGE_S = 3.0
PROBE_S = 0.02  # between one node's probes of one shard
PROBERS = 3  # nodes through which each shard is probed
RECOVERY_S = 60.0
FAILURES = TallyhouseError, TimeoutError


class Watch:
    def __init__(self, profile: Profile) -> None:
        self.nodes = list(profile.nodes)
        self.latest_count: int | None = None
        self._clients = {node: aio.connect(profile, node=node) for node in self.nodes}
        self._any = aio.connect(profile)

    async def open(self, stack: contextlib.AsyncExitStack) -> None:
        for client in (self._any, *self._clients.values()):
            await stack.enter_async_context(client)

    async def sample_live(self, clock: Clock, start: float, end: float) -> Rows:
        samples = []

        async def sample(index: int, client: aio.Client) -> None:
            await clock.until(start + SAMPLE_S * index / len(self.nodes))
            while (asked := clock.now()) < end:
                count, age = records.NO_ANSWER, 0.0
                with contextlib.suppress(*FAILURES):
                    live = await asyncio.wait_for(client.live(), CALL_S)
                    count, age = records.UNKNOWN if live.count is None else live.count, live.age
                    self.latest_count = live.count or self.latest_count
                samples.append((index, asked, clock.now(), count, age))
                await clock.until(asked + SAMPLE_S)

        await asyncio.gather(*(sample(index, client) for index, client in enumerate(self._clients.values())))
        return np.array(samples, records.SAMPLE)

    async def longest_failover_s(self, clock: Clock, prefix: str, windows: list[Interval]) -> float:
        """The longest wait, within the windows, between two calls that went through one shard's log."""
        if not windows:
            return 0.0
        names = {job.shard: job.name for job in await self._any.jobs() if job.name.startswith(prefix)}
        probes = []
        for shard, name in names.items():
            nodes = [self.nodes[(shard + turn) % len(self.nodes)] for turn in range(PROBERS)]
            probes.append(
                self._probe_shard([await self._clients[node].job(name) for node in nodes], clock, windows)
            )
        return max(await asyncio.gather(*probes), default=0.0)

    async def _probe_shard(self, handles: list[aio.Job], clock: Clock, windows: list[Interval]) -> float:
        longest_s = last = 0.0

        async def probe(turn: int, job: aio.Job, end: float) -> None:
            nonlocal longest_s, last
            await asyncio.sleep(PROBE_S * turn / PROBERS)
            while last < end and clock.now() < end + RECOVERY_S:
                with contextlib.suppress(*FAILURES):
                    await job.info()
                    longest_s, last = max(longest_s, clock.now() - last), clock.now()
                await asyncio.sleep(PROBE_S)

        for start, end in windows:
            await clock.until(start)
            last = clock.now()
            probes = [asyncio.create_task(probe(turn, job, end)) for turn, job in enumerate(handles)]
            await asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED)
            longest_s = max(longest_s, clock.now() - last - PROBE_S)
            for task in probes:
                task.cancel()
        return longest_s

    async def usage(self, node: str, thorough: bool) -> NodeUsage | None:
        with contextlib.suppress(*FAILURES):
            call = self._clients[node].call(ReadUsage(thorough=thorough), NodeUsage)
            usage: NodeUsage = await asyncio.wait_for(call, USAGE_S)
            return usage
        return None

    async def jobs_led(self, asked: list[str]) -> dict[str, int]:
        for node in asked:
            with contextlib.suppress(*FAILURES):
                status = await asyncio.wait_for(self._clients[node].status(), CALL_S)
                return {each.name: each.jobs_led for each in status.nodes}
        return {}

    async def wait_for(self, node: str, serving: bool) -> None:
        """Until a restarted node answers, and if asked has also recovered. It gives up in the end."""

        def back(status: Status) -> bool:
            return not serving or any(each.name == node and each.state == "serving" for each in status.nodes)

        await _status_once(self._clients[node], back)

    async def settled(self) -> Status | None:
        """The status once every node is serving, or else the last that could be had."""
        return await _status_once(
            self._any, lambda status: all(node.state == "serving" for node in status.nodes)
        )


async def _status_once(client: aio.Client, good: Callable[[Status], bool]) -> Status | None:
    status = None
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(RECOVERY_S):
            while True:
                with contextlib.suppress(*FAILURES):
                    if good(status := await client.status()):
                        break
                await asyncio.sleep(SAMPLE_S)
    return status


def holders(nodes: list[NodeStatus]) -> dict[int, dict[str, str]]:
    found: defaultdict[int, dict[str, str]] = defaultdict(dict)
    for node in nodes:
        for replica in node.replicas:
            found[replica.group][node.name] = node.address
    return dict(found)
