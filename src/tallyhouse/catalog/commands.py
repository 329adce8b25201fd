"""What a front asks of the catalog's leader. Each goes through the log, so that no answer is stale.

These are also the stored entries: see docs/contributing/changing-formats.md. Each docstring names the reply.
"""

from typing import Literal

from msgspec import Struct

from tallyhouse.formats.numbers import CATALOG_FORMAT
from tallyhouse.model.job import JobSpec
from tallyhouse.model.view import View
from tallyhouse.wire.api import (
    AddNode,
    FinalizeUpgrade,
    IssueToken,
    ListTokens,
    OpenJob,
    ReadView,
    RemoveNode,
    RevokeToken,
    SetCluster,
    SetStore,
    SetZones,
    TokenInfo,
)
from tallyhouse.wire.calls import Call

FORMAT = CATALOG_FORMAT  # earlier, a job's definition lacks some fields, which have defaults, and some values


class Listing(Struct, frozen=True, kw_only=True):
    """A job's name, and the reply to OpenJob. The steward settles one that is left half way.

    `deleting` only says that a delete was tried. Whether the job is still there is for its shard to say.
    """

    name: str
    id: int
    shard: int
    spec: JobSpec  # the first
    load: int
    state: Literal["creating", "made", "deleting"] = "creating"
    first: OpenJob | None = None  # while creating


class Mark(Call, kw_only=True):
    """Listing | None: what that id now has. A mark that comes out of turn changes nothing.

    `made` and `refused` end a creation. `deleting` starts a deletion, `kept` ends one that
    did not reach the shard, and `gone` frees the name.
    """

    name: str
    job: int
    event: Literal["made", "refused", "deleting", "kept", "gone"]


class ListUnsettled(Call, kw_only=True):
    """list[Listing], not logged: some of these shards' that are not `made`, and were not at the last call."""

    shards: list[int]


class Weigh(Call, kw_only=True):
    """None. A job was changed or closed, so it counts differently in placement."""

    name: str
    job: int
    load: int


class Measured(Call, kw_only=True):
    """None. What shards really carry, which counts in placement where it exceeds their jobs' weights."""

    loads: dict[int, int]  # by shard, in seats an hour


class Relist(Call, kw_only=True):
    """None. What formats up to 3 logged in place of Reconcile."""

    jobs: list[Listing]


class Reconcile(Call, kw_only=True):
    """list[Listing]: the jobs to rename. Lists a shard's jobs again, after a forced recovery of any group.

    Of two jobs with one name the newer keeps it. The other may have been deleted, or only out of reach.
    """

    shard: int
    jobs: list[Listing]
    has_more: bool = False  # of that shard's


class NoteTokens(Call, kw_only=True):
    """None. Lists tokens that are in use, whose issue a forced recovery may have lost."""

    tokens: list[TokenInfo]


class NoteUse(Call, kw_only=True):
    """None. These tokens were in use at this Unix time."""

    ids: list[str]
    time: float


class CountDown(Call, kw_only=True):
    """None. These tokens have at most so many seconds left. One with none is revoked."""

    left: dict[str, float]


class Adopt(Call, kw_only=True):
    """None. Takes the view if there is none yet, or if a forced recovery has left an older one."""

    view: View
    tokens: list[TokenInfo]
    gap: int = 0  # after a forced recovery: job ids to pass over, as lost jobs may have had them


class OfferView(Call, kw_only=True):
    """None, from any replica, and not logged. The view to go on from if a recovery is now forced."""

    view: View


class Reshape(Call, kw_only=True):
    """None. Takes the view only if it follows the present one."""

    view: View


class ClaimFounding(Call, kw_only=True):
    """list[str]: a new shard's first members, or none if this node must join it as an empty replica."""

    group: int
    node: str
    nonce: bytes  # the same in each retry, and new in each process
    born: int = 0  # as in the view


Command = (
    OpenJob
    | Mark
    | Weigh
    | Measured
    | Relist
    | Reconcile
    | NoteTokens
    | ReadView
    | Adopt
    | Reshape
    | ClaimFounding
    | AddNode
    | RemoveNode
    | SetZones
    | SetCluster
    | FinalizeUpgrade
    | IssueToken
    | ListTokens
    | RevokeToken
    | SetStore
    | NoteUse
    | CountDown
)
