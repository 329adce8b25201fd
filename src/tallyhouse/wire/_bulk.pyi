"""Reads and writes many plain sockets in one call. `modes` has a byte for each connection."""

from array import array

OTHER: int  # the mode of a connection that the caller reads and writes itself
DIRECT: int  # of a non-blocking socket that is registered for EVENTS
EVENTS: int
SMALL_BYTES: int

def watch(epoll: int, descriptor: int, connection: int, events: int, /) -> None:
    """Register a socket, so that `read_ready` names it by this number."""

def read_ready(epoll: int, most: int, modes: bytearray, /) -> tuple[bytes, bytes, bytes]:
    """One read from each ready socket, as Spans' fields; then the OTHER or ended ones, as C ints."""

def write_small(table: bytes, data: bytes, modes: bytearray, descriptors: array[int], /) -> bytes:
    """The table of what was not sent. Such a socket gets no more writes until it is set to DIRECT again."""
