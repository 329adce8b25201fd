"""Who may make each call, and what a front writes into it from the caller's token."""

import time

from msgspec.structs import replace

from tallyhouse.config.tokens import Token
from tallyhouse.errors import Forbidden
from tallyhouse.model.audit import Author
from tallyhouse.wire import api
from tallyhouse.wire.calls import ChangeJob, Submit, SubmitMany, TakeTurn, new_request


def role_for(call: api.ApiCall) -> str:
    match call:
        case api.Forward():
            return (
                "submitter" if isinstance(call.call, Submit | SubmitMany | ChangeJob | TakeTurn) else "reader"
            )
        case (
            api.OpenJob(spec=None)
            | api.AllJobs()
            | api.ReadJobs()
            | api.CountLive()
            | api.ReadCapacity()
            | api.DescribeCluster()
            | api.ReadStatus()
            | api.ReadAudit()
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
        case api.OpenJob() if call.spec is not None:
            if call.spec.team not in ("", caller.team):
                raise Forbidden("a job belongs to the team of the token that creates it; name no team")
            _check_priority(caller, call.spec.priority)
            return replace(call, spec=replace(call.spec, team=caller.team), author=author_of(caller))
        case api.CountLive():
            return replace(call, viewer=caller.viewer)
        case api.IssueToken():
            return replace(call, author=author_of(caller), request=call.request or new_request())
        case api.RevokeToken() | api.AddNode() | api.RemoveNode():
            return replace(call, author=author_of(caller))
    return call


def author_of(caller: Token) -> Author:
    return Author(caller.id, time.time())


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
