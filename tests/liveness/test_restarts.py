"""A replica that has restarted cannot know how many workers are still dialling."""

import math
from unittest.mock import Mock

import pytest

from tallyhouse.replica import catalog
from tests.liveness.test_count import BOTH, A, B, Replica, census

ONE_IS_BACK = {A: census([]), B: census([4])}


@pytest.fixture
def start(monkeypatch, tmp_path):
    def start(is_new=False):
        if is_new:
            (tmp_path / "found-0").touch()
        monkeypatch.setattr(catalog, "monotonic", lambda: 0.0)
        replica, config = Replica(), Mock(founding=lambda group: tmp_path / f"found-{group}")
        replica.count = catalog.CatalogApp(Mock(config=config, group=0))._count
        return replica

    return start


@pytest.mark.parametrize("alone_s", [0, 5])
def test_after_a_restart_the_count_is_unknown_until_the_workers_have_dialled_again(start, alone_s):
    replica = start()
    replica.contact = -math.inf
    replica.run(alone_s, {}, in_touch=False)
    assert set(replica.run(1, ONE_IS_BACK)) == {None}
    assert replica.run(0.6, BOTH)[-1] == 4


def test_workers_that_died_meanwhile_do_not_keep_it_unknown(start):
    assert start().run(1.6, ONE_IS_BACK)[-1] == 1


def test_a_new_cluster_awaits_nobody(start):
    replica = start(is_new=True)
    replica.count.tick(0.0, math.inf)
    assert replica.run(0.6, ONE_IS_BACK)[-1] == 1
