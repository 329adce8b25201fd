"""Reads and checks workers' hellos, a crowd at a time. What they have in common is checked once."""

from collections.abc import Callable, Sequence
from itertools import filterfalse, groupby
from operator import attrgetter

from msgspec.msgpack import Decoder

from tallyhouse import limits
from tallyhouse.errors import Invalid, ProtocolError
from tallyhouse.gateway.presence import _comings
from tallyhouse.model.job import check_name
from tallyhouse.wire.frames import PROTOCOL, check_protocol, decode
from tallyhouse.wire.worker import UNANSWERED_ROWS, Hello

kind_of = attrgetter("handlers", "tags", "token", "up_to", "notes")

_NAMED = "a tag, handler, version or zone"
_hello = Decoder(Hello)
_counts_and_zone = attrgetter("slots", "busy", "held", "zone")


def read_hellos(payloads: Sequence[bytes], authorize: Callable[[str], object]) -> list[Hello]:
    """Raises if any of them is refused. Workers that are alike share their objects."""
    try:
        hellos, models = _comings.decode_hellos(tuple(payloads), _decode)
    except UnicodeDecodeError as error:
        raise ProtocolError(f"bad message: {error}") from None
    for (handlers, tags, token, *_), _ in groupby(models, kind_of):
        authorize(token)
        _check_kind(handlers, tags)
    names = sorted([hello.name for hello in hellos], key=len)
    for name in *names[:1], *names[-1:], *filterfalse(str.isprintable, names):
        check_name("the worker's name", name)
    for facts in set(map(_counts_and_zone, hellos)):
        _check_counts_and_zone(*facts)
    return hellos


def _decode(payload: bytes) -> Hello:
    try:
        hello = decode(_hello, payload)
    except ProtocolError:
        check_protocol(payload, PROTOCOL)  # which is the better reason, if it applies
        raise
    if hello.protocol != PROTOCOL:
        check_protocol(payload, PROTOCOL)
    return hello


def _check_kind(handlers: list[tuple[str, str | None]], tags: list[str]) -> None:
    limits.check_size("tags", len(tags), limits.TAGS, "tags")
    limits.check_size("handlers", len(handlers), limits.TAGS, "handlers")
    for text in (*tags, *(part for pair in handlers for part in pair)):
        if text is not None:
            check_name(_NAMED, text)


def _check_counts_and_zone(slots: int, busy: int, held: int | None, zone: str) -> None:
    if not (1 <= slots <= limits.SLOTS and 0 <= busy <= limits.SLOTS):
        raise Invalid(f"slots must be from 1 to {limits.SLOTS:,}, and busy from 0 to that")
    if not 0 <= (held or 0) <= 2 * UNANSWERED_ROWS:
        raise Invalid(f"held must be from 0 to {2 * UNANSWERED_ROWS:,}")
    if zone:
        check_name(_NAMED, zone)
