"""Signed tokens. Each carries its own claims, so any node can check one without asking another."""

import hmac
import re
import secrets
from collections.abc import Container
from functools import lru_cache
from typing import NamedTuple

from tallyhouse.errors import Invalid, Unauthorized

FORMAT = "th1"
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
_TOKEN = re.compile(rf"({FORMAT}\.({_ID})\.({'|'.join(ROLES)})\.({_ID}))\.([0-9a-f]{{64}})")


class Token(NamedTuple):
    id: str
    role: str


def issue(secret: bytes, cluster: str, role: str, id: str | None = None) -> str:
    if role not in ROLES:
        raise Invalid(f"there is no role {role!r}; choose from {', '.join(ROLES)}")
    if id is None:
        id = secrets.token_hex(6)
    if not re.fullmatch(_ID, id):
        raise Invalid(f"the token id {id!r} must be 1 to 80 letters, digits, '-' or '_'")
    claims = f"{FORMAT}.{cluster}.{role}.{id}"
    return f"{claims}.{_sign(secret, claims)}"


@lru_cache(maxsize=1024)  # a whole fleet shares one token; refusals are not cached
def verify(secret: bytes, cluster: str, text: str) -> Token:
    """The claims of a token that this cluster issued."""
    match = _TOKEN.fullmatch(text)
    if match is None:
        raise Unauthorized("the token is malformed; copy it whole from a profile")
    claims, issuer, role, id, signature = match.groups()
    if issuer != cluster:
        raise Unauthorized(f"{OTHER_CLUSTER}: it names {issuer}, and this is {cluster}")
    if not hmac.compare_digest(signature, _sign(secret, claims)):
        raise Unauthorized("the token has a bad signature")
    return Token(id, role)


def permit(token: Token, revoked: Container[str], *roles: str) -> None:
    """Refuse a token that is revoked, or that may act as none of the roles given."""
    check_unrevoked(token.id, revoked)
    if roles and GRANTS[token.role].isdisjoint(roles):
        raise Unauthorized(f"this needs the role {' or '.join(roles)}; the token's role is {token.role}")


def check_unrevoked(id: str, revoked: Container[str]) -> None:
    if id in revoked:
        raise Unauthorized(f"the token {id} has been revoked")


def _sign(secret: bytes, claims: str) -> str:
    return hmac.digest(secret, claims.encode(), "sha256").hex()
