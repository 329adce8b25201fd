"""Creates and deletes jobs. Each takes steps in the catalog and in a shard, and the shard's step decides."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Collection
from time import monotonic

from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.catalog.commands import Listing, ListUnsettled, Mark, Weigh
from tallyhouse.catalog.state import weight_of
from tallyhouse.errors import Conflict, Invalid, NotFound, Overloaded, Stale, TallyhouseError, Unavailable
from tallyhouse.front import notes
from tallyhouse.front.router import Router
from tallyhouse.model.audit import Author
from tallyhouse.model.job import JobInfo, JobSpec, check_name
from tallyhouse.model.teams import QUALIFIER, Viewer, check_team, listed_name, own_name
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.api import UNSEEN, DeleteJob, OpenJob, ReadJobs, SomeJobs, read_all_jobs
from tallyhouse.wire.calls import (
    ChangeJob,
    ConfirmUnlisted,
    CreateJob,
    DescribeJob,
    Listed,
    ListJobs,
    ListNames,
    NamedJob,
    ReadClock,
)

SHARDS_AT_ONCE = 32  # whose pages of jobs share a reply
SHARDS_TRIED = 4  # before a job that they have no room for is refused
TRIES = 8  # an open starts over when it meets a job that is being deleted, and to learn what is `seen`


class Jobs:
    def __init__(self, router: Router) -> None:
        self._router = router

    async def open(self, call: OpenJob, viewer: Viewer) -> JobInfo | int | bytes:
        """One who sees all teams finds any job as TEAM::NAME, which may also name one with no team."""
        team, is_qualified, name = call.name.partition(QUALIFIER)
        if viewer is not None or call.spec is not None or not (team and is_qualified and name):
            return await self._open(call, viewer or "")
        try:
            with_no_team = await self._open(call, "")
        except (NotFound, Invalid):
            check_team(team)
            return await self._open(replace(call, name=name), team)
        try:
            await self._open(replace(call, name=name), team)
        except (NotFound, Invalid):
            return with_no_team
        raise Conflict(
            f"{call.name!r} names both a job with no team and job {name!r} of team {team!r}; "
            "use a submitter's token, with that team or with none"
        )

    async def _open(self, call: OpenJob, team: str) -> JobInfo | int | bytes:
        check_name("a job's name", call.name)
        limits.check_size("the input", len(call.input or b""), limits.INPUT_BYTES)
        if not math.isfinite(call.start_in) or call.start_in < 0:
            raise Invalid(f"start_in must be zero or more seconds, not {call.start_in}")
        since, is_own = monotonic(), call.seen is None
        carried, call = call.note, replace(call, name=listed_name(team, call.name), note=None)
        call = replace(call, seen=UNSEEN) if is_own else call
        full: dict[int, Overloaded] = {}  # the shards that have refused it
        for _ in range(TRIES):
            call = replace(call, unreached=() if call.seen == UNSEEN else (*await self._unreached(), *full))
            try:
                job: Listing | int = await self._router.leader(CATALOG, call, Listing | int, since)
            except Unavailable:
                if found := await self._find_in_shards(call.name):
                    return _attach(call, found.first_spec, found.info)
                if answer := await self._answer_note(carried):
                    return answer
                raise
            if isinstance(job, int):
                if full:
                    raise full.popitem()[1]
                if not is_own:
                    return job
                call = replace(call, seen=job)
                continue
            try:
                if opened := await self._open_listed(job, call, carried, since):
                    return opened
            except Overloaded as refusal:
                is_again, full[job.shard] = job.shard in full, refusal
                if is_again or job.first is None or call.seen == UNSEEN or not self._has_another_shard(full):
                    raise
                call = replace(call, seen=job.id)
        raise Unavailable(f"job {own_name(call.name)!r} keeps being deleted as it is opened")

    async def _open_listed(
        self, job: Listing, call: OpenJob, carried: bytes | None, since: float
    ) -> JobInfo | bytes | None:
        """None if it is deleted, and its name is now free. Bytes ask a front that reaches its shard."""
        secret, question = self._router.mesh.config.secret, notes.Note(job.id, job.shard)
        if (note := notes.read(secret, carried)) == question._replace(is_deleted=True):
            await self._mark(Mark(name=job.name, job=job.id, event="gone"))
            return None
        try:
            info = await self._reach(job, call, since)
        except Unavailable:
            if carried is None or job.first is not None or note == question:
                raise
            return notes.write(secret, question)
        if info is None:
            await self.drop(job)
        return info and _attach(call, job.spec, info)

    async def _answer_note(self, carried: bytes | None) -> bytes | None:
        mesh = self._router.mesh
        if (
            (note := notes.read(mesh.config.secret, carried))
            and not note.is_deleted
            and mesh.leader(note.shard)
        ):
            try:
                await self._router.leader(note.shard, DescribeJob(job=note.job))
            except NotFound:
                return notes.write(mesh.config.secret, note._replace(is_deleted=True))
        return None

    def _has_another_shard(self, full: Collection[int]) -> bool:
        mesh = self._router.mesh
        others = (
            shard for shard in range(1, len(mesh.view.groups)) if shard not in (*full, *mesh.view.founding)
        )
        return len(full) < SHARDS_TRIED and any(map(mesh.leader, others))

    async def change(self, shard: int, call: ChangeJob) -> JobInfo:
        if call.state == "deleted":
            raise Invalid("delete a job with DeleteJob, which also frees its name")
        if call.name is not None:
            raise Invalid("a job cannot be renamed")
        info: JobInfo = await self._router.leader(shard, call, JobInfo)
        if call.spec or call.state == "closed":
            with contextlib.suppress(Unavailable):  # it only tunes placement
                await self._router.leader(
                    CATALOG, Weigh(name=listed_as(info), job=info.id, load=load_of(info))
                )
        return info

    async def delete(self, call: DeleteJob, viewer: Viewer, author: Author) -> None:
        """If the catalog lists it under another name, its shard decides, and the steward frees the name."""
        name, id, shard = call.name, call.job, call.shard
        deletion = replace(_deletion(id), author=author, seen=call.seen, seen_round=call.seen_round)
        check_name("a job's name", name)
        if shard is not None and shard <= CATALOG:
            raise Invalid(f"shards are numbered from 1, not {shard}")
        try:
            for each in name, spare_name(name, id):
                if job := await self._mark(
                    Mark(name=listed_name(viewer or "", each), job=id, event="deleting")
                ):
                    await self.drop(job, deletion)
                    return
        except Unavailable:
            if shard is None or self._router.mesh.leader(CATALOG):
                raise
        else:
            if shard is None or shard >= len((await self._router.view()).groups):
                return
        with contextlib.suppress(NotFound):  # the catalog is out of reach, or a recovery has lost the name
            await self._router.leader(shard, replace(deletion, still_listed=True))

    async def all(self, viewer: Viewer) -> list[JobInfo]:
        return await read_all_jobs(lambda call: self.some(call, viewer))

    async def some(self, call: ReadJobs, viewer: Viewer) -> SomeJobs:
        """It gives what this node can reach. In a split, the client gets the rest from another."""
        if not call.rest:
            view = await self._router.view()
            founded = (shard for shard in range(1, len(view.groups)) if shard not in view.founding)
            return SomeJobs([], dict.fromkeys(founded, 0))
        if min(call.rest) <= CATALOG:
            raise Invalid(f"shards are numbered from 1, not {min(call.rest)}")
        rest = dict(call.rest)
        shards = list(filter(self._router.mesh.leader, rest)) or list(rest)
        calls = {shard: ListJobs(after=rest.pop(shard), viewer=viewer) for shard in shards[:SHARDS_AT_ONCE]}
        pages = await asyncio.gather(*(self._router.leader(*each, Listed[JobInfo]) for each in calls.items()))
        rest |= {shard: page.last for shard, page in zip(calls, pages, strict=True) if page.last is not None}
        return SomeJobs([job for page in pages for job in page.jobs], rest)

    async def named(self, shard: int, name: str | None = None) -> list[NamedJob]:
        """All of a shard's jobs, or those that are listed under that name."""
        jobs, page = [], Listed[NamedJob]([], 0)
        while page.last is not None:
            page = await self._router.leader(shard, ListNames(name=name, after=page.last), Listed[NamedJob])
            jobs += page.jobs
        return jobs

    async def drop(self, job: Listing, deletion: ChangeJob | None = None) -> None:
        """Delete it in its shard, and then free its name if that is still its own."""
        try:
            with contextlib.suppress(NotFound):
                await self._router.leader(job.shard, deletion or _deletion(job.id))
        except (Stale, Conflict):  # the latter if it has followers
            await self._mark(Mark(name=job.name, job=job.id, event="kept"))
            raise
        await self._mark(Mark(name=job.name, job=job.id, event="gone"))

    async def unlist(self, shard: int, id: int, name: str) -> None:
        """Finish a delete that only the shard heard of."""
        await self._mark(Mark(name=name, job=id, event="gone"))
        await self._router.leader(shard, ConfirmUnlisted(job=id))

    async def settle(self) -> None:
        """End the creates and deletes that their callers left half way. It deletes nothing that is there."""
        mesh = self._router.mesh
        led = ListUnsettled(shards=list(filter(mesh.leader, range(1, len(mesh.view.groups)))))
        await asyncio.gather(*map(self._settle, await self._router.leader(CATALOG, led, list[Listing])))

    async def _settle(self, job: Listing) -> None:
        with contextlib.suppress(TallyhouseError):
            if not await self._reach(job, job.first or OpenJob(name=job.name), monotonic()):
                await self.drop(job)
            elif job.state == "deleting":
                await self._mark(Mark(name=job.name, job=job.id, event="kept"))

    async def _unreached(self) -> tuple[int, ...]:
        """The shards that show no leader in the time that an election takes."""

        async def is_unreached(shard: int) -> bool:
            with contextlib.suppress(Unavailable):
                await self._router.leader(shard, ReadClock())
                return False
            return True

        mesh = self._router.mesh
        unled = [shard for shard in range(1, len(mesh.view.groups)) if not mesh.leader(shard)]
        return tuple(itertools.compress(unled, await asyncio.gather(*map(is_unreached, unled))))

    async def _find_in_shards(self, name: str) -> NamedJob | None:
        """A job is there while its shard has it, so a node that is cut off from the catalog can attach."""

        async def ask(shard: int) -> list[NamedJob]:
            with contextlib.suppress(Unavailable):
                return await self.named(shard, name)
            return []

        mesh = self._router.mesh
        if mesh.leader(CATALOG):
            return None
        lists = await asyncio.gather(*map(ask, filter(mesh.leader, range(1, len(mesh.view.groups)))))
        return max((job for jobs in lists for job in jobs), key=lambda job: job.info.id, default=None)

    async def _reach(self, job: Listing, call: OpenJob, since: float) -> JobInfo | None:
        """The job as its shard has it, or None if it is deleted."""
        try:
            if job.first is not None:
                same = (call.spec, call.input) == (job.spec, job.first.input)
                return await self._create(job, call if same else job.first, since)
            info: JobInfo = await self._router.leader(job.shard, DescribeJob(job=job.id), JobInfo)
        except NotFound:
            return None
        return info

    async def _create(self, job: Listing, first: OpenJob, since: float) -> JobInfo | None:
        create = CreateJob(
            job=job.id,
            name=own_name(job.name),
            spec=job.spec,
            input=first.input,
            start_in=first.start_in,
            paused=first.paused,
            author=first.author,
        )
        try:
            info: JobInfo = await self._router.leader(job.shard, create, JobInfo, since)
        except (Invalid, Overloaded, Conflict):
            await self._mark(Mark(name=job.name, job=job.id, event="refused"))
            raise
        made = await self._mark(Mark(name=job.name, job=job.id, event="made"))
        return info if made else None

    async def _mark(self, mark: Mark) -> Listing | None:
        job: Listing | None = await self._router.leader(CATALOG, mark, Listing | None)
        return job


def listed_as(job: JobInfo) -> str:
    return listed_name(job.spec.team, job.name)


def spare_name(name: str, id: int) -> str:
    """For a job whose name a newer one has taken, after a forced recovery."""
    return f"{name[: limits.NAME_CHARS - len(str(id)) - 1]}~{id}"


def _deletion(id: int) -> ChangeJob:
    return ChangeJob(job=id, client=b"delete", serial=1, state="deleted")


def _attach(call: OpenJob, first: JobSpec, info: JobInfo) -> JobInfo:
    if call.spec is not None and not call.spec.attaches_to(first, info.spec):
        raise Conflict(
            f"job {info.name!r} exists with another definition: "
            f"{info.spec.differences(call.spec)}. Change it, or use another name"
        )
    return info


def load_of(job: JobInfo) -> int:
    return 0 if job.state == "closed" else weight_of(job.spec)
