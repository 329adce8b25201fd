"""A replica that was away through both an upgrade and a forced recovery, so that its history has no cuts."""

from time import monotonic
from unittest.mock import Mock

import pytest

from tallyhouse.replica.shard import ShardApp
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.wire.cuts import NO_CUTS, with_cut
from tests.replica.archives import records

FORCED = 7 << 32


def keeps_its_records(folder, own_epoch, terms):
    config = Mock(data=folder, cluster="test", anchor=lambda group: folder / "clock")
    app = ShardApp(Mock(config=config, group=1, **{"mesh.view.groups": [["a"], ["a"]]}))
    app.archive.add(records(10))
    app.archive.flush()
    machine = Machine()
    machine.seq, machine.cuts = 10, NO_CUTS
    for term in terms:
        machine.cuts = with_cut(machine.cuts, term, 10)
    app.service.disown(own_epoch)
    app.service.restore(snapshot.capture(machine)(), monotonic())
    app.archive.flush()
    app.archive.close()
    return app.archive.whole


def test_its_records_stay_if_the_shard_went_on_from_its_epoch_before_the_recovery(tmp_path):
    assert keeps_its_records(tmp_path, 0, [5, FORCED])


@pytest.mark.parametrize(("own_epoch", "terms"), [(1, [5, FORCED]), (0, [FORCED, 2 * FORCED])])
def test_they_go_if_a_recovery_may_have_abandoned_them(tmp_path, own_epoch, terms):
    assert not keeps_its_records(tmp_path, own_epoch, terms)
