"""Workers, relays and drivers that reach the nodes only through a real load balancer or proxy."""

import asyncio
import contextlib
import shutil
import socket
import subprocess
import tempfile
import threading
from collections import Counter
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.model.view import FRONT_PORT, STORE_PORT, WORKER_PORT, endpoint
from tallyhouse.node.local import LocalCluster
from tallyhouse.node.ports import free_block
from tallyhouse.wire.transport.proxy import Proxy, proxy_for
from tests.relay.rig import RelayProcess
from tests.worker.hosts import eventually, leader_of, serving

SAMPLE = Path(__file__).parents[2] / "deploy" / "haproxy.cfg"
WORKERS = 12
needs_servers = pytest.mark.skipif(
    not (shutil.which("haproxy") and shutil.which("tinyproxy")), reason="needs haproxy and tinyproxy"
)


@contextlib.contextmanager
def server(command, config, text, port):
    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    config.write_text(text)
    with subprocess.Popen([*command, config], stdout=subprocess.DEVNULL) as process:
        try:
            eventually(is_listening)
            yield
        finally:
            process.kill()


def haproxy(cluster, folder, port):
    """The sample's configuration, with this cluster's addresses."""
    text = SAMPLE.read_text().replace("bind :7000", f"bind 127.0.0.1:{port}")
    text = text.replace("bind :7002", f"bind 127.0.0.1:{port + WORKER_PORT}").replace(" port 7001", "")
    text = text.replace("bind :7003", f"bind 127.0.0.1:{port + STORE_PORT}")
    for number, address in enumerate(load_profile(cluster.profile()).nodes.values(), 1):
        host, first = endpoint(address, 0)
        text = text.replace(f"10.0.0.{number}:7000", f"{host}:{first} port {first + 1}")
        text = text.replace(f"10.0.0.{number}:7002", f"{host}:{first + WORKER_PORT}")
        text = text.replace(f"10.0.0.{number}:7003", f"{host}:{first + STORE_PORT}")
    assert "bind :" not in text and "10.0.0." not in text  # all of it is on loopback
    return server(["haproxy", "-db", "-f"], folder / "haproxy.cfg", text, port)


def tinyproxy(folder, port, *lines):
    text = "\n".join(
        [f"Port {port}", "Listen 127.0.0.1", "BasicAuth user secret", "MaxClients 200", *lines, ""]
    )
    return server(["tinyproxy", "-d", "-c"], folder / "tinyproxy.conf", text, port)


def dialled_ports(*processes):
    """Those of nodes that these processes, and a relay's children, are connected to."""
    family = [*processes, *(child for process in processes[1:] for child in process.children())]
    return {each.raddr.port for process in family for each in process.net_connections() if each.raddr}


@pytest.mark.slow
@needs_servers
@pytest.mark.parametrize(("way", "fault"), [("balancer", "kill"), ("balancer", "pause"), ("proxy", "kill")])
def test_every_result_counts_once_through_the_loss_of_a_node(tmp_path, monkeypatch, way, fault):
    receipts, is_lost = [], threading.Event()

    async def answer(task):
        while task.input and not is_lost.is_set():
            await asyncio.sleep(0.02)
        return 1

    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path / "cluster", tls=True, shards=1, gateways=1))
        block = stack.enter_context(contextlib.closing(free_block()))
        profile = load_profile(cluster.profile("admin"))
        direct = {
            endpoint(each, port)[1] for each in profile.nodes.values() for port in (FRONT_PORT, WORKER_PORT)
        }
        if way == "balancer":
            stack.enter_context(haproxy(cluster, tmp_path, block.port))
            profile = replace(profile, nodes={"balancer": block.address})
        else:
            stack.enter_context(tinyproxy(tmp_path, block.port))
            monkeypatch.setenv("HTTPS_PROXY", f"http://user:secret@{block.address}")
            monkeypatch.setenv("no_proxy", "example.com")
        write_profile(tmp_path / "outside.toml", profile)
        where = Path(stack.enter_context(tempfile.TemporaryDirectory()), "relay")
        relay = stack.enter_context(RelayProcess(tmp_path / "outside.toml", where, tmp_path / "relay.log"))
        workers = [
            th.Worker(profile, name=f"w{n}", relay=str(where) if n % 2 else "") for n in range(WORKERS)
        ]
        for worker in workers:
            worker.handler("h")(answer)
            worker.on_outcome(receipts.append)
        stack.enter_context(serving(*workers))
        client = stack.enter_context(th.connect(profile, timeout=30))
        client.wait_for_workers(WORKERS, timeout=30)
        job = client.job("j", handler="h", aggregate=th.Sum(), fanout=WORKERS, quorum=1, deadline=40)
        assert job.submit(False).result(30).value == WORKERS

        rounds = [job.submit(True) for _ in range(8)]
        getattr(cluster, fault)(leader_of(client, 1))
        rounds += [job.submit(True) for _ in range(8)]
        is_lost.set()
        assert [(each.result(45).status, each.result().value) for each in rounds] == [
            ("complete", WORKERS)
        ] * 16
        eventually(lambda: len(receipts) >= 17 * WORKERS)
        assert Counter(each.round for each in receipts if each.round) == dict.fromkeys(range(1, 18), WORKERS)
        eventually(lambda: (client.live().count, client.status().live.relayed) == (WORKERS, WORKERS // 2), 30)
        assert not direct & dialled_ports(psutil.Process(), psutil.Process(relay.process.pid))


@pytest.mark.slow
@needs_servers
def test_a_proxys_refusal_is_told_with_its_cure(tmp_path, monkeypatch):
    profile = LocalCluster(tmp_path / "cluster", tls=True).profile()
    with contextlib.closing(free_block()) as block, tinyproxy(tmp_path, block.port):
        monkeypatch.setenv("no_proxy", "")
        monkeypatch.setenv("https_proxy", block.address)
        with pytest.raises(TimeoutError, match=r"the proxy at .* answered '407 .*NO_PROXY"):
            th.connect(profile, timeout=2)
        monkeypatch.setenv("https_proxy", f"socks5://{block.address}")
        with pytest.raises(th.Invalid, match="HTTPS_PROXY must be"):
            th.connect(profile, timeout=20)


@pytest.mark.parametrize(
    ("host", "exempt", "is_proxied"),
    [
        ("a.example.com", "", True),
        ("a.example.com", "other, .Example.com", False),
        ("a.example.com", "*.example.com", False),
        ("a.example.com", "ample.com", True),
        ("a.example.com", "a.example.com:7000", False),
        ("a.example.com", "a.example.com:7002", True),
        ("10.1.2.3", "localhost,10.0.0.0/8", False),
        ("11.1.2.3", "10.0.0.0/8", True),
        ("::1", "[::1]", False),
        ("anything", "*", False),
    ],
)
def test_no_proxy_names_hosts_domains_and_networks(monkeypatch, host, exempt, is_proxied):
    monkeypatch.setenv("HTTPS_PROXY", "http://me:p%40ss@proxy:3128/")
    monkeypatch.setenv("no_proxy", exempt)
    assert proxy_for(host, 7000) == (Proxy("proxy", 3128, "me:p@ss") if is_proxied else None)
