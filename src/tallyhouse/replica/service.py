"""The pure shard, joined to what a replica stores beside its log: the history and the clock."""

from collections.abc import Callable

from tallyhouse.replica.anchor import Anchor
from tallyhouse.replica.archive import Archive
from tallyhouse.replica.recent import RecentSeals
from tallyhouse.rounds.shard import Shard


class StoredShard(Shard):
    """The log may be cut only once the history that it led to is on disk."""

    anchor: Anchor
    archive: Archive
    recent: RecentSeals

    def snapshot(self) -> Callable[[], bytes]:
        self.store()
        finish = super().snapshot()

        def flushed() -> bytes:
            self.archive.flush()
            return finish()

        return flushed

    def restore(self, data: bytes, now: float) -> None:
        self.store()
        super().restore(data, now)
        self.archive.skip_to(self.machine.seq)

    def disown(self) -> None:
        super().disown()
        self.recent.clear()
        self.archive.erase()

    def store(self) -> None:
        if self.machine.records:
            self.archive.add(self.machine.records)
            self.recent.add(self.machine.records)
            self.machine.records = []
