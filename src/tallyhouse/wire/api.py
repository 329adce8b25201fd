"""Calls that a client sends to a node's front. Each docstring names the reply. All are safe to repeat.

On Unavailable, try another node. A front beats every BUSY_BEAT_S while it is answering a link's calls,
so a client may leave one that has been silent for SILENT_S with a call in flight.
"""

from collections.abc import Awaitable, Callable
from typing import Annotated, Any, Literal

from msgspec import UNSET, Meta, Raw, Struct, UnsetType
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.formats.numbers import UNKNOWN_FORMATS, Formats, Release
from tallyhouse.model.audit import Author
from tallyhouse.model.job import JobInfo, JobSpec
from tallyhouse.model.teams import Viewer
from tallyhouse.model.view import NodeInfo, View
from tallyhouse.wire.backup import BackupCall
from tallyhouse.wire.calls import (
    REQUEST_BYTES,
    Call,
    ChangeJob,
    ChooseVersion,
    DescribeJob,
    DescribeRound,
    FindKey,
    FindShort,
    PlanTrim,
    ReadClock,
    ReadCount,
    ReadDetail,
    ReadDetails,
    ReadInputs,
    ReadPage,
    ReadSeals,
    ReadTable,
    ReadTimes,
    ReplicaStatus,
    Submit,
    SubmitMany,
    TakeTurn,
    TrimJob,
)
from tallyhouse.wire.pins import PauseSweeps

BUSY_BEAT_S = 0.04
IDLE_BEAT_S = 1.0
SILENT_S = 0.15
AUDIT_EVENTS = 1000  # that are read by default
UNSEEN = -1
LONGEST_TTL_S = 3650 * 86_400
UNKNOWN_ROLE = "unknown"  # of a token that was revoked after a forced recovery, and never listed

AuditLimit = Annotated[int, Meta(ge=1)]
Role = Literal["worker", "reader", "submitter", "admin"]
Forwarded = (
    Submit
    | SubmitMany
    | FindKey
    | FindShort
    | ChooseVersion
    | ChangeJob
    | ReadCount
    | TakeTurn
    | DescribeJob
    | DescribeRound
    | ReadSeals
    | ReadDetail
    | ReadDetails
    | ReadInputs
    | ReadTable
    | ReadTimes
    | ReadPage
    | ReadClock
    | PlanTrim
    | TrimJob
)


class OpenJob(Call, kw_only=True):
    """JobInfo. With a spec, creates the job or attaches to it; Conflict if it has another definition.

    Without one it only attaches, or raises NotFound. The other fields count only when it creates.

    A copy that arrives late must not bring back a job that has been deleted since. So a caller first sends
    `seen=UNSEEN`. If the reply is an int, nothing was done, and it asks again with that as `seen`.
    """

    name: str
    spec: JobSpec | None = None
    input: bytes | None = None  # the standing input
    start_in: float = 0.0  # seconds to a periodic job's first start
    paused: bool = False
    seen: int | None = None  # with None, the front is the caller
    unreached: tuple[int, ...] = ()  # the front fills in the shards that it could not make the job on
    author: Author | None = None
    note: bytes | None = None  # unless None, the reply may be bytes, and the caller asks again with those
    follows: int | None = None  # Stale unless the name's last deleted job had this id, or with 0, it had none


class Forward(Call, kw_only=True):
    """The reply of the job's shard, as wire.calls describes it. To delete a job, send DeleteJob."""

    shard: int
    call: Forwarded
    local: bool = False  # for reads of history: try this node's own replica before the leader
    resent: bool = False  # an earlier attempt may have taken effect, so Overloaded could be untrue


class DeleteJob(Call, kw_only=True):
    """None. Drops the job and its history, and frees its name. A job that is already gone is no error."""

    name: str
    job: int  # its id, so that a delayed retry spares a later job of the same name
    shard: int | None = None  # its shard, for when the catalog is out of reach or does not list it
    seen: int | None = None  # as in ChangeJob
    seen_round: int | None = None


class AllJobs(Call, kw_only=True):
    """list[JobInfo] of every shard, sorted by name. It may not fit in a frame, so a client uses ReadJobs."""


class ReadJobs(Call, kw_only=True):
    """SomeJobs: the next page of each of some shards."""

    rest: dict[int, int] | None = None  # from the last reply


class SomeJobs(Struct, array_like=True):
    jobs: list[JobInfo]
    rest: dict[int, int]  # for each shard that may have more, the last id that it gave


async def read_all_jobs(ask: Callable[[ReadJobs], Awaitable[SomeJobs]]) -> list[JobInfo]:
    pages = [await ask(ReadJobs())]
    while pages[-1].rest:
        pages.append(await ask(ReadJobs(rest=pages[-1].rest)))
    return sorted((job for page in pages for job in page.jobs), key=lambda job: job.name)


class CountLive(Call, kw_only=True):
    """Live. Given a handler, version or tags, it counts only the workers that have them."""

    handler: str | None = None
    version: str | None = None
    tags: tuple[str, ...] = ()
    detail: bool = False  # also fill in zones, nodes, benched, counters and relays
    group_by: tuple[str, ...] | None = None  # also fill in groups, by handlers and these tags
    in_reach: bool = False  # give a count even while a split may be hiding workers
    viewer: Viewer = None  # the front fills it in


class WorkerGroup(Struct):
    handlers: frozenset[str]
    tags: frozenset[str]
    workers: int = 0
    slots: int = 0
    free: int = 0


class Live(Struct, kw_only=True, omit_defaults=True):
    count: int | None  # None when this node cannot know
    age: float  # seconds since the oldest judgement in the count was made
    zones: dict[str, tuple[int, int]] = {}  # live and suspect workers
    nodes: dict[str, int] = {}  # live workers connected to each node
    benched: list[tuple[str, str]] = []  # name and cause
    counters: dict[str, float] = {}  # totals of the running gateways, such as drained and lost workers
    relayed: int = 0  # live workers that are behind relays
    relays: int = 0  # that carry workers
    hides_relays: bool = False  # and counters, from a token that does not see every connected worker
    lagging_relays: list[str] = []  # their machines' names
    groups: list[WorkerGroup] = []
    over_budget: list[str] = []  # the nodes that get more packets than their budget


class ReadCapacity(Call, kw_only=True):
    """Capacity."""

    handler: str | None = None
    tags: Annotated[tuple[str, ...], Meta(max_length=limits.TAGS)] = ()


class Capacity(Struct, kw_only=True):
    """The live workers that have a handler and tags, and the seats of the jobs that need those.

    The first three figures are None while the live count is unknown, and the rest while a leader is missing.
    """

    handler: str | None  # None stands for any
    tags: tuple[str, ...]
    workers: int | None = None
    slots: int | None = None
    free: int | None = None  # slots, of workers that are neither draining nor benched
    waiting: int | None = None  # seats that have no worker yet, counting those of queued inputs
    longest_wait: float | None = None  # seconds for which the oldest of those has waited


class DescribeCluster(Call, kw_only=True):
    """ClusterInfo, from what this node already knows."""

    follow: bool = False  # from now on, send this link each NewLeader


class Stalling(Struct, tag=True, array_like=True):
    """In place of a beat, from a front that keeps stalling or has a strained shard: see patience.py."""

    seconds: float  # by which a client should wait longer before it moves its calls


class NewLeader(Struct, tag=True, array_like=True):
    """From a front, as soon as it knows."""

    shard: int
    node: str
    former: str


class ReadView(Call, kw_only=True):
    """View, no older than the call. It needs the catalog's majority."""


class ClusterInfo(Struct, kw_only=True):
    id: str
    node: str  # the one that answered
    nodes: dict[str, NodeInfo]
    groups: list[list[str]] = []  # by group number: the nodes that should hold its replicas
    leaders: dict[int, str] = {}  # by group number, as far as that node knows
    former: dict[str, list[str]] = {}  # by name: addresses of earlier nodes, for which a profile does not win


class ReadStatus(Call, kw_only=True):
    """Status, as this node sees it. It is answered quickly, with or without a majority."""


class NodeStatus(Struct, kw_only=True):
    name: str
    address: str
    state: Literal["serving", "recovering", "unreachable"]
    jobs_led: int
    workers: int | None
    leaving: bool
    waiting: list[str]  # what keeps it from `serving`
    alarms: list[str]
    replicas: list[ReplicaStatus]  # those that answered
    release: Release | None = None  # if it is in reach
    zone: str = ""


class Status(Struct, kw_only=True):
    cluster: str
    node: str  # the one that answered
    nodes: list[NodeStatus]
    leaders: list[str | None]  # by group; group 0 is the catalog
    live: Live
    pools: list[Capacity] = []  # each handler, alone and with the tags that jobs need
    formats: Formats = UNKNOWN_FORMATS  # in force
    zone_majorities: dict[str, list[int]] = {}  # by zone: the groups that its loss would stop
    replace_after: float | None = None  # as in the view, like the next two
    team_max_bytes: int | None = None
    full_teams: list[str] = []  # of those that the caller sees
    store: str = ""  # for large values, as that node names it
    store_alarm: str = ""  # why it is out of that node's reach


class ReadDiskUsage(Call, kw_only=True):
    """model.disk_usage.DiskUsage. It needs every shard's majority."""


class ReadUsage(Call, kw_only=True):
    """NodeUsage, of the node that answers."""

    thorough: bool = False  # also measure its history and count descriptors, which read files


class ProcessUsage(Struct, array_like=True):
    pid: int
    name: str
    cpu_s: float
    resident_bytes: int
    descriptors: int | None


class NodeUsage(Struct):
    processes: list[ProcessUsage]
    history_bytes: int | None


class IssueToken(Call, kw_only=True):
    """str: the token, which is not stored. Conflict if any other request has used its id."""

    id: str
    role: Role
    note: str = ""
    team: str = ""
    max_priority: int | None = None
    author: Author | None = None
    request: Annotated[bytes, Meta(max_length=REQUEST_BYTES)] = b""  # random, and the same in each retry
    ttl: Annotated[float, Meta(ge=1, le=LONGEST_TTL_S)] | None = None  # seconds, after which it is revoked


class TokenInfo(Struct, frozen=True, kw_only=True):
    id: str
    role: str
    note: str = ""
    revoked: bool = False
    team: str = ""
    max_priority: int | None = None
    expires_in: float | None = None  # seconds, and 0 once it has expired
    last_used: float | None = None  # a Unix time, to the minute. An open connection counts.


class ListTokens(Call, kw_only=True):
    """list[TokenInfo]."""


class RevokeToken(Call, kw_only=True):
    """None. Every node then refuses the token, and cuts its open connections."""

    id: str
    author: Author | None = None


class ReadAudit(Call, kw_only=True):
    """list[model.audit.AuditEvent]: the latest, oldest first. It needs every group's majority."""

    job: str | None = None  # a name
    limit: AuditLimit = AUDIT_EVENTS


class AddNode(Call, kw_only=True):
    """None. Replicas move to the node once it runs.

    If the view is no longer the one `seen`, nothing is done, and the reply is an int: its version.
    """

    name: str
    address: str
    replicas: bool = True
    joined: int = 0  # see NodeInfo
    seen: int | None = None
    author: Author | None = None
    zone: str = ""


class RemoveNode(Call, kw_only=True):
    """None. The node is `leaving` until its workers and replicas have moved, and then leaves the view.

    `seen` is as for AddNode.
    """

    name: str
    seen: int | None = None
    author: Author | None = None


class SetZones(Call, kw_only=True):
    """None. Replicas then move until no zone has a majority of any group. `seen` is as for AddNode."""

    zones: dict[str, str]  # by node. An empty one takes its zone away.
    seen: int | None = None
    author: Author | None = None


LEAST_REPLACE_S = 1
MOST_REPLACE_S = 365 * 86_400
LEAST_TEAM_BYTES = 1024
MOST_TEAM_BYTES = 1 << 60

ReplaceAfter = Annotated[float, Meta(ge=LEAST_REPLACE_S, le=MOST_REPLACE_S)] | None | UnsetType
TeamMaxBytes = Annotated[int, Meta(ge=LEAST_TEAM_BYTES, le=MOST_TEAM_BYTES)] | None | UnsetType


class SetCluster(Call, kw_only=True):
    """None. Changes those of the view's settings that it gives. `seen` is as for AddNode."""

    replace_after: ReplaceAfter = UNSET
    team_max_bytes: TeamMaxBytes = UNSET
    seen: int | None = None
    author: Author | None = None

    @property
    def settings(self) -> dict[str, float | None]:
        given = {"replace_after": self.replace_after, "team_max_bytes": self.team_max_bytes}
        return {name: value for name, value in given.items() if value is not UNSET}


ViewChange = AddNode | RemoveNode | SetZones | SetCluster


async def change_view(ask: Callable[[Any, Any], Awaitable[Any]], change: ViewChange) -> View:
    """Returns the view that it was made for. It names that, so a late copy cannot undo a later change."""
    view: View = await ask(ReadView(), View)
    while await ask(replace(change, seen=view.version), int | None) is not None:
        view = await ask(ReadView(), View)
        if isinstance(change, RemoveNode) and change.name not in view.nodes:
            break  # an attempt whose reply was lost has done it
    return view


class FinalizeUpgrade(Call, kw_only=True):
    """None. Puts these formats in force. Conflict unless they are already, or every node reads them."""

    formats: Formats
    author: Author | None = None


class SetStore(Call, kw_only=True):
    """None. Conflict if the cluster's store is neither this one nor the one that it is `instead_of`."""

    store: str
    instead_of: str = ""
    author: Author | None = None


class ReadSighting(Call, kw_only=True):
    """Sighting, by the node that answers."""


class Sighting(Struct, kw_only=True):
    view: View
    replicas: list[tuple[str, ReplicaStatus]]  # those that answered it, each with its node
    obstacles: dict[str, str]  # by node: why one that is not merely down has no link to it
    unbegun: list[int] = []  # the groups that this node was joining, and has stored nothing of


class Order(Struct, kw_only=True):
    group: int
    gone: list[str]  # the nodes whose replicas nobody could reach
    term: int  # the highest seen, so that a late copy does nothing
    force: bool  # it has no leader. Otherwise it only gives up history.
    witnesses: list[str] = []  # see consensus.messages.Order


class Recover(Call, kw_only=True):
    """list[int]: the groups that had no leader or had lost history, and go on without the nodes named."""

    orders: tuple[Order, ...] = ()
    view: View | None = None  # for the catalog to go on from
    least_epoch: int = 0


class OnBehalf(Call, kw_only=True):
    """The call's reply. A front sends a client's call to a replica in this, as its own view may be old."""

    token_id: str
    call: Raw
    viewer: Viewer = None
    max_priority: int | None = None


class ToLeader(Call, kw_only=True):
    """The call's reply. A follower passes it on, for a front that is cut off from the leader."""

    call: Raw


ApiCall = (
    OpenJob
    | Forward
    | DeleteJob
    | AllJobs
    | ReadJobs
    | CountLive
    | ReadCapacity
    | DescribeCluster
    | ReadView
    | ReadStatus
    | ReadAudit
    | ReadUsage
    | IssueToken
    | ListTokens
    | RevokeToken
    | AddNode
    | RemoveNode
    | SetZones
    | SetCluster
    | ReadDiskUsage
    | FinalizeUpgrade
    | ReadSighting
    | Recover
    | BackupCall
    | PauseSweeps
    | SetStore
)
