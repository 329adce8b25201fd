"""The pure shard, joined to what a replica stores beside its log: the history and the clock."""

from collections.abc import Callable

from tallyhouse.replica.anchor import Anchor
from tallyhouse.replica.archive import Archive
from tallyhouse.replica.recent import RecentSeals
from tallyhouse.rounds.shard import Shard
from tallyhouse.wire.history import DROP


class StoredShard(Shard):
    """The log may be cut only once the history that it led to is on disk."""

    anchor: Anchor
    archive: Archive
    recent: RecentSeals
    needs_purge = False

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
        self.needs_purge = True

    def disown(self) -> None:
        super().disown()
        self.recent.clear()
        self.archive.erase()

    def store(self) -> None:
        if self.machine.records:
            self.needs_purge |= any(record.key.startswith(DROP) for record in self.machine.records)
            self.archive.add(self.machine.records)
            self.recent.add(self.machine.records)
            self.machine.records = []
