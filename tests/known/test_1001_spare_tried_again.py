from tallyhouse.catalog import layout
from tests.catalog.test_dead_joiner import Watched
from tests.catalog.test_layout import add, founded
from tests.known.symptom import known, shows


@known("only the catalog's leader remembers which nodes could not join")
def test_a_new_leader_passes_over_a_spare_that_could_not_join(monkeypatch):
    first = Watched(monkeypatch, layout.remove(add(founded("abc", shards=4), "de"), "a"), broken="d")
    view = first.run(200)
    assert first.given["d"] and not any("d" in nodes for nodes in view.groups)
    second = Watched(monkeypatch, view, broken="d")
    second.run(10)
    shows(second.given["d"])
