"""Workers' names. Rows carry only ids, so gateways tell a shard each name now and then."""

from typing import Annotated

from msgspec import Struct

from tallyhouse.formats.older import Since
from tallyhouse.wire.mesh import RETELL_S

GENERATION_S = 2.5 * RETELL_S
PAGE_NAMES = 500  # that one entry stores again


class Names(Struct, array_like=True):
    """Each name comes with the time until which history holds it. Those not retold are forgotten."""

    newer: dict[int, tuple[str, float]] = {}
    older: dict[int, tuple[str, float]] = {}
    turned: float = 0.0
    keep: float = 0.0  # the longest that any job has needed a name after its contribution
    owed: Annotated[list[int], Since(10)] = []  # workers whose names later entries are to store again

    def get(self, worker: int) -> tuple[str, float]:
        return self.newer.get(worker) or self.older.get(worker) or (f"{worker:016x}", 0.0)

    def known(self, worker: int) -> str:
        """Its name, or an empty string."""
        found = self.newer.get(worker) or self.older.get(worker)
        return found[0] if found else ""

    def news(self, names: dict[int, str], clock: float) -> dict[int, str]:
        """Those that `tell` would do anything with. Gateways tell a new leader every name again."""
        needed, newer = self._needed_until(clock), self.newer
        return {
            worker: name
            for worker, name in names.items()
            if not (held := newer.get(worker)) or held[1] < needed or held[0] != name
        }

    def tell(self, names: dict[int, str], clock: float) -> list[tuple[int, str, float]]:
        """Returns the names to store, and until when."""
        needed = self._needed_until(clock)
        store = []
        for worker, name in names.items():
            until = self.get(worker)[1]
            if until < needed:
                until = needed + self.keep / 8 + GENERATION_S
                store.append((worker, name, until))
            self.newer[worker] = name, until
            self.older.pop(worker, None)
        return store

    def keep_for(self, seconds: float, clock: float, version: int) -> list[tuple[int, str, float]]:
        if seconds <= self.keep:
            return []
        self.keep = seconds
        return self.retell(clock, version)

    def retell(self, clock: float, version: int) -> list[tuple[int, str, float]]:
        """There may be a million, so from format 10 they are left to `next_page`."""
        if version > 9:
            self.owed = [*self.older, *self.newer]
            return []
        return self.tell({worker: name for worker, (name, _) in (self.older | self.newer).items()}, clock)

    def next_page(self, clock: float) -> list[tuple[int, str, float]]:
        workers = self.owed[-PAGE_NAMES:]
        del self.owed[-PAGE_NAMES:]
        return self.tell({worker: self.known(worker) for worker in workers}, clock)

    def age(self, clock: float, oldest_open_start: float) -> None:
        if min(clock, oldest_open_start) > self.turned + GENERATION_S and not self.owed:
            self.older, self.newer, self.turned = self.newer, {}, clock

    def _needed_until(self, clock: float) -> float:
        return clock + self.keep + GENERATION_S
