"""Bytes from or for many connections, with no Python object for each."""

import struct
from collections.abc import Iterable, Iterator

from msgspec import Struct

SPAN = struct.Struct("<III")  # a connection, and where its bytes start and stop


class Spans(Struct, gc=False):
    """A connection's spans are in order. Spans may overlap, so that a large input is held once."""

    table: bytes
    data: bytes

    @classmethod
    def of(cls, pieces: Iterable[tuple[int, bytes]]) -> "Spans":
        table, data, at = [], [], 0
        for connection, piece in pieces:
            table.append(SPAN.pack(connection, at, at := at + len(piece)))
            data.append(piece)
        return cls(b"".join(table), b"".join(data))

    def __len__(self) -> int:
        return len(self.table) // SPAN.size

    def __iter__(self) -> Iterator[tuple[int, bytes]]:
        data = self.data
        return ((connection, data[start:stop]) for connection, start, stop in SPAN.iter_unpack(self.table))
