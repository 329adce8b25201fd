import asyncio
import ssl

import pytest
import uvloop
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ed25519, rsa
from msgspec.structs import replace

from tallyhouse.config import certs, tls
from tallyhouse.config.init import init_cluster, init_node
from tallyhouse.config.node import load_node
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.errors import Conflict


def make(folder):
    init_cluster(folder, {"a": "a.test:7000"})
    return load_node(folder / "a"), load_profile(folder / "client.toml")


def install(config, pair):
    (config.folder / "node.pem").write_text(pair.cert)
    (config.folder / "node.key").write_text(pair.key)


def shake(server, client, host):
    """The certificate that a loopback listener shows to a client that believes it is `host`."""

    async def run():
        loop = asyncio.get_running_loop()
        async with await loop.create_server(asyncio.Protocol, "127.0.0.1", 0, ssl=server) as listener:
            where = listener.sockets[0].getsockname()
            link, _ = await loop.create_connection(asyncio.Protocol, *where, ssl=client, server_hostname=host)
            cert = link.get_extra_info("ssl_object").getpeercert(True)
            link.close()
            return ssl.DER_cert_to_PEM_cert(cert)

    return uvloop.run(run())


def test_a_generated_certificate_survives_a_move_but_not_another_cluster(tmp_path):
    config, profile = make(tmp_path / "ours")
    assert shake(config.server_tls(), profile.tls(), "moved.test")
    assert shake(config.server_tls(), config.client_tls(), "127.0.0.9")
    with pytest.raises(ssl.SSLCertVerificationError):
        shake(make(tmp_path / "theirs")[0].server_tls(), profile.tls(), "a.test")


def test_an_operators_ca_verifies_host_names(tmp_path, monkeypatch):
    config, _ = make(tmp_path)
    monkeypatch.setattr(certs, "PRIVATE_CA", "Some company")
    ca = certs.make_ca("root")
    install(config, certs.make_node_cert(ca, "a", "a.test"))
    (config.folder / "ca.pem").write_text(ca.cert)
    config = load_node(config.folder)
    assert shake(config.server_tls(), config.client_tls(), "a.test")
    with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
        shake(config.server_tls(), config.client_tls(), "moved.test")


@pytest.mark.parametrize("host", ["a.test", "127.0.0.1"])
def test_an_old_listener_shows_a_renewed_certificate_once_it_is_whole(tmp_path, monkeypatch, host):
    monkeypatch.setattr(tls, "RECHECK_S", 0)
    config, profile = make(tmp_path)
    listener, old = config.server_tls(), (config.folder / "node.pem").read_text()
    ca = certs.Pair((tmp_path / "ca.pem").read_text(), (tmp_path / "ca.key").read_text())
    new = certs.make_node_cert(ca, "a", "a.test")
    (config.folder / "node.pem").write_text(new.cert)
    assert shake(listener, profile.tls(), host) == old
    install(config, new)
    assert shake(listener, profile.tls(), host) == new.cert


@pytest.mark.parametrize("has_its_key", [False, True])
def test_a_node_that_is_added_after_a_change_of_ca_has_nothing_of_the_old_one(tmp_path, has_its_key):
    init_cluster(tmp_path, {"a": "127.0.0.1:7000"}, tls=True)
    old, new = load_node(tmp_path / "a"), certs.make_ca("another")
    write_profile(tmp_path / "admin.toml", replace(load_profile(tmp_path / "admin.toml"), ca=new.cert))
    with pytest.raises(Conflict, match="CA is not the one"):
        init_node(tmp_path, old.view(), "b", "127.0.0.1:7100")
    given = ("ca", new) if has_its_key else ("b", certs.make_node_cert(new, "b", "127.0.0.1"))
    for kind, text in zip(("pem", "key"), given[1], strict=True):
        (tmp_path / f"{given[0]}.{kind}").write_text(text)
    added = load_node(init_node(tmp_path, old.view(), "b", "127.0.0.1:7100"))
    shake(added.server_tls(), load_profile(tmp_path / "admin.toml").tls(), "127.0.0.1")
    assert added.certificates()[1].strip() == new.cert.strip()


@pytest.mark.parametrize("key", [rsa.generate_private_key(65537, 2048), ed25519.Ed25519PrivateKey.generate()])
def test_an_operators_ca_may_have_any_kind_of_key_and_its_own_id_for_it(tmp_path, monkeypatch, key):
    config, _ = make(tmp_path)
    with monkeypatch.context() as patch:
        own_id = x509.SubjectKeyIdentifier(b"not a hash")
        patch.setattr(x509.SubjectKeyIdentifier, "from_public_key", lambda key: own_id)
        ca = certs._self_signed(certs._name("Some company", "root"), key)
    install(config, certs.make_node_cert(ca, "a", "a.test"))
    (config.folder / "ca.pem").write_text(ca.cert)
    config = load_node(config.folder)
    assert shake(config.server_tls(), config.client_tls(), "a.test")


def test_no_clock_is_too_early_for_the_certificates(tmp_path):
    config, _ = make(tmp_path)
    for name in "ca.pem", "node.pem":
        cert = x509.load_pem_x509_certificate((config.folder / name).read_bytes())
        assert cert.not_valid_before_utc.timestamp() == 0
