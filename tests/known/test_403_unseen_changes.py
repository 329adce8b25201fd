"""Changes to a program that its isolated processes neither get nor refuse."""

import pytest

from tests.known.symptom import known, shows
from tests.worker.test_changed_state import answer_after

UNSEEN = {
    "native state": (
        "import sqlite3\ndata = sqlite3.connect(':memory:')\ndata.execute('pragma user_version = 1')",
        "own.data.execute('pragma user_version = 5')",
        "own.data.execute('pragma user_version').fetchone()[0]",
    ),
    "set-up by a call": (
        "import functools\n@functools.singledispatch\ndef grade(_): return 1",
        "own.grade.register(str, lambda _: 5)",
        "own.grade(task.input)",
    ),
    "a module that only the input names": (
        "score = 1",
        "own.score = 5",
        "__import__(chr(111) + 'wn').score",
    ),
    "hashes of text": ("", "scores = {hash('x'): 5}", "scores.get(hash(task.input), 1)"),
}


@pytest.mark.parametrize("what", UNSEEN)
@known("a fresh interpreter is sent only what can be found and pickled")
def test_the_handler_sees_the_change(gateway, profile, monkeypatch, what):
    monkeypatch.delenv("PYTHONHASHSEED", raising=False)
    answer = answer_after(gateway, profile, *UNSEEN[what])
    shows(answer == 1)
    assert answer == 5
