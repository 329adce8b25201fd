"""One machine's share of a drill. A drill on a single machine is one part that does everything."""

import asyncio
import contextlib
import math
import os
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from tallyhouse.config.profile import load_profile
from tallyhouse.drill import workload
from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.audit.live import audit_live
from tallyhouse.drill.audit.truth import Truth
from tallyhouse.drill.audit.vacancies import check_vacancies
from tallyhouse.drill.clock import Clock
from tallyhouse.drill.crew import ORDERS_FILE, Audit, Crew, Orders, Start, Stop, restore, save
from tallyhouse.drill.display import Display, describe
from tallyhouse.drill.figures import make_report
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.records import FleetLog, Interval, Logs, RelayLog, Rows, Troubles
from tallyhouse.drill.report import Report
from tallyhouse.drill.scenario import NodeEvent
from tallyhouse.drill.watch import Watch, holders
from tallyhouse.errors import TallyhouseError, Unavailable

# What one process carries with room to spare.
FLEET_SEATS_PER_S, FLEET_WORKERS, FLEET_MOST_WORKERS = 25_000, 1500, 8000
TLS_COST = 2  # a crowd of handshakes comes on top of the usual load
RELAY_SEATS_PER_S, RELAY_WORKERS, RELAYS = 60_000, 5000, 80
DRIVER_SEATS_PER_S, DRIVER_SEALS_PER_S = 85_000, 100
LINKING_S = 60.0  # for every relay to reach a node
PROBE_BEFORE_S, PROBE_AFTER_S = 0.2, 2.0  # a node fault


class Verdict(NamedTuple):
    found: Findings
    report: Report


def size(orders: Orders, plan: Plan, cores: int) -> None:
    """Set how many processes this machine runs, given the cores that the drill may use."""
    workers = sum(pool.count for pool in plan.scenario.workers) / orders.parts
    wanted = max(plan.seats_per_s() / orders.parts / FLEET_SEATS_PER_S, workers / FLEET_WORKERS)
    if load_profile(orders.worker_profile).tls() and not plan.relay:
        wanted *= TLS_COST
    ever = len(plan.workers) / orders.parts
    orders.fleets = max(
        1, min(math.ceil(wanted), cores), math.ceil(min(ever, 2 * workers) / FLEET_MOST_WORKERS)
    )
    if relays := len(plan.relays_in(orders.part, orders.parts)):
        seats_per_s = plan.seats_per_s() / orders.parts
        wanted = max(seats_per_s / RELAY_SEATS_PER_S, workers / RELAY_WORKERS, relays / RELAYS)
        orders.relay_hosts = min(math.ceil(wanted), cores, relays)
    seals_per_s = sum(job.kind.readers / (job.kind.every_s or 0.1) for job in plan.jobs[: plan.founding_jobs])
    wanted = max(plan.seats_per_s() / DRIVER_SEATS_PER_S, seals_per_s / DRIVER_SEALS_PER_S) / orders.auditors
    orders.drivers = max(1, min(math.ceil(wanted), cores // 3)) if orders.part < orders.auditors else 0


def machine_cores() -> int:
    return len(os.sched_getaffinity(0))


def load_logs(folder: Path) -> Logs:
    return Logs(
        fleets=[restore(path, FleetLog) for path in folder.glob("fleet-*.msgpack")],
        relays=[restore(path, RelayLog) for path in folder.glob("relays-*.msgpack")],
    )


class Part:
    def __init__(self, orders: Orders, plan: Plan, folder: Path, display: Display) -> None:
        self.orders, self.plan, self.folder, self.display = orders, plan, folder, display
        self.fleet, self.drivers = Crew("fleet", display.hear), Crew("driver", display.hear)
        self.relays, self.proxies = Crew("relays"), Crew("proxy")
        self._samples: Rows | None = None
        self._failover_s = 0.0

    @contextlib.asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        """Children and background tasks end with this block, and the first of them to fail ends it."""
        try:
            async with contextlib.AsyncExitStack() as self.stack:
                # The drill's own folder may have too long a path for a Unix socket.
                self.orders.sockets = self.stack.enter_context(tempfile.TemporaryDirectory(prefix="relays-"))
                save(self.folder / ORDERS_FILE, self.orders)
                for crew in self.fleet, self.relays, self.drivers, self.proxies:
                    self.stack.push_async_callback(crew.stop)
                async with asyncio.TaskGroup() as self.tasks:
                    yield
                    await self.proxies.stop()
        except* (TallyhouseError, TimeoutError) as errors:
            first = errors.exceptions[0]
            raise first if isinstance(first, TallyhouseError) else Unavailable(str(first)) from None

    async def muster(self) -> None:
        """Link the relays to the cluster. Then start the workers joining and the jobs being created."""
        orders = self.orders
        if orders.drivers:
            self.watch = Watch(load_profile(orders.client_profile))
            await self.watch.open(self.stack)
        await self.relays.start(self.folder, orders.relay_hosts, self.tasks)
        try:
            await asyncio.wait_for(self.relays.reach("ready"), LINKING_S)
        except TimeoutError:
            raise Unavailable(f"some relays had reached no node after {LINKING_S:.0f} s") from None
        await self.fleet.start(self.folder, orders.fleets, self.tasks)
        await self.drivers.start(self.folder, orders.drivers, self.tasks)

    async def ready(self, patience_s: float) -> None:
        try:
            async with asyncio.timeout(patience_s):
                await self.fleet.reach("ready")
                await self.drivers.reach("ready")
        except TimeoutError:
            joined = sum(note.connected for note in self.fleet.notes)
            jobs = "were" if all(note.stage == "ready" for note in self.drivers.notes) else "were not"
            raise Unavailable(
                f"not ready in {patience_s:.0f} s: {joined:,} workers had joined, and jobs {jobs} created"
            ) from None

    async def play(self, clock: Clock, announce_nodes: bool) -> Logs:
        """Run the load to its end. The first part also watches the cluster."""
        for crew in self.fleet, self.relays, self.drivers:
            crew.send(Start(clock.zero))
        async with asyncio.TaskGroup() as group:
            group.create_task(self._show_progress(clock))
            group.create_task(self._show_events(clock, announce_nodes))
            if self.orders.part == 0:
                group.create_task(self._sample(clock))
                group.create_task(self._probe(clock))
        await self.fleet.reach("done")
        self.relays.send(Stop())
        await self.relays.reach("done")
        await self.drivers.reach("idle")
        return load_logs(self.folder)

    async def _show_progress(self, clock: Clock) -> None:
        plan, moment = self.plan, self.plan.begin
        while (moment := moment + self.display.every_s) <= plan.end:
            await clock.until(moment)
            live = self.watch.latest_count if self.orders.part == 0 else None
            self.display.progress(moment, moment / plan.scenario.duration_s, live)

    async def _show_events(self, clock: Clock, announce_nodes: bool) -> None:
        for event in self.plan.scenario.timeline():
            if announce_nodes or not isinstance(event, NodeEvent):
                await clock.until(event.at_s)
                self.display.announce(event.at_s, describe(event))

    async def _sample(self, clock: Clock) -> None:
        self._samples = await self.watch.sample_live(clock, self.plan.begin, self.plan.end)
        np.save(self.folder / "live.npy", self._samples)

    async def _probe(self, clock: Clock) -> None:
        windows: list[Interval] = []
        for event in self.plan.scenario.node_events():
            start, end = event.at_s - PROBE_BEFORE_S, event.at_s + event.for_s + PROBE_AFTER_S
            if windows and start <= windows[-1][1]:
                start, earlier_end = windows.pop()
                end = max(end, earlier_end)
            windows.append((start, end))
        await clock.until(self.plan.begin - 0.5)
        self._failover_s = await self.watch.longest_failover_s(
            clock, workload.job_prefix(self.orders.run), windows
        )

    async def audit(self, tasks: str, logs: Logs, troubles: Troubles) -> Findings:
        """Audit this part's jobs, given the pattern of the files that hold all their tasks."""
        self.display.say("Reading every seal and contributor list from each node, and auditing")
        status, found = await self.watch.settled(), Findings()
        nodes = status.nodes if status else []
        if not nodes:
            found.broke(7, "a node did not recover", "no node answers")
        for node in nodes:
            if node.state != "serving" and self.orders.part == 0:
                found.broke(
                    7,
                    "a node did not recover",
                    f"node {node.name} is {node.state}: {'; '.join(node.waiting)}",
                )
        self.drivers.send(Audit(tasks, logs, troubles, holders(nodes)))
        await self.drivers.reach("done")
        for index in range(self.orders.drivers):
            found.absorb(restore(self.folder / f"findings-{index}.msgpack", Findings))
        return found

    def conclude(self, found: Findings, logs: Logs, troubles: Troubles, usage: dict[str, float]) -> Verdict:
        """On the first part, with every auditor's findings."""
        assert self._samples is not None
        truth = Truth(self.plan, logs, troubles)
        check_vacancies(self.plan, found)
        live = audit_live(self._samples, self.watch.nodes, truth, found)
        measured = usage | {"failover_ms_max": self._failover_s * 1000}
        return Verdict(found, make_report(self.plan, found, live, logs, measured))
