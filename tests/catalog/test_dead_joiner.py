from unittest.mock import Mock

from tallyhouse.catalog import layout
from tallyhouse.front import steward
from tests.catalog.test_layout import add, founded, settle


def test_a_spare_takes_over_from_a_joiner_that_stays_down(monkeypatch):
    view = layout.step(
        layout.remove(add(founded("abc", shards=1), "de"), "a"), set("abcd"), set(), {0, 1}, {}
    )
    assert view.joining == {0: ["d"], 1: ["d"]}
    minder = steward._Steward(Mock(), Mock())

    def step_at(now, up):
        monkeypatch.setattr(steward, "monotonic", lambda: now)
        return layout.step(view, set(up), set(), set(), {}, absent=minder._absent(view, set(up)))

    for now, up in (0, "abce"), (10, "abce"), (11, "abcde"), (12, "abce"), (25, "abce"):
        assert step_at(now, up) == view
    after = settle(step_at(28, "abce"), dead="d")
    assert after.groups == [list("ebc")] * 2 and "a" not in after.nodes
