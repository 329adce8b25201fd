import socket

import pytest

from tallyhouse.errors import Unauthorized
from tallyhouse.gateway.server import Server
from tallyhouse.model.view import WORKER_PORT
from tallyhouse.node.local import LocalCluster
from tests.gateway.bench import Bench
from tests.worker.hosts import eventually


def test_a_refusal_between_steps_does_not_reach_the_next_owner_of_its_number(tmp_path):
    config = LocalCluster(tmp_path, nodes=1).config("a")
    server, address = Server(config, 0), config.listen(WORKER_PORT)
    door = server.core.connections
    with socket.create_connection(address) as old, socket.socket() as new:
        eventually(lambda: server._step() and door.streams._splitters)
        [slot] = door.streams._splitters
        door.reject(slot, Unauthorized("revoked"))
        old.shutdown(socket.SHUT_WR)
        new.connect(address)
        eventually(lambda: server._step() and door.streams._splitters)
        assert list(door.streams._splitters) == [slot]
        new.sendall(bytes(4))
        eventually(lambda: server._step() and door.streams._splitters[slot].rest)
    server.sockets.close(slot)
    server.sockets.stop_listening()


@pytest.mark.parametrize(
    ("tls", "strangers", "is_crowded"), [(True, 0, True), (False, 0, False), (False, 3, True)]
)
def test_only_direct_workers_with_tls_or_yet_to_be_greeted_crowd_a_gateway(
    tmp_path, monkeypatch, tls, strangers, is_crowded
):
    asked, server = [], Server(LocalCluster(tmp_path, nodes=1, tls=tls).config("a"), 0)
    server.sockets.close_all()
    monkeypatch.setattr("tallyhouse.gateway.crowding.DIRECT_CONNECTIONS", 3)
    monkeypatch.setattr("os.kill", lambda *signal: asked.append(signal))
    server.core = Bench(workers=3).gateway
    for connection in range(10, 10 + strangers):
        server.core.connections.connect(connection, 0.0)
    server._ask_for_siblings()
    assert bool(asked) == is_crowded
