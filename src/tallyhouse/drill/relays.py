"""A process of relays: runs the real relay for each of its machines, and harms them as the plan says.

Its relays share an event loop and nothing else. It hosts no worker, so all its CPU is the relays' own.
"""

import asyncio
import gc
import logging
import os
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from math import inf

import numpy as np
import uvloop

from tallyhouse.config.profile import Profile, load_profile
from tallyhouse.drill.clock import Clock
from tallyhouse.drill.crew import NOTE_S, Note, Post, Start, Stop, save
from tallyhouse.drill.fleet.loop import STALL_S
from tallyhouse.drill.hosted_relay import HostedRelay
from tallyhouse.drill.plan import Harm, Plan, RelayFault
from tallyhouse.drill.records import RelayLog
from tallyhouse.relay.links import Link

BOOT_S = 1.0  # a new machine's relay starts this long before its first worker
LAG_S = 0.02  # between two looks at how late this loop runs


class TimedRelay(HostedRelay):
    """Counts the time that it takes from the loop, which the other relays wait for."""

    def __init__(self, profile: Profile, listen: str, number: int, spent_s: dict[int, float]) -> None:
        super().__init__(profile, listen)
        self._number, self._spent_s = number, spent_s

    def step(self) -> None:
        began = time.monotonic()
        HostedRelay.step(self)
        self._spent_s[self._number] += time.monotonic() - began

    def link_received(self, link: Link, data: bytes) -> None:
        began = time.monotonic()
        HostedRelay.link_received(self, link, data)
        self._spent_s[self._number] += time.monotonic() - began


class Machine:
    """One machine's relay. Faults may overlap, and it is in the state that all of them together give."""

    def __init__(self, boot: Callable[[], TimedRelay]) -> None:
        self._boot = boot
        self._harms: Counter[Harm] = Counter(["killed"])  # until it boots
        self._frozen = self._cut = False
        self.relay: TimedRelay | None = None

    def suffer(self, harm: Harm) -> None:
        self._harms[harm] += 1
        self._settle()

    def recover(self, harm: Harm) -> None:
        self._harms[harm] -= 1
        self._settle()

    def _settle(self) -> None:
        if self._harms["killed"]:
            if self.relay:
                self.relay.close()
            self.relay, self._frozen, self._cut = None, False, False
            return
        relay, new = self.relay or self._boot(), self.relay is None
        frozen, cut = self._harms["frozen"] > 0, self._harms["cut"] > 0
        if cut != self._cut:
            (relay.cut if cut else relay.heal)()
        if new:
            relay.start()
        if frozen != self._frozen:
            (relay.freeze if frozen else relay.thaw)()
        self.relay, self._frozen, self._cut = relay, frozen, cut


class RelayHost:
    def __init__(self, post: Post) -> None:
        self._post, orders = post, post.orders
        self._plan = plan = Plan(orders.scenario, orders.relay)
        profile = load_profile(orders.worker_profile)
        mine = plan.relays_in(orders.part, orders.parts)[post.index :: orders.relay_hosts].tolist()
        self._spent_s: dict[int, float] = defaultdict(float)  # by machine, since the last look at the lag
        self._machines = {
            number: Machine(partial(TimedRelay, profile, str(orders.relay_of(number)), number, self._spent_s))
            for number in mine
        }
        self._first_born = np.full(plan.machines, inf)
        np.minimum.at(self._first_born, plan.workers["machine"], plan.workers["born"])
        self._down: list[tuple[int, float, float]] = []
        self._lag_ms: Counter[int] = Counter()

    async def run(self) -> None:
        founders = [each for number, each in self._machines.items() if self._first_born[number] == -inf]
        for machine in founders:
            machine.recover("killed")
        while not all(machine.relay and machine.relay.node for machine in founders):
            await asyncio.sleep(NOTE_S)
        self._post.tell(Note("ready"))
        clock = Clock((await self._post.receive(Start)).zero)
        gc.freeze()  # a real relay's collections do not walk the objects of a hundred others
        async with asyncio.TaskGroup() as group:
            cpu_s = group.create_task(self._cpu_s(clock))
            faults = [fault for fault in self._plan.relay_faults if fault.machine in self._machines]
            newcomers = [number for number in self._machines if -inf < self._first_born[number] < inf]
            chores = [
                self._watch_lag(clock),
                *(self._harm(fault, clock) for fault in faults),
                *(self._boot(number, clock) for number in newcomers),
            ]
            tasks = [group.create_task(chore) for chore in chores]
            await self._post.receive(Stop)
            for task in tasks:
                task.cancel()
        log = RelayLog(down=self._down, lag_ms=dict(self._lag_ms), cpu_s=cpu_s.result())
        save(self._post.folder / f"relays-{self._post.index}.msgpack", log)

    async def _cpu_s(self, clock: Clock) -> float:
        await clock.until(0)
        before = time.process_time()
        await clock.until(self._plan.scenario.duration_s)
        return time.process_time() - before

    async def _boot(self, number: int, clock: Clock) -> None:
        await clock.until(self._first_born[number] - BOOT_S)
        self._machines[number].recover("killed")

    async def _harm(self, fault: RelayFault, clock: Clock) -> None:
        machine = self._machines[fault.machine]
        await clock.until(fault.start)
        start, end = clock.now(), inf
        machine.suffer(fault.harm)
        try:
            await clock.until(fault.end)
            machine.recover(fault.harm)
            end = clock.now()
        finally:
            self._down.append((fault.machine, start, end))

    async def _watch_lag(self, clock: Clock) -> None:
        """To the cluster, a relay that the drill held up was frozen."""
        everyone = dict.fromkeys(self._machines, 0.0)
        schedstat = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
        while True:
            before, queued_s = clock.now(), _queued_s(schedstat)
            await asyncio.sleep(LAG_S)
            lag_s = clock.now() - before - LAG_S
            spent_s = self._spent_s.copy()
            self._spent_s.clear()
            if self._plan.scenario.is_timed(before):
                self._lag_ms[max(0, round(lag_s * 1000))] += 1
            if lag_s > STALL_S:
                excused = held_up(lag_s, _queued_s(schedstat) - queued_s, everyone | spent_s)
                self._down += [(number, before, clock.now()) for number in excused]


def held_up(lag_s: float, queued_s: float, spent_s: dict[int, float]) -> list[int]:
    """The relays that would not have stalled, had they waited neither for a core nor for each other."""
    all_s = sum(spent_s.values())
    return [number for number, own_s in spent_s.items() if lag_s - queued_s - (all_s - own_s) <= STALL_S]


def _queued_s(schedstat: int) -> float:
    """How long this thread has waited for a core, in all."""
    return int(os.pread(schedstat, 100, 0).split()[1]) / 1e9


def main(post: Post) -> None:
    logging.basicConfig(filename=post.folder / f"relays-{post.index}.log", format="%(asctime)s %(message)s")

    async def run() -> None:
        await RelayHost(post).run()

    uvloop.run(run())
