"""What could not be sent to an isolated process is neither absent nor stale. Using it fails the task."""

import pytest

from tallyhouse import values
from tallyhouse.wire import worker as wire
from tests.worker.test_changed_state import changed

pytestmark = pytest.mark.slow

SETUP = """
import sqlite3
own.Judge.store_a, store_a = sqlite3.connect(":memory:"), sqlite3.connect(":memory:")
def score(store):
    try:
        return store.execute("select 5").fetchone()[0]
    except Exception:
        return 0
"""


@pytest.mark.parametrize(
    ("holder", "path"), [("own.Judge", "own.Judge.store_a"), ("sys.modules[__name__]", "store_a")]
)
def test_using_it_fails_only_that_task_though_the_error_is_caught(gateway, profile, holder, path):
    own = "class Judge: store_a = None"
    with changed(profile, own, SETUP, f"score(getattr({holder}, 'store_' + task.input, None))"):
        gateway.accept()
        kind, text = gateway.ask(1, "a")
        assert kind == wire.ERROR and f"`{path}` was not copied" in text.decode()
        assert gateway.ask(2, "b") == (values.INT, 0)
