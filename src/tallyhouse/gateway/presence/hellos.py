"""Reads and checks workers' hellos, a crowd at a time. What they have in common is checked once."""

from collections.abc import Callable, Iterable, Mapping
from itertools import chain, compress, filterfalse, groupby
from operator import attrgetter
from typing import Any, NamedTuple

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


class Crowd(NamedTuple):
    """Workers that are greeted together, as columns."""

    connections: list[int]
    hellos: list[Hello]  # without the fields below, so that workers that are alike share one
    names: list[str]
    identities: list[bytes]  # empty for a new worker
    zones: list[str]
    busy: list[int]
    held: list[int | None]

    def only(self, are_kept: list[bool]) -> "Crowd":
        return Crowd(*(list[Any](compress(column, are_kept)) for column in self))


NOBODY = Crowd([], [], [], [], [], [], [])


def together(crowds: Iterable[Crowd]) -> Crowd:
    return Crowd(*(list[Any](chain(*parts)) for parts in zip(NOBODY, *crowds, strict=True)))


def read_hellos(payloads: Mapping[int, bytes], authorize: Callable[[str], object]) -> Crowd:
    """By connection. Raises if any of them is refused."""
    try:
        columns = _comings.decode_hellos(tuple(payloads.values()), _decode)
    except UnicodeDecodeError as error:
        raise ProtocolError(f"bad message: {error}") from None
    models, crowd = columns[0], Crowd(list(payloads), *columns[1:])
    for (handlers, tags, token, *_), _ in groupby(models, kind_of):
        authorize(token)
        _check_kind(handlers, tags)
    names = sorted(crowd.names, key=len)
    for name in *names[:1], *names[-1:], *filterfalse(str.isprintable, names):
        check_name("the worker's name", name)
    _check_counts({each.slots for each in models}, set(crowd.busy), set(crowd.held))
    for zone in filter(None, dict.fromkeys(crowd.zones)):
        check_name(_NAMED, zone)
    for each in models:
        each.name, each.identity, each.zone, each.busy, each.held = "", b"", "", 0, None
    return crowd


def runs_of(hellos: list[Hello]) -> tuple[list[Hello], list[int]]:
    """The hello of each run of workers that are alike, and how many those are."""
    runs = [(hello, len(list(run))) for hello, run in groupby(hellos)]
    return [hello for hello, _ in runs], [size for _, size in runs]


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


def _check_counts(slots: set[int], busy: set[int], held: set[int | None]) -> None:
    if not all(0 <= each <= limits.SLOTS for each in slots | busy) or 0 in slots:
        raise Invalid(f"slots must be from 1 to {limits.SLOTS:,}, and busy from 0 to that")
    if not all(0 <= (each or 0) <= 2 * UNANSWERED_ROWS for each in held):
        raise Invalid(f"held must be from 0 to {2 * UNANSWERED_ROWS:,}")
