"""The descriptors that a handler's process inherits.

A forked process has a copy of its parent's memory, but the very same sockets, pipes and file positions. Two
processes that read one connection get each other's replies. So only what goes one way is passed on:

- a folder, or a file that is open only for reading, has a position of its own;
- a file that is open for writing, a standard stream or a `multiprocessing` queue is shared, to write to;
- a datagram socket is a new one with the same peer, so that replies come to the process that asked;
- a device that keeps no state, such as /dev/null, is shared.

All else is cut: any use of it raises an error. Descriptors are replaced, not closed, since the objects
that hold their numbers are still about.
"""

import fcntl
import gc
import multiprocessing.forkserver
import multiprocessing.resource_tracker
import os
import socket
import stat
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from http.client import HTTPConnection
from io import FileIO
from itertools import chain, compress, starmap
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, TypeVar

from tallyhouse.worker.process import DESCRIPTORS, private_descriptors

T = TypeVar("T")

_STANDARD = (0, 1, 2)
_STATELESS = {os.makedev(1, minor) for minor in (3, 5, 7, 8, 9)}  # null, zero, full, random and urandom

_by_type: dict[int, list[Any]] = {}  # the heap, during `one_search`


@contextmanager
def one_search() -> Iterator[None]:
    """In a fork with no other threads. Meanwhile `instances` finds only what exists now, at little cost."""
    for each in gc.get_objects():
        _by_type.setdefault(id(type(each)), []).append(each)
    try:
        yield
    finally:
        _by_type.clear()


def instances(kind: type[T]) -> list[T]:
    """Those that the collector knows and has not frozen. No proxy is asked for its `__class__`.

    Its three steps all run inside one native call. Another thread that ran meanwhile would fail on a
    tuple that it was still building, since the search holds every object.
    """
    is_of_kind = partial(type.__subclasscheck__, kind)
    if _by_type:
        return [each for alike in _by_type.values() if is_of_kind(type(alike[0])) for each in alike]
    heap: list[Any] = []
    fill = map(heap.extend, starmap(gc.get_objects, [()]))
    search = compress(heap, map(is_of_kind, map(type, heap)))
    empty = starmap(heap.clear, [()])
    return list(chain(filter(None, fill), search, filter(None, empty)))


def unshareable() -> dict[tuple[int, int], str]:
    """What the program has open that a handler could not use, with a name for each, by number and inode."""
    descriptors = dict(_descriptors())
    usable = {*private_descriptors(), *_shared_ends(), *_reconnecting(), *_file_objects()}
    exempt = {_identity(status) for number, status in descriptors.items() if number in usable}
    mapped = _mapped_files()
    found = {}
    for number, status in descriptors.items():
        if _identity(status) in exempt or (stat.S_ISREG(status.st_mode) and status.st_ino in mapped):
            continue
        with suppress(OSError):  # another thread has closed it, or it is a socket with no peer
            is_safe = _is_safe(number, status) and not _is_native_writer(number, status)
            if not is_safe and (name := _name(number, status)):
                found[number, status.st_ino] = name
    return found


def cut_the_unshareable(keep: Collection[int]) -> None:
    """Call this in a forked process that has no other threads."""
    kept = {*keep, *_shared_ends(), *_file_objects()}
    shared = [(number, status) for number, status in _descriptors() if number not in kept]
    with socket.socket() as unconnected:  # a pool takes it for a connection that its server has closed
        for number, status in shared:
            if _is_safe(number, status):
                continue
            if stat.S_ISREG(status.st_mode):  # a database's, most likely
                _cut_file(number)
            else:
                _replace(number, unconnected.fileno())
    if 0 not in kept:
        _cut_standard_input()
    for connection in instances(HTTPConnection):  # it has no pool, but connects again once it is closed
        with suppress(Exception):
            connection.close()


def separate_readers() -> None:
    """Give this process its own position in each read-only file, and its own datagram sockets."""
    for number, status in list(_descriptors()):
        if _has_read_position(number, status):
            _separate_file(number)
        elif _is_datagram(number, status):
            _separate_datagram(number)


@contextmanager
def diverted(number: int) -> Iterator[None]:
    """Meanwhile, what is written to that descriptor goes nowhere."""
    saved = os.dup(number)
    try:
        with open(os.devnull, "wb") as nowhere:
            _replace(number, nowhere.fileno())
        yield
    finally:
        _replace(number, saved)
        os.close(saved)


def is_regular(file: FileIO) -> bool:
    try:
        return stat.S_ISREG(os.fstat(file.fileno()).st_mode)
    except (OSError, ValueError):  # it is closed
        return False


def outputs() -> list[int]:
    """The descriptors of files that are open for writing, other than the standard streams."""
    found = []
    for number, status in _descriptors():
        with suppress(OSError):  # another thread has closed it
            if stat.S_ISREG(status.st_mode) and _access(number) in (os.O_WRONLY, os.O_RDWR):
                found.append(number)
    return found


def queue_ends() -> list["Connection[Any, Any]"]:
    return [end for end in instances(Connection) if not end.closed and not end.readable]


def _descriptors() -> Iterator[tuple[int, os.stat_result]]:
    """All that are open, but for the standard streams and copies of the two for output."""
    output = set()
    for number in sorted(map(int, os.listdir(DESCRIPTORS))):
        try:
            status = os.fstat(number)
            can_write = _access(number) != os.O_RDONLY
        except OSError:  # the listing's own, or closed since
            continue
        if number in _STANDARD[1:]:
            output.add(_identity(status))
        elif number not in _STANDARD and not (can_write and _identity(status) in output):
            yield number, status


def _identity(status: os.stat_result) -> tuple[int, int]:
    return status.st_dev, status.st_ino


def _shared_ends() -> list[int]:
    """Those of queues, and the two by which the helpers of `multiprocessing` know that they are needed."""
    tracker = vars(multiprocessing.resource_tracker._resource_tracker)["_fd"]
    server = vars(multiprocessing.forkserver._forkserver)["_forkserver_alive_fd"]
    return [end.fileno() for end in queue_ends()] + [end for end in (tracker, server) if end is not None]


def _reconnecting() -> list[int]:
    """The sockets of `http.client`, and so of `urllib3` and `requests`."""
    return [sock.fileno() for each in instances(HTTPConnection) if (sock := getattr(each, "sock", None))]


def _file_objects() -> list[int]:
    """`shared_files` sees to it that these go only one way."""
    return [file.fileno() for file in instances(FileIO) if is_regular(file)]


def _mapped_files() -> set[int]:
    """The inodes of shared memory and the like, which need no descriptor once they are mapped."""
    return {int(line.split()[4]) for line in Path("/proc/self/maps").read_bytes().splitlines()}


def _is_safe(number: int, status: os.stat_result) -> bool:
    """Whether it is of a kind that is known to carry nothing from one process to another."""
    if stat.S_ISREG(status.st_mode):
        return _access(number) != os.O_RDWR
    if stat.S_ISCHR(status.st_mode):
        return status.st_rdev in _STATELESS
    return stat.S_ISDIR(status.st_mode) or _is_datagram(number, status)


def _is_native_writer(number: int, status: os.stat_result) -> bool:
    """Such code may keep writes in memory. Python opens nothing as inheritable, and a log is appended to."""
    is_written = stat.S_ISREG(status.st_mode) and _access(number) == os.O_WRONLY
    return is_written and os.get_inheritable(number) and not fcntl.fcntl(number, fcntl.F_GETFL) & os.O_APPEND


def _name(number: int, status: os.stat_result) -> str | None:
    """None for the parts of a server, which only the worker's own threads would use."""
    if stat.S_ISFIFO(status.st_mode):
        return "a pipe"
    if stat.S_ISSOCK(status.st_mode):
        with _borrowed(number) as sock:
            return f"a connection to {sock.getpeername() or 'a local socket'}"
    path = os.readlink(f"{DESCRIPTORS}/{number}")
    if path.startswith("anon_inode:"):
        return None if "eventpoll" in path else f"a descriptor of the kind {path.partition(':')[2]}"
    kind = "terminal" if os.isatty(number) else "file" if stat.S_ISREG(status.st_mode) else "device"
    return f"the {kind} {path}"


def _access(number: int) -> int:
    return fcntl.fcntl(number, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_PATH)


def _has_read_position(number: int, status: os.stat_result) -> bool:
    return (stat.S_ISREG(status.st_mode) or stat.S_ISDIR(status.st_mode)) and _access(number) == os.O_RDONLY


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


def _cut_file(number: int) -> None:
    unusable = os.open(os.devnull, os.O_PATH)
    _replace(number, unusable)
    os.close(unusable)


def _cut_standard_input() -> None:
    """Reading fails, as under `nohup`. A terminal's modes can still be set."""
    with suppress(OSError):  # there is none, or the terminal is another user's
        if os.fstat(0).st_rdev not in _STATELESS:
            terminal = os.ttyname(0) if os.isatty(0) else None
            for path in filter(None, [os.devnull, terminal]):
                unreadable = os.open(path, os.O_WRONLY | os.O_NOCTTY)
                _replace(0, unreadable)
                os.close(unreadable)


def _separate_file(number: int) -> None:
    try:
        own = os.open(f"{DESCRIPTORS}/{number}", os.O_RDONLY)
    except OSError:  # the program has given up the right to open it: reading must fail, not go astray
        _cut_file(number)
        return
    with suppress(OSError):  # some files of the kernel's have no position
        os.lseek(own, os.lseek(number, 0, os.SEEK_CUR), os.SEEK_SET)
    _replace(number, own)
    os.close(own)


def _separate_datagram(number: int) -> None:
    with _borrowed(number) as shared, socket.socket(shared.family, socket.SOCK_DGRAM) as own:
        with suppress(OSError):  # it may have no peer
            own.connect(shared.getpeername())
        os.set_blocking(own.fileno(), os.get_blocking(number))
        _replace(number, own.fileno())


def _replace(number: int, by: int) -> None:
    os.dup2(by, number, inheritable=os.get_inheritable(number))
