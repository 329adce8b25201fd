"""An object store, through obstore.

A signed URL cannot be held to one write. So it names a draft, which confirming copies into its place.
"""

import re
from collections.abc import AsyncIterator, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import obstore
from obstore.exceptions import BaseError
from obstore.store import from_url

from tallyhouse.errors import Invalid, NotFound, Unavailable
from tallyhouse.store.backend import DRAFT, URL_S, Listed, check_whole, folder_of

COPY_S = 300  # for the largest object
CONNECT_S = 5
CAUSE_CHARS = 400
_HEADERS = {"az": {"x-ms-blob-type": "BlockBlob"}}


def open_bucket(store: str, timeout_s: float) -> Any:
    """All of the bucket that this URL names, whatever its prefix."""
    url = urlsplit(store)
    options: Any = {
        "config": dict(parse_qsl(url.query)),
        "client_options": {
            "allow_http": True,  # only an endpoint that an operator has named can be plain
            "timeout": timedelta(seconds=timeout_s),
            "connect_timeout": timedelta(seconds=CONNECT_S),
        },
        "retry_config": {"max_retries": 2},  # callers go on trying
    }
    try:
        return from_url(f"{url.scheme}://{url.netloc}", **options)
    except BaseError as error:
        raise Invalid(f"cannot use the store {store}: {_cause(error)}") from None


def prefix_in(store: str, folder: str) -> str:
    return re.sub("/+", "/", f"{urlsplit(store).path}/{folder}/").lstrip("/")


@contextmanager
def in_reach(store: str) -> Iterator[None]:
    try:
        yield
    except (BaseError, OSError) as error:
        raise Unavailable(f"the store {store} is out of reach: {_cause(error)}") from None


class Bucket:
    def __init__(self, store: str, cluster: str) -> None:
        self._name, self._headers = store, _HEADERS.get(urlsplit(store).scheme, {})
        self._store, self._prefix = open_bucket(store, COPY_S), prefix_in(store, cluster)

    async def check(self, members: Collection[str]) -> None:
        await self.jobs(0)

    async def check_room(self, size: int) -> None:
        """A bucket does not say."""

    async def upload_url(self, path: str, size: int) -> tuple[str, dict[str, str]]:
        return await self._sign("PUT", path + DRAFT + "draft"), self._headers

    async def download_url(self, path: str) -> str:
        return await self._sign("GET", path)

    async def confirm(self, path: str, size: int) -> None:
        place = self._prefix + path
        draft = place + DRAFT + "draft"
        with in_reach(self._name):
            if (found := await self._size(place)) is None:
                with suppress(FileNotFoundError):  # another copy of the call may have moved it
                    check_whole(path, (await obstore.head_async(self._store, draft))["size"], size)
                    await obstore.rename_async(self._store, draft, place)
                found = await self._size(place)
        check_whole(path, found, size)

    async def jobs(self, shard: int) -> list[int]:
        with in_reach(self._name):
            listed = await obstore.list_with_delimiter_async(self._store, f"{self._prefix}{shard}")
        names = (each.rpartition("/")[2] for each in listed["common_prefixes"])
        return [int(name) for name in names if name.isdecimal()]

    async def listing(self, shard: int, job: int, page: int) -> AsyncIterator[list[Listed]]:
        prefix = self._prefix + folder_of(shard, job) + "/"
        with in_reach(self._name):
            async for some in obstore.list(self._store, prefix, chunk_size=page):
                yield [
                    Listed(each["path"][len(prefix) :], each["last_modified"].timestamp()) for each in some
                ]

    async def sizes(self, shard: int, job: int) -> dict[str, int]:
        prefix = self._prefix + folder_of(shard, job) + "/"
        with in_reach(self._name):
            pages = obstore.list(self._store, prefix)
            return {each["path"][len(prefix) :]: each["size"] async for some in pages for each in some}

    async def delete(self, paths: list[str]) -> None:
        with in_reach(self._name), suppress(FileNotFoundError):
            await obstore.delete_async(self._store, [self._prefix + path for path in paths])

    def read(self, path: str) -> Iterator[bytes]:
        with in_reach(self._name), suppress(FileNotFoundError):
            return self._pieces_of(obstore.get(self._store, self._prefix + path))
        raise NotFound(f"the object {path} is not in the store")

    def _pieces_of(self, reply: Iterable[Any]) -> Iterator[bytes]:
        with in_reach(self._name):
            yield from map(bytes, reply)

    def write(self, path: str, pieces: Iterable[bytes]) -> None:
        with in_reach(self._name), obstore.open_writer(self._store, self._prefix + path) as writer:
            for piece in pieces:
                writer.write(piece)

    async def _sign(self, method: Any, path: str) -> str:
        with in_reach(self._name):
            return await obstore.sign_async(
                self._store, method, self._prefix + path, timedelta(seconds=URL_S)
            )

    async def _size(self, key: str) -> int | None:
        try:
            return (await obstore.head_async(self._store, key))["size"]
        except FileNotFoundError:
            return None


def _cause(error: Exception) -> str:
    """Without the library's debugging dump."""
    return re.sub(r"\s+", " ", str(error).partition("Debug source:")[0]).strip()[:CAUSE_CHARS]
