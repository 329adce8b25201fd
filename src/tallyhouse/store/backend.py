"""What a bucket and a folder have in common. Each call raises Unavailable in an outage."""

from collections.abc import AsyncIterator, Collection, Iterable, Iterator
from typing import NamedTuple, Protocol

from tallyhouse.errors import NotFound
from tallyhouse.wire.objects import ID_BYTES, Reference

URL_S = 900  # within which a transfer must begin
DRAFT = "."  # comes after the id in the name of an upload that is not yet in its place


class Listed(NamedTuple):
    name: str  # within its job's folder
    written_at: float  # of a draft, on the store's wall clock

    @property
    def id(self) -> bytes | None:
        """None for a file that is not ours."""
        text = self.name.partition(DRAFT)[0]
        return (
            bytes.fromhex(text) if len(text) == 2 * ID_BYTES and not text.strip("0123456789abcdef") else None
        )


class Backend(Protocol):
    async def check(self, members: Collection[str]) -> None:
        """That it is in reach, and is the one that most of these nodes use."""

    async def check_room(self, size: int) -> None:
        """TooLarge if it is known to have too little."""

    async def upload_url(self, path: str, size: int) -> tuple[str, dict[str, str]]:
        """With the headers to send."""

    async def download_url(self, path: str) -> str: ...

    async def confirm(self, path: str, size: int) -> None:
        """NotFound unless it is whole. From then on no URL can change it."""

    async def jobs(self, shard: int) -> list[int]:
        """Those that have objects."""

    def listing(self, shard: int, job: int, page: int) -> AsyncIterator[list[Listed]]: ...

    async def sizes(self, shard: int, job: int) -> dict[str, int]:
        """Of all in the job's folder, by name."""

    async def delete(self, paths: list[str]) -> None: ...

    def read(self, path: str) -> Iterator[bytes]:
        """It blocks, and is for a move. NotFound comes before any piece."""

    def write(self, path: str, pieces: Iterable[bytes]) -> None:
        """It blocks, and is for a restore or a move."""


def folder_of(shard: int, job: int) -> str:
    return f"{shard}/{job}"


def path_of(shard: int, reference: Reference) -> str:
    """Within the cluster's part of the store."""
    return f"{folder_of(shard, reference.job)}/{reference.id.hex()}"


def check_whole(path: str, found: int | None, size: int) -> None:
    if found != size:
        fault = "is not in the store" if found is None else f"has {found:,} bytes, and not {size:,}"
        raise NotFound(f"the object {path} {fault}; upload it again")
