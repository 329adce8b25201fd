"""How many inputs `map` takes ahead of its reader."""

from itertools import islice

import pytest

from tallyhouse.client import window as windows
from tallyhouse.client.window import FIRST_SIZE, Window
from tallyhouse.errors import Conflict
from tests.model.test_explain import sealed


def fill(window):
    """Returns the items that it took."""
    taken = []
    while not window.must_wait:
        taken.append(window.add((f"k{len(window.items)}", 0)))
    return taken


def finish(window, items, outcome=None):
    for item in items:
        item.outcome = outcome or sealed(round=item.place + 1)
        window.finish(item)


@pytest.mark.parametrize(("size", "more"), [(None, 10), (FIRST_SIZE, 0)])
def test_answers_that_wait_for_an_earlier_input_take_no_room_unless_the_size_is_given(size, more):
    window = Window(size)
    first, *rest = fill(window)
    finish(window, rest[:10])
    assert len(rest) == FIRST_SIZE - 1 and len(fill(window)) == more
    finish(window, [first])
    assert list(islice(window.due(), 11)) == [first, *rest[:10]]
    assert len(fill(window)) == 11 - more


def test_but_only_so_many(monkeypatch):
    monkeypatch.setattr(windows, "MOST_DONE", 150)
    window = Window(None)
    window.add(("first", 0))
    while taken := fill(window):
        finish(window, taken)
    assert len(window.items) == 151


def test_out_of_order_an_error_waits_for_the_other_answers_and_ends_the_inputs():
    window = Window(None, ordered=False)
    first, *rest = fill(window)
    finish(window, [first], Conflict("another input"))
    due = window.due()
    assert next(due) is None and window.has_ended
    finish(window, reversed(rest))
    assert list(islice(due, len(rest))) == rest[::-1]
    with pytest.raises(Conflict):
        next(due)
