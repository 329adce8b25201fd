import pytest

from tests.known.symptom import known, shows
from tests.worker import test_same_answers as same

STUB = """
import sys, types
sys.modules["ftplib"] = types.ModuleType("ftplib")
def grade(task):
    exec("import ftplib as imported", made := {})
    return hasattr(made["imported"], "FTP")
"""
LATE = """
import importlib, other, registry
from concurrent.futures import ThreadPoolExecutor
def grade(task):
    with ThreadPoolExecutor() as pool:
        pool.submit(lambda: importlib.import_module("OTHER".lower()))
    return len(registry.NAMES)
"""
PLUGIN = {"registry.py": "NAMES = []", "other.py": "import registry; registry.NAMES.append(1)"}
PROGRAMS = {"a stub with no code": (STUB, {}), "a plugin imported on a thread": (LATE, PLUGIN)}


@pytest.mark.slow
@known("libraries make such stubs too, and an import's changes look like another thread's")
@pytest.mark.parametrize("name", PROGRAMS)
def test_isolation_changes_no_answer(gateway, profile, monkeypatch, name):
    monkeypatch.setattr(same, "PROGRAMS", PROGRAMS)
    with same.started(profile, name):
        gateway.listener.settimeout(50)
        gateway.accept()
        plain, isolated = same.answers(gateway, "plain", (1, 2)), same.answers(gateway, "isolated", (3, 4))
    assert all(kind != same.wire.ERROR for kind, _ in plain + isolated)
    shows(isolated != plain)
