"""A file that is read more than once, over hours perhaps, and that its user may save again meanwhile."""

import hashlib
import io
import os
from typing import Any, BinaryIO

from tallyhouse.errors import Invalid

BLOCK_BYTES = 1 << 16


class Unchanging(io.RawIOBase):
    """Gives the bytes that it first gave, or raises. Whatever is appended to the file is left out."""

    def __init__(self, file: BinaryIO) -> None:
        self._file, self._size, self._at = file, file.seek(0, os.SEEK_END), 0
        self._digests: dict[int, bytes] = {}  # by block
        self._last = -1, b""

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = (0, self._at, self._size)[whence] + offset
        return self._at

    def readinto(self, buffer: Any) -> int:
        number, offset = divmod(self._at, BLOCK_BYTES)
        if self._last[0] != number:
            self._last = number, self._block(number)
        data = self._last[1][offset : offset + len(buffer)]
        buffer[: len(data)] = data
        self._at += len(data)
        return len(data)

    def _block(self, number: int) -> bytes:
        size = min(BLOCK_BYTES, self._size - number * BLOCK_BYTES)
        block = os.pread(self._file.fileno(), size, number * BLOCK_BYTES)
        digest = hashlib.sha256(block).digest()
        if len(block) < size or self._digests.setdefault(number, digest) != digest:
            raise Invalid(
                "it changed while it was being read. Run the same command to go on with it as it is now"
            )
        return block
