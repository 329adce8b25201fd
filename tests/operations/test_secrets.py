"""Secrets stay out of git, and a token goes only to a host that has proved itself."""

import asyncio
import contextlib
import socket
import ssl
import subprocess
import sys
import threading

import pytest

import tallyhouse as th
from tallyhouse.config import certs
from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.config.profile import Profile, load_profile, write_profile
from tallyhouse.errors import Invalid
from tallyhouse.model.view import FRONT_PORT, WORKER_PORT, endpoint
from tallyhouse.node.ports import free_block
from tests.operations.helpers import echo, run
from tests.worker.hosts import eventually

NODE = "--node=a=127.0.0.1:7000"


@pytest.fixture
def staged(tmp_path, monkeypatch):
    """Works in a new checkout, and gives the files that `git add -A` stages there, but for .gitignores."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("GIT_CONFIG_GLOBAL", "/dev/null")
    subprocess.run(["git", "init", "-q"], check=True)
    (tmp_path / ".gitignore").write_text("*.pyc\n!*.toml")
    (tmp_path / "mine.toml").touch()

    def staged():
        subprocess.run(["git", "add", "-A"], check=True)
        names = subprocess.check_output(["git", "ls-files", "-z"], text=True).split("\0")
        return [name for name in names if name and not name.endswith(".gitignore")]

    return staged


@contextlib.contextmanager
def up():
    command = [sys.executable, "-m", "tallyhouse", "up", "--nodes", "1", "--gateways", "1"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert "are up" in process.stdout.readline()
            yield process
        finally:
            process.terminate()


def test_git_stages_nothing_of_a_running_cluster_its_tokens_or_its_backups(staged, tmp_path, keep_ports):
    with up():
        keep_ports(load_profile())
        run("token", "issue", "worker", "--out", "[judges] #1 .toml")
        run("backup", "nightly.thb")
        run("restore", "nightly.thb", "restored", NODE)
        assert staged() == ["mine.toml"]
    assert (tmp_path / ".gitignore").read_text().startswith("*.pyc\n!*.toml\n")
    for ignore_file in (tmp_path / ".tallyhouse").rglob(".gitignore"):
        ignore_file.unlink()
    with up():
        assert staged() == ["mine.toml"]


@pytest.mark.parametrize("folder", [".", "ops/cluster"])
def test_git_stages_nothing_that_init_or_renew_wrote_and_still_stages_the_users_files(
    staged, tmp_path, folder
):
    run("init", folder, NODE)
    (tmp_path / folder / "a").rename(tmp_path / "moved")
    run("renew", folder)
    assert staged() == ["mine.toml"]


def test_a_folder_outside_any_checkout_gets_no_gitignore_for_one_profile(tmp_path):
    write_profile(tmp_path / "w.toml", Profile(cluster="c", token="t", nodes={"a": "127.0.0.1:7000"}))
    assert [path.name for path in tmp_path.iterdir()] == ["w.toml"]


def test_a_killed_up_is_nobodys_default_cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with up() as process:
        assert load_profile().token
        process.kill()
    with pytest.raises(Invalid, match="no profile"):
        load_profile()


@pytest.mark.parametrize("ca", ["", " \n", "\ufeff", "# to do\n", "-----BEGIN CERTIFICATE-----\nMIIB\n", "é"])
def test_an_empty_or_damaged_ca_is_an_error_and_never_the_systems_authorities(tmp_path, ca):
    init_cluster(tmp_path, {"a": "127.0.0.1:7000"}, tls=True)
    (tmp_path / "a/ca.pem").write_text(ca)
    with pytest.raises(Invalid, match=r"ca\.pem: the CA is"):
        load_node(tmp_path / "a")
    with pytest.raises(Invalid, match="the CA is"):
        Profile(cluster="c", token="t", ca=ca, nodes={"a": "127.0.0.1:7000"})


def test_a_running_node_keeps_its_ca_while_the_file_is_empty(tmp_path, monkeypatch):
    monkeypatch.setattr("tallyhouse.config.tls.RECHECK_S", 0)
    init_cluster(tmp_path, {"a": "127.0.0.1:7000"}, tls=True)
    config = load_node(tmp_path / "a")
    trusted = config.client_tls().get_ca_certs()
    (tmp_path / "a/ca.pem").write_text("")
    assert config.client_tls().get_ca_certs() == trusted


class Listener(contextlib.AbstractContextManager):
    """Takes one TLS connection, and notes what it is sent."""

    def __init__(self, where, folder):
        self.received = None
        self._context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self._context.load_cert_chain(folder / "node.pem", folder / "node.key")
        self._socket = socket.create_server(where)
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        try:
            with self._context.wrap_socket(self._socket.accept()[0], server_side=True) as connection:
                self.received = connection.recv(4096)
        except OSError:
            self.received = b""

    def __exit__(self, *_):
        self._socket.close()


async def as_client(profile):
    async with th.aio.connect(profile) as client:
        await client.status()


async def as_worker(profile):
    worker = th.Worker(profile)
    worker.handler("h")(echo)
    await worker.serve()


@pytest.mark.parametrize(("dial", "port"), [(as_client, FRONT_PORT), (as_worker, WORKER_PORT)])
@pytest.mark.parametrize("holder", ["its host", "another host", "a system authority's host"])
def test_a_token_goes_only_to_its_own_host_under_its_own_ca(tmp_path, monkeypatch, dial, port, holder):
    monkeypatch.setattr(certs, "PRIVATE_CA", "Some company")
    ca, system = certs.make_ca("root"), certs.make_ca("system")
    (tmp_path / "system.pem").write_text(system.cert)
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "system.pem"))
    signer = system if holder == "a system authority's host" else ca
    pair = certs.make_node_cert(signer, "a", "other.test" if holder == "another host" else "127.0.0.2")
    (tmp_path / "node.pem").write_text(pair.cert)
    (tmp_path / "node.key").write_text(pair.key)

    async def dial_until_heard(profile, listener):
        dialling = asyncio.create_task(dial(profile))
        await asyncio.to_thread(eventually, lambda: listener.received is not None)
        dialling.cancel()
        await asyncio.wait([dialling])

    with contextlib.closing(free_block()) as block:
        address = block.address.replace("127.0.0.1", "127.0.0.2")
        profile = Profile(cluster="c", token="the-token", force_tls=True, ca=ca.cert, nodes={"a": address})
        with Listener(endpoint(address, port), tmp_path) as listener:
            asyncio.run(dial_until_heard(profile, listener))
    assert (b"the-token" in listener.received) == (holder == "its host")
