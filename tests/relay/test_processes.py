"""Real relays between real workers and a real three-node cluster."""

import asyncio
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.config.profile import Profile, load_profile, write_profile
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tallyhouse.relay.links import Link
from tallyhouse.relay.server import RelayServer, listen_for_workers
from tallyhouse.wire.frames import HEADER, Splitter, frame
from tallyhouse.wire.transport.tray import Tray
from tallyhouse.wire.worker import HELLO, NUMBERS, REJECT, Hello
from tallyhouse.worker.dialer import Dial
from tests.relay.rig import RelayProcess
from tests.worker.hosts import eventually, script, serving
from tests.worker.test_worker import gone

pytestmark = pytest.mark.slow

WORKERS = 6


@pytest.fixture
def path():
    with tempfile.TemporaryDirectory() as folder:  # pytest's own are too long for a Unix socket
        yield Path(folder) / "relay.sock"


@pytest.fixture
def relay(cluster, path, tmp_path):
    with RelayProcess(cluster.profile("worker"), path, tmp_path / "relay.log") as relay:
        yield relay


@pytest.fixture
def client(cluster):
    with th.connect(cluster.profile()) as client:
        yield client


class Fleet:
    """Workers that answer with their input, once `go` is set."""

    def __init__(self, profile, where):
        self.go, self.started, self.outcomes = threading.Event(), [], []
        self.go.set()
        self.workers = [th.Worker(profile, name=f"w{index}", relay=where) for index in range(WORKERS)]
        for worker in self.workers:
            worker.handler("h")(self._handle)
            worker.on_outcome(self.outcomes.append)

    async def _handle(self, task):
        self.started.append(task)
        while not self.go.is_set():
            await asyncio.sleep(0.01)
        return task.input


@pytest.fixture
def fleet(cluster, relay):
    fleet = Fleet(cluster.profile("worker"), relay.where)
    with serving(*fleet.workers):
        eventually(lambda: relay.metric("live_workers") == WORKERS, 30)
        yield fleet


def job_for(client, **settings):
    client.wait_for_workers(WORKERS, timeout=20)
    usual = {"handler": "h", "aggregate": th.Sum(), "fanout": WORKERS, "quorum": 1, "floor": 0.1}
    return client.job("job", **usual | {"deadline": 40} | settings)


def round_through(fault, client, fleet):
    """The fault strikes while every task runs. The floor is one, so a lost seat would change the value."""
    job = job_for(client)
    fleet.go.clear()
    round = job.submit(5)
    eventually(lambda: len(fleet.started) == WORKERS)
    fault()
    fleet.go.set()
    seal = round.result()
    assert (seal.status, seal.value, seal.fresh) == ("complete", 5 * WORKERS, WORKERS)
    eventually(lambda: len(fleet.outcomes) == WORKERS)
    assert [outcome.round for outcome in fleet.outcomes] == [1] * WORKERS
    assert len(fleet.started) == WORKERS
    return job


def test_results_go_by_the_workers_trays_and_survive_the_relay(client, relay, fleet, monkeypatch):
    kinds, put = [], Tray.put

    def noting(tray, data):
        is_put = put(tray, data)
        kinds.extend(kind for kind, _, _ in Splitter(len(data)).feed(data) if is_put)
        return is_put

    def restart():
        eventually(lambda: len(kinds) > WORKERS)
        relay.kill()
        relay.start()
        eventually(lambda: relay.metric("live_workers") == WORKERS, 30)
        kinds.clear()
        eventually(lambda: len(kinds) > 4 * WORKERS)

    monkeypatch.setattr(Tray, "put", noting)
    round_through(restart, client, fleet)
    assert NUMBERS in kinds


def test_numbers_and_the_largest_values_pass_through(client, relay, fleet):
    assert job_for(client).submit(7).result().value == 7 * WORKERS
    large = "x" * (limits.INPUT_BYTES - 100)
    job = client.job("large", handler="h", aggregate=th.Collect(), fanout=3, quorum=1, deadline=30)
    assert [one.item for one in job.submit(large).result().value] == [large] * 3
    eventually(lambda: len(fleet.outcomes) == WORKERS + 3)
    eventually(lambda: relay.metric("kept_bytes") == 0)
    assert relay.metric("rows_total") >= WORKERS + 3


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_losing_its_node_costs_no_seat_and_no_worker_its_connection(cluster, client, relay, fleet, fault):
    def lose_node():
        lost = relay.node
        getattr(cluster, fault)(lost)
        eventually(lambda: relay.node != lost)

    round_through(lose_node, client, fleet)
    assert relay.metric("worker_events_total", event="joined") == WORKERS


@pytest.mark.parametrize(("fault", "repair"), [("kill", "start"), ("freeze", "thaw")])
def test_workers_dial_the_nodes_while_it_is_down_and_then_return(client, relay, fleet, fault, repair):
    job = round_through(getattr(relay, fault), client, fleet)
    getattr(relay, repair)()
    joins = WORKERS if fault == "kill" else 2 * WORKERS
    eventually(lambda: relay.metric("worker_events_total", event="joined") >= joins, 30)
    eventually(lambda: relay.metric("live_workers") == WORKERS, 30)
    assert job.submit(1).result().value == WORKERS
    eventually(lambda: client.live().count == WORKERS)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_a_serving_process_that_dies_or_freezes_is_replaced_and_gets_its_workers_back(
    client, relay, fleet, fault
):
    _, first = relay.pids
    round_through(lambda: os.kill(first, fault), client, fleet)
    eventually(lambda: relay.metric("live_workers") == WORKERS, 30)
    assert relay.metric("replaced_total") == 1 and first not in relay.pids


def test_a_stall_of_the_whole_machine_replaces_nothing_and_no_process_outlives_the_parent(relay):
    pids = relay.pids
    relay.freeze()
    time.sleep(2)
    relay.thaw()
    assert relay.metric("replaced_total") == 0 and relay.pids == pids
    relay.kill()
    eventually(lambda: gone(pids[1]))


def test_sigterm_sends_its_workers_to_the_nodes_with_their_tasks(client, relay, fleet):
    def stop():
        relay.process.terminate()
        assert relay.process.wait(20) == 0

    round_through(stop, client, fleet)


def test_a_relay_that_takes_over_gets_the_workers_and_the_nodes_get_none(
    cluster, client, relay, fleet, tmp_path
):
    with RelayProcess(cluster.profile("worker"), relay.where, tmp_path / "new.log", "--take-over") as new:
        assert relay.metric("live_workers") == WORKERS

        def stop():
            relay.process.terminate()
            assert relay.process.wait(20) == 0

        round_through(stop, client, fleet)
        assert new.metric("rows_total") >= 2 * WORKERS  # each brought its seat, and then its result


def test_a_node_that_shuts_down_hands_the_relay_on(cluster, client, relay, fleet):
    round_through(lambda: cluster.terminate(relay.node), client, fleet)
    assert relay.metric("worker_events_total", event="joined") == WORKERS


def test_a_killed_worker_leaves_the_count(cluster, client, relay):
    handler = 'worker.handler("h")(lambda task: 1)'
    with script(cluster.profile("worker"), handler, f"relay={relay.where!r}"):
        eventually(lambda: relay.metric("live_workers") == 1 == client.live().count, 30)
    eventually(lambda: relay.metric("worker_events_total", event="lost") == 1)
    eventually(lambda: client.live().count == 0)


def rejection(relay, first, then=b""):
    """`then` follows the relay's first frame."""
    splitter, frames = Splitter(1 << 20), []
    with relay.connect() as sock:
        sock.sendall(first)
        while not frames or frames[-1][0] != REJECT:
            data = sock.recv(1 << 16)
            assert data, "it closed without saying why"
            frames += splitter.feed(data)
            if then:
                sock.sendall(then)
                then = b""
    return decode(frames[-1][2])["error"]


def test_bad_input_ends_only_its_own_connection(cluster, client, relay, fleet):
    def hello(**changes):
        token = load_profile(cluster.profile("worker")).token
        return frame(HELLO, encode(replace(Hello(protocol=1, token=token, name="w", handlers=[]), **changes)))

    assert rejection(relay, b"GET / HTTP/1.1\r\n\r\n") == "ProtocolError"
    assert rejection(relay, frame(HELLO, b"\xc1")) == "ProtocolError"
    assert rejection(relay, hello(protocol=99)) == "ProtocolError"
    assert rejection(relay, hello(token="none")) == "Unauthorized"  # the relay's own token lends it nothing
    assert rejection(relay, hello(identity=bytes(24))) == "Unauthorized"
    assert rejection(relay, hello(slots=0)) == "Invalid"
    assert rejection(relay, hello(), frame(NUMBERS, b"part of a row")) == "ProtocolError"
    assert rejection(relay, hello(), HEADER.pack(1 << 30, NUMBERS, 0)) == "ProtocolError"
    assert job_for(client).submit(1).result().value == WORKERS
    assert relay.metric("workers") == WORKERS


def run_relay(profile, where):
    command = [sys.executable, "-m", "tallyhouse", "relay", "--profile", profile, "--listen", where]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert ended.returncode == 1
    return ended.stderr.splitlines()[-1]


def test_a_relay_that_cannot_serve_safely_ends_and_says_why(cluster, relay, tmp_path):
    profile, file = cluster.profile("worker"), relay.where + ".txt"
    Path(file).write_text("precious")
    assert "in the clear" in run_relay(profile, "0.0.0.0:7999")
    assert "already in use" in run_relay(profile, relay.where)
    assert "already in use" in run_relay(profile, file)
    assert Path(file).read_text() == "precious"
    assert "needs the role worker" in run_relay(cluster.profile("reader"), relay.where + "2")
    assert relay.metric("linked")


def test_a_token_is_not_sent_in_the_clear_to_a_machine_that_only_a_node_names(path):
    async def dial_elsewhere():
        profile = Profile(cluster="c", token="t", nodes={"a": "127.0.0.1:1"})
        server = RelayServer(profile, listen_for_workers(str(path)))
        elsewhere = Link(Dial("b", "127.1", 1, 0, 1), 0, [])  # this machine, but not by its looks
        with closing(server), pytest.raises(th.Unavailable, match="does not set `tls`"):
            await server.open_link(elsewhere, asyncio.Protocol())

    asyncio.run(dial_elsewhere())


def test_both_sides_of_a_relay_can_use_tls(tmp_path):
    with LocalCluster(tmp_path / "cluster", tls=True, shards=1, gateways=1) as cluster:
        issuer, ports = LocalCluster(tmp_path / "other", nodes=1, tls=True), free_block()
        folder = issuer.folder(issuer.names[0])
        where = ports.address.replace("127.0.0.1", "127.1")  # the same place, but not by its looks
        profile = load_profile(cluster.profile("worker"))
        write_profile(
            tmp_path / "w.toml", replace(profile, relay=where, relay_ca=load_profile(issuer.profile()).ca)
        )
        options = "--cert", folder / "node.pem", "--key", folder / "node.key"
        with (
            RelayProcess(tmp_path / "w.toml", where, tmp_path / "relay.log", *options) as relay,
            serving(*Fleet(tmp_path / "w.toml", None).workers),
            th.connect(cluster.profile()) as client,
        ):
            eventually(lambda: relay.metric("live_workers") == WORKERS, 30)
            assert job_for(client).submit(2).result().value == 2 * WORKERS
        issuer.stop()
        ports.close()
