import pytest

from tallyhouse.config import tokens
from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.errors import Unauthorized
from tests.known.symptom import known, shows


@known("every node has the one secret that both signs and checks tokens")
def test_a_gateway_only_nodes_files_cannot_make_an_admins_token(tmp_path):
    init_cluster(tmp_path, {name: f"{name}.test:7000" for name in "abcd"}, gateway_only="d")
    bare, other = (load_node(tmp_path / name) for name in "da")
    cluster = other.settings.cluster
    made = tokens.issue(bare.secret, cluster, "admin", "never-issued")
    with pytest.raises(Unauthorized):
        shows(tokens.verify(other.secret, cluster, made).role == "admin")
