import pytest

from tests.known.symptom import known, shows
from tests.worker import test_same_answers as same

NATIVE = """
import ctypes
ctypes.c_int.in_dll(ctypes.CDLL(None), "opterr").value = 7
def grade(task): return ctypes.c_int.in_dll(ctypes.CDLL(None), "opterr").value
"""
ORDER = """
LEFT = set(range(100))
for each in set(range(100)) - {7, 64, 33}: LEFT.remove(each)
def listed(some): return list(some)
def grade(task): return listed(LEFT)
"""
PROGRAMS = {"native state with no getter": (NATIVE, {}), "a set's order, by another name": (ORDER, {})}


@pytest.mark.slow
@known("no copy carries these, and no reading of the code finds every use")
@pytest.mark.parametrize("name", PROGRAMS)
def test_isolation_changes_no_answer(gateway, profile, monkeypatch, name):
    monkeypatch.setattr(same, "PROGRAMS", PROGRAMS)
    with same.started(profile, name):
        gateway.listener.settimeout(50)
        gateway.accept()
        plain, isolated = same.answers(gateway, "plain", (1, 2)), same.answers(gateway, "isolated", (3, 4))
    assert all(kind != same.wire.ERROR for kind, _ in plain + isolated)
    shows(isolated != plain)
