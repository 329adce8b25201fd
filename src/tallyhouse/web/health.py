"""Operations on the cluster as a whole, and this node's health checks."""

from typing import Annotated, Any

from msgspec import UNSET, Meta
from msgspec.structs import replace

from tallyhouse.errors import Unavailable
from tallyhouse.web.exchange import Exchange
from tallyhouse.web.shapes import Name, Strict, Tags
from tallyhouse.wire import api
from tallyhouse.wire.api import AUDIT_EVENTS, AuditLimit, CountLive, ReadAudit, ReadCapacity, Status
from tallyhouse.wire.disks import UNWRITABLE


class CapacityQuery(Strict):
    handler: Name | None = None
    tags: Tags = ()


class AuditQuery(Strict):
    job: Annotated[str, Meta(min_length=1)] | None = None  # with its team, it may be longer than a name
    limit: AuditLimit = AUDIT_EVENTS


class Settings(Strict):
    """In seconds and bytes. Null turns one off, and what is left out stays as it is."""

    replace_after: api.ReplaceAfter = UNSET
    team_max_bytes: api.TeamMaxBytes = UNSET


async def set_cluster(x: Exchange) -> Settings:
    """Change the cluster's settings. The reply has them all."""
    change = api.SetCluster(replace_after=x.body.replace_after, team_max_bytes=x.body.team_max_bytes)
    view = replace(await api.change_view(lambda call, _: x.ask(call), change), **change.settings)
    return Settings(view.replace_after, view.team_max_bytes)


async def get_disk_usage(x: Exchange) -> Any:
    """History's bytes by job and team, its growth, and the days until a disk is full."""
    return await x.ask(api.ReadDiskUsage())


async def get_audit(x: Exchange) -> Any:
    """Which token changed what, and when: the latest events, oldest first."""
    return await x.ask(ReadAudit(job=x.query.job, limit=x.query.limit))


async def count_live(x: Exchange) -> Any:
    """How many workers are live, or how many of them have a handler, version and tags."""
    query = x.query
    tags = tuple(query.tags)
    return await x.ask(
        CountLive(handler=query.handler, version=query.version, tags=tags, detail=query.detail)
    )


async def get_capacity(x: Exchange) -> Any:
    """The workers and free slots that have a handler and tags, and the seats that wait for them."""
    return await x.ask(ReadCapacity(handler=x.query.handler, tags=x.query.tags))


async def get_status(x: Exchange) -> Status:
    """The nodes and their replicas as this node saw them, at most a second ago."""
    return await x.site.status(x.viewer).get()


async def get_overview(x: Exchange) -> bytes:
    """What the dashboard shows. A team's viewers share one reading a second."""
    return await x.site.overview(x.viewer).get()


async def check_health(x: Exchange) -> bytes:
    """Liveness. It asks nothing of any other process, so a busy or recovering node passes."""
    return b"ok\n"


async def check_ready(x: Exchange) -> bytes:
    """Readiness. It fails while this node is recovering, cut off or leaving."""
    if why := unready(await x.site.status(None).get()):
        raise Unavailable(f"this node is {why}")
    return b"ready\n"


def unready(status: Status) -> str:
    """One leaderless group is not held against a node, or it would take every node out of service."""
    own = next((node for node in status.nodes if node.name == status.node), None)
    if own is None or own.leaving:
        return "leaving"
    if own.state != "serving":
        return "recovering" + (f": {own.waiting[0]}" if own.waiting else "")
    if alarms := [each.alarm for each in own.replicas if each.alarm.startswith(UNWRITABLE)]:
        return f"recovering: {alarms[0]}"
    return "" if any(status.leaders) else "cut off from every leader"
