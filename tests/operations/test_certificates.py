"""Trouble with certificates shows, and the manual's steps work."""

import ssl
import time
from datetime import timedelta

import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.config import certs
from tallyhouse.config.files import write_file
from tallyhouse.config.init import init_cluster, init_node
from tallyhouse.config.node import load_node
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.config.tls import RECHECK_S
from tallyhouse.node.local import LocalCluster
from tests.config.test_tls import install, shake
from tests.operations.helpers import fleet, job_of, run
from tests.web.api import Api
from tests.web.test_monitoring import scrape
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


def authority(cluster):
    return certs.Pair(*((cluster.dir / name).read_text() for name in ("ca.pem", "ca.key")))


def test_an_expired_certificate_shows_in_the_log_and_the_status(tmp_path, monkeypatch):
    with LocalCluster(tmp_path, tls=True, shards=1, gateways=1) as cluster:
        monkeypatch.setattr(certs, "LIFE", timedelta(days=-1))
        install(cluster.config("b"), certs.make_node_cert(authority(cluster), "b"))
        cluster.kill("b")
        cluster.start(wait=False)
        cause = "node a cannot link to it: its certificate is not trusted: certificate has expired"
        with th.connect(cluster.profile(), node="a") as client:
            eventually(lambda: cause in client.status().nodes[1].alarms, 30)
        assert f"no link to node b: {cause}" in cluster.log("a").read_text()


def test_the_metric_gives_the_expiry_of_the_certificate_in_use(tmp_path, monkeypatch):
    def days(which):
        expiry = scrape(api)["tallyhouse_certificate_expiry_time_seconds", ("certificate", which)]
        return round((expiry - time.time()) / 86400)

    with LocalCluster(tmp_path, nodes=1, tls=True, gateways=1) as cluster:
        api, config = Api(cluster), cluster.config("a")
        assert days("node") == days("ca") == 3650
        monkeypatch.setattr(certs, "LIFE", timedelta(days=5))
        install(config, certs.make_node_cert(authority(cluster), "a"))
        eventually(lambda: days("node") == 5)

        monkeypatch.setattr(certs, "LIFE", timedelta(days=90))
        logged = len(cluster.log("a").read_text())
        write_file(config.folder / "node.pem", certs.make_node_cert(authority(cluster), "a").cert)  # no key
        time.sleep(1.1)  # a node looks at its files once a second
        assert (days("node"), days("ca")) == (5, 3650)
        assert "still using the old certificate" in cluster.log("a").read_text()[logged:]


@pytest.mark.parametrize("nodes", [1, 3])
def test_running_workers_outlive_a_change_of_ca_and_a_restart(tmp_path, monkeypatch, nodes):
    def trust(pem):
        for name in cluster.names:
            write_file(cluster.folder(name) / "ca.pem", pem)
        for path in map(cluster.profile, ("admin", "client", "worker")):
            write_profile(path, replace(load_profile(path), ca=pem))

    with (
        LocalCluster(tmp_path, nodes=nodes, tls=True, shards=1, gateways=1) as cluster,
        fleet(cluster.profile("worker"), 6) as workers,
    ):
        with th.connect(cluster.profile()) as client:
            client.wait_for_workers(6, timeout=20)
        monkeypatch.setattr(certs, "PRIVATE_CA", "Some company")
        new = certs.make_ca("root")
        trust(authority(cluster).cert + new.cert)
        for name in cluster.names:
            install(cluster.config(name), certs.make_node_cert(new, name, "127.0.0.1"))
        time.sleep(RECHECK_S)  # until then a node may show its old certificate
        trust(new.cert)
        for name in cluster.names:
            cluster.terminate(name)
            cluster.start()
        with th.connect(cluster.profile()) as client:
            client.wait_for_workers(6, timeout=20)
            assert job_of(client, "j", 6, quorum=1, floor=1).submit(1).result(30).fresh == 6
        assert not any(worker.done() for worker in workers)


def test_a_shared_name_stays_in_every_certificate(tmp_path):
    service = "tallyhouse-http.default.svc"
    init_cluster(tmp_path, {name: f"{name}.test:7000" for name in "abc"})
    browser = ssl.create_default_context(cafile=tmp_path / "ca.pem")
    with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
        shake(load_node(tmp_path / "a").server_tls(), browser, service)
    assert "no port" in run("renew", tmp_path, "--name", f"{service}:7001", status=1)

    run("renew", tmp_path, "--name", service)
    run("renew", tmp_path)
    init_node(tmp_path, load_node(tmp_path / "a").view(), "d", "d.test:7000")
    for name in "abcd":
        assert shake(load_node(tmp_path / name).server_tls(), browser, service)
        assert shake(load_node(tmp_path / name).server_tls(), browser, f"{name}.test")
