"""One part of a drill that runs across machines, against a cluster that is already running."""

import asyncio
import hashlib
import random
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from tallyhouse.config.profile import load_profile
from tallyhouse.drill import records
from tallyhouse.drill.audit.findings import Findings
from tallyhouse.drill.clock import Clock
from tallyhouse.drill.crew import Orders, restore
from tallyhouse.drill.display import Display
from tallyhouse.drill.exchange import Address, Courier, Inbox, Kind
from tallyhouse.drill.faults import declared
from tallyhouse.drill.jobs import RESUME_S
from tallyhouse.drill.part import Part, Verdict, machine_cores, size
from tallyhouse.drill.plan import Plan
from tallyhouse.drill.records import Logs, TaskFiles
from tallyhouse.drill.usage import Usage
from tallyhouse.errors import Invalid

HANDOVER_S = 120.0  # for the next part's records
AUDIT_S = 900.0  # for the next auditor's findings


class Share(NamedTuple):
    profile: str
    part: int
    parts: int
    start_at: float  # when the warm-up starts, on the first part's wall clock
    auditors: list[Address]  # where the first parts listen


class RemotePart:
    def __init__(self, plan: Plan, share: Share, folder: Path, display: Display, keep: bool) -> None:
        self._share, self._folder = share, folder
        orders = Orders(
            scenario=plan.scenario,
            relay=plan.relay,
            keep=keep,
            run=f"{share.start_at:.0f}",
            worker_profile=share.profile,
            client_profile=share.profile,
            part=share.part,
            parts=share.parts,
            auditors=len(share.auditors),
        )
        size(orders, plan, max(1, machine_cores() - 1))
        self._part = Part(orders, plan, folder, display)
        # Parts that disagree on anything that matters cannot exchange a byte.
        token = load_profile(share.profile).token
        agreed = token, plan.scenario, plan.relay, share.parts, share.start_at, len(share.auditors)
        key = hashlib.sha256(msgspec.msgpack.encode(agreed)).digest()
        self._courier, self._inbox = Courier(key, share.part), Inbox(key, share.parts, self._store)

    async def run(self) -> Verdict | None:
        """The first part returns the verdict."""
        share, part = self._share, self._part
        if share.start_at - time.time() < 2 * RESUME_S:
            raise Invalid("--start-at must leave time for every part to start and for its workers to join")
        async with part.running():
            if part.orders.drivers:
                part.stack.callback((await self._inbox.listen(share.auditors[share.part])).close)
            await self._hand_over(await self._play())
            if not part.orders.drivers:
                return None
            for kind in Kind.TASKS, Kind.LOGS:
                await self._inbox.gather(kind, range(share.parts), HANDOVER_S)
            return await self._audit()

    async def _play(self) -> Logs:
        share, part, first = self._share, self._part, self._share.auditors[0]
        ahead_s, error_s = await self._courier.compare_clocks(first, share.start_at - time.time())
        clock = Clock(time.monotonic() + share.start_at - ahead_s - time.time() - part.plan.begin)
        part.display.say(
            f"Part {share.part} of {share.parts} is joining. Part 0's clock is {ahead_s * 1000:+.1f} ms away"
        )
        await part.muster()
        await part.ready(part.plan.begin - RESUME_S - clock.now())
        async with asyncio.TaskGroup() as group:
            if share.part == 0:
                self._usage = Usage(part.watch.nodes, part.watch.usage)
                group.create_task(self._usage.measure(clock, part.plan.scenario.duration_s))
            logs = await part.play(clock, announce_nodes=True)
        ahead_s, last_error_s = await self._courier.compare_clocks(first, HANDOVER_S)
        drift_s = abs(clock.unix(part.plan.begin) + ahead_s - share.start_at)
        logs.clock_error_s = error_s + max(0, drift_s - error_s - last_error_s)
        return logs

    async def _hand_over(self, logs: Logs) -> None:
        auditors, jobs = self._share.auditors, len(self._part.plan.jobs)
        tasks = await asyncio.to_thread(TaskFiles, self._folder.glob("tasks-*.npy"), jobs)
        for index in random.sample(range(len(auditors)), len(auditors)):
            rows = await asyncio.to_thread(tasks.of, range(index, jobs, len(auditors)))
            await self._courier.send(auditors[index], Kind.TASKS, rows.view(np.uint8).data, HANDOVER_S)
            await self._courier.send(auditors[index], Kind.LOGS, msgspec.msgpack.encode(logs), HANDOVER_S)

    def _path(self, kind: Kind, part: int | str) -> Path:
        return self._folder / f"part-{part}-{kind.name.lower()}.{'npy' if kind == Kind.TASKS else 'msgpack'}"

    def _store(self, kind: Kind, part: int, payload: bytes) -> None:
        if kind == Kind.TASKS:
            np.save(self._path(kind, part), np.frombuffer(payload, records.TASK))
        else:
            self._path(kind, part).write_bytes(payload)

    async def _audit(self) -> Verdict | None:
        share, part = self._share, self._part
        logs = Logs()
        for each in range(share.parts):
            logs.absorb(restore(self._path(Kind.LOGS, each), Logs))
        troubles = declared(part.plan.scenario)
        found = await part.audit(self._path(Kind.TASKS, "*").name, logs, troubles)
        if share.part:
            await self._courier.send(
                share.auditors[0], Kind.FINDINGS, msgspec.msgpack.encode(found), HANDOVER_S
            )
            return None
        others = range(1, len(share.auditors))
        await self._inbox.gather(Kind.FINDINGS, others, AUDIT_S)
        for other in others:
            found.absorb(restore(self._path(Kind.FINDINGS, other), Findings))
        self._usage.save(self._folder)
        return part.conclude(found, logs, troubles, self._usage.figures)
