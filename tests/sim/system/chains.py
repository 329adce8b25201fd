"""Three jobs of which two follow, under the twin: `python -m tests.sim.system.chains FIRST LAST`.

Drivers cancel, replace and retry keys, ask short second stages again, pause, set budgets, close and delete.
The first job may be periodic, or keep its seals only briefly. Some workers are of an earlier release.
Promise 9 is checked, with promises 1 and 2 as far as `keep` leaves anything to read.
"""

import asyncio
import sys
import tempfile
from collections import Counter
from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

from msgspec.msgpack import decode
from msgspec.structs import replace

from tallyhouse import limits, values
from tallyhouse.errors import Conflict, Expired, Invalid, JobClosed, NotFound, Overloaded, Unavailable
from tallyhouse.model.job import JobInfo
from tallyhouse.replica.following import feeder
from tallyhouse.rounds.leading.closing import stencil
from tallyhouse.rounds.replicated.following import links
from tallyhouse.wire.calls import CreateJob, DescribeJob, FindKey, ReadSeals, Seals, Submit
from tallyhouse.wire.frames import SOURCE_PROTOCOL
from tallyhouse.worker.task import TaskNote
from tests.sim.system import promises
from tests.sim.system import world as worlds
from tests.sim.system.check_stages import Run, Stages, second_stage
from tests.sim.system.clients import LOOK_S, Clients
from tests.sim.system.seams import simulated
from tests.sim.system.twin import twinned
from tests.sim.system.worker import Worker
from tests.sim.system.workloads import Workload

CHAINS = Workload(
    share=0,
    catalog_share=0,
    shards=(1,),
    jobs=(3,),
    drifts=(0.0, 0.01),
    versions=((None,), (None,), ("1", "1", "2")),
    has_runs=True,
    slots=(2, 8, 32),
    deadlines_s=(0.4, 1.0),
    periods_s=(None, None, None, 0.3),
    floors=(0.1, 0.1, 0.5),
    flaws=(0, 0, 0.3),
    fanout_shares=(0.01, 0.25, 0.5),
    tags=(("x",), ("y",)),
    panels=(None, None, None, None, {"x": 1, "y": 1}),
    syncs_s=(0.001, 0.01, 0.04),
    fault_gaps_s=(0.4, 1.0, 2.0),
    slow_minority=0.1,
    fast_s=0.1,
)
KEYS = [f"k{number}" for number in range(24)]
MOST_ROUNDS = 50


class ChainWorker(Worker):
    def __init__(self, world, name):
        super().__init__(world, name)
        hello = self.core.hello
        hello.notes, hello.up_to = True, SOURCE_PROTOCOL if self.random.random() < 0.8 else 2
        self._greedy = False

    def resend(self, most):
        """It paces its bytes, so none may be written past its core."""

    def _start(self, task, assignment):
        source = task.source.record if task.source and self.core.hello.up_to == SOURCE_PROTOCOL else None
        self.world.stages.runs.append(Run(*assignment.work[:2], task.input, task.meta, source))
        super()._start(task, assignment)

    def _finish(self, task):
        self.core.note(TaskNote(task.ticket, amounts={"usd": 1}), self.process.time(), None)
        super()._finish(task)


class ChainClients(Clients):
    async def _drive(self):
        plan, stages = self.plan, self.world.stages
        source = stages.sources.get(plan.id)
        standing = self._standing_input() if plan.spec.every else None
        while source and not self.world.has_begun(source):
            await asyncio.sleep(0.01)
        await self._call(CreateJob(job=plan.id, name=f"job-{plan.id}", spec=plan.spec, input=standing))
        if source:
            stages.before[plan.id] = (await self._info(source)).opened
        self.created, plan.created_at = True, self.world.clock.now
        self._spawn(node := self.random.choice(self.world.nodes), self._follow(node))
        self._spawn(self._node, self._watch_queue())
        while not self.world.closing:
            await asyncio.sleep(self.random.uniform(0, 0.4))
            with suppress(JobClosed, NotFound):
                await (self._steer_follower() if source else self._steer_head())
        await self._finish(source)

    async def _finish(self, source):
        plan, stages = self.plan, self.world.stages
        with suppress(NotFound):
            with suppress(JobClosed):
                await self._change(spec={"budget": {"usd": 1e9}})
            while source and source not in stages.totals:
                await asyncio.sleep(LOOK_S)
            plan.ended_at = min(plan.ended_at, self.world.clock.now)
            await self._change(state="closed")
            while (info := await self._info(plan.id)).sealed < info.submitted:
                await asyncio.sleep(LOOK_S)
            stages.totals[plan.id] = plan.rounds = info.sealed

    async def _watch_queue(self):
        """In the end it gives up a backlog whose workers have not come."""
        with suppress(NotFound):
            while self.plan.id not in self.world.stages.totals:
                await asyncio.sleep(LOOK_S)
                blocked = (await self._info(self.plan.id)).blocked
                with suppress(JobClosed):
                    if "names no version" in blocked:
                        await self._name_version()
                    elif self.world.closing and ("waits for workers" in blocked or "benched" in blocked):
                        await self._cancel(None, b"watcher")

    def audit(self):
        if not self.plan.deleted:
            self._spawn(self._node, self._find_keys())
        if self.plan.spec.keep is None:
            super().audit()

    async def _find_keys(self):
        for key in KEYS:
            with suppress(NotFound):
                number = decode(await self._call(FindKey(job=self.plan.id, key=key)))
                self.world.stages.answers[self.plan.id, key] = number

    async def _info(self, job):
        return decode(await self._call(DescribeJob(job=job)), type=JobInfo)

    async def _steer_head(self):
        random, choice = self.random, self.random.random()
        if choice < 0.1:
            await self._cancel(random.sample(KEYS, 6))
        elif choice < 0.2 and self.plan.spec.every:
            await self._change(input=self._standing_input())
        elif choice < 0.25 and self.world.has_begun(2) and self.world.stages.sources[3] == 2:  # so 2 stays
            with suppress(Conflict):
                await self._change(state="deleted")
                raise promises.Broken((9, "a followed job was deleted"))
        elif len(self.plan.accepted) < (4 if self.plan.spec.every else MOST_ROUNDS):
            keys = random.sample(KEYS, 1 if self.plan.spec.every else random.choice([1, 3, 10]))
            await asyncio.gather(*map(self._ask_head, keys))

    async def _ask_head(self, key):
        random = self.random
        value = key + random.choice(["a", "a", "b", "c" * 3000])
        call = Submit(job=1, input=values.encode(value), request=random.randbytes(8), meta={"of": value[:9]})
        call.key, call.replace, call.retry = key if random.random() < 0.95 else None, True, True
        await self._join_run(call)
        with suppress(Conflict):  # the job has just been given another version
            number = decode(await self._call_with_version(call))
            self.world.stages.asked[number] = value, call.meta
            for plan in self.seen.jobs.values():
                plan.accepted[number] = self.world.clock.now

    async def _steer_follower(self):
        plan, stages, choice = self.plan, self.world.stages, self.random.random()
        if choice < 0.05:
            await self._cancel(self.random.choice([None, KEYS[::3], KEYS[1::3]]))
        elif choice < 0.15:
            await self._change(state="paused")
            await asyncio.sleep(self.random.uniform(0, 2))
            await self._change(state="running")
        elif choice < 0.2:
            await self._change(spec={"budget": {"usd": self.random.choice([1, 20, 1e9])}})
        elif choice < 0.22 and plan.id not in stages.closed_at:
            stages.closed_at[plan.id] = (await self._info(stages.sources[plan.id])).sealed
            plan.ended_at = self.world.clock.now
            await self._change(state="closed")
        elif choice < 0.24 and plan.id not in stages.sources.values():
            plan.ended_at, plan.deleted = self.world.clock.now, True
            await self._change(state="deleted")
        else:
            await self._ask_again()

    async def _ask_again(self):
        """A call that is not answered is sent until it is, or its round would pass for a second one."""
        seals = [reads[0][2] for (job, _), reads in self.seen.seals.items() if job == self.plan.id]
        if not (keys := [seal.key for seal in seals if seal.key and seal.status == "short"]):
            return
        key, stages = self.random.choice(keys), self.world.stages
        value = self.random.choice(
            [value for value, _ in stages.asked.values() if value.startswith(key)] or [""]
        )
        call = Submit(job=self.plan.id, input=values.encode(value), request=self.random.randbytes(8), key=key)
        call.retry = call.is_backlog = True
        with suppress(Conflict, Invalid, Overloaded):
            while True:
                with suppress(Unavailable):
                    number = decode(await self._node.router.leader(self.plan.shard, call))
                    stages.asked_again.add((self.plan.id, number))
                    return
                call = replace(call, resent=True)
                await asyncio.sleep(0.05)

    async def _cancel(self, keys, client=b"driver"):
        self.world.stages.cancelled[self.plan.id].update(keys or [None])
        with suppress(Overloaded):
            await self._change(client, cancel=keys or True, running=self.random.random() < 0.5)

    async def _follow(self, node):
        """It passes over what has expired, and reads on until its job's rounds have been counted."""
        plan, after = self.plan, 0
        while after < self.world.stages.totals.get(plan.id, after + 1):
            try:
                call = ReadSeals(job=plan.id, after=after, wait=LOOK_S)
                seals = decode(await self._call(call, node), type=Seals).seals
            except NotFound:
                return
            except Expired:
                after += 1
                continue
            for after, seal in enumerate(seals, call.after + 1):
                self._note_seal(after, seal, node.name)
                self._spawn(node, self._read_one(node, after))
            await asyncio.sleep(0 if seals else 0.05)


class ChainWorld(worlds.World):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.stages = Stages({2: 1, 3: self.stream("chain").choice([1, 2, 2])})

    def add_worker(self, tags=None):
        self.workers.append(ChainWorker(self, f"w{len(self.seen.workers)}"))

    def has_begun(self, job):
        return self.seen.jobs[job].created_at <= self.clock.now

    def plan_jobs(self):
        for plan in super().plan_jobs():
            if source := self.stages.sources.get(plan.id):
                plan.spec = replace(plan.spec, source=f"job-{source}", every=None, late="auto", keep=None)
            else:
                plan.spec = replace(plan.spec, keep=self.random.choice([None, 0.2]))
            yield plan

    def findings(self):
        seen = self.seen
        yield from ((2, text) for text in promises.same_seals(seen))
        if seen.jobs[1].spec.keep is None:
            yield from ((1, text) for text in promises.exactly_once(seen))
        yield from ((2, text) for text in promises.true_results(seen))
        yield from ((9, text) for text in second_stage(seen, self.stages))


def simulate_chain(seed, verbose=False):
    """Returns a tally, with what the twin's entries held. On odd seeds, a backlog is mostly unfed."""
    with (
        twinned(seed) as held,
        simulated(ticking=seed % 4 == 3, spooling=seed % 5 == 1),
        patch.object(limits, "JOB_INPUT_BYTES", 40_000),
        patch.object(stencil, "LEAST_SEALS", 2),
        patch.object(feeder, "AHEAD_INPUTS", 2 if seed % 2 else feeder.AHEAD_INPUTS),
        patch.object(links, "LINGER_S", -links.MARK_S),
        patch.object(worlds, "Clients", ChainClients),
        tempfile.TemporaryDirectory(prefix="tallyhouse-sim-", dir=worlds.MEMORY) as folder,
    ):
        world = ChainWorld(seed, Path(folder), verbose, CHAINS)
        try:
            world.run((), None)
        finally:
            world.end()
    if findings := list(world.findings()):
        raise promises.Broken(*findings)
    return world.seen.tally + held


if __name__ == "__main__":
    tally = Counter()
    for seed in range(int(sys.argv[1]), int(sys.argv[-1]) + 1):
        try:
            tally += simulate_chain(seed, verbose=len(sys.argv) == 2)
        except promises.Broken as broken:
            tally["failed"] += 1
            print(f"seed {seed}: {broken}", flush=True)
    print({name: count for name, count in tally.items() if name.startswith(("follow", "asked", "fail"))})
    sys.exit(bool(tally["failed"]))
