"""The few file operations that storage needs, so that a simulator can stand in for the disk."""

import contextlib
import errno
import os
import stat
from collections.abc import Sequence
from pathlib import Path
from typing import Protocol

Buffer = bytes | memoryview

# A write of so much leaves the cache once it is synced, and the next reuses its pages. On a virtual machine,
# touching fresh ones took 40% of a follower's time.
BULK_BYTES = 512 << 10


class Folder(Protocol):
    def names(self) -> list[str]: ...

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes: ...

    def uncache(self, name: str) -> None:
        """Sync what can be, and make the next reads come from the disk itself."""

    def write(self, name: str, offset: int, parts: Sequence[Buffer]) -> None:
        """Create the file if need be. The contents are synced on return, but not the name."""

    def path_of(self, name: str) -> str: ...

    def truncate(self, name: str, size: int) -> None:
        """Also syncs what remains."""

    def rename(self, name: str, new_name: str) -> None: ...

    def remove(self, name: str) -> None: ...

    def sync(self) -> None:
        """Make creations, renames and removals last."""


class DiskFolder:
    """A real folder. Files are opened for each operation, so a deleted one is never written to unseen."""

    def __init__(self, path: Path) -> None:
        self._prefix = f"{path}/"

    def names(self) -> list[str]:
        return sorted(os.listdir(self._prefix))

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        with open(self._prefix + name, "rb", opener=self._open) as file:
            file.seek(offset)
            return file.read(size)

    def uncache(self, name: str) -> None:
        with open(self._prefix + name, "rb") as file:
            # The system keeps what it has yet to write. If it cannot write that, the reads will show it.
            with contextlib.suppress(OSError):
                os.fdatasync(file)
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def write(self, name: str, offset: int, parts: Sequence[Buffer]) -> None:
        create = 0 if offset else os.O_CREAT
        descriptor = self._open(self._prefix + name, os.O_WRONLY | os.O_DSYNC | create)
        try:
            written = os.pwritev(descriptor, parts, offset)
            while written < sum(map(len, parts)):  # the next attempt raises the reason
                written += os.pwrite(descriptor, b"".join(parts)[written:], offset + written)
            if written >= BULK_BYTES:
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        finally:
            os.close(descriptor)

    def path_of(self, name: str) -> str:
        return self._prefix + name

    def truncate(self, name: str, size: int) -> None:
        with open(self._prefix + name, "r+b") as file:
            file.truncate(size)
            os.fsync(file)

    def rename(self, name: str, new_name: str) -> None:
        os.replace(self._prefix + name, self._prefix + new_name)

    def remove(self, name: str) -> None:
        Path(self._prefix + name).unlink(missing_ok=True)

    def sync(self) -> None:
        sync_path(self._prefix)

    def _open(self, path: str, flags: int) -> int:
        return os.open(path, flags, 0o600)


class MemoryFolder(DiskFolder):
    """A folder in shared memory, made on demand because the system's cleaners may remove it at any time.

    Any user can make files there first, so it uses none that another could have made or could replace.
    """

    def make(self) -> None:
        folder = Path(self._prefix)
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        found = folder.stat()
        is_open_to_all = found.st_mode & stat.S_IWOTH and not found.st_mode & stat.S_ISVTX
        if is_open_to_all or {folder.lstat().st_uid, found.st_uid} - {0, os.geteuid()}:
            raise PermissionError(errno.EPERM, "another user owns it or can change it", str(folder))

    def _open(self, path: str, flags: int) -> int:
        self.make()
        descriptor = super()._open(path, flags | os.O_NOFOLLOW)
        found = os.fstat(descriptor)
        if found.st_uid != os.geteuid() or found.st_nlink > 1:
            os.close(descriptor)
            raise PermissionError(errno.EPERM, "this node did not make the file", path)
        return descriptor


def inode_of(path: str | Path) -> int | None:
    """None if there is no such file. No other can have the number of one that is open."""
    with contextlib.suppress(FileNotFoundError, NotADirectoryError):
        return os.stat(path).st_ino
    return None


def sync_path(path: str | Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
