"""Undoes the sharing that comes with a fork.

A forked process has a copy of its parent's memory, but the very same sockets, pipes and file positions. Two
processes that read one connection get each other's replies. So in a handler's process:

- every inherited connection reads as closed by its peer, and a client with a pool opens a new one;
- every inherited file has a position of its own, and every datagram socket is a new one;
- the standard streams, files open only for writing and `multiprocessing` queues still take what is written.

Descriptors are replaced, not closed, since the objects that hold their numbers are still about.
"""

import fcntl
import gc
import os
import socket
import stat
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPConnection
from io import BufferedWriter
from multiprocessing.connection import Connection
from typing import TypeVar

from tallyhouse.worker.process import private_descriptors

T = TypeVar("T")

_DESCRIPTORS = "/proc/self/fd"
_STANDARD = (0, 1, 2)


def instances(kind: type[T]) -> list[T]:
    """Those that the collector knows and has not frozen. No proxy is asked for its `__class__`."""
    return [each for each in gc.get_objects() if issubclass(type(each), kind)]


def connections() -> set[int]:
    """The inodes of the program's pipes and connected stream sockets, without the library's own."""
    found = {number: status.st_ino for number, status in _descriptors() if _is_connection(number, status)}
    return set(found.values()) - {found.get(number) for number in private_descriptors()}


def cut_connections(keep: Collection[int]) -> None:
    """Call this in a forked process that has no other threads."""
    queues = {end.fileno() for end in instances(Connection) if not end.closed and not end.readable}
    shared = [
        number
        for number, status in _descriptors()
        if number not in keep and number not in queues and _is_stream(number, status)
    ]
    closed, peer = socket.socketpair()
    peer.close()
    with closed:
        for number in shared:
            _replace(number, closed.fileno())
    for connection in instances(HTTPConnection):  # it has no pool, but connects again once it is closed
        with suppress(Exception):
            connection.close()


def reset_buffers() -> None:
    """Forget what the parent has yet to write, and any lock that one of its threads held as it wrote."""
    for writer in instances(BufferedWriter):
        with suppress(OSError, ValueError):  # it is closed
            BufferedWriter.__init__(writer, writer.raw)


def reopen_files() -> None:
    """Give this process its own position in each file that it can read, and its own datagram sockets."""
    for number, status in list(_descriptors()):
        if stat.S_ISREG(status.st_mode):
            _reopen_file(number)
        elif _is_datagram(number, status):
            _reopen_datagram(number)


def _descriptors() -> Iterator[tuple[int, os.stat_result]]:
    """All that are open, but for the standard streams and copies of them."""
    standard = set()
    for number in sorted(map(int, os.listdir(_DESCRIPTORS))):
        try:
            status = os.fstat(number)
        except OSError:  # the listing's own, or closed since
            continue
        if number in _STANDARD:
            standard.add((status.st_dev, status.st_ino))
        elif (status.st_dev, status.st_ino) not in standard:
            yield number, status


def _is_stream(number: int, status: os.stat_result) -> bool:
    """A descriptor with no file type is an event loop's, such as an epoll."""
    kind = stat.S_IFMT(status.st_mode)
    return kind in (stat.S_IFIFO, stat.S_IFSOCK, 0) and not _is_datagram(number, status)


def _is_connection(number: int, status: os.stat_result) -> bool:
    if not stat.S_ISSOCK(status.st_mode):
        return stat.S_ISFIFO(status.st_mode)
    with suppress(OSError), _borrowed(number) as sock:
        sock.getpeername()
        return not _is_datagram(number, status)
    return False


def _is_datagram(number: int, status: os.stat_result) -> bool:
    if not stat.S_ISSOCK(status.st_mode):
        return False
    with _borrowed(number) as sock:
        return sock.getsockopt(socket.SOL_SOCKET, socket.SO_TYPE) == socket.SOCK_DGRAM


@contextmanager
def _borrowed(number: int) -> Iterator[socket.socket]:
    """With SOCK_NONBLOCK, Python leaves the socket's mode alone even if there is a default timeout."""
    sock = socket.socket(type=socket.SOCK_NONBLOCK, fileno=number)
    try:
        yield sock
    finally:
        sock.detach()


def _reopen_file(number: int) -> None:
    flags = fcntl.fcntl(number, fcntl.F_GETFL)
    if flags & os.O_ACCMODE == os.O_WRONLY or flags & os.O_PATH:
        return
    try:
        own = os.open(f"{_DESCRIPTORS}/{number}", flags & (os.O_ACCMODE | os.O_APPEND | os.O_SYNC))
    except OSError:  # the program has given up the right to open it: reading must fail, not go astray
        own = os.open(os.devnull, os.O_PATH)
    else:
        with suppress(OSError):  # some files of the kernel's have no position
            os.lseek(own, os.lseek(number, 0, os.SEEK_CUR), os.SEEK_SET)
    _replace(number, own)
    os.close(own)


def _reopen_datagram(number: int) -> None:
    with _borrowed(number) as shared, socket.socket(shared.family, socket.SOCK_DGRAM) as own:
        with suppress(OSError):  # it may have no peer
            own.connect(shared.getpeername())
        os.set_blocking(own.fileno(), os.get_blocking(number))
        _replace(number, own.fileno())


def _replace(number: int, by: int) -> None:
    os.dup2(by, number, inheritable=os.get_inheritable(number))
