"""The client of a whole cluster, for asyncio."""

import asyncio
from collections.abc import Generator, Sequence
from typing import Any, Self, Unpack

from msgspec import UNSET

from tallyhouse.client.connection import Connection
from tallyhouse.client.definition import Definition, make_spec, seconds_until
from tallyhouse.client.job import Job
from tallyhouse.client.judges import Named
from tallyhouse.client.maps import leave_maps
from tallyhouse.client.pacing import Pacer
from tallyhouse.client.stowing import most_bytes
from tallyhouse.config.profile import Profile, ProfileSource, load_profile
from tallyhouse.errors import Invalid
from tallyhouse.model.audit import AuditEvent
from tallyhouse.model.disk_usage import DiskUsage
from tallyhouse.model.job import JobInfo, check_name, encode_input
from tallyhouse.model.teams import unqualified
from tallyhouse.wire.api import (
    AUDIT_EVENTS,
    UNSEEN,
    Capacity,
    ClusterInfo,
    CountLive,
    DescribeCluster,
    Live,
    OpenJob,
    ReadAudit,
    ReadCapacity,
    ReadDiskUsage,
    ReadStatus,
    ReplaceAfter,
    SetCluster,
    SomeJobs,
    Status,
    TeamMaxBytes,
    change_view,
    read_all_jobs,
)
from tallyhouse.wire.calls import Call

TIMEOUT_S = 30.0
RECOUNT_S = 0.1


def connect(
    profile: ProfileSource = None,
    *,
    node: str | None = None,
    timeout: float | None = TIMEOUT_S,
    store_above: int | None = None,
) -> "Client":
    """A client, to `await` or to use in `async with`.

    `node` talks to that node alone. A call is retried for `timeout` seconds, and then raises TimeoutError.

    Inputs of over `store_above` bytes go through the store, though the log could take them. That is quicker
    from about 700 kB, and is off since workers from before 0.9.0 cannot fetch them. Set it once none are
    left. See journal/large-values-in-programs.md.
    """
    if store_above is not None and (type(store_above) is not int or store_above < 1):
        raise Invalid(f"store_above must be a whole number of bytes, from 1, not {store_above!r}")
    return Client(load_profile(profile), node, timeout, store_above)


class Client:
    cluster: str  # the cluster's id, which is part of every digest

    def __init__(
        self, profile: Profile, node: str | None, timeout: float | None, store_above: int | None
    ) -> None:
        self._settings = profile, node, timeout, store_above
        self._connection: Connection | None = None
        self._pacer = Pacer()

    def __await__(self) -> Generator[Any, None, Self]:
        return self.__aenter__().__await__()

    async def __aenter__(self) -> Self:
        if self._connection is None:
            self._connection = Connection(*self._settings)
            try:
                self.cluster = (await self.call(DescribeCluster(), ClusterInfo)).id
            except BaseException:
                await self.close()
                raise
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Drop the connections. Jobs go on."""
        try:
            await self._leave_maps()
        finally:
            await self._connected.close()

    async def _leave_maps(self) -> None:
        if self._connection:
            await leave_maps(self._connection)

    async def job(
        self,
        name: str,
        *,
        input: Any = None,
        paused: bool = False,
        start_at: float | None = None,
        **definition: Unpack[Definition],
    ) -> Job:
        """Create the job, or attach to it. Conflict if it has another definition; with none, only attach.

        `input`, `paused` and `start_at` (Unix time on this machine's clock) count only when it creates.
        With `source`, a job or its name, it gets a round for each of that job's, and takes no other input.
        """
        check_name("a job's name", unqualified(name) if isinstance(name, str) else name)
        defines = definition or input is not None or paused or start_at is not None
        spec = make_spec(definition) if defines else None
        standing = None if input is None else encode_input(input)
        is_stored = standing is not None and spec is not None and len(standing) > most_bytes(spec.fanout)

        def call() -> OpenJob:
            start_in = 0.0 if start_at is None else seconds_until(start_at)
            return OpenJob(
                name=name,
                spec=spec,
                input=None if is_stored else standing,
                start_in=start_in,
                paused=paused,
                seen=seen,
                note=note,
            )

        seen, note, deadline = UNSEEN, b"", self._connected.deadline(self._connected.timeout)
        while isinstance(
            info := await self._connected.call(call, JobInfo | int | bytes, deadline), int | bytes
        ):
            seen, note = (info, note) if isinstance(info, int) else (seen, info)
        job = Job(self._connected, info, Named().after(definition), self._pacer)
        is_new, is_unused = seen != UNSEEN, not info.submitted and info.state != "closed"
        if is_stored and standing and (is_new or is_unused):  # only a job that exists can have objects
            await job._begin_with(standing, start_at, is_new)
        elif is_new and start_at is not None and seconds_until(start_at):
            await job._change(start_at=await job._on_clock(start_at), is_first_start=True)
        return job

    async def jobs(self) -> list[JobInfo]:
        """Every job that has not been deleted, by name."""
        return await read_all_jobs(lambda call: self.call(call, SomeJobs))

    async def live(
        self, *, handler: str | None = None, version: str | None = None, tags: Sequence[str] = ()
    ) -> Live:
        """How many workers are live, or how many of them have this handler, version and tags."""
        live: Live = await self.call(_count(handler, version, tags), Live)
        return live

    async def capacity(self, *, handler: str | None = None, tags: Sequence[str] = ()) -> Capacity:
        """The workers and free slots that have this handler and tags, and the seats that wait for them."""
        capacity: Capacity = await self.call(ReadCapacity(handler=handler, tags=_tags(tags)), Capacity)
        return capacity

    async def wait_for_workers(
        self,
        count: int,
        *,
        handler: str | None = None,
        version: str | None = None,
        tags: Sequence[str] = (),
        timeout: float | None = None,
    ) -> Live:
        """Return once at least `count` such workers are live."""
        deadline = self._connected.deadline(timeout, f"{count} workers did not appear")
        while True:
            live: Live = await self._connected.call(_count(handler, version, tags), Live, deadline)
            if live.count is not None and live.count >= count:
                return live
            deadline.cause = "the live count is unknown" if live.count is None else f"{live.count} are live"
            await asyncio.sleep(min(RECOUNT_S, deadline.remaining))

    async def status(self) -> Status:
        """The nodes and their replicas, as one node sees them."""
        status: Status = await self.call(ReadStatus(), Status)
        return status

    async def audit(self, *, job: str | None = None, limit: int = AUDIT_EVENTS) -> list[AuditEvent]:
        """Which token changed what, and when: the latest events, oldest first."""
        events: list[AuditEvent] = await self.call(ReadAudit(job=job, limit=limit), list[AuditEvent])
        return events

    async def du(self) -> DiskUsage:
        """History's bytes by job and team, its growth, and the days until a disk is full."""
        usage: DiskUsage = await self.call(ReadDiskUsage(), DiskUsage)
        return usage

    async def set_cluster(
        self, *, replace_after: ReplaceAfter = UNSET, team_max_bytes: TeamMaxBytes = UNSET
    ) -> None:
        """Change the cluster's settings, in seconds and bytes. None turns one off. Only an admin may."""
        await change_view(self.call, SetCluster(replace_after=replace_after, team_max_bytes=team_max_bytes))

    async def call(self, call: Call, reply: Any) -> Any:
        """Any call of `tallyhouse.wire.api`, with the same retries, and its reply decoded as that type."""
        return await self._connected.call(call, reply)

    @property
    def _connected(self) -> Connection:
        if self._connection is None:
            raise Invalid("the client is not connected yet: await it, or use it in `async with`")
        return self._connection


def _count(handler: str | None, version: str | None, tags: Sequence[str]) -> CountLive:
    return CountLive(handler=handler, version=version, tags=_tags(tags))


def _tags(tags: Sequence[str]) -> tuple[str, ...]:
    if isinstance(tags, str):
        raise Invalid(f"tags must be a list, such as [{tags!r}]")
    return tuple(tags)
