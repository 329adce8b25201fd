"""SQLite fails on every node at once, for a reason that says nothing about the file."""

import contextlib

import pytest

from tests.faults.rig import Rig

pytestmark = pytest.mark.slow

TROUBLE = """
import os, sqlite3

class Troubled(sqlite3.Connection):
    def execute(self, *arguments):
        if not os.path.exists({flag!r}):
            return super().execute(*arguments)
        error = sqlite3.OperationalError({name!r})
        error.sqlite_errorname = {name!r}
        raise MemoryError if {name!r} == "SQLITE_NOMEM" else error

usual = sqlite3.connect
sqlite3.connect = lambda *arguments, **options: usual(*arguments, **options, factory=Troubled)
"""


@pytest.mark.parametrize("name", ["SQLITE_NOMEM", "SQLITE_READONLY_DIRECTORY"])
def test_no_history_is_set_aside_or_lost(tmp_path, monkeypatch, name):
    flag = tmp_path / "trouble"
    (tmp_path / "sitecustomize.py").write_text(TROUBLE.format(flag=str(flag), name=name))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    with contextlib.ExitStack() as stack:
        rig = Rig(tmp_path / "cluster", stack)
        flag.touch()
        rig.until(lambda: all(node.alarms for node in rig.client.status().nodes))
        assert not list(tmp_path.rglob("*.damaged"))
        flag.unlink()
        rig.settle()
        rig.audit()
        assert not any("damaged" in rig.cluster.log(node).read_text() for node in rig.cluster.names)
