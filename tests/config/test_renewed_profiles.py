import pytest
from msgspec.structs import replace

from tallyhouse.config import renew
from tallyhouse.config.certs import make_ca
from tallyhouse.config.init import init_cluster, init_node
from tallyhouse.config.node import load_node
from tallyhouse.config.profile import load_profile, write_profile
from tallyhouse.config.renew import renew_certificates


def test_a_renewal_keeps_the_other_cas_that_a_profile_trusts(tmp_path):
    init_cluster(tmp_path, {name: f"{name}.test:7000" for name in "abc"})
    client, other = load_profile(tmp_path / "client.toml"), make_ca("other").cert
    write_profile(tmp_path / "client.toml", replace(client, ca=other))
    write_profile(tmp_path / "both.toml", replace(client, ca=other + client.ca))
    renew_certificates(tmp_path)
    renewed = (tmp_path / "ca.pem").read_text()
    assert renewed != client.ca
    found = [load_profile(tmp_path / f"{name}.toml").ca for name in ("worker", "client", "both")]
    assert found == [renewed, other, other + renewed]


def test_a_renewal_that_is_interrupted_at_its_last_write_hinders_no_command(tmp_path, monkeypatch):
    def interrupted(path, text, write_file=renew.write_file):
        if path == tmp_path / "ca.pem":
            raise KeyboardInterrupt
        write_file(path, text)

    init_cluster(tmp_path, {name: f"{name}.test:7000" for name in "abc"})
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(renew, "write_file", interrupted)
        renew_certificates(tmp_path)
    assert init_node(tmp_path, load_node(tmp_path / "a").view(), "d", "d.test:7000").exists()
    renew_certificates(tmp_path)
    assert load_profile(tmp_path / "admin.toml").ca == (tmp_path / "ca.pem").read_text()
