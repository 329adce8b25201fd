"""This machine's files: objects by their hashes, and a **spool** of values that have yet to be uploaded.

Every process of one user shares them. A file that is in use has a shared lock, and only others are removed.
"""

import fcntl
import hashlib
import mmap
import os
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from io import FileIO
from pathlib import Path

from tallyhouse.errors import Invalid
from tallyhouse.transfers.http import CHUNK_BYTES, Chunks
from tallyhouse.wire.objects import ID_BYTES, Reference

VARIABLE, LIMIT_VARIABLE = "TALLYHOUSE_CACHE", "TALLYHOUSE_CACHE_BYTES"
MOST_BYTES = 10 << 30  # by default, or a quarter of a smaller disk
KEPT_SHARE = 0.75  # of the limit, once that is passed
SPOOLED = 0xFFFFFFFF  # in place of the job, in the reference of a spooled file
ABANDONED_S = 300.0  # after which a spooled file that nobody holds is removed
STALLED_S = 15.0  # after which another process's download is not waited for
POLL_S = 0.002, 0.05
VERIFIED_FILES = 10_000


class Held:
    """A file that stays for as long as this object does."""

    def __init__(self, path: Path, mode: str = "r") -> None:
        self.path, self.file = path, FileIO(path, mode)
        fcntl.flock(self.file, fcntl.LOCK_SH)

    def __del__(self) -> None:
        if hasattr(self, "file"):
            self.file.close()

    def chunks(self) -> Iterator[bytes]:
        at = 0
        while chunk := os.pread(self.file.fileno(), CHUNK_BYTES, at):
            at += len(chunk)
            yield chunk

    def write(self, chunks: Chunks) -> None:
        """In place of what it has."""
        self.file.seek(0)
        self.file.truncate()
        for chunk in chunks:
            left = memoryview(chunk)
            while left:
                left = left[self.file.write(left) :]


class Cache:
    def __init__(self, root: Path, most_bytes: int | None = None) -> None:
        self._root, self._objects, self._spool = root, root / "objects", root / "spool"
        self._prepare()
        self._most_bytes = (
            min(MOST_BYTES, shutil.disk_usage(root).total // 4) if most_bytes is None else most_bytes
        )
        self._verified: set[tuple[str, int, int]] = set()
        self._tidied_at = -ABANDONED_S

    def spool(self, chunks: Chunks) -> Reference:
        """Whoever is given the reference takes the file with `spooled`, and removes it.

        The hash is of the file, since another thread may be changing an array that a chunk is a view of.
        """
        self._prepare()
        with self._new_file() as held:
            held.write(chunks)
            size = held.file.tell()
            written = mmap.mmap(held.file.fileno(), 0, access=mmap.ACCESS_READ) if size else b""
            return Reference(SPOOLED, bytes.fromhex(held.path.name), size, hashlib.sha256(written).digest())

    def spooled(self, reference: Reference) -> Held:
        return Held(self._spool / reference.id.hex())

    def get(
        self, scope: str, reference: Reference, fill: Callable[[Held], None], check: Callable[[], None]
    ) -> Held:
        """Only one process calls `fill`. Scopes share nothing. `check` may raise, to end a wait."""
        if reference.job == SPOOLED:
            return self.spooled(reference)
        path = self._objects / f"{reference.sha256.hex()}-{hashlib.sha256(scope.encode()).hexdigest()[:24]}"
        if held := self._find(path, reference):
            return held
        self._prepare()
        with self._turn(self._spool / f"{path.name}.lock", check) as progress:
            if held := self._find(path, reference):
                return held
            self._make_room(reference.size)
            with self._new_file() as held:
                os.pwrite(progress, held.path.name.encode(), 0)
                fill(held)
                held.path.chmod(0o400)
                held.path = held.path.replace(path)
            self._note_verified(held)
            return held

    def _find(self, path: Path, reference: Reference) -> Held | None:
        """Each process checks a file once, since it was never synced and a handler may have changed it."""
        try:
            held = Held(path)
        except FileNotFoundError:
            return None
        status = os.fstat(held.file.fileno())
        if not status.st_nlink:
            return None
        if (path.name, status.st_ino, status.st_mtime_ns) not in self._verified:
            if hashlib.file_digest(held.file, "sha256").digest() != reference.sha256:
                path.unlink(missing_ok=True)
                return None
            self._note_verified(held)
        os.utime(held.file.fileno(), ns=(time.time_ns(), status.st_mtime_ns))
        return held

    def _note_verified(self, held: Held) -> None:
        if len(self._verified) >= VERIFIED_FILES:
            self._verified.clear()
        status = os.fstat(held.file.fileno())
        self._verified.add((held.path.name, status.st_ino, status.st_mtime_ns))

    def _prepare(self) -> None:
        """Also after something has cleaned the machine's temporary files."""
        if not (self._objects.is_dir() and self._spool.is_dir()):
            for folder in self._root, self._objects, self._spool:
                folder.mkdir(0o700, parents=True, exist_ok=True)
        if self._root.lstat().st_uid != os.getuid():
            raise Invalid(
                f"the cache {self._root} belongs to another user; set {VARIABLE} to a folder of your own"
            )

    @contextmanager
    def _new_file(self) -> Iterator[Held]:
        if time.monotonic() - self._tidied_at > ABANDONED_S / 5:
            self._tidied_at = time.monotonic()
            for status, path in _files_in(self._spool):
                if time.time() - status.st_mtime > ABANDONED_S:
                    _remove_unless_held(path)
        held = Held(self._spool / os.urandom(ID_BYTES).hex(), "x+")
        try:
            yield held
        except BaseException:
            held.path.unlink(missing_ok=True)
            raise

    @contextmanager
    def _turn(self, path: Path, check: Callable[[], None]) -> Iterator[int]:
        """The holder writes the name of its download in the lock's file, so that others see it grow."""
        with FileIO(path, "a+") as lock:
            pause_s, began = POLL_S[0], time.time()
            while not _is_locked(lock) and time.time() < max(began, self._last_progress(lock)) + STALLED_S:
                check()
                time.sleep(pause_s)
                pause_s = min(2 * pause_s, POLL_S[1])
            try:
                lock.truncate(0)
                yield lock.fileno()
            finally:
                path.unlink(missing_ok=True)

    def _last_progress(self, lock: FileIO) -> float:
        with suppress(FileNotFoundError):
            if name := os.pread(lock.fileno(), 2 * ID_BYTES, 0):
                return (self._spool / name.decode()).stat().st_mtime
        return 0.0

    def _make_room(self, size: int) -> None:
        """A count of bytes that is never too low saves listing the files for each download."""
        with FileIO(self._root / "used", "a+") as count:
            fcntl.flock(count, fcntl.LOCK_EX)
            used = int.from_bytes(os.pread(count.fileno(), 8, 0))
            if not used or used + size > self._most_bytes:
                files = sorted(_files_in(self._objects), key=lambda each: each[0].st_atime_ns)
                used = sum(status.st_size for status, _ in files)
                for status, path in files:
                    if used + size > KEPT_SHARE * self._most_bytes and _remove_unless_held(path):
                        used -= status.st_size
            count.truncate(0)
            count.write((used + size).to_bytes(8))


def _files_in(folder: Path) -> Iterator[tuple[os.stat_result, Path]]:
    for path in folder.iterdir():
        with suppress(FileNotFoundError):
            yield path.stat(), path


def _is_locked(file: FileIO) -> bool:
    """Whether this call has locked it, for this file object alone."""
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _remove_unless_held(path: Path) -> bool:
    with suppress(FileNotFoundError), FileIO(path) as file:
        if not _is_locked(file):
            return False
        path.unlink()
    return True


def file_chunks(path: str | os.PathLike[str]) -> Iterator[bytes]:
    with FileIO(path) as file:
        yield from iter(partial(file.read, CHUNK_BYTES), b"")


def machine_cache() -> Cache:
    return _cache_at(os.environ.get(VARIABLE), os.environ.get(LIMIT_VARIABLE))


@lru_cache(maxsize=4)
def _cache_at(folder: str | None, limit: str | None) -> Cache:
    if limit and not limit.isdecimal():
        raise Invalid(f"{LIMIT_VARIABLE} must be a whole number of bytes, not {limit!r}")
    root = (
        Path(folder).resolve() if folder else Path(tempfile.gettempdir(), f"tallyhouse-cache-{os.getuid()}")
    )
    return Cache(root, int(limit) if limit else None)
