"""Who listens at a relay's address on this machine. With no TLS, that is all the proof that it can give.

Any user can take a free port, or a free name in a folder such as /tmp, and would be sent the worker's token.
"""

import itertools
import os
import socket
import stat
from contextlib import ExitStack, suppress
from pathlib import Path

TCP_TABLES = "/proc/net/tcp", "/proc/net/tcp6"
_LISTENING = "0A"


def check_listener(sock: socket.socket, path: str) -> None:
    """Closes a connected socket and raises, unless only a trusted user can be listening at its other end."""
    trusted = {0, os.geteuid()}
    with ExitStack() as unless_trusted:
        unless_trusted.enter_context(sock)
        if sock.family == socket.AF_UNIX:
            if taken := _open_to_strangers(Path(path), trusted):
                raise PermissionError(
                    f"another user made {taken}, where anyone could have; keep the socket in a folder "
                    "that only the relay's user can write to, such as one in /run"
                )
        elif not (users := _users_listening_on(sock.getpeername()[1])) or users - trusted:
            raise PermissionError(
                "the port is not known to be root's or this worker's user's; run the relay as one of those, "
                "or on a Unix socket"
            )
        unless_trusted.pop_all()


def _open_to_strangers(path: Path, trusted: set[int]) -> Path | None:
    """A name on the way to the socket that an untrusted user has taken, in a folder that is open to all."""
    for whole in path.absolute(), path.resolve():
        for name in whole, *whole.parents:
            if name.parent.stat().st_mode & stat.S_IWOTH and name.lstat().st_uid not in trusted:
                return name
    return None


def _users_listening_on(port: int) -> set[int]:
    """Linux lists the listeners first, so a machine's many connections are not read."""
    users = set[int]()
    for table in TCP_TABLES:
        with suppress(OSError), open(table) as lines:
            rows = map(str.split, itertools.islice(lines, 1, None))
            listeners = itertools.takewhile(lambda row: row[3] == _LISTENING, rows)
            users.update(int(row[7]) for row in listeners if row[1].endswith(f":{port:04X}"))
    return users
