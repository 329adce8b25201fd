"""How many inputs `map` takes ahead of its reader."""

import pytest

from tallyhouse.client.window import FIRST_SIZE, MOST_QUEUED, Window


def fill(window, done=False):
    """Returns how many inputs it took."""
    before = len(window.items)
    while not window.must_wait:
        window.add((f"k{len(window.items)}", 0)).outcome = Exception() if done else None
    return len(window.items) - before


@pytest.mark.parametrize(("size", "asks", "more"), [(None, 1, 10), (None, 0, 0), (FIRST_SIZE, 1, 0)])
def test_what_is_done_behind_an_input_that_is_asked_again_takes_no_room(size, asks, more):
    window = Window(size)
    assert fill(window) == FIRST_SIZE
    first, *rest = window.items
    first.asks = asks
    for item in rest[:10]:
        item.outcome = Exception()
    assert window.follow(0, replaying=False) == bool(more)
    assert fill(window) == more

    first.outcome = Exception()
    assert next(place for place, item in enumerate(window.due()) if item is rest[9]) == 10
    assert fill(window) == FIRST_SIZE - 5 - more


def test_but_only_so_much():
    window = Window(None)
    window.add(("first", 0)).asks = 1
    while fill(window, done=True):
        window.follow(0, replaying=False)
    assert len(window.items) == FIRST_SIZE + MOST_QUEUED
