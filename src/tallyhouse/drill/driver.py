"""A driver process: runs its share of the jobs and their readers, and afterwards audits those jobs."""

import asyncio
import contextlib
import gc
import threading
import time
from collections import Counter, defaultdict

import uvloop
from msgspec.structs import replace

from tallyhouse import aio
from tallyhouse.config.profile import load_profile
from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.audit.job import audit_job
from tallyhouse.drill.audit.truth import Truth
from tallyhouse.drill.clock import Clock
from tallyhouse.drill.collect import PATIENCE_S, collect
from tallyhouse.drill.crew import NOTE_S, Audit, Note, Post, Start, save
from tallyhouse.drill.jobs import AHEAD_S, JobRun
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.records import Interval, JobHistory, Reading, TaskFiles, save_history

CREATING = 8  # jobs at a time
AUDITING = 4  # likewise; NumPy lets threads run side by side
LAST_SEAL_S = 15.0  # past the last deadline, readers give up
LAG_S = 0.02


class Driver:
    def __init__(self, post: Post) -> None:
        self._post, orders = post, post.orders
        self._plan = plan = Plan(orders.scenario, orders.relay)
        self._profile = load_profile(orders.client_profile)
        self._runs: list[JobRun] = []
        for job in plan.jobs[orders.part :: orders.auditors][post.index :: orders.drivers]:
            readers = range(job.kind.readers if job.kind.every_s else max(job.kind.readers, 1))
            readings = [Reading(plan.stalls.get((job.number, reader), [])) for reader in readers]
            self._runs.append(JobRun(JobHistory(job, readings), orders.run, self._on_seal))
        self._note = Note("ready")
        self._lag_ms: Counter[int] = Counter()

    async def run(self) -> None:
        async with aio.connect(self._profile, timeout=None) as client:
            creating = asyncio.Semaphore(CREATING)
            founders = [run for run in self._runs if run.history.job.number < self._plan.founding_jobs]
            handles = await asyncio.gather(*(self._prepare(run, client, creating) for run in founders))
            self._post.tell(Note("ready"))
            clock = Clock((await self._post.receive(Start)).zero)
            gc.freeze()
            gc.set_threshold(20_000, 1_000_000)  # a full collection would delay readers
            await self._drive(client, dict(zip(founders, handles, strict=True)), clock)
        self._post.tell(Note("idle"))
        await self._audit(await self._post.receive(Audit))

    async def _prepare(self, run: JobRun, client: aio.Client, creating: asyncio.Semaphore) -> aio.Job:
        async with creating:
            handle = await run.open(client)
            run.history.shard = (await handle.info()).shard
            await run.stock(handle)
        return handle

    async def _drive(self, client: aio.Client, handles: dict[JobRun, aio.Job], clock: Clock) -> None:
        stalling: defaultdict[tuple[Interval, ...], list[tuple[JobRun, int]]] = defaultdict(list)
        for run in self._runs:
            for reader, reading in enumerate(run.history.readings):
                if reading.stalls:
                    stalling[tuple(reading.stalls)].append((run, reader))
        threads = [
            threading.Thread(target=uvloop.run, args=[self._read_stalling(stalls, readers, clock)])
            for stalls, readers in stalling.items()
        ]
        for thread in threads:
            thread.start()
        reporting = asyncio.create_task(self._report(clock))
        with contextlib.suppress(TimeoutError):
            async with self._time_limit(clock):
                await asyncio.gather(
                    *(self._drive_job(run, client, handles.get(run), clock) for run in self._runs)
                )
        for thread in threads:
            await asyncio.to_thread(thread.join)
        reporting.cancel()

    def _time_limit(self, clock: Clock) -> asyncio.Timeout:
        return asyncio.timeout(self._plan.last_deadline + LAST_SEAL_S - clock.now())

    async def _drive_job(self, run: JobRun, client: aio.Client, handle: aio.Job | None, clock: Clock) -> None:
        job = run.history.job
        if handle is None:
            await clock.until(job.first - AHEAD_S)
            with run.noting_errors():
                handle = await self._prepare(run, client, asyncio.Semaphore())
        if handle is None:
            return
        async with asyncio.TaskGroup() as group:
            if job.kind.every_s:
                founder = job.number < self._plan.founding_jobs
                group.create_task(run.feed(handle, clock, self._plan.begin if founder else job.first))
            group.create_task(run.close(handle, clock))
            for reader, reading in enumerate(run.history.readings):
                if not reading.stalls:
                    group.create_task(run.read(handle, reader, clock))

    async def _read_stalling(
        self, stalls: tuple[Interval, ...], readers: list[tuple[JobRun, int]], clock: Clock
    ) -> None:
        """Readers that stall together share a thread and a client, and the whole thread stops."""

        async def read(run: JobRun, reader: int, client: aio.Client) -> None:
            await clock.until(run.history.job.first - AHEAD_S)
            with run.noting_errors():
                await run.read(await run.open(client), reader, clock)

        with contextlib.suppress(TimeoutError):
            async with self._time_limit(clock), aio.connect(self._profile, timeout=None) as client:
                reading = asyncio.gather(*(read(run, reader, client) for run, reader in readers))
                for start, end in stalls:
                    await clock.until(start)
                    time.sleep(max(0, end - clock.now()))
                await reading

    def _on_seal(self, history: JobHistory, seal: aio.Seal, now: float) -> None:
        note, record = self._note, seal.record
        note.statuses[seal.status] = note.statuses.get(seal.status, 0) + 1
        note.slowest_ms = max(note.slowest_ms, record.elapsed * 1000)
        note.latest = (
            f"job {history.job.number} round {seal.round}: {record.fresh} fresh, {record.late} late, "
            f"{record.silent} silent"
        )

    async def _report(self, clock: Clock) -> None:
        """Send progress, and measure how late this loop runs."""
        while True:
            for _ in range(int(NOTE_S / LAG_S)):
                due = clock.now() + LAG_S
                await asyncio.sleep(LAG_S)
                if self._plan.scenario.is_timed(due):
                    self._lag_ms[max(0, round((clock.now() - due) * 1000))] += 1
            note, self._note = self._note, Note("ready")
            self._post.tell(note)

    async def _audit(self, order: Audit) -> None:
        folder = self._post.folder
        truth = Truth(self._plan, order.logs, order.troubles)
        tasks = TaskFiles(folder.glob(order.tasks), len(self._plan.jobs))
        found = Findings(reader_lag_ms=dict(self._lag_ms))
        addresses = {node: address for nodes in order.holders.values() for node, address in nodes.items()}
        profile = replace(self._profile, nodes=addresses | self._profile.nodes)

        async def audit_jobs() -> None:
            while self._runs:
                run = self._runs.pop()
                history, holders = run.history, order.holders.get(run.history.shard, ())
                await collect(history, run.name, {node: clients[node] for node in holders})
                history.tasks = await asyncio.to_thread(tasks.of, [history.job.number])
                found.absorb(await asyncio.to_thread(audit_job, history, truth))
                if self._post.orders.keep:
                    save_history(folder / f"job-{history.job.number}.msgpack", history)
                history.contributors.clear()
                history.tasks = tasks.of([])

        async with contextlib.AsyncExitStack() as stack:
            clients = {
                node: await stack.enter_async_context(aio.connect(profile, node=node, timeout=PATIENCE_S))
                for node in addresses
            }
            await asyncio.gather(*(audit_jobs() for _ in range(AUDITING)))
        save(folder / f"findings-{self._post.index}.msgpack", found)


def main(post: Post) -> None:
    async def run() -> None:
        await Driver(post).run()

    uvloop.run(run())
