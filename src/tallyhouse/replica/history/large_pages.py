"""Keeps a backup's page of jobs while it is read in pieces. One job can outgrow any frame."""

import asyncio

from xxhash import xxh3_128_digest

from tallyhouse import limits
from tallyhouse.errors import NotFound
from tallyhouse.wire.backup import LargePage

PIECE_BYTES = 4 * limits.MIB
KEPT_S = 120.0  # since its last piece was read
MOST_PAGES = 2


class LargePages:
    def __init__(self) -> None:
        self._pages: dict[bytes, tuple[bytes, asyncio.TimerHandle]] = {}  # by hash, the latest read last

    def keep(self, data: bytes) -> LargePage:
        self._renew(name := xxh3_128_digest(data), data)
        if len(self._pages) > MOST_PAGES:
            self._forget(next(iter(self._pages)))
        return LargePage(name=name, size_bytes=len(data))

    def piece(self, name: bytes, offset: int) -> bytes:
        if name not in self._pages:
            raise NotFound("the replica that was sending a large job has been lost; take the backup again")
        self._renew(name, data := self._pages[name][0])
        return data[offset : offset + PIECE_BYTES]

    def _renew(self, name: bytes, data: bytes) -> None:
        self._forget(name)
        self._pages[name] = data, asyncio.get_running_loop().call_later(KEPT_S, self._forget, name)

    def _forget(self, name: bytes) -> None:
        if kept := self._pages.pop(name, None):
            kept[1].cancel()
