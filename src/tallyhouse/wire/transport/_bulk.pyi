"""Reads and writes many sockets in one call. `modes` has a byte for each connection."""

from array import array

OTHER: int  # the mode of a connection that the caller reads and writes itself
DIRECT: int  # of a non-blocking socket that is registered for EVENTS
BACKLOGGED: int  # of one that is still read, but gets no writes until it is set to DIRECT again
EVENTS: int

def watch(epoll: int, descriptor: int, connection: int, events: int, /) -> None:
    """Register a socket, so that `read_ready` names it by this number."""

def read_ready(epoll: int, most: int, modes: bytearray, /) -> tuple[bytes, bytes, bytes]:
    """One read from each ready socket, as Spans' fields; then the OTHER or ended ones, as C ints."""

def pick_small(table: bytes, modes: bytearray, /) -> tuple[bytes, bytes]:
    """Two tables: small spans for DIRECT sockets, and the rest. A large span's socket becomes BACKLOGGED."""

def write_direct(table: bytes, data: bytes, modes: bytearray, descriptors: array[int], /) -> bytes:
    """The table of what was not sent. A socket that does not take all of a span is left BACKLOGGED."""
