"""Reads and writes many plain sockets in one call. `modes` has a byte for each descriptor."""

OTHER: int  # the mode of a descriptor that the caller reads and writes itself
DIRECT: int  # of a non-blocking socket that is registered for EVENTS
EVENTS: int
SMALL_BYTES: int

def read_ready(epoll: int, most: int, modes: bytearray, /) -> tuple[bytes, bytes, bytes]:
    """One read from each ready socket, as Spans' fields; then the OTHER or ended ones, as C ints."""

def write_small(table: bytes, data: bytes, modes: bytearray, /) -> bytes:
    """The table of what was not sent. Such a socket gets no more writes until it is set to DIRECT again."""
