"""Who may make each call, and what a front writes into it from the caller's token."""

import time

from msgspec.structs import replace

from tallyhouse.config.tokens import Token
from tallyhouse.errors import Forbidden
from tallyhouse.model.audit import Author
from tallyhouse.model.teams import QUALIFIER
from tallyhouse.wire import api
from tallyhouse.wire.calls import ChangeJob, ChooseVersion, Submit, SubmitMany, TakeTurn, TrimJob, new_request


def role_for(call: api.ApiCall) -> str:
    match call:
        case api.Forward():
            changes = Submit | SubmitMany | ChooseVersion | ChangeJob | TakeTurn | TrimJob
            return "submitter" if isinstance(call.call, changes) else "reader"
        case (
            api.OpenJob(spec=None)
            | api.AllJobs()
            | api.ReadJobs()
            | api.CountLive()
            | api.ReadCapacity()
            | api.DescribeCluster()
            | api.ReadStatus()
            | api.ReadAudit()
            | api.ReadDiskUsage()
        ):
            return "reader"
        case api.OpenJob() | api.DeleteJob():
            return "submitter"
    return "admin"


def as_made_by(caller: Token, call: api.ApiCall) -> api.ApiCall:
    """The call with its team and author, which are never the caller's to choose."""
    match call:
        case api.Forward(call=ChangeJob() as change):
            _check_priority(caller, change.spec.get("priority"))
            only_looks = change.until == 0 and change.actions == ["cancelled"]  # as a cancel's first step
            return replace(call, call=replace(change, author=None if only_looks else author_of(caller)))
        case api.Forward(call=TrimJob() as trim):
            return replace(call, call=replace(trim, author=author_of(caller)))
        case api.OpenJob() if call.spec is not None:
            if call.spec.team not in ("", caller.team):
                raise Forbidden("a job belongs to the team of the token that creates it; name no team")
            _check_priority(caller, call.spec.priority)
            spec = replace(call.spec, team=caller.team, source=_own_source(caller, call.spec.source))
            return replace(call, spec=spec, author=author_of(caller))
        case api.CountLive():
            return replace(call, viewer=caller.viewer)
        case api.IssueToken():
            return replace(call, author=author_of(caller), request=call.request or new_request())
        case (
            api.RevokeToken()
            | api.AddNode()
            | api.RemoveNode()
            | api.SetZones()
            | api.SetCluster()
            | api.SetStore()
            | api.FinalizeUpgrade()
        ):
            return replace(call, author=author_of(caller))
    return call


def author_of(caller: Token) -> Author:
    return Author(caller.id, time.time())


def _own_source(caller: Token, source: str | None) -> str | None:
    """It may be given as TEAM::NAME, where the team may be empty."""
    if source is None or QUALIFIER not in source:
        return source
    team, _, name = source.partition(QUALIFIER)
    if team != caller.team:
        raise Forbidden(
            f"job {name!r} is of another team than this token, so no job of this one may follow it"
        )
    return name


def _check_priority(caller: Token, priority: object) -> None:
    """The shard refuses a priority that is no number."""
    if (
        caller.max_priority is not None
        and isinstance(priority, int | float)
        and priority > caller.max_priority
    ):
        raise Forbidden(
            f"the token {caller.id} allows a priority of at most {caller.max_priority}, not {priority}"
        )
