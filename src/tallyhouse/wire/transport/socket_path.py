"""The path of a relay's Unix socket, which passes from one relay to the next.

Each relay's socket also has a hidden name beside that path. So one that is to take over can wait there until
it has a link, and the one before it can have the path back if it ends.
"""

import errno
import os
import secrets
import socket
from contextlib import suppress
from pathlib import Path

HIDDEN = ".th-"


class SocketPath:
    def __init__(self, path: str, listener: socket.socket) -> None:
        self._path, bound = Path(path), Path(listener.getsockname())
        self._inode = bound.stat().st_ino
        self._is_taking_over = bound != self._path
        self._hidden = bound if self._is_taking_over else _hidden_name(self._path)
        with suppress(OSError):
            for each in self._path.parent.glob(f"{HIDDEN}??????"):
                if _is_abandoned(each):
                    each.unlink()
        self._keep_hidden_name()

    @property
    def has_successor(self) -> bool:
        """Whether another relay has taken over, and still listens there."""
        return not self._is_ours and _is_served(self._path)

    def take_over(self) -> None:
        """Now that this relay has a link."""
        if self._is_taking_over:
            self._claim()

    def tend(self) -> None:
        """Take the path if it leads to no relay."""
        if self._is_ours:
            self._is_taking_over = False
        elif not os.path.lexists(self._path) or _is_abandoned(self._path):
            self._claim()

    def close(self) -> None:
        with suppress(OSError):
            self._hidden.unlink()

    @property
    def _is_ours(self) -> bool:
        with suppress(OSError):
            return self._path.stat().st_ino == self._inode
        return False

    def _claim(self) -> None:
        self._is_taking_over = False
        with suppress(OSError):  # its folder has been emptied
            self._hidden.replace(self._path)
            self._keep_hidden_name()

    def _keep_hidden_name(self) -> None:
        with suppress(OSError):  # it has it already, or its file system has no hard links
            self._hidden.hardlink_to(self._path)


def listen_unix(where: str, take_over: bool) -> socket.socket:
    """Any user may connect, as to a port, since each must show its own token. The folder says who may not."""
    path = Path(where)
    if _is_abandoned(path):
        path.unlink()
    elif take_over and _is_served(path):
        path = _hidden_name(path)
    listener = socket.create_server(str(path), family=socket.AF_UNIX, backlog=4096)
    path.chmod(0o666)
    return listener


def _hidden_name(path: Path) -> Path:
    return path.with_name(HIDDEN + secrets.token_hex(3))


def _is_served(path: Path) -> bool:
    return _knock(path) in (0, errno.EAGAIN)


def _is_abandoned(path: Path) -> bool:
    return _knock(path) == errno.ECONNREFUSED and path.is_socket() and not path.is_symlink()


def _knock(path: Path) -> int:
    with socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as caller:
        return caller.connect_ex(str(path))
