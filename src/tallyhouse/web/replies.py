"""The headers of every reply, and how an error becomes one."""

from aiohttp import web
from msgspec.json import encode

from tallyhouse import errors
from tallyhouse.errors import TallyhouseError
from tallyhouse.web.shapes import Problem

JSON = "application/json"
BINARY = "application/octet-stream"
EVENTS = "text/event-stream"
MESSAGE_CHARS = 1000  # an error may quote what it refused

HEADERS = {
    "Server": "tallyhouse",
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
        "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"
    ),
}


class Refused(TallyhouseError):
    """An error whose status does not follow from its class."""

    def __init__(self, error: TallyhouseError, status: int, **headers: str) -> None:
        self.error, self.status, self.headers = error, status, headers


_STATUSES = {
    errors.Invalid: 400,
    errors.Unauthorized: 401,
    errors.Forbidden: 403,
    errors.NotFound: 404,
    errors.Conflict: 409,
    errors.Expired: 410,
    errors.TooLarge: 413,
    errors.Overloaded: 429,
    errors.Unavailable: 503,
}
_ADVICE = {401: {"WWW-Authenticate": "Bearer"}, 429: {"Retry-After": "1"}, 503: {"Retry-After": "1"}}


def problem(error: TallyhouseError) -> bytes:
    error = error.error if isinstance(error, Refused) else error
    kind = errors.Unavailable if isinstance(error, errors.Unavailable) else type(error)
    return encode(Problem(kind.__name__, str(error)[:MESSAGE_CHARS]))


def refusal(error: TallyhouseError) -> web.Response:
    if isinstance(error, Refused):
        status, headers = error.status, error.headers
    else:
        status = next((_STATUSES[kind] for kind in type(error).__mro__ if kind in _STATUSES), 500)
        headers = _ADVICE.get(status, {})
    return web.Response(
        status=status, body=problem(error), headers={**HEADERS, "Content-Type": JSON, **headers}
    )
