import contextlib
import socket
import ssl
import struct
import urllib.error
import urllib.request

import msgspec
import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse import values
from tallyhouse.config import certs
from tallyhouse.config.files import write_file
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.model.outcome import Code
from tallyhouse.model.view import CATALOG, FRONT_PORT, HTTP_PORT, REPLICA_PORT, WORKER_PORT
from tallyhouse.node.local import LocalCluster
from tallyhouse.wire import worker as wire
from tallyhouse.wire.frames import PROTOCOL, Splitter, frame
from tallyhouse.wire.transport import link
from tallyhouse.wire.transport.preamble import preamble
from tests.operations.helpers import fleet, job_of, run
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow

PORTS = FRONT_PORT, HTTP_PORT, WORKER_PORT, REPLICA_PORT


def connect(config, offset):
    sock = socket.create_connection(config.listen(offset), timeout=10)
    if offset == REPLICA_PORT:
        sock.sendall(preamble(CATALOG))
    return sock


class Peer(contextlib.AbstractContextManager):
    """One connection to a node, driven by hand."""

    def __init__(self, cluster, port, kind, greeting):
        self.socket = connect(cluster.config("a"), port)
        self.splitter, self.frames = Splitter(1 << 20), []
        self.socket.sendall(frame(kind, msgspec.msgpack.encode(greeting)))

    def __exit__(self, *_):
        self.socket.close()

    def wait(self, wanted):
        while not (found := [each for each in self.frames if each[0] == wanted]):
            data = self.socket.recv(1 << 16)
            assert data, f"closed after {self.frames}"
            self.frames += self.splitter.feed(data)
        self.frames.remove(found[0])
        return found[0][2]

    def answer(self, ticket, value):
        self.socket.sendall(frame(wire.NUMBERS, ticket + struct.pack("<Hq", values.INT, value)))
        return struct.unpack("<4I", self.wait(wire.OUTCOMES))[-1]


def worker(cluster, handler="h", role="worker", **fields):
    token = load_profile(cluster.profile(role)).token
    hello = wire.Hello(protocol=PROTOCOL, token=token, name="same", handlers=[(handler, None)], **fields)
    return Peer(cluster, WORKER_PORT, wire.HELLO, hello)


def welcomed(peer):
    welcome = msgspec.msgpack.decode(peer.wait(wire.WELCOME), type=wire.Welcome)
    peer.socket.sendall(frame(wire.BEAT))
    return welcome


def test_a_workers_token_reads_nothing_on_any_port(cluster):
    profile = load_profile(cluster.profile("worker"))
    for port in FRONT_PORT, REPLICA_PORT:
        with Peer(cluster, port, link.GREET, link.Greeting(token=profile.token, to="a")) as peer:
            assert b"the token's role is worker" in peer.wait(link.CLOSE)
    host, port = cluster.config("a").listen(HTTP_PORT)
    request = urllib.request.Request(f"http://{host}:{port}/metrics")
    request.add_header("Authorization", f"Bearer {profile.token}")
    with pytest.raises(urllib.error.HTTPError, match="403"):
        urllib.request.urlopen(request)
    with pytest.raises(th.Unauthorized, match="signature"):
        th.connect(replace(profile, token=profile.token.replace(".worker.", ".admin.", 1)))
    with worker(cluster, role="client") as peer:
        assert b"needs the role worker" in peer.wait(wire.REJECT)


def test_a_worker_can_neither_be_another_nor_answer_a_seat_that_it_was_not_offered(cluster):
    with th.connect() as client, worker(cluster) as owner, worker(cluster, "other") as thief:
        ours, theirs = welcomed(owner), welcomed(thief)
        assert ours.worker != theirs.worker
        with worker(cluster, identity=ours.identity[:8] + theirs.identity[8:]) as forger:
            assert b"identity was not given" in forger.wait(wire.REJECT)
        job = job_of(client, "j", 2, floor=1, deadline=3)
        eventually(lambda: owner.socket.sendall(frame(wire.BEAT)) or client.live(handler="h").count)
        pending = job.submit(0)
        ticket = owner.wait(wire.TASKS)[: wire.TICKET_BYTES]
        other_seat = ticket[:8] + bytes([ticket[8] ^ 1]) + ticket[9:]
        assert thief.answer(ticket, 100) == Code.NOT_OFFERED
        assert owner.answer(other_seat, 100) == Code.NOT_OFFERED
        assert owner.answer(ticket, 5) == 1
        seal = pending.result(10)
        assert (seal.unchecked_value, seal.rows()["worker"].tolist()) == (5, [ours.worker])


def test_a_fleet_moves_to_a_new_token_and_the_old_one_is_cut_off(cluster, tmp_path):
    run("token", "issue", "worker", "--id", "next", "--out", tmp_path / "next.toml")
    with (
        th.connect() as client,
        fleet(cluster.profile("worker"), 6, "old") as old,
        fleet(tmp_path / "next.toml", 6, "new"),
    ):
        client.wait_for_workers(12, timeout=20)
        run("token", "revoke", "worker")
        eventually(lambda: all(task.done() for task in old) and client.live().count == 6)
        assert all("revoked" in str(task.exception()) for task in old)
        seal = job_of(client, "j", 6, quorum=1).submit(1).result(10)
        assert {each.worker for each in seal.contributors()} == {f"new{n}" for n in range(6)}
        for name in cluster.names:
            cluster.restart(name)
        cluster.wait()
        with worker(cluster) as peer:
            assert b"revoked" in peer.wait(wire.REJECT)


def shows_its_own_certificate(cluster, name, profile):
    """On every port, to a client that trusts only that profile's CA."""
    config, wanted = cluster.config(name), (cluster.folder(name) / "node.pem").read_text()
    wrap = profile.tls().wrap_socket
    for offset in PORTS:
        try:
            with wrap(connect(config, offset), server_hostname=config.listen(offset)[0]) as tls:
                if ssl.DER_cert_to_PEM_cert(tls.getpeercert(True)) != wanted:
                    return False
        except ssl.SSLCertVerificationError:
            return False
    return True


def renew_generated(cluster, monkeypatch):
    before = load_profile(cluster.profile())
    run("renew", cluster.dir)
    assert load_profile(cluster.profile()).ca != before.ca
    eventually(lambda: all(shows_its_own_certificate(cluster, name, before) for name in cluster.names))


def move_to_an_operators_ca(cluster, monkeypatch):
    monkeypatch.setattr(certs, "PRIVATE_CA", "Some company")
    ca = certs.make_ca("root")
    for name in cluster.names:
        pair, folder = certs.make_node_cert(ca, name, "127.0.0.1"), cluster.folder(name)
        write_file(folder / "ca.pem", (folder / "ca.pem").read_text() + ca.cert)
        write_file(folder / "node.key", pair.key)
        write_file(folder / "node.pem", pair.cert)
    for path in map(cluster.profile, ("admin", "client", "worker")):
        write_profile(path, replace(load_profile(path), ca=ca.cert))
    assert "renew with its issuer" in run("renew", cluster.dir, status=1)


@pytest.mark.parametrize("change", [renew_generated, move_to_an_operators_ca])
def test_certificates_change_while_rounds_go_on(tmp_path, monkeypatch, change):
    with (
        LocalCluster(tmp_path, tls=True, shards=1, gateways=1) as cluster,
        fleet(cluster.profile("worker"), 4, "old"),
        th.connect(cluster.profile()) as client,
    ):
        client.wait_for_workers(4, timeout=20)
        job, pids = job_of(client, "j", 4, every=0.1, input=1), cluster.pids("a")
        old = (cluster.folder("a") / "node.pem").read_text()
        change(cluster, monkeypatch)
        renewed = load_profile(cluster.profile())
        assert (cluster.folder("a") / "node.pem").read_text() != old
        eventually(lambda: all(shows_its_own_certificate(cluster, name, renewed) for name in cluster.names))
        job.close()
        assert {seal.status for seal in job.seals()} == {"complete"} and cluster.pids("a") == pids
        cluster.restart("b")
        with fleet(cluster.profile("worker"), 2, "new"), th.connect(renewed) as fresh:
            eventually(lambda: {node.state for node in fresh.status().nodes} == {"serving"}, 20)
            eventually(lambda: job_of(fresh, "k", 6, quorum=1).submit(1).result(10).fresh >= 2)
