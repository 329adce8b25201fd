"""The catalog as a consensus service: commands wait in a queue, and go into the log in batches."""

import math
from collections import deque
from collections.abc import Callable
from typing import Any, TypeVar

from msgspec import Raw
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from tallyhouse import limits
from tallyhouse.catalog.commands import FORMAT, Command, Mark, Reconcile
from tallyhouse.catalog.state import Catalog, Stored
from tallyhouse.errors import NotLeader, TallyhouseError, Unavailable
from tallyhouse.formats.numbers import UNKNOWN_FORMATS, check_format
from tallyhouse.formats.older import as_of
from tallyhouse.formats.strict import decode_stored

ENTRY_BYTES = limits.MIB  # an entry stops growing here
QUEUED_BYTES = 32 * limits.MIB
SLACK_S = 0.06  # a failover costs twice this much more, and must fit in the live count's CONTACT_S

Done = Callable[[Any], None]  # takes the reply, or a TallyhouseError
T = TypeVar("T")


class CatalogService:
    def __init__(self) -> None:
        self.catalog = Catalog(Stored())
        self.term: int | None = None  # while it leads
        self.needs_purge = False  # the log may hold a deleted job's definition, or an earlier format
        self._queue: deque[tuple[bytes, Done]] = deque()
        self._queued_bytes = 0
        self._proposed: list[Done] = []

    @property
    def format(self) -> int:
        """That it writes."""
        return self.catalog.stored.formats.catalog or FORMAT

    def submit(self, command: Command, done: Done) -> None:
        if self.term is None:
            raise NotLeader("this replica does not lead the catalog")
        if self._queued_bytes > QUEUED_BYTES:
            raise Unavailable("the catalog has too many changes waiting")
        data = encode(as_of(command, self.format))
        self._queue.append((data, done))
        self._queued_bytes += len(data)

    def propose(self, now: float) -> bytes | None:
        batch, size = [], 0
        while self._queue and size < ENTRY_BYTES:
            data, done = self._queue.popleft()
            batch.append(Raw(data))
            self._proposed.append(done)
            size += len(data)
        self._queued_bytes -= size
        return encode((self.format, batch)) if batch else None

    def apply(self, entry: bytes, now: float) -> None:
        version, commands = _unpack(entry, list[Command])
        self.catalog.follow_format(version)
        before = self.catalog.stored.formats
        replies = [self._reply(command) for command in commands]
        check_format("the catalog's", self.format, FORMAT)
        self.needs_purge |= before not in (UNKNOWN_FORMATS, self.catalog.stored.formats)
        proposed, self._proposed = self._proposed, []
        for done, reply in zip(proposed, replies, strict=bool(proposed)):
            done(reply)

    def snapshot(self) -> Callable[[], bytes]:
        stored = self.catalog.stored
        copy = replace(
            stored, jobs=dict(stored.jobs), tokens=dict(stored.tokens), audit=self.catalog.audit.events
        )
        version = self.format
        return lambda: encode((version, as_of(copy, version)))

    def restore(self, data: bytes, now: float) -> None:
        self.catalog = Catalog(_unpack(data, Stored)[1])
        self.needs_purge = True

    def disown(self, epoch: int, next_epoch: int) -> None:
        """The catalog stores nothing outside its state."""

    def terms_ahead(self, data: bytes) -> set[int]:
        return set()

    def flush(self) -> Callable[[], None]:
        return lambda: None

    def set_aside(self) -> None:
        """So there is nothing to set aside."""

    def lead(self, term: int, now: float, fed_term: int = 0) -> None:
        self.term = term

    def follow(self, now: float) -> None:
        waiting = [*self._proposed, *(done for _, done in self._queue)]
        self.term, self._proposed, self._queue, self._queued_bytes = None, [], deque(), 0
        for done in waiting:
            done(NotLeader("this replica no longer leads the catalog"))

    def wake_at(self) -> float:
        return -math.inf if self._queue else math.inf

    def digest(self) -> None:
        """Its replicas are not compared."""

    def replay(self, entries: list[bytes], data: bytes | None) -> None:
        """So none is checked against its disk."""

    def overrule(self, error: Exception) -> None:
        """With no digest, it is never overruled."""

    def work(self) -> int:
        return 0

    def strain_s(self) -> float:
        return 0.0

    def slack_s(self, now: float) -> float:
        return SLACK_S

    def _reply(self, command: Command) -> Any:
        self.needs_purge |= isinstance(command, Mark) and command.event in ("gone", "refused")
        self.needs_purge |= isinstance(command, Reconcile)
        try:
            return self.catalog.apply(command)
        except TallyhouseError as error:
            return error


def _unpack(data: bytes, kind: type[T]) -> tuple[int, T]:
    version, body = decode(data, type=tuple[int, Raw])
    check_format("the catalog's", version, FORMAT)
    return version, decode_stored(body, kind)
