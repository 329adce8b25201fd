"""A folder that every node can reach, with the URLs by which nodes serve it.

A file gets its name only when it is whole and synced, and never replaces another.
"""

import asyncio
import hashlib
import hmac
import os
import shutil
import tempfile
import time
from collections.abc import AsyncIterator, Callable, Collection, Generator, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from itertools import islice
from pathlib import Path
from typing import Any, BinaryIO, TypeVar

from tallyhouse import limits
from tallyhouse.errors import Forbidden, NotFound, TooLarge, Unavailable
from tallyhouse.storage.folder import sync_path
from tallyhouse.store.backend import DRAFT, URL_S, Listed, check_whole, folder_of

ROUTE = "/objects/"
THREADS = 32  # so many syncs can share one commit of the disk's journal
RESERVE_BYTES = 1024 * limits.MIB  # that are left free, as the disk may hold the nodes' logs too,
RESERVE_SHARE = 0.1  # or this much of a small disk
IDLE_FOLDER_S = 60.0  # after which a job's empty one is removed

T = TypeVar("T")


class Draft:
    """Its methods block."""

    def __init__(self, place: Path, root: Path) -> None:
        self._place = place
        for folder in reversed(place.parents[: len(place.relative_to(root).parts) - 1]):
            if not folder.is_dir():
                folder.mkdir(mode=0o700, exist_ok=True)
                sync_path(folder.parent)
        descriptor, self._name = tempfile.mkstemp(prefix=place.name + DRAFT, dir=place.parent)
        self._file = open(descriptor, "wb")  # noqa: SIM115

    def write(self, pieces: Iterable[bytes]) -> None:
        self._file.writelines(pieces)

    def finish(self, pieces: Iterable[bytes]) -> None:
        """With the last of its bytes. FileExistsError if another upload came first."""
        with closing(self):
            self.write(pieces)
            self._file.flush()
            os.fsync(self._file)
            os.link(self._name, self._place)
        sync_path(self._place.parent)

    def close(self) -> None:
        with suppress(OSError):
            os.unlink(self._name)
        with suppress(OSError):
            self._file.close()


class Folder:
    def __init__(self, store: str, cluster: str, node: str, secret: bytes, name: str = "") -> None:
        """`name` is the cluster's for the store. A copy that is given another has no marks that count."""
        self.has_marked = False  # this node has used the store, so it never makes its mark again
        self.members: Collection[str] = ()  # most of whom must use the same folder
        self._root, self._own, self._node = Path(store), Path(store, cluster), node
        self._marks = self._own / f"nodes-{hashlib.sha256(name.encode()).hexdigest()[:8]}"
        self._key = hmac.digest(secret, b"objects", "sha256")
        self._threads = ThreadPoolExecutor(THREADS, "folder")

    async def check(self, members: Collection[str]) -> None:
        self.members = members
        await self.in_reach(self._check)

    async def check_room(self, size: int) -> None:
        await self.in_reach(self._check_room, size)

    async def upload_url(self, path: str, size: int) -> tuple[str, dict[str, str]]:
        return self._url("PUT", path, size), {}

    async def download_url(self, path: str) -> str:
        return self._url("GET", path, 0)

    async def confirm(self, path: str, size: int) -> None:
        check_whole(path, await self.in_reach(self._synced_size, path), size)

    async def jobs(self, shard: int) -> list[int]:
        return await self.in_reach(self._jobs, shard)

    async def listing(self, shard: int, job: int, page: int) -> AsyncIterator[list[Listed]]:
        with closing(_files_in(self._own / folder_of(shard, job))) as files:
            while some := await self.in_reach(lambda: list(islice(files, page))):
                yield some

    async def sizes(self, shard: int, job: int) -> dict[str, int]:
        return await self.in_reach(_sizes_in, self._own / folder_of(shard, job))

    async def delete(self, paths: list[str]) -> None:
        await self.in_reach(self._delete, paths)

    def read(self, path: str) -> Iterator[bytes]:
        try:
            return _pieces_of((self._own / path).open("rb"))
        except FileNotFoundError:
            raise NotFound(f"the object {path} is not in the store") from None

    def write(self, path: str, pieces: Iterable[bytes]) -> None:
        Draft(self._own / path, self._root).finish(pieces)

    def check_url(self, method: str, path: str, query: Mapping[str, str]) -> int:
        """Returns the size that it was signed for."""
        size, expires, signature = (query.get(name, "") for name in ("size", "expires", "signature"))
        wanted = self._signature(method, path, size, expires)
        if not (signature.isascii() and hmac.compare_digest(signature, wanted)):
            raise Forbidden("the URL has a bad signature")
        if int(expires) < time.time():
            raise Forbidden("the URL has expired; ask for another")
        return int(size)

    def begin(self, path: str, size: int) -> Draft:
        """It blocks."""
        self._check_room(size)
        if (self._own / path).exists():
            raise FileExistsError(path)
        return Draft(self._own / path, self._root)

    def open(self, path: str) -> BinaryIO:
        """It blocks."""
        try:
            return (self._own / path).open("rb", buffering=0)
        except FileNotFoundError:
            self._check()
            raise NotFound(f"the object {path} is not in the store") from None

    async def on_disk(self, work: Callable[..., T], *arguments: Any) -> T:
        return await asyncio.get_running_loop().run_in_executor(self._threads, work, *arguments)

    async def in_reach(self, work: Callable[..., T], *arguments: Any) -> T:
        try:
            return await self.on_disk(work, *arguments)
        except OSError as error:
            raise self.outage(error) from None

    def outage(self, error: OSError) -> Unavailable:
        return Unavailable(f"node {self._node} cannot use the store {self._root}: {error.strerror}")

    def _check(self) -> None:
        """Each node leaves a mark. Only one folder can have those of most members."""
        mark = self._marks / self._node
        if not mark.is_dir():
            if self.has_marked:
                raise Unavailable(
                    f"node {self._node} cannot use the store {self._root}, which has lost its mark; mount it "
                    f"again. If this really is the store, make the folder {mark}"
                )
            for folder in self._own, self._marks, mark:
                folder.mkdir(mode=0o700, exist_ok=True)
                sync_path(folder.parent)
        if 2 * len(absent := set(self.members).difference(os.listdir(self._marks))) >= len(self.members) > 0:
            raise Unavailable(
                f"node {self._node}'s folder {self._root} is not shared with {', '.join(sorted(absent))}; "
                "mount it on all"
            )
        self.has_marked = True

    def _check_room(self, size: int) -> None:
        self._check()
        total, _, free = shutil.disk_usage(self._root)
        if size > (room := max(0, free - int(min(RESERVE_BYTES, RESERVE_SHARE * total)))):
            raise TooLarge(f"the value is {size:,} bytes, and the store {self._root} has room for {room:,}")

    def _synced_size(self, path: str) -> int | None:
        """The process that gave it its name may have died before it could sync that."""
        try:
            size = (self._own / path).stat().st_size
        except FileNotFoundError:
            self._check()
            return None
        sync_path((self._own / path).parent)
        return size

    def _jobs(self, shard: int) -> list[int]:
        jobs = []
        for folder in (self._own / str(shard)).glob("[0-9]*"):
            with suppress(OSError):
                if folder.stat().st_mtime < time.time() - IDLE_FOLDER_S:
                    folder.rmdir()
                    continue
            jobs += [int(folder.name)] if folder.name.isdecimal() else []
        return jobs

    def _delete(self, paths: list[str]) -> None:
        for path in paths:
            (self._own / path).unlink(missing_ok=True)

    def _url(self, method: str, path: str, size: int) -> str:
        expires = str(int(time.time()) + URL_S)
        signature = self._signature(method, path, str(size), expires)
        return f"{ROUTE}{path}?size={size}&expires={expires}&signature={signature}"

    def _signature(self, *claims: str) -> str:
        return hmac.digest(self._key, repr(claims).encode(), "sha256").hex()


def _pieces_of(file: BinaryIO) -> Iterator[bytes]:
    with file:
        while piece := file.read(limits.MIB):
            yield piece


def _sizes_in(folder: Path) -> dict[str, int]:
    sizes = {}
    for each in _files_in(folder):
        with suppress(FileNotFoundError):
            sizes[each.name] = (folder / each.name).stat().st_size
    return sizes


def _files_in(folder: Path) -> Generator[Listed, None, None]:
    with suppress(FileNotFoundError), os.scandir(folder) as entries:
        for entry in entries:
            with suppress(FileNotFoundError):
                yield Listed(entry.name, entry.stat().st_mtime if DRAFT in entry.name else 0.0)
