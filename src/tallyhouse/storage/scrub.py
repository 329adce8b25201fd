"""Reads the log and the snapshot back a piece at a time, so that damage is found before a restart."""

import logging
from collections import deque

from tallyhouse.storage import snapshot as snapshot_file
from tallyhouse.storage.folder import Folder
from tallyhouse.storage.log import LogFiles, Segment
from tallyhouse.storage.record import HEADER_BYTES, DamageError, Format, claimed_size, is_damage

PIECE_BYTES = 256 << 10  # a step, on average

log = logging.getLogger(__name__)


class Scrubber:
    """A pass is the snapshot, and then the segments that there were at that time."""

    def __init__(self, folder: Folder, format: Format, log_files: LogFiles) -> None:
        self._folder = folder
        self._format = format
        self._log_files = log_files
        self._left: deque[Segment] = deque()
        self._offset = 0  # in the first of them
        self._owed_bytes = 0  # a record is read whole, and paid for with idle steps

    def step(self, snapshot_index: int) -> None:
        """Raises DamageError."""
        self._owed_bytes = max(0, self._owed_bytes - PIECE_BYTES)
        needed, names = self._log_files.segments_after(snapshot_index), self._folder.names()
        if missing := [each for each in needed if each.name not in names and not each.spoiled]:
            self._left, self._offset = deque(reversed(missing)), 0  # writes fail until the last is spoiled
        elif snapshot_index and snapshot_file.NAME not in names:
            self._left, self._offset = deque(), 0
        elif self._owed_bytes:
            return
        while self._left and self._left[0] not in needed:
            self._next_segment()
        name = self._left[0].name if self._left else snapshot_file.NAME
        try:
            if self._left:
                self._check_segment(self._left[0])
            else:
                self._left.extend(needed)
                self._check_snapshot(snapshot_index)
        except OSError as error:
            if not is_damage(error):
                log.warning("cannot check %s now: %s", name, error)
                return
            log.error("%s is damaged: %s", name, error)
            raise DamageError(f"{name} is damaged") from error

    def _check_snapshot(self, snapshot_index: int) -> None:
        if snapshot_index:
            self._folder.uncache(snapshot_file.NAME)
            self._owed_bytes = len(snapshot_file.load(self._folder, self._format).data)

    def _check_segment(self, segment: Segment) -> None:
        try:
            self._owed_bytes = self._check_piece(segment)
        except OSError as error:
            if is_damage(error):
                segment.spoiled = True
                self._next_segment()
            raise
        self._offset += self._owed_bytes
        if self._offset == segment.size:
            self._next_segment()

    def _check_piece(self, segment: Segment) -> int:
        """Returns the size of the records that it verified, which are at least one."""
        if not self._offset:
            self._folder.uncache(segment.name)
        left_bytes = segment.size - self._offset
        header = self._folder.read(segment.name, self._offset, HEADER_BYTES).ljust(HEADER_BYTES)
        size = min(max(PIECE_BYTES, claimed_size(header)), left_bytes)
        data, offset = self._folder.read(segment.name, self._offset, size), 0
        while record := self._format.parse(data, offset):
            offset += record.size
        if not offset:  # any later record that fails here is the next piece's first
            raise DamageError("a record fails its checksum")
        return offset

    def _next_segment(self) -> None:
        self._left.popleft()
        self._offset = 0
