"""Compresses large notices between nodes while the path between them has a queue.

Entries shrink by a third and gateways' reports by over half, for about 4 ms a megabyte. When a node is lost,
all of them cross the one path that is left. On a path with room, the bytes cost less than that.
journal/where-the-time-goes.md has the figures.
"""

import zstandard

from tallyhouse.errors import ProtocolError

QUEUE_S = 0.015  # by which a link's round trip exceeds its least, while its notices are compressed
LEAST_BYTES = 4096
MOST_BYTES = 2 << 20  # which bounds how long either end's loop is held up
WORTHWHILE = 0.9  # of its size, past which a notice goes as it is


class Coder:
    """A link keeps one, since making it costs more than a small notice does."""

    def __init__(self) -> None:
        self._compressor, self._decompressor = zstandard.ZstdCompressor(level=1), zstandard.ZstdDecompressor()

    def compress(self, payload: memoryview) -> bytes | None:
        """None if that saves little."""
        packed = self._compressor.compress(payload)
        return packed if len(packed) < WORTHWHILE * len(payload) else None

    def decompress(self, packed: bytes) -> bytes:
        try:
            if not 0 < zstandard.frame_content_size(packed) <= MOST_BYTES:
                raise ProtocolError(f"a compressed notice must state a size of {MOST_BYTES:,} bytes at most")
            return self._decompressor.decompress(packed, allow_extra_data=False)
        except zstandard.ZstdError as error:
            raise ProtocolError(f"bad compressed notice: {error}") from None
