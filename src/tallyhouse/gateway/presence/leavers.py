"""Workers whose connections have closed, and that may be alive: see rounds/leading/presence/missing.py."""

from collections.abc import Iterable, Iterator
from itertools import repeat

from msgspec import Struct

from tallyhouse.gateway.presence.roster import Kind, meets
from tallyhouse.model.job import Need
from tallyhouse.timers import BEAT_S


class _Leaver(Struct, frozen=True, gc=False):
    since: float  # when it went out of reach
    until: float


class Leavers:
    def __init__(self) -> None:
        self.patience = 0.0  # the longest of any shard; the owner keeps it
        self.by_kind: dict[Kind, dict[int, _Leaver]] = {}  # and then by id
        self._tidied_at = 0.0

    def add(self, workers: Iterable[int], kind: Kind, since: Iterable[float], until: float) -> None:
        """In place of any earlier leavings."""
        leavers = map(_Leaver, since, repeat(until))
        self.by_kind.setdefault(kind, {}).update(zip(workers, leavers, strict=False))

    def discard(self, workers: Iterable[int], kind: Kind) -> None:
        for worker in workers if (alike := self.by_kind.get(kind, {})) else ():
            alike.pop(worker, None)

    def count(self, need: Need) -> int:
        return sum(map(len, self._meeting(need)))

    def named(self, need: Need) -> list[tuple[int, float]]:
        """Each one's id, and since when it has been out of reach."""
        return [(worker, each.since) for alike in self._meeting(need) for worker, each in alike.items()]

    def tidy(self, now: float) -> None:
        if self.by_kind and now >= self._tidied_at + BEAT_S:
            self._tidied_at = now
            self.by_kind = {
                kind: kept
                for kind, alike in self.by_kind.items()
                if (kept := {worker: each for worker, each in alike.items() if now < each.until})
            }

    def _meeting(self, need: Need) -> Iterator[dict[int, _Leaver]]:
        return (alike for kind, alike in self.by_kind.items() if meets(kind, need))
