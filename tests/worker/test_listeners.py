"""A worker shows its token to no relay's address that another user could have taken."""

import os
import socket
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

from tallyhouse.worker import listeners
from tallyhouse.worker.listeners import check_listener

STRANGER = 65534
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as another user")


def is_trusted(listener, path=""):
    with listener, socket.socket(listener.family) as sock:
        sock.connect(path or listener.getsockname())
        try:
            check_listener(sock, path)
        except PermissionError:
            assert sock.fileno() == -1
            return False
        return True


def test_its_own_users_port_is_trusted():
    assert is_trusted(socket.create_server(("127.0.0.1", 0)))


@as_root
def test_another_users_port_is_not():
    listener = socket.create_server(("127.0.0.1", 0))
    os.fchown(listener.fileno(), STRANGER, STRANGER)
    assert not is_trusted(listener)


def test_nor_is_one_whose_user_cannot_be_found(monkeypatch):
    monkeypatch.setattr(listeners, "TCP_TABLES", ["/proc/none"])
    assert not is_trusted(socket.create_server(("127.0.0.1", 0)))


@as_root
@pytest.mark.parametrize(
    ("mode", "strangers", "expected"),
    [(0o1777, [], True), (0o755, ["in", "in/relay"], True), (0o1777, ["in", "in/relay"], False)],
)
@pytest.mark.parametrize("name", ["in/relay", "link/relay"])
def test_another_users_socket_is_trusted_only_where_not_everyone_can_make_one(
    mode, strangers, expected, name
):
    with tempfile.TemporaryDirectory() as top:
        top = Path(top)
        (top / "in").mkdir(0o755)
        (top / "link").symlink_to("in")
        top.chmod(mode)
        with closing(socket.create_server(str(top / "in/relay"), family=socket.AF_UNIX)) as listener:
            for each in strangers:
                os.chown(top / each, STRANGER, STRANGER)
            assert is_trusted(listener, str(top / name)) == expected
