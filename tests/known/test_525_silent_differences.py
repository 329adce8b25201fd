import pytest

from tests.known.symptom import known, shows
from tests.worker import test_same_answers as same

RULES = """
from base import Rule
class First(Rule): weight = 1
def make(n):
    class Made(Rule): weight = n
    return Made
MADE = [make(7), make(8)]
"""
SUBCLASSES = """
import base, rules
def grade(task): return [each.weight for each in base.Rule.__subclasses__()]
"""
PARTIAL = """
import functools, json
json.dumps = functools.partial(json.dumps, indent=4)
def grade(task): return len(json.dumps([1]))
"""
AUTOSPEC = """
import getpass
from unittest import mock
mock.patch("getpass.getuser", autospec=True, return_value="nobody in particular").start()
def grade(task): return getpass.getuser()
"""
LATE = """
import importlib, other, registry
def grade(task):
    importlib.import_module("OTHER".lower())
    return len(registry.NAMES)
"""
PLUGIN = {"registry.py": "NAMES = []", "other.py": "import registry; registry.NAMES.append(1)"}
PROGRAMS = {
    "a plugin imported by a computed name": (LATE, PLUGIN),
    "classes from a factory": (SUBCLASSES, {"base.py": "class Rule: pass", "rules.py": RULES}),
    "a partial as a patch": (PARTIAL, {}),
    "a patch with autospec": (AUTOSPEC, {}),
}


@known("the comparison sees no second copy of a class, late import or such patch")
@pytest.mark.parametrize("name", PROGRAMS)
def test_isolation_changes_no_answer(gateway, profile, monkeypatch, name):
    monkeypatch.setattr(same, "PROGRAMS", PROGRAMS)
    with same.started(profile, name):
        gateway.listener.settimeout(50)
        gateway.accept()
        plain, isolated = same.answers(gateway, "plain", (1, 2)), same.answers(gateway, "isolated", (3, 4))
    assert all(kind != same.wire.ERROR for kind, _ in plain + isolated)
    shows(isolated != plain)
