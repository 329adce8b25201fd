from types import SimpleNamespace

from tallyhouse.web import site


def test_a_name_is_looked_up_again_once_any_group_has_been_recovered(monkeypatch):
    epochs, job = [0, 0], SimpleNamespace(name="x")
    mesh = SimpleNamespace(epoch=epochs.__getitem__, view=SimpleNamespace(groups=epochs))
    shared = site.Site(SimpleNamespace(mesh=mesh, router=None))
    monkeypatch.setattr(site, "FRESH_S", -1.0)
    shared.remember(("", "x"), job)
    assert shared.recall(("", "x")) is job
    epochs[1] = 7
    assert shared.recall(("", "x")) is None
