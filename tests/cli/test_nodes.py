import signal
import socket
import subprocess
import sys

import psutil
import pytest
from click.testing import CliRunner

from tallyhouse.cli import COMMANDS, main
from tallyhouse.config.node import load_node
from tallyhouse.config.profile import load_profile, up_link
from tallyhouse.model.view import endpoint

NODES = ["--node", "a=127.0.0.1:7000", "--node", "b=127.0.0.1:7100", "--node", "c=127.0.0.1:7200"]


def test_init_writes_a_cluster_once(tmp_path):
    assert CliRunner().invoke(main, ["init", str(tmp_path), *NODES]).exit_code == 0
    assert list(load_profile(tmp_path / "worker.toml").nodes) == ["a", "b", "c"]
    assert "already exists" in CliRunner().invoke(main, ["init", str(tmp_path), *NODES]).stderr


@pytest.mark.parametrize(
    ("words", "reason"),
    [
        (["init", *NODES, "--node", "a=x:1"], "given twice"),
        (["init", "--node", "a"], "NAME=HOST:PORT"),
        (["init", *NODES, "--zone", "east"], "NODE=ZONE"),
        (["init", *NODES, "--zone", "d=east"], "zones has 'd'"),
        (["init", *NODES, "--zone", "a="], "1 to 63 letters"),
        (["init", *NODES, "--zone", "a=east", "--zone", "a=west"], "given twice"),
        (["serve"], "no node.toml"),
    ],
)
def test_an_error_is_one_line(tmp_path, words, reason):
    result = CliRunner().invoke(main, [*words, str(tmp_path)])
    assert result.exit_code == 1
    (line,) = result.stderr.splitlines()
    assert reason in line


@pytest.mark.parametrize(
    ("zones", "note"),
    [("xyz", ""), ("xyx", "a majority in one zone"), ("xy", "no zone is set for c"), ("", "")],
)
def test_init_records_zones_and_says_what_they_lack(tmp_path, zones, note):
    given = dict(zip("abc", zones, strict=False))
    options = [f"--zone={node}={zone}" for node, zone in given.items()]
    result = CliRunner().invoke(main, ["init", str(tmp_path), *NODES, *options])
    assert result.exit_code == 0 and note in result.stderr and bool(result.stderr) == bool(note)
    assert load_node(tmp_path / "c").view().zones == given


def test_help_lists_every_command():
    output = CliRunner().invoke(main, ["--help"]).output
    assert all(f"  {name} " in output for name in COMMANDS)


def test_up_is_the_default_cluster_until_interrupted_and_can_be_resumed(tmp_path, keep_ports):
    command, seen = [sys.executable, "-m", "tallyhouse", "up", str(tmp_path), "--shards", "1"], set()
    for number in signal.SIGINT, signal.SIGTERM:
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
            try:
                assert "are up" in up.stdout.readline()
                profile, family = load_profile(), psutil.Process(up.pid).children()
                socket.create_connection(endpoint(profile.nodes["b"], 0)).close()
                keep_ports(profile)
                seen.add(profile.cluster)
            finally:
                up.send_signal(number)
            assert up.wait() == 0
        assert not up_link().is_symlink() and not any(node.is_running() for node in family)
    assert len(seen) == 1
