"""Signed tokens. Each carries its own claims, so any node can check one without asking another."""

import hmac
import re
import secrets
from collections.abc import Collection, Container
from functools import lru_cache
from typing import NamedTuple

from tallyhouse.errors import Invalid, Unauthorized
from tallyhouse.model import teams
from tallyhouse.model.job import PRIORITY

PLAIN, SCOPED = "th1", "th2"  # the formats. The second also has a team and a highest priority.
OTHER_CLUSTER = "the token is for another cluster"

# What each role may act as.
GRANTS = {
    "worker": {"worker"},
    "reader": {"reader"},
    "submitter": {"submitter", "reader"},
    "admin": {"admin", "submitter", "reader", "worker"},
    "node": {"node"},
}
ROLES = tuple(GRANTS)

_ID = "[A-Za-z0-9_-]{1,80}"
_TOKEN = re.compile(
    rf"(?P<claims>(?:{PLAIN}|(?P<scoped>{SCOPED}))\.(?P<cluster>{_ID})\.(?P<role>{'|'.join(ROLES)})\.(?P<id>{_ID})"
    rf"(?(scoped)\.(?P<team>{teams.PATTERN}|\*|)\.(?P<max_priority>-?[0-9]{{1,4}}|)))"
    r"\.(?P<signature>[0-9a-f]{64})"
)


class Token(NamedTuple):
    id: str
    role: str
    team: str = ""
    max_priority: int | None = None

    @property
    def viewer(self) -> teams.Viewer:
        return None if self.role == "admin" and not self.team else self.team


def issue(
    secret: bytes,
    cluster: str,
    role: str,
    id: str | None = None,
    team: str = "",
    max_priority: int | None = None,
) -> str:
    if role not in ROLES:
        raise Invalid(f"there is no role {role!r}; choose from {', '.join(ROLES)}")
    if id is None:
        id = secrets.token_hex(6)
    if not re.fullmatch(_ID, id):
        raise Invalid(f"the token id {id!r} must be 1 to 80 letters, digits, '-' or '_'")
    _check_scope(role, team, max_priority)
    claims = f"{PLAIN}.{cluster}.{role}.{id}"
    if team or max_priority is not None:
        claims = f"{SCOPED}.{cluster}.{role}.{id}.{team}.{'' if max_priority is None else max_priority}"
    return f"{claims}.{_sign(secret, claims)}"


def _check_scope(role: str, team: str, max_priority: int | None) -> None:
    if team != teams.SHARED:
        teams.check_team(team)
    elif role != "worker":
        raise Invalid(
            f"only a worker's token can have the team {teams.SHARED!r}; an admin with no team sees all"
        )
    if max_priority is None:
        return
    if role != "submitter" and not (role == "admin" and team):
        raise Invalid("only a submitter's token, or that of a team's admin, can have a highest priority")
    if abs(max_priority) > PRIORITY:
        raise Invalid(f"the highest priority must be from -{PRIORITY:,} to {PRIORITY:,}, not {max_priority}")


def issuer(text: str, cluster: str, former: Collection[str]) -> str:
    """The cluster to verify it for. A former cluster's nodes stay out, as their logs are not ours."""
    match = _TOKEN.fullmatch(text) if former else None
    return match["cluster"] if match and match["cluster"] in former and match["role"] != "node" else cluster


@lru_cache(maxsize=1024)  # a whole fleet shares one token; refusals are not cached
def verify(secret: bytes, cluster: str, text: str) -> Token:
    """The claims of a token that this cluster issued."""
    match = _TOKEN.fullmatch(text)
    if match is None:
        raise Unauthorized("the token is malformed; copy it whole from a profile")
    if match["cluster"] != cluster:
        raise Unauthorized(f"{OTHER_CLUSTER}: it names {match['cluster']}, and this is {cluster}")
    if not hmac.compare_digest(match["signature"], _sign(secret, match["claims"])):
        raise Unauthorized("the token has a bad signature")
    max_priority = int(match["max_priority"]) if match["max_priority"] else None
    return Token(match["id"], match["role"], team_of(text), max_priority)


@lru_cache(maxsize=1024)
def team_of(text: str) -> str:
    """For a token that has been verified."""
    match = _TOKEN.fullmatch(text)
    return (match and match["team"]) or ""


def id_of(text: str) -> str:
    """For a token that has been verified."""
    match = _TOKEN.fullmatch(text)
    return match["id"] if match else ""


def permit(token: Token, revoked: Container[str], *roles: str) -> None:
    """Refuse a token that is revoked, or that may act as none of the roles given."""
    check_unrevoked(token.id, revoked)
    if roles and GRANTS[token.role].isdisjoint(roles):
        raise Unauthorized(f"this needs the role {' or '.join(roles)}; the token's role is {token.role}")
    if roles == ("admin",) and token.team:
        raise Unauthorized(f"this needs an admin with no team; the token is for the team {token.team}")


def check_unrevoked(id: str, revoked: Container[str]) -> None:
    if id in revoked:
        raise Unauthorized(f"the token {id} has been revoked, or has expired")


def _sign(secret: bytes, claims: str) -> str:
    return hmac.digest(secret, claims.encode(), "sha256").hex()
