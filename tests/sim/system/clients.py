"""Drivers and readers. They call through the real router of a node's front."""

import asyncio
from contextlib import suppress

from msgspec.msgpack import decode

from tallyhouse import values
from tallyhouse.aggregates import Sum
from tallyhouse.errors import Conflict, Expired, JobClosed, NotFound, Overloaded, Unavailable
from tallyhouse.front.live import count_live
from tallyhouse.model.job import JobInfo, JobSpec
from tallyhouse.model.seal import Detail
from tallyhouse.wire.api import CountLive
from tallyhouse.wire.calls import (
    ChangeJob,
    ChooseVersion,
    Chosen,
    CreateJob,
    DescribeJob,
    ReadDetail,
    ReadSeals,
    Seals,
    Submit,
)
from tallyhouse.wire.cursor import Cursor
from tests.sim.system.seen import Span, Work

RETRY_S = 0.05
LOOK_S = 0.25  # between looks at why a queue waits


async def until_answered(ask, *arguments):
    while True:
        with suppress(Unavailable, Overloaded):
            return await ask(*arguments)
        await asyncio.sleep(RETRY_S)


async def create_idle_jobs(world, shard):
    """No checker knows of them. Half name versions that no worker has."""
    for n in range(world.workload.idle_jobs):
        own = (
            {"version": f"old-{n}"}
            if n % 2
            else {"seats_per_worker": 2 + n // 2 % 8, "needs": ("x",) * (n > 15)}
        )
        spec = JobSpec(handler="answer", aggregate=Sum(), fanout=20, deadline=1, patience=0, **own)
        call = CreateJob(job=1000 * shard + n, name=f"idle-{shard}-{n}", spec=spec, input=None)
        await until_answered(world.nodes[0].router.leader, shard, call)


class Clients:
    """Everything that is done with one job. It is over when `tasks` are."""

    def __init__(self, world, plan):
        self.world, self.plan, self.seen = world, plan, world.seen
        self.random = world.stream(f"clients {plan.id}")
        self.created, self.tasks = False, []
        self._node = self.random.choice(world.nodes)
        self._serial = 0
        self._has_rivals = len(set(world.versions)) > 1 and plan.spec.version is None
        self._spawn(self._node, self._drive())

    def audit(self):
        """Read the whole job again from each node's own replica."""
        if not self.plan.deleted:
            for node in self.world.nodes:
                self._spawn(node, self._read_all(node))

    def _spawn(self, node, coroutine):
        self.tasks = [task for task in self.tasks if not task.done()]
        self.tasks.append(node.front.run(coroutine))

    async def _call(self, call, node=None):
        return await until_answered(self._ask_leader, node or self._node, call)

    async def _ask_leader(self, node, call):
        try:
            return await node.router.leader(self.plan.shard, call)
        except Overloaded:
            self.seen.overloads.append((self.world.clock.now, self.plan.id))
            raise

    async def _drive(self):
        plan, random = self.plan, self.random
        standing = plan.spec.every is not None and random.random() < 0.8
        first = self._standing_input() if standing else None
        await self._call(CreateJob(job=plan.id, name=f"job-{plan.id}", spec=plan.spec, input=first))
        self.created, plan.created_at = True, self.world.clock.now
        for node in self.world.nodes:
            self._spawn(node, self._follow(node))
        self._spawn(self._node, self._follow_in_any_order(self._node))
        if plan.is_backlog or (self._has_rivals and not plan.spec.every):
            self._spawn(self._node, self._watch_queue())
        await asyncio.sleep(0.0 if plan.spec.every else self.world.workload.quiet_s)
        while plan.is_whole and not self.world.closing:
            unanswered = sum((plan.id, number) not in self.seen.answers for number in plan.accepted)
            await (self._submit() if unanswered < self.world.workload.backlog else asyncio.sleep(RETRY_S))
        while not self.world.closing and random.random() > 0.015:
            await asyncio.sleep(random.uniform(0, 0.7))
            if random.random() < 0.1:
                await self._change_something()
            elif self._has_asked_enough(standing):
                continue
            elif not standing or random.random() < 0.05:
                for _ in range(random.choice(self.world.workload.bursts)):
                    await self._submit()
            elif random.random() < 0.2:
                await self._change(input=self._standing_input())
        plan.ended_at, plan.deleted = self.world.clock.now, not self.world.closing and random.random() < 0.4
        with suppress(NotFound):  # the first try may have deleted it
            plan.rounds = decode(await self._change(state="deleted" if plan.deleted else "closed"))["opened"]

    async def _watch_queue(self):
        """Does as `blocked` says. In the end it gives up a backlog whose workers have not come."""
        with suppress(NotFound, JobClosed):
            while True:
                await asyncio.sleep(LOOK_S)
                info = decode(await self._call(DescribeJob(job=self.plan.id)), type=JobInfo)
                if info.state == "closed" and info.opened == info.submitted:
                    return
                if "names no version" in info.blocked:
                    await self._name_version()
                elif "waits for workers" in info.blocked and info.state == "closed":
                    stop = Span(self.world.clock.now)
                    unsealed = range(info.sealed + 1, info.submitted + 1)
                    self.plan.stopped = dict.fromkeys(unsealed, stop) | self.plan.stopped
                    await self._change(b"watcher", cancel=True, running=True)
                    stop.end = self.world.clock.now

    async def _name_version(self):
        self.seen.tally["versions_named"] += 1
        await self._change(b"watcher", spec={"version": max(filter(None, self.world.versions))})

    async def _call_with_version(self, call):
        """A refusal to guess is met by giving the job a version."""
        while True:
            try:
                return await self._call(call)
            except Conflict as error:
                if not (self._has_rivals and "cannot choose a version" in str(error)):
                    raise
                await self._name_version()

    async def _join_run(self, call):
        chosen = decode(await self._call_with_version(ChooseVersion(job=self.plan.id)), type=Chosen)
        call.version, call.is_chosen, call.is_backlog = chosen.for_queue, True, True

    def _has_asked_enough(self, standing):
        return not standing and len(self.plan.accepted) >= self.world.workload.most_rounds

    def _standing_input(self):
        self.plan.inputs.append(self.random.randrange(3))
        return values.encode(self.plan.inputs[-1])

    async def _change(self, client=b"driver", **fields):
        self._serial += 1
        return await self._call(ChangeJob(job=self.plan.id, client=client, serial=self._serial, **fields))

    async def _change_something(self):
        plan, choice = self.plan, self.random.randrange(3)
        if choice == 0 and not (plan.spec.panel or plan.spec.wave):
            plan.fanouts.add(fanout := self.random.randint(1, 12))
            await self._change(spec={"fanout": fanout})
        elif choice == 1 and plan.spec.every:
            plan.rescheduled = True
            await self._change(spec={"every": plan.spec.every * self.random.choice([0.7, 1.3])})
        else:
            plan.rescheduled = True
            plan.pauses.append(pause := Span(self.world.clock.now))
            await self._change(state="paused")
            await asyncio.sleep(self.random.uniform(0, 0.5))
            await self._change(state="running")
            pause.end = self.world.clock.now

    async def _submit(self):
        random, request = self.random, self.random.randbytes(8)
        workload = self.world.workload
        key, value = request.hex() if random.random() < workload.key_share else None, random.randrange(2)
        call = Submit(job=self.plan.id, input=values.encode(value), request=request, key=key)
        rounds = self.seen.submits[self.plan.id, key, request, value]
        if self.plan.is_backlog:
            await self._join_run(call)
        try:
            rounds.append(decode(await self._call_with_version(call)))
        except Conflict as error:  # the job has just been given another
            if "and this call is for" not in str(error):
                raise
            del self.seen.submits[self.plan.id, key, request, value]
            return
        self.plan.accepted[rounds[0]] = self.world.clock.now
        if random.random() < 0.3:
            node = random.choice(self.world.nodes)
            self._spawn(node, self._submit_again(node, call, rounds))
        elif key and random.random() < workload.cancel_share:
            await asyncio.sleep(random.uniform(0, workload.cancel_within_s))
            stop = self.plan.stopped[rounds[0]] = Span(self.world.clock.now)
            await self._change(cancel=[key], running=True)
            stop.end = self.world.clock.now

    async def _submit_again(self, node, call, rounds):
        await asyncio.sleep(self.random.uniform(0, 1.5))
        if self.world.clock.now < self.plan.ended_at:
            try:
                rounds.append(decode(await self._call(call, node)))
            except (NotFound, JobClosed):
                self.seen.dropped.append((self.plan.id, rounds[0]))

    async def _follow(self, node):
        after, ended = 0, False
        while not ended:
            try:
                reply = await self._call(ReadSeals(job=self.plan.id, after=after, wait=5.0), node)
            except (NotFound, Expired) as error:
                self._note_missing(after + 1, error)
                return
            page = decode(reply, type=Seals)
            for seal in page.seals:
                after += 1
                if (self.plan.id, after) not in self.seen.seals:
                    other = self.random.choice(self.world.nodes)
                    self._spawn(other, self._read_one(other, after))
                self._note_seal(after, seal, node.name)
            ended = page.ended

    async def _follow_in_any_order(self, node):
        cursor, ended = Cursor(), False
        while not ended:
            try:
                page = decode(await self._call(cursor.call(self.plan.id, 3, 5.0), node), type=Seals)
            except (NotFound, Expired) as error:
                self._note_missing(cursor.after + 1, error)
                return
            for seal in page.seals:
                self.seen.answers[self.plan.id, seal.round].append((self.world.clock.now, node.name, seal))
            cursor.take(seal.round for seal in page.seals)
            ended = page.ended

    async def _read_nearby(self, node, call, kind):
        return decode(await until_answered(node.router.nearest, self.plan.shard, call), type=kind)

    async def _read_one(self, node, number):
        """Some reader has this seal already, so no node may deny it."""
        job = self.plan.id
        try:
            if self.random.random() < 0.5:
                page = await self._read_nearby(node, ReadSeals(job=job, after=number - 1, limit=1), Seals)
                if not page.seals:
                    self._note_missing(number, node.name)
                    return
                self._note_seal(number, page.seals[0])
            detail = await self._read_nearby(node, ReadDetail(job=job, round=number), Detail)
        except (NotFound, Expired) as error:
            self._note_missing(number, error)
            return
        people = [Work(job, origin, seat, detail.names[who]) for origin, seat, who in detail.rows().tolist()]
        self.seen.contributors[job, number].append(people)

    async def _read_all(self, node):
        number = 0
        while number < self.plan.rounds:
            try:
                page = await self._read_nearby(node, ReadSeals(job=self.plan.id, after=number), Seals)
            except (NotFound, Expired) as error:
                self._note_missing(number + 1, error)
                return
            if not page.seals:
                self._note_missing(number + 1, node.name)
                return
            for seal in page.seals:
                number += 1
                self._note_seal(number, seal)
                if self.random.random() < 0.15:
                    self._spawn(node, self._read_one(node, number))

    def _note_seal(self, number, seal, follower=None):
        self.seen.seals[self.plan.id, number].append((self.world.clock.now, follower, seal))

    def _note_missing(self, number, why):
        if not self.plan.deleted:
            notes = self.seen.expired if isinstance(why, Expired) else self.seen.missing
            notes.append((self.plan.id, number, str(why)))


async def watch_count(world, node):
    while True:
        await asyncio.sleep(node.front.random.uniform(0.1, 0.6))
        asked = world.clock.now
        live = await count_live(node.router, CountLive())
        world.seen.counts.append((asked, world.clock.now, node.name, live.count, live.age))
