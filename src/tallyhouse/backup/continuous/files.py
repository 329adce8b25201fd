"""The files of a continuous backup, in a bucket or a folder. Each call raises Unavailable in an outage."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import obstore
from obstore.exceptions import AlreadyExistsError, PreconditionError
from obstore.store import LocalStore

from tallyhouse import limits
from tallyhouse.config.store import is_folder
from tallyhouse.errors import Invalid
from tallyhouse.store.bucket import in_reach, open_bucket, prefix_in
from tallyhouse.store.folder import Draft

REQUEST_S = 60  # for one segment, or one piece of an object
PIECE_BYTES = 4 * limits.MIB


class Files:
    def __init__(self, url: str, store: Any, prefix: str) -> None:
        self.url, self._store, self._prefix = url, store, prefix

    def read(self, name: str) -> bytes | None:
        with in_reach(self.url), suppress(FileNotFoundError):
            return bytes(obstore.get(self._store, self._prefix + name).bytes())
        return None

    def size(self, name: str) -> int | None:
        with in_reach(self.url), suppress(FileNotFoundError):
            return obstore.head(self._store, self._prefix + name)["size"]
        return None

    def pieces(self, name: str) -> Iterator[bytes]:
        """None of a missing file, and one of an empty file."""
        if (size := self.size(name)) == 0:
            yield b""
        for start in range(0, size or 0, PIECE_BYTES):
            with in_reach(self.url):
                piece = obstore.get_range(self._store, self._prefix + name, start=start, length=PIECE_BYTES)
            yield bytes(piece)

    def names(self, folder: str, after: str) -> Iterator[str]:
        prefix = f"{self._prefix}{folder}/"
        with in_reach(self.url):
            for some in obstore.list(self._store, prefix, offset=prefix + after, chunk_size=1000):
                yield from (each["path"].removeprefix(prefix) for each in some)

    def overwrite(self, name: str, data: bytes) -> None:
        with in_reach(self.url):
            obstore.put(self._store, self._prefix + name, data)

    def create(self, name: str, data: bytes) -> bool:
        """Whether the name was free."""
        with in_reach(self.url), suppress(AlreadyExistsError, PreconditionError):
            obstore.put(self._store, self._prefix + name, data, mode="create")
            return True
        return False

    def write(self, name: str, pieces: Iterable[bytes]) -> None:
        """For a large file, whose name always stands for the same bytes."""
        with in_reach(self.url), obstore.open_writer(self._store, self._prefix + name) as writer:
            for piece in pieces:
                writer.write(piece)


class _FolderFiles(Files):
    """The library does not sync what it writes to a folder."""

    def create(self, name: str, data: bytes) -> bool:
        return self._link(name, [data])

    def write(self, name: str, pieces: Iterable[bytes]) -> None:
        self._link(name, pieces)

    def _link(self, name: str, pieces: Iterable[bytes]) -> bool:
        with in_reach(self.url), suppress(FileExistsError):
            Draft(Path(self.url, name), Path(self.url)).finish(pieces)
            return True
        return False


def open_files(url: str) -> Files:
    if not is_folder(url):
        return Files(url, open_bucket(url, REQUEST_S), prefix_in(url, ""))
    if not Path(url).is_dir():
        raise Invalid(f"{url} is not a folder")
    return _FolderFiles(url, LocalStore(url), "")
