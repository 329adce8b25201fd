"""A worker's **tray**: a page of memory, shared with its relay, that carries small writes past the kernel.

Most of a busy relay's CPU went to reading its workers' sockets, one small frame at a time. It looks at all
its workers every tick anyway, and can find what each has left in its tray with no system call.

The worker sends the page's descriptor with its hello. A relay that knows nothing of trays never notices.
The tray and the socket carry one stream, in order: the worker uses the tray only while the relay has read
all that it sent on the socket, and the relay takes a tray's bytes before those that it has just read.

The page begins with five 32-bit counts, each written by one side, and ends with a ring. tray.h has the same.
"""

import contextlib
import ctypes
import fcntl
import functools
import mmap
import os
import platform
import socket
import sys
import weakref

PAGE_BYTES, RING_BYTES = 4096, 2048
PUT, SENT = 0, 1  # the worker's bytes so far: in the ring, and on the socket
TAKEN, READ = 2, 3  # the relay's of each
IS_WATCHED = 4  # the relay will look without being woken

# Python has no memory barriers, and only there are stores seen in their order without them.
HAS_TRAYS = sys.platform == "linux" and platform.machine() == "x86_64" and hasattr(os, "memfd_create")
_COUNT = 0xFFFFFFFF


class Tray:
    def __init__(self, descriptor: int) -> None:
        self.page = _map(descriptor)
        self._counts, self._ring = self.page.cast("I"), self.page[-RING_BYTES:]

    def put(self, data: bytes) -> bool:
        """If it returns False, the caller must write the data to the socket."""
        counts, size = self._counts, len(data)
        put = counts[PUT]
        if (
            not counts[IS_WATCHED]
            or counts[SENT] != counts[READ]
            or (put - counts[TAKEN] & _COUNT) + size > RING_BYTES
        ):
            self.bypass(data)
            return False
        at = put % RING_BYTES
        first = min(size, RING_BYTES - at)
        self._ring[at : at + first], self._ring[: size - first] = data[:first], data[first:]
        counts[PUT] = put + size & _COUNT
        return True

    def bypass(self, data: bytes) -> None:
        """For data that is about to be written to the socket."""
        self._counts[SENT] = self._counts[SENT] + len(data) & _COUNT


def offer_tray(sock: socket.socket, hello: bytes) -> tuple[Tray | None, bytes]:
    """Sends a new connection's hello with a tray, if it can have one. Returns what is unsent too."""
    if not HAS_TRAYS or sock.family != socket.AF_UNIX:
        return None, hello
    with (
        contextlib.suppress(OSError),
        open(os.memfd_create("tray", os.MFD_ALLOW_SEALING | os.MFD_CLOEXEC), "wb", 0) as file,
    ):
        file.truncate(PAGE_BYTES)
        fcntl.fcntl(file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)
        tray = Tray(file.fileno())
        sent = socket.send_fds(sock, [hello], [file.fileno()])
        tray.bypass(hello[:sent])
        return tray, hello[sent:]
    return None, hello


def _map(descriptor: int) -> memoryview:
    """Python's own mmap would keep a second descriptor open for each worker."""
    access = mmap.PROT_READ | mmap.PROT_WRITE
    address = _libc().mmap(
        None, ctypes.c_size_t(PAGE_BYTES), access, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)
    )
    if address == -1:
        raise OSError(ctypes.get_errno(), "cannot map a tray")
    page = (ctypes.c_char * PAGE_BYTES).from_address(address)
    weakref.finalize(
        page, _libc().munmap, ctypes.c_void_p(address), ctypes.c_size_t(PAGE_BYTES)
    ).atexit = False
    return memoryview(page).cast("B")


@functools.cache
def _libc() -> ctypes.CDLL:
    libc = ctypes.CDLL(None, use_errno=True)
    libc.mmap.restype = ctypes.c_ssize_t
    return libc
