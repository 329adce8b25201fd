"""The stamp of the last synced write, in shared memory: it outlives a process but is in no disk image."""

import os
import struct
from contextlib import suppress

from tallyhouse.storage.folder import Folder
from tallyhouse.storage.record import ForeignDataError, Format, Stamp

_BODY = struct.Struct("<Q")


class Mark:
    def __init__(self, folder: Folder, name: str, format: Format) -> None:
        self.last: Stamp | None = None  # that this process has set
        self._folder = folder
        self._name = name
        self._format = format

    def get(self) -> Stamp | None:
        try:
            record = self._format.parse(self._folder.read(self._name))
        except FileNotFoundError:
            return None
        return Stamp(record.stamp.number, *_BODY.unpack(record.body)) if record else None

    def is_gone(self) -> bool:
        """Any thread may ask. The system's cleaners can empty shared memory at any time."""
        if (last := self.last) is None:
            return False
        with suppress(OSError, ForeignDataError):
            return (found := self.get()) is None or found.number < last.number
        return True

    def set(self, stamp: Stamp) -> None:
        path, contents = self.file_for(stamp)
        try:
            self._folder.write(self._name, 0, [contents])
        except OSError as error:
            cure = f"check {os.path.dirname(path)}, or set `marks` in node.toml"
            raise OSError(error.errno, f"{error.strerror} for its mark; {cure}") from None
        self.last = stamp

    def file_for(self, stamp: Stamp) -> tuple[str, bytes]:
        """Its path and contents."""
        body = _BODY.pack(stamp.checksum)
        header, _ = self._format.header(stamp.number, body)
        return self._folder.path_of(self._name), header + body
