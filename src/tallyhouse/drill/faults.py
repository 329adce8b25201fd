"""Node faults: applied to a local cluster, or taken on the scenario's word when someone else applies them."""

import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import threading
from collections.abc import AsyncIterator, Callable
from functools import partial
from pathlib import Path
from random import Random

import psutil

from tallyhouse.drill import scenario as keys
from tallyhouse.drill.clock import Clock
from tallyhouse.drill.crew import Crew, Cut, Heal
from tallyhouse.drill.records import Fault, Interval, Outage, Troubles
from tallyhouse.drill.scenario import Scenario
from tallyhouse.drill.usage import Usage
from tallyhouse.drill.watch import Watch
from tallyhouse.node.local import LocalCluster

AIM_S = 0.3  # the target is chosen this long before the fault
COPY_GAP_S = 0.2  # between the copies of two nodes' disks
# A fault from outside may come this much before its time, and its node be back this much after.
EARLY_S, LATE_S = 1.0, 5.0
LEFT_S = 2.0  # a node that is frozen or cut off for this long has been left by its workers
RESTARTS = "kill_node", "restart_node"

Action = Callable[[], None]


def declared(scenario: Scenario) -> Troubles:
    troubles = Troubles()
    for event in scenario.node_events():
        start, lifted, end = event.at_s - EARLY_S, event.ends_s - EARLY_S, event.ends_s + LATE_S
        if isinstance(event, keys.StarveNode):
            troubles.starved.append((start, end))
            continue
        whole, brief = event.target != "gateway", event.do != "kill_node" and event.for_s < LEFT_S
        troubles.faults.append(
            Fault(do=event.do, node=None, whole=whole, start=start, lifted=lifted, end=end, brief=brief)
        )
        if event.target in ("majority", "all"):
            troubles.outages.append(Outage(start, lifted, end, brief))
    return troubles


def outages(faults: list[Fault], nodes: int) -> list[Outage]:
    """The times when faults held too many nodes to leave a majority."""
    whole = [fault for fault in faults if fault.whole]
    surely = _without_majority([(fault.node, fault.start, fault.lifted) for fault in whole], nodes)
    maybe = _without_majority([(fault.node, fault.start, fault.end) for fault in whole], nodes)
    restarts = [(fault.node, fault.start, fault.lifted) for fault in whole if fault.do in RESTARTS]
    long = [(start, lifted) for start, lifted in surely if lifted - start >= LEFT_S]
    long += _without_majority(restarts, nodes)
    return [
        Outage(
            start,
            max((lifted for _, lifted in surely if start <= lifted <= end), default=start),
            end,
            brief=not any(start <= lifted <= end for _, lifted in long),
        )
        for start, end in maybe
    ]


def _without_majority(down: list[tuple[str | None, float, float]], nodes: int) -> list[Interval]:
    found: list[Interval] = []
    edges = sorted({edge for _, *ends in down for edge in ends})
    for start, end in itertools.pairwise(edges):
        if 2 * len({node for node, since, until in down if since <= start < until}) >= nodes:
            found.append((found.pop()[0] if found and found[-1][1] == start else start, end))
    return found


def starve(stop: Action, resume: Action, event: keys.StarveNode, clock: Clock, over: threading.Event) -> None:
    """Stop and resume some processes until it is `over`. It blocks, and leaves them running."""
    for period in itertools.count():
        begins = event.at_s + period * event.period_s
        if over.wait(begins + event.share * event.period_s - clock.now()):
            return
        stop()
        over.wait(begins + event.period_s - clock.now())
        resume()


class Saboteur:
    def __init__(
        self,
        cluster: LocalCluster,
        watch: Watch,
        usage: Usage,
        proxies: Crew,
        clock: Clock,
        say: Callable[[str], None],
    ) -> None:
        self._cluster, self._watch, self._usage, self._proxies = cluster, watch, usage, proxies
        self._clock, self._say = clock, say
        self._faults: list[Fault] = []
        self._starved: list[Interval] = []
        self._held: set[str] = set()  # nodes under a fault
        self._restarting = asyncio.Lock()

    async def run(self, scenario: Scenario) -> Troubles:
        events, random = scenario.node_events(), Random(scenario.seed)
        if any(isinstance(event, keys.KillNode) and event.disk == "old" for event in events):
            await self._copy_disks()
        async with asyncio.TaskGroup() as group:
            for at_s, together in itertools.groupby(events, lambda event: event.at_s):
                await self._clock.until(at_s - AIM_S)
                group.create_task(self._usage.sample())
                jobs_led = await self._watch.jobs_led(
                    [name for name in self._cluster.names if name not in self._held]
                )
                await self._clock.until(at_s)
                for event in together:
                    if isinstance(event, keys.RestartNode):
                        group.create_task(self._restart(event))
                        continue
                    for node in self._aim(event, jobs_led, random):
                        self._held.add(node)
                        group.create_task(self._strike(event, node))
        lost_majority = outages(self._faults, len(self._cluster.names))
        return Troubles(faults=self._faults, outages=lost_majority, starved=self._starved)

    def _aim(self, event: keys.NodeEvent, jobs_led: dict[str, int], random: Random) -> list[str]:
        free = [name for name in self._cluster.names if name not in self._held]
        ranked = sorted(free, key=lambda name: -jobs_led.get(name, 0))
        majority = len(self._cluster.names) // 2 + 1
        return {
            "leader": ranked[:1],
            "follower": ranked[-1:],
            "majority": ranked[:majority],
            "all": ranked,
            "gateway": random.sample(free, min(len(free), 1)),
        }[event.target]

    async def _restart(self, event: keys.RestartNode) -> None:
        """As an operator would: one at a time, and only a node that is well."""
        node, cluster = event.target, self._cluster
        async with self._restarting:
            while node in self._held:
                await asyncio.sleep(AIM_S)
            self._held.add(node)
            start = self._clock.now()
            self._say(f"{event.do}: SIGTERM to node {node}")
            await asyncio.to_thread(cluster.terminate, node)
            self._say(f"node {node} has exited, and is starting")
            lifted = self._clock.now()
            cluster.restart(node)
            await self._watch.wait_for(node, serving=True)
            self._say(f"node {node} is ready")
            self._held.remove(node)
            self._record(event.do, node, True, start, lifted)

    def _record(self, do: str, node: str | None, whole: bool, start: float, lifted: float) -> None:
        """A fault that ends now."""
        end = self._clock.now()
        self._faults.append(Fault(do=do, node=node, whole=whole, start=start, lifted=lifted, end=end))

    async def _strike(self, event: keys.NodeEvent, node: str) -> None:
        whole = event.target != "gateway"
        # Listing processes can take a second, which the probes on this loop would report as a failover.
        pids = {} if whole else await asyncio.to_thread(self._cluster.pids, node)
        gateway = pids.get("gateway-0")
        if not whole and gateway is None:
            self._say(f"{event.do}: node {node} has no gateway running")
            self._held.remove(node)
            return
        start = self._clock.now()
        async with self._fault(event, node, pids):
            self._say(f"{event.do}: {'' if whole else 'a gateway of '}node {node}, for {event.for_s:g} s")
            await self._clock.until(start + event.for_s)
        self._held.remove(node)
        if isinstance(event, keys.StarveNode):
            self._starved.append((start, self._clock.now()))
            return
        if isinstance(event, keys.KillNode) and whole:
            await self._watch.wait_for(node, serving=event.disk != "kept")
            self._say(f"node {node} is back, with its disk {event.disk}")
        known = node if whole or event.do != "kill_node" else None
        self._record(event.do, known, whole, start, start + event.for_s)

    @contextlib.asynccontextmanager
    async def _fault(self, event: keys.NodeEvent, node: str, pids: dict[str, int]) -> AsyncIterator[None]:
        cluster, gateway = self._cluster, pids.get("gateway-0")
        match event:
            case keys.IsolateNode():
                ports = None if gateway is None else await asyncio.to_thread(_source_ports, gateway)
                self._proxies.send(Cut(node, event.one_way, ports))
                yield
                self._proxies.send(Heal(node))
            case keys.StarveNode():
                stop: Action = partial(cluster.pause, node)
                resume: Action = partial(cluster.resume, node)
                if gateway is not None:
                    stop, resume = (
                        partial(_signal, gateway, each) for each in (signal.SIGSTOP, signal.SIGCONT)
                    )
                over = threading.Event()
                # A thread of its own keeps time better than this loop, and leaves the pool to short jobs.
                thread = threading.Thread(target=starve, args=(stop, resume, event, self._clock, over))
                thread.start()
                try:
                    yield
                finally:
                    over.set()
                    thread.join()
            case keys.KillNode() if gateway is None:
                await asyncio.to_thread(cluster.kill, node)
                if event.disk != "kept":
                    await asyncio.to_thread(self._swap_disk, node, event.disk)
                yield
                cluster.restart(node)
            case _ if gateway is None:
                cluster.pause(node)
                yield
                cluster.resume(node)
            case _:
                # A supervisor would restart a killed gateway at once, so it is stopped for the while.
                stopped = pids["supervisor"] if event.do == "kill_node" else gateway
                os.kill(stopped, signal.SIGSTOP)
                if stopped != gateway:
                    os.kill(gateway, signal.SIGKILL)
                yield
                os.kill(stopped, signal.SIGCONT)

    def _old_disk(self, node: str) -> Path:
        return self._cluster.dir / f"{node}.old-data"

    async def _copy_disks(self) -> None:
        """Each node is frozen while it is copied, since no real disk image is from two moments at once."""
        for turn, node in enumerate(self._cluster.names):
            await self._clock.until((turn - len(self._cluster.names)) * COPY_GAP_S)
            start = self._clock.now()
            self._cluster.pause(node)
            await asyncio.sleep(0.005)  # for writes that are under way
            await asyncio.to_thread(shutil.copytree, self._cluster.config(node).data, self._old_disk(node))
            self._cluster.resume(node)
            self._record("pause_node", node, True, start, self._clock.now())

    def _swap_disk(self, node: str, disk: str) -> None:
        data = self._cluster.config(node).data
        self._usage.wiped.add(node)
        shutil.rmtree(data)
        if disk == "old":
            shutil.copytree(self._old_disk(node), data)


def _signal(pid: int, number: int) -> None:
    with contextlib.suppress(ProcessLookupError):  # its supervisor has replaced it
        os.kill(pid, number)


def _source_ports(pid: int) -> list[int]:
    return sorted({connection.laddr.port for connection in psutil.Process(pid).net_connections("tcp")})
