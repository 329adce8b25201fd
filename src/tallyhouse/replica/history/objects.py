"""A leader's work on stored objects: see rounds/replicated/objects."""

import asyncio
import contextlib
import random
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from time import monotonic
from typing import Any, TypeVar

from tallyhouse import limits
from tallyhouse.errors import NotLeader, Overloaded, TallyhouseError
from tallyhouse.model.teams import fits
from tallyhouse.replica.history.archive import Archive
from tallyhouse.rounds.replicated.entry import Command
from tallyhouse.rounds.replicated.objects import leases, pins
from tallyhouse.rounds.replicated.parts.held import (
    Held,
    Hold,
    Kind,
    Lease,
    Pause,
    Release,
    Sweep,
    held_decoder,
)
from tallyhouse.rounds.replicated.records import object_key
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.calls import ChangeJob, JobCall, Submit, SubmitMany
from tallyhouse.wire.objects import ID_BYTES, Reference, has_references, id_in, references_in
from tallyhouse.wire.pins import (
    HoldObjects,
    NameObjects,
    PauseSweeps,
    PinCall,
    ReadRights,
    Rights,
    SweepObjects,
)

LOOK_S = 1.0
STEP_OBJECTS = 1024  # that are looked at in one turn of the loop
STEP_PAUSE_S = 0.05
DRIVERS_SHARE = 0.25  # of the limits on objects in memory

T = TypeVar("T")
Commit = Callable[[list[Command | None]], Awaitable[list[Any]]]


class Objects:
    def __init__(self, shard: Shard, archive: Archive, commit: Commit) -> None:
        self._shard, self._archive, self._commit = shard, archive, commit
        self._rng = random.SystemRandom()
        self._is_needed = asyncio.Event()
        self._releasing = asyncio.Lock()
        self._wanted: Counter[bytes] = Counter()  # ids that calls under way are about to name

    def flush(self) -> None:
        if self._shard.leader and self._shard.machine.jobs.storing:
            self._is_needed.set()
        else:
            self._is_needed.clear()

    async def run(self) -> None:
        while await self._is_needed.wait():
            await asyncio.sleep(LOOK_S)
            for job_id in sorted(self._shard.machine.jobs.storing):
                with contextlib.suppress(TallyhouseError):
                    await self._release(job_id)

    async def answer(self, call: PinCall) -> Any:
        if self._shard.leader is None:
            raise NotLeader("this replica does not lead")
        match call:
            case ReadRights():
                job = await self._job(call.job)
                return Rights(job.spec.team, pins.owners_for(self._shard.machine.jobs, job))
            case NameObjects():
                return await self._name(call)
            case HoldObjects():
                return await self._hold(await self._job(call.job), call.round, call.references)
            case SweepObjects():
                return await self._sweep(call)
            case PauseSweeps():
                return await self._log(Pause(call.backup, call.seconds))

    def around(self, call: Any, answer: Callable[[Any], Awaitable[T]]) -> Awaitable[T]:
        """For any call. Most name no object, and cost nothing more."""
        if isinstance(call, SubmitMany):
            inputs = [each.input for each in call.submits]
        else:
            inputs = [call.input or b""] if isinstance(call, Submit | ChangeJob) else []
        return (
            self._around(call, inputs, answer)
            if self._shard.leader and any(map(has_references, inputs))
            else answer(call)
        )

    async def _around(self, call: JobCall, inputs: list[bytes], answer: Callable[[Any], Awaitable[T]]) -> T:
        async with self.naming(call.job, inputs):
            return await answer(call)

    @contextlib.asynccontextmanager
    async def naming(self, job_id: int, inputs: Iterable[bytes]) -> AsyncIterator[None]:
        """Meanwhile the job has these inputs' objects in memory, but for any that have been swept."""
        references = sorted(set(references_in(b"".join(inputs))))
        ids = list(map(id_in, references))
        self._wanted.update(ids)
        try:
            for start in range(0, len(references), STEP_OBJECTS):
                job = await self._job(job_id)
                async with self._releasing:  # as one may be on its way to the log
                    pass
                turn, found = await self._find(job, references[start : start + STEP_OBJECTS])
                if found:
                    await self._log(Hold(job.id, 0, [held.reference for held in found], found, turn))
            yield
        finally:
            for each in ids:
                self._wanted[each] -= 1
                if not self._wanted[each]:
                    del self._wanted[each]

    async def _job(self, job_id: int) -> Job:
        if job_id not in self._shard.machine.jobs:
            await self._commit([None])
        return self._shard.machine.jobs.find(job_id)

    async def _name(self, call: NameObjects) -> list[bytes]:
        job, more = await self._job(call.job), len(call.contents)
        self._check_room(job, more, 1.0 if call.round else DRIVERS_SHARE)
        shared: Kind = "blob" if call.round else "put"
        objects = [
            (
                Reference(job.id, self._rng.randbytes(ID_BYTES), each.size, each.sha256).pack(),
                shared if each.is_shared else "value",
            )
            for each in call.contents
        ]
        await self._log(Lease(job.id, call.round, objects))
        return [reference for reference, _ in objects]

    def _check_room(self, job: Job, more: int, share: float) -> None:
        """A driver's uploads leave room for the results that would end them."""
        jobs, held = self._shard.machine.jobs, Counter[str]({job.spec.team: more})
        for other in map(jobs.__getitem__, jobs.storing):
            held[other.spec.team] += len(other.objects)
        has_room = fits(held[job.spec.team], held.total(), int(share * limits.SHARD_OBJECTS))
        if not has_room or len(job.objects) + more > share * limits.JOB_OBJECTS:
            raise Overloaded(
                f"job {job.name!r} has {len(job.objects):,} stored objects in use, and its shard "
                f"{held.total() - more:,}; wait for some rounds"
            )

    async def _hold(self, job: Job, number: int, references: list[bytes]) -> None:
        turn, found = await self._find(job, references)
        await self._log(Hold(job.id, number, references, found, turn))

    async def _find(self, job: Job, references: Iterable[bytes]) -> tuple[int, list[Held]]:
        """The turn, and those of them that are outside the job's memory and not swept."""
        jobs, turn = self._shard.machine.jobs, self._shard.machine.sweeps.turn
        absent = {each for each in references if not pins.held_in(job, each)}
        owners = pins.owners_for(jobs, job)
        absent, found = {each for each in absent if Reference.unpack(each).job in owners}, []
        for user in map(jobs.get, owners):
            if user is None or not absent:
                break
            for held in await self._of(user, sorted(map(id_in, absent))):
                if held.is_whole and held.reference in absent:
                    absent.remove(held.reference)
                    found.append(held if user is job else Held(held.reference, "value", is_whole=True))
        return turn, found

    async def _of(self, job: Job, ids: list[bytes], must_exist: bool = False) -> list[Held]:
        in_memory = [job.objects[each] for each in ids if each in job.objects]
        keys = [object_key(job.id, each) for each in ids if each not in job.objects]
        bodies = await self._archive.get(keys, must_exist)
        return [*in_memory, *map(held_decoder.decode, filter(None, bodies))]

    async def _sweep(self, call: SweepObjects) -> list[bytes]:
        """One replica's word that a record is absent is not enough to delete anything."""
        machine = self._shard.machine
        turn, ids = machine.sweeps.turn, call.ids
        if leases.is_paused(machine, self._shard.clock.read(monotonic())):
            return []
        for job in pins.users_of(machine.jobs, call.job):
            needed = {id_in(held.reference) for held in await self._of(job, ids, must_exist=True)}
            ids = [each for each in ids if each not in needed]
        if ids:
            await self._log(Sweep(call.job, ids, turn))
        return ids

    async def _release(self, job_id: int) -> None:
        ids = list(self._shard.machine.jobs.find(job_id).objects)
        for start in range(0, len(ids), STEP_OBJECTS):
            await asyncio.sleep(STEP_PAUSE_S if start else 0)
            machine, clock = self._shard.machine, self._shard.clock.read(monotonic())
            unwanted = (each for each in ids[start : start + STEP_OBJECTS] if each not in self._wanted)
            if done := leases.releasable(machine, machine.jobs.find(job_id), unwanted, clock):
                async with self._releasing:
                    await self._log(Release(job_id, done))

    async def _log(self, command: Command) -> None:
        (answer,) = await self._commit([command])
        if isinstance(answer, TallyhouseError):
            raise answer
