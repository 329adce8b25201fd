"""The blobs that this process's handlers have lately read. Bytes cannot change, so tasks share them."""

import threading
from collections import OrderedDict
from collections.abc import Hashable

MOST_BYTES = 64 << 20
LARGEST_BYTES = MOST_BYTES // 4
ENTRY_BYTES = 512  # that each counts as, besides its own


class Memory:
    def __init__(self) -> None:
        self._blobs: OrderedDict[Hashable, bytes] = OrderedDict()
        self._bytes, self._lock = 0, threading.Lock()

    def get(self, key: Hashable) -> bytes | None:
        with self._lock:
            if key in self._blobs:
                self._blobs.move_to_end(key)
            return self._blobs.get(key)

    def add(self, key: Hashable, data: bytes) -> None:
        with self._lock:
            if len(data) <= LARGEST_BYTES and key not in self._blobs:
                self._blobs[key] = data
                self._bytes += ENTRY_BYTES + len(data)
            while self._bytes > MOST_BYTES:
                self._bytes -= ENTRY_BYTES + len(self._blobs.popitem(last=False)[1])
