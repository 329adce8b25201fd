"""Many connections' byte streams, of which only a frame that is cut short is ever held."""

from collections.abc import Iterable

import numpy as np

from tallyhouse import limits
from tallyhouse.wire.frames import HEADER, Splitter

_NO_BYTES = Splitter(0)


class Streams:
    """A connection may send only a hello's worth at a time until it is trusted."""

    def __init__(self, size: int, most_bytes: int) -> None:
        self.between_frames = np.zeros(size, bool)  # trusted connections whose next bytes start a frame
        self._splitters: dict[int, Splitter] = {}
        self._trusted: set[int] = set()
        self._partial: dict[int, int] = {}  # the bytes in each splitter that has any, oldest frame first
        self._room_bytes = most_bytes

    def __contains__(self, connection: int) -> bool:
        return connection in self._splitters

    def __len__(self) -> int:
        return len(self._splitters)

    @property
    def overflow(self) -> int:
        """While too much is held in all, the connection with the oldest part of a frame. Otherwise 0."""
        return next(iter(self._partial)) if self._room_bytes < 0 else 0

    def open(self, connection: int) -> None:
        self._splitters[connection] = Splitter(limits.HELLO_BYTES)

    def open_carried(self, connections: list[int]) -> None:
        """Those whose frames come whole, inside another connection's. They have no bytes to split."""
        self._splitters.update(dict.fromkeys(connections, _NO_BYTES))
        self.between_frames[connections] = True

    def trust(self, connection: int) -> None:
        splitter = self._splitters[connection]
        splitter.limit = limits.WORKER_FRAME_BYTES
        self._trusted.add(connection)
        self.between_frames[connection] = not splitter.rest

    def close_all(self, connections: Iterable[int]) -> list[int]:
        """Returns those that were open, each once."""
        closed = [each for each in connections if self._splitters.pop(each, None) is not None]
        self._trusted.difference_update(closed)
        between_frames = self.between_frames.data  # which takes one item more quickly than the array
        for connection in closed:
            self._room_bytes += self._partial.pop(connection, 0)
            between_frames[connection] = False
        return closed

    def unfinished_bytes(self, connection: int) -> int:
        """The size of the frame that it is in the middle of, as its header gives it. Otherwise 0."""
        rest = self._splitters[connection].rest
        return int(HEADER.unpack_from(rest)[0]) if len(rest) >= HEADER.size else 0

    def split(self, connection: int, data: bytes) -> list[tuple[int, int, bytes]]:
        """The frames that these bytes make whole. A closed connection has none."""
        if (splitter := self._splitters.get(connection)) is None:
            return []
        frames = splitter.feed(data)
        self.between_frames[connection] = not splitter.rest and connection in self._trusted
        self._room_bytes += self._partial.get(connection, 0) - splitter.held_bytes
        if frames:
            self._partial.pop(connection, None)
        if splitter.rest:
            self._partial[connection] = splitter.held_bytes
        return frames
