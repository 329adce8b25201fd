"""What a node needs of its machine: files that last, its own folder for marks, and any C library."""

import ctypes
import os
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from tallyhouse.config.init import init_cluster
from tallyhouse.config.node import load_node
from tallyhouse.errors import Conflict, Invalid
from tallyhouse.node import process, supervisor
from tallyhouse.node.local import LocalCluster
from tallyhouse.storage.folder import MemoryFolder

ANOTHER_USER = 54321

as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file to another user")


@pytest.fixture
def synced(monkeypatch):
    paths, usual = set(), os.fsync

    def fsync(file):
        paths.add(Path(f"/proc/self/fd/{file if isinstance(file, int) else file.fileno()}").readlink())
        usual(file)

    monkeypatch.setattr(os, "fsync", fsync)
    return paths


@pytest.fixture
def config(tmp_path):
    init_cluster(tmp_path / "cluster", {"a": "127.0.0.1:7000"})
    config = load_node(tmp_path / "cluster" / "a")
    config.marks = tmp_path / "marks"
    return config


def test_init_syncs_what_keeps_its_secrets_out_of_git(tmp_path, synced):
    init_cluster(tmp_path / "cluster", {"a": "127.0.0.1:7000"})
    assert {tmp_path / "cluster/.gitignore", tmp_path / "cluster/a/.gitignore"} <= synced


def test_a_node_syncs_all_that_it_was_given_before_it_starts(config, synced):
    config.history(1).mkdir(parents=True)
    (config.history(1) / "history.sqlite").write_text("restored")
    supervisor._prepare(config)
    assert {config.folder.parent, config.folder, *config.folder.rglob("*")} <= synced


@pytest.mark.parametrize(
    "fault", ["open", *(pytest.param(each, marks=as_root) for each in ("owned", "link"))]
)
def test_a_folder_for_marks_that_another_user_could_change_is_refused(config, tmp_path, fault):
    if fault == "link":
        config.marks.symlink_to(tmp_path)
    else:
        config.marks.mkdir()
    if fault == "open":
        config.marks.chmod(0o777)
    else:
        os.lchown(config.marks, ANOTHER_USER, -1)
    with pytest.raises(Invalid, match="another user"):
        supervisor._prepare(config)
    with pytest.raises(PermissionError):
        MemoryFolder(config.marks).write("mark", 0, [b"stamp"])


@pytest.mark.parametrize("plant", [os.symlink, os.link])
def test_a_mark_is_never_written_through_a_link_even_in_a_shared_folder(tmp_path, plant):
    (marks := tmp_path / "marks").mkdir()
    marks.chmod(0o1777)
    (secret := tmp_path / "secret").write_text("secret")
    plant(secret, marks / "planted")
    with pytest.raises(OSError):
        MemoryFolder(marks).write("planted", 0, [b"stamp"])
    MemoryFolder(marks).write("own", 0, [b"stamp"])
    assert (secret.read_text(), MemoryFolder(marks).read("own")) == ("secret", b"stamp")


def test_a_process_starts_where_the_c_library_has_no_mallopt(monkeypatch):
    calls = []
    monkeypatch.setattr(ctypes, "CDLL", lambda name: SimpleNamespace(prctl=lambda *args: calls.append(args)))
    monkeypatch.setattr(sys, "setswitchinterval", calls.append)
    monkeypatch.setattr(process.resource, "setrlimit", lambda *args: None)
    process._tune()
    assert len(calls) == 2


@pytest.mark.slow
def test_up_on_a_cluster_that_is_running_is_refused_and_leaves_its_marks(tmp_path):
    with LocalCluster(tmp_path, nodes=1) as cluster:
        with pytest.raises(Conflict, match="already serving"):
            LocalCluster(tmp_path)
        command = [sys.executable, "-m", "tallyhouse", "up", tmp_path]
        up = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert (up.returncode, up.stdout) == (1, "") and list(cluster.config("a").marks.iterdir())
