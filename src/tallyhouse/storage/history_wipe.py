"""Zeroes the unused bytes of an SQLite file's tree pages, where copies of deleted rows can linger.

SQLite's `secure_delete` zeroes a row where it is when it is deleted. But a row that had moved to another page
leaves a copy in the unused middle of the old one, and only VACUUM, which rewrites the whole file at once,
removes those. So a *pass* reads the file a piece at a time and zeroes such bytes in place.

It writes only bytes that the file format (sqlite.org/fileformat2.html) says are unused. The caller must have
emptied the WAL into the file, and must drop its page cache afterwards. SQLite can move a page to where the
pass has already been, but only through the WAL, so each step also covers the pages that were there.
"""

import os
import struct
from collections.abc import Iterator
from pathlib import Path

from tallyhouse.storage.history_database import reading

PAGE_BYTES = 2048
STEP_PAGES = 1024
_MAP_ENTRY_BYTES = 5  # a pointer map gives the kind of each of the pages that follow it
_MAP_EVERY = PAGE_BYTES // _MAP_ENTRY_BYTES + 1  # pages, from page 2
_TREE_KINDS = (b"\1", b"\5")  # in a pointer map: a root, and any other page of a tree
_HEADER_BYTES = {2: 12, 5: 12, 10: 8, 13: 8}  # by a tree page's first byte
_HEADER = struct.Struct(">xHHH")  # the first free block, the count of cells, and where the cells start
_FREE_BLOCK = struct.Struct(">HH")  # the next one, and its size
_WAL_HEADER_BYTES, _FRAME_HEADER_BYTES = 32, 24


class Wiper:
    """Close it after the connection, since closing any descriptor of a file gives up SQLite's lock on it."""

    def __init__(self, path: Path) -> None:
        self._wal = path.with_name(path.name + "-wal")
        self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._next = 0, 0  # laps of the file, and pages of this lap
        self._end = 1, 0

    def close(self) -> None:
        os.close(self._descriptor)

    def start_pass(self) -> None:
        """It goes on from where the last one is, so that frequent deletions leave no page unvisited."""
        laps, pages = self._next
        self._end = laps + 1, pages

    @reading()
    def read(self, offset: int, size: int) -> bytes:
        return os.pread(self._descriptor, size, offset)

    @reading()
    def _read_wal(self) -> bytes:
        return self._wal.read_bytes()

    def pages_in_wal(self) -> set[int]:
        """Their places in the file, from 0."""
        data, frame_bytes = self._read_wal(), _FRAME_HEADER_BYTES + PAGE_BYTES
        return {
            int.from_bytes(data[at : at + 4]) - 1 for at in range(_WAL_HEADER_BYTES, len(data), frame_bytes)
        }

    def suspects_in_wal(self) -> set[int]:
        """The numbers of the pages there that may need wiping."""
        data, frame_bytes = self._read_wal(), _FRAME_HEADER_BYTES + PAGE_BYTES
        return {
            int.from_bytes(data[at : at + 4])
            for at in range(_WAL_HEADER_BYTES, len(data) - frame_bytes + 1, frame_bytes)
            if any(_leftovers(data, at + _FRAME_HEADER_BYTES))
        }

    def step(self, suspects: set[int]) -> bool:
        """Wipe these pages and the pass's next ones. Returns whether the pass is over."""
        laps, done = self._next
        data = self.read(done * PAGE_BYTES, STEP_PAGES * PAGE_BYTES)
        count = len(data) // PAGE_BYTES
        suspects = suspects | {done + n + 1 for n in range(count) if any(_leftovers(data, n * PAGE_BYTES))}
        for number in sorted(suspects):
            self._wipe(number)
        if suspects:
            os.fdatasync(self._descriptor)
        self._next = (laps, done + count) if count == STEP_PAGES else (laps + 1, 0)
        return self._next >= self._end

    def _wipe(self, number: int) -> None:
        offset = (number - 1) * PAGE_BYTES
        page = self.read(offset, PAGE_BYTES) if self._is_tree_page(number) else b""
        if len(page) == PAGE_BYTES:
            for start, stop in _leftovers(page, 0):
                os.pwrite(self._descriptor, bytes(stop - start), offset + start)

    def _is_tree_page(self, number: int) -> bool:
        """Other pages can look like one. The first holds only the schema, and the second is a map."""
        place = (number - 2) % _MAP_EVERY
        if number <= 2 or not place:
            return False
        map_offset = (number - place - 1) * PAGE_BYTES
        return self.read(map_offset + (place - 1) * _MAP_ENTRY_BYTES, 1) in _TREE_KINDS


def _leftovers(data: bytes, page: int) -> Iterator[tuple[int, int]]:
    """The unused ranges that are not all zero, if the bytes at offset `page` are a tree page."""
    if data[page] not in _HEADER_BYTES:
        return
    block, cells, cells_start = _HEADER.unpack_from(data, page)
    unused = [(_HEADER_BYTES[data[page]] + 2 * cells, cells_start)]
    while unused[-1][1] <= block <= PAGE_BYTES - _FREE_BLOCK.size:
        following, size = _FREE_BLOCK.unpack_from(data, page + block)
        unused.append((block + _FREE_BLOCK.size, block + max(size, _FREE_BLOCK.size)))
        block = following
    for start, stop in unused:
        if start < stop <= PAGE_BYTES and not data.startswith(bytes(stop - start), page + start):
            yield start, stop
