"""Jobs whose inputs, results and saves are in a store, which the real sweeper sweeps.

A second job mostly follows the first. Leases and `keep` are a few seconds, so that sweeps race
with everything. Beside the twin, it holds that:

- no task is given, before its deadline, an input or a state whose object has gone;
- no read gives a seal that names an object which had gone before the read began;
- in the end the store has only what the seals that are still kept have named.
"""

import asyncio
import itertools
import tempfile
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from tallyhouse import values
from tallyhouse.errors import Expired, JobClosed, NotFound
from tallyhouse.model.job import JobInfo
from tallyhouse.replica.history import objects
from tallyhouse.rounds.replicated.objects import leases
from tallyhouse.store.backend import Listed, path_of
from tallyhouse.store.sweeper import Sweeper
from tallyhouse.wire.calls import CreateJob, DescribeJob, ReadSeals, Seals, Submit
from tallyhouse.wire.frames import SOURCE_PROTOCOL
from tallyhouse.wire.objects import Content, Reference, references_in
from tallyhouse.wire.pins import HoldObjects, NameObjects
from tallyhouse.worker.task import TaskNote
from tests.sim.system import promises
from tests.sim.system import world as worlds
from tests.sim.system.clients import Clients, until_answered
from tests.sim.system.seams import simulated
from tests.sim.system.twin import twinned
from tests.sim.system.worker import Worker
from tests.sim.system.workloads import Workload
from tests.transfers.rig import blob_of

STORED = Workload(
    share=0,
    catalog_share=0,
    jobs=(1, 2, 2),
    drifts=(0.0, 0.01),
    versions=((None,),),
    kinds=("collect",),
    deadlines_s=(0.6, 1.0, 3.0),
    late_windows_s=(0.0, 0.8),
    periods_s=(None, None, None, 0.4),
    flaws=(0,),
    bursts=(1, 3),
    most_rounds=24,
    slow_minority=1e-9,
    fast_s=0.3,
)
LEASE_S, PUT_S, LOOK_S = 1.0, 1.5, 0.1
DRAIN_S = 15.0  # after the last seal, by when every lease and `keep` has ended


class MemoryStore:
    def __init__(self, world):
        self.world, self.paths, self.deleted_at = world, set(), {}
        self._hashes = itertools.count()

    async def jobs(self, shard):
        return sorted({int(path.split("/")[1]) for path in self.paths if path.startswith(f"{shard}/")})

    async def listing(self, shard, job, page):
        names = sorted(path.split("/")[2] for path in self.paths if path.startswith(f"{shard}/{job}/"))
        yield [Listed(name, 0.0) for name in names]

    async def delete(self, paths):
        await asyncio.sleep(self.world.store_random.choice([0, 0, 0.3]))
        self.paths -= set(paths)
        self.deleted_at = dict.fromkeys(paths, self.world.clock.now) | self.deleted_at
        self.world.seen.tally["objects_deleted"] += len(paths)

    def path(self, reference):
        unpacked = Reference.unpack(reference)
        return path_of(self.world.seen.jobs[unpacked.job].shard, unpacked)

    async def upload(self, node, job, number, is_shared):
        content = Content(1, next(self._hashes).to_bytes(32), is_shared)  # blobs are compared by their hashes
        call = NameObjects(job=job, round=number, contents=[content])
        (reference,) = await self._ask(node, call, list[bytes])
        await asyncio.sleep(self.world.store_random.choice([0, 0, 0, 0.1, 2 * LEASE_S]))
        self.paths.add(self.path(reference))
        return await self.confirm(node, job, number, reference)

    async def confirm(self, node, job, number, reference):
        if self.path(reference) not in self.paths:
            raise NotFound("it is not in the store")
        await self._ask(node, HoldObjects(job=job, round=number, references=[reference]), None)
        return reference

    async def _ask(self, node, call, reply):
        return await until_answered(node.router.leader, self.world.seen.jobs[call.job].shard, call, reply)

    def require(self, what, job, value, since):
        for path in map(self.path, references_in(value)):
            self.world.seen.tally["objects_required"] += 1
            if self.deleted_at.get(path, since) < since and not self.world.seen.jobs[job].deleted:
                self.world.findings.append(f"{what} names {path}, deleted at {self.deleted_at[path]:.3f}")


class StoringWorker(Worker):
    """It saves a new object, and answers with another, or with its input's."""

    def __init__(self, world, name):
        super().__init__(world, name)
        hello = self.core.hello
        hello.notes, hello.up_to = True, SOURCE_PROTOCOL

    def resend(self, most):
        """It paces its bytes, so none may be written past its core."""

    def _start(self, task, assignment):
        super()._start(task, assignment)
        work, offer = assignment.work, task.offer
        if (work.job, work.origin) not in self.seen.answers:
            self.world.given.append((work, encode(offer), assignment.issued_at))
        self._call(self._save, task)

    def _finish(self, task):
        self._call(self._answer, task)

    def _call(self, step, task):
        node = self.random.choice(self.world.nodes)
        node.front.run(step(node, task, task.note.work))

    async def _save(self, node, task, work):
        with suppress(Expired, NotFound):
            state = values.encode(blob_of(await self.world.store.upload(node, work.job, work.origin, False)))
            self.process.call_soon(self._note, TaskNote(task.ticket, state))

    def _note(self, note):
        self.core.note(note, self.process.time())
        self._follow()

    async def _answer(self, node, task, work):
        store, given = self.world.store, references_in(encode(task.offer))
        try:
            if given and self.random.random() < 0.3:
                reference = await store.confirm(node, work.job, work.origin, self.random.choice(given))
            else:
                reference = await store.upload(node, work.job, work.origin, self.random.random() < 0.5)
            answer = blob_of(reference), None
        except (Expired, NotFound) as error:
            answer = str(error), "handler_error"
        self._answers.setdefault(work, answer)
        self.process.call_soon(super()._finish, task)


class StoringClients(Clients):
    """A driver also names objects again, however old, and may be told that they have gone."""

    def __init__(self, world, plan):
        super().__init__(world, plan)
        self._known = []

    async def _drive(self):
        await (self._drive_follower() if self.plan.spec.source else super()._drive())

    async def _drive_follower(self):
        plan, source = self.plan, self.seen.jobs[1]
        while source.created_at > self.world.clock.now:
            await asyncio.sleep(LOOK_S)
        await self._call(CreateJob(job=plan.id, name="follower", spec=plan.spec, paused=True))
        self.created = True
        self._spawn(self._node, self._follow(self._node))
        await asyncio.sleep(self.random.choice([0, 2, 6]))
        await self._change(state="running")
        while (info := await self._info(source)).state != "closed" or info.sealed < info.submitted:
            await asyncio.sleep(LOOK_S)
        plan.accepted = dict(source.accepted)
        await self._change(state="closed")
        while (info := await self._info(plan)).sealed < info.submitted:
            if "waits for workers" in info.blocked or "benched" in info.blocked:
                await self._change(cancel=True, running=True)
            await asyncio.sleep(LOOK_S)
        plan.rounds = info.sealed

    async def _object(self):
        if not self._known or self.random.random() < 0.5:
            is_shared = self.random.random() < 0.5
            self._known.append(await self.world.store.upload(self._node, self.plan.id, 0, is_shared))
            return self._known[-1]
        return self.random.choice(self._known)

    async def _change(self, client=b"driver", **fields):
        with suppress(Expired, NotFound):
            if "input" in fields:
                return await super()._change(client, input=values.encode(blob_of(await self._object())))
        if fields.get("state") == "deleted" and any(each.spec.source for each in self.seen.jobs.values()):
            fields["state"], self.plan.deleted = "closed", False
        if "spec" in fields:
            fields["spec"]["keep"] = self.plan.spec.keep and self.random.choice([0.5, 2.0])
        return await super()._change(client, **fields)

    async def _submit(self):
        try:
            reference, request = await self._object(), self.random.randbytes(8)
            call = Submit(job=self.plan.id, input=values.encode(blob_of(reference)), request=request)
            self.plan.accepted[decode(await self._call(call))] = self.world.clock.now
            self.world.named.add(self.world.store.path(reference))
        except (Expired, NotFound, JobClosed):
            self.seen.tally["objects_refused"] += 1

    async def _info(self, plan):
        return decode(await self._call(DescribeJob(job=plan.id)), type=JobInfo)

    def _note_seal(self, number, seal, follower=None):
        super()._note_seal(number, seal, follower)
        self.world.named.update(map(self.world.store.path, found := references_in(seal.result or b"")))
        self._known += found[:1]


class StoredWorld(worlds.World):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.store, self.store_random = MemoryStore(self), self.stream("store")
        self.findings, self.given, self.named = [], [], set()

    def add_worker(self):
        self.workers.append(StoringWorker(self, f"w{len(self.seen.workers)}"))

    def plan_jobs(self):
        for node in self.nodes:
            node.front.run(self._sweep(node))
        for plan in super().plan_jobs():
            plan.spec = replace(plan.spec, keep=self.random.choice([None, 0.5, 2.0]))
            if plan.id > 1 and len(self.view.groups) == 2 and self.random.random() < 0.8:
                plan.spec = replace(plan.spec, source="job-1", every=None, late="auto", keep=2.0)
            self.nodes[0].front.run(self._read_old_seals(plan))
            yield plan

    async def _sweep(self, node):
        sweeper = Sweeper(node.router)
        while True:
            await asyncio.sleep(LOOK_S)
            await sweeper.sweep(self.store)

    async def _read_old_seals(self, plan):
        after = 0
        while not plan.deleted:
            await asyncio.sleep(LOOK_S)
            began, call = self.clock.now, ReadSeals(job=plan.id, after=after)
            try:
                page = await until_answered(self.nodes[0].router.leader, plan.shard, call, Seals)
            except (Expired, NotFound) as error:
                after += isinstance(error, Expired)
                continue
            for seal in page.seals:
                self.store.require(f"seal {seal.round} at {began:.3f}", plan.id, seal.result or b"", began)

    def check(self):
        self.clock.run(DRAIN_S)
        for work, value, at in self.given:
            self.store.require(f"{work}, issued at {at:.3f},", work.job, value, at)
        for path in sorted(self.store.paths):
            plan = self.seen.jobs[int(path.split("/")[1])]
            if plan.deleted or plan.spec.keep or not (path in self.named or plan.spec.every):
                self.findings.append(f"{path} was never swept")
        if self.findings:
            raise promises.Broken(*((1, text) for text in self.findings))


def simulate_stored(seed, verbose=False):
    """Returns a tally, with what the twin's entries held."""
    with (
        twinned(seed) as held,
        simulated(ticking=seed % 4 == 3, spooling=seed % 5 == 1),
        patch.multiple(leases, LEASE_S=LEASE_S, PUT_S=PUT_S),
        patch.object(objects, "LOOK_S", LOOK_S),
        patch.object(worlds, "Clients", StoringClients),
        tempfile.TemporaryDirectory(prefix="tallyhouse-sim-", dir=worlds.MEMORY) as folder,
    ):
        world = StoredWorld(seed, Path(folder), verbose, STORED)
        try:
            world.run((), None)
            world.check()
        finally:
            world.end()
    return world.seen.tally + held
