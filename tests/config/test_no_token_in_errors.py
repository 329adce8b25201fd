"""A token or a key that is pasted into the wrong place is not printed."""

import traceback

import pytest
from click.testing import CliRunner

import tallyhouse as th
from tallyhouse.cli import main
from tallyhouse.config import tokens
from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.config.profile import load_profile

TOKENS = [
    tokens.issue(b"secret", "c1", "admin", "admin"),
    tokens.issue(b"secret", "c1", "worker", "w", "*"),
    tokens.issue(b"secret", "c1", "submitter", "s", "", -5),
]


def profile_text(token):
    return f'cluster = "c1"\ntoken = "{token}"\n[nodes]\na = "127.0.0.1:7000"\n'


def refusal(load, source):
    with pytest.raises(th.Invalid) as caught:
        load(source)
    return "".join(traceback.format_exception(caught.value))


@pytest.mark.parametrize("token", TOKENS)
def test_a_profile_that_cannot_be_read(token, tmp_path):
    path = tmp_path / "p.toml"
    path.write_text(profile_text(token) + f'token = "{token}"\n')
    for source, cause in [
        (profile_text(token), "in place of its path"),
        (profile_text(token).replace("\n", " "), "cannot read"),
        (token, "cannot read"),
        (path, "node token's address"),
    ]:
        said = refusal(load_profile, source)
        assert cause in said and token[-64:-48] not in said


@pytest.mark.parametrize("words", [["status", "--profile"], ["status"], ["token", "issue"], []])
def test_a_command_that_is_given_one(words):
    result = CliRunner().invoke(main, [*words, TOKENS[0]])
    assert result.exit_code and "[hidden]" in result.output and TOKENS[0][-64:-48] not in result.output


def test_a_nodes_key_in_place_of_its_path(tmp_path):
    init_cluster(tmp_path / "c", {"a": "127.0.0.1:7000"}, tls=True)
    key, settings = (tmp_path / "c/a/node.key").read_text(), tmp_path / "c/a/node.toml"
    settings.write_text(f'tls_key = """{key}"""\n' + settings.read_text())
    assert key.splitlines()[1][:24] not in refusal(load_node, tmp_path / "c/a")
