import socket

from tallyhouse.errors import Unauthorized
from tallyhouse.gateway.server import Server
from tallyhouse.model.view import WORKER_PORT
from tallyhouse.node.local import LocalCluster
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
