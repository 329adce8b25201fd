"""One replica's disk: judges at the start how far it can be trusted, then does the member's jobs."""

from contextlib import suppress

from msgspec.structs import replace

from tallyhouse.consensus.disk import (
    HardState,
    Job,
    Load,
    MarkGoneError,
    Read,
    Rebuild,
    Result,
    Save,
    Scrub,
    Snapshot,
    Stored,
    Write,
)
from tallyhouse.consensus.messages import Position
from tallyhouse.formats.file_names import SET_ASIDE_LOG, own
from tallyhouse.storage import snapshot as snapshot_file
from tallyhouse.storage._append import Appender
from tallyhouse.storage.folder import Folder
from tallyhouse.storage.log import SEGMENT_BYTES, LogFiles, Replay
from tallyhouse.storage.mark import Mark
from tallyhouse.storage.record import Format, is_damage
from tallyhouse.storage.scrub import Scrubber

SET_ASIDE = "damaged-"  # such files are kept for inspection until the next snapshot
REMOVED_SHARE = 0.25  # of the log's spent segments, at each step of the scrub, so that the disk sees no burst


def mark_name(cluster: str, node: str, group: int) -> str:
    return f"{cluster}-{node}-{group}.mark"


class Store:
    def __init__(
        self,
        folder: Folder,
        marks: Folder,
        cluster: str,
        group: int,
        me: str,
        segment_bytes: int = SEGMENT_BYTES,
    ) -> None:
        self._folder = folder
        self._format = Format(cluster, group)
        self._mark = Mark(marks, mark_name(cluster, me, group), self._format)
        self._log = LogFiles(folder, self._format, self._mark, segment_bytes)
        self._scrubber = Scrubber(folder, self._format, self._log)

    def open(self) -> Stored:
        snapshot, damaged = self._open_snapshot()
        replay = self._log.open()
        position = snapshot.position if snapshot else Position()
        write = replay.last_write
        stored = Stored(write.state if write else HardState(), snapshot)
        if damaged or replay.base > position.index or (not write and (snapshot or self._log.damaged)):
            self._log.forget()
            stored.damage = f"{', '.join(damaged) or 'the log'} was damaged, and is being copied from a peer"
        else:
            self._judge(replay, stored)
            if write and replay.has(position.index, position.term):
                stored.entries, stored.commit = replay.entries[position.index - replay.base :], write.commit
        if stored.damage:
            stored.state = replace(stored.state, lost=True)
        for name in damaged + self._log.damaged + self._log.misnamed:
            self._folder.rename(name, SET_ASIDE + name)
        self._folder.remove(snapshot_file.DRAFT)
        self._folder.sync()
        if stored.proven:
            self._mark.set(replay.stamps[-1])
        return stored

    def perform(self, job: Job) -> Result:
        """A disk's failure is a result like any other: the member raises the alarm and tries again."""
        try:
            match job:
                case Write():
                    self._log.append(job)
                case Scrub():
                    with suppress(OSError):  # the next save tries again, and raises the alarm
                        self._log.remove_spent(REMOVED_SHARE)
                    self._scrubber.step(job.snapshot_index)
                    if self._mark.is_gone():
                        return MarkGoneError()
                case Read():
                    return self._log.read(job.first, job.last)
                case Save():
                    return self._save(job)
                case Load():
                    return snapshot_file.load(self._folder, self._format)
                case Rebuild():
                    return self._rebuild(job)
        except OSError as error:
            return error
        return None

    def begin(self, write: Write, appender: Appender) -> bool:
        """Whether the appender has taken it, and `finish` is to follow. Any other write is for `perform`."""
        return self._log.begin(write, appender)

    def finish(self, appender: Appender) -> bool:
        """Whether the write is done. If not, `perform` starts it afresh, and says why if it fails too."""
        if is_done := appender.finish():
            self._log.finish()
        return is_done

    def _open_snapshot(self) -> tuple[Snapshot | None, list[str]]:
        try:
            return snapshot_file.load(self._folder, self._format), []
        except FileNotFoundError:
            return None, []
        except OSError as error:
            if not is_damage(error):
                raise
            return None, [snapshot_file.NAME]

    def _judge(self, replay: Replay, stored: Stored) -> None:
        """The disk is current if it ends at the marked write, or at the one that was in flight after it."""
        mark = self._mark.get()
        stored.proven = mark in replay.stamps
        if mark and not stored.proven and (not replay.stamps or replay.stamps[-1].number <= mark.number):
            stored.damage = (
                "the disk is older than this replica's last write, and is being copied from a peer"
            )

    def _rebuild(self, job: Rebuild) -> int | None:
        return job.digest(snapshot_file.load(self._folder, self._format).data if job.snapshot_index else None)

    def _save(self, job: Save) -> Snapshot | None:
        self._log.remove_spent(1)
        for name in own(self._folder.names(), SET_ASIDE_LOG):
            self._folder.remove(name)
        data = job.produce()
        snapshot_file.save(self._folder, self._format, job.position, data)
        if job.purge:
            self._log.remove_through(job.position.index)
        return Snapshot(job.position, bytes(data)) if job.gives_back else None
