"""A replica that was away through both an upgrade and a forced recovery, so that its history has no cuts."""

from time import monotonic
from unittest.mock import Mock

import pytest
from msgspec.msgpack import encode

from tallyhouse.model.view import View
from tallyhouse.replica.shard import ShardApp
from tallyhouse.rounds.replicated import snapshot
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.rounds.replicated.machine import Machine
from tallyhouse.wire.cuts import NO_CUTS, RECENT_CUTS, with_cut
from tests.replica.archives import records

FORCED = 7 << 32


def app_in(folder):
    config = Mock(data=folder, cluster="test", anchor=lambda group: folder / "clock")
    return ShardApp(Mock(config=config, group=1, mesh=Mock(view=View(0, {}, [["a"], ["a"]]))))


def records_kept(folder, own_epoch, machine, its_epoch=7):
    """Of ten, once it has taken this machine's snapshot."""
    app = app_in(folder)
    app.archive.add(records(10))
    app.archive.flush()
    app.service.disown(own_epoch, its_epoch)
    app.service.restore(snapshot.capture(machine)(), monotonic())
    app.archive.flush()
    kept = app.archive._history._use(lambda file: file.seqs(0, 99, 99))
    app.archive.close()
    return kept, app.archive.whole


def keeps_its_records(folder, own_epoch, terms):
    machine = Machine()
    machine.seq, machine.cuts = 10, NO_CUTS
    for term in terms:
        machine.cuts = with_cut(machine.cuts, term, 10)
    return records_kept(folder, own_epoch, machine)[1]


def recovered(folder, seq, last_records):
    """The state of a replica that is forced on at its upgrade, before and after its first entry."""
    app = app_in(folder / "winner")
    shard = app.service
    shard.machine.seq = seq - last_records
    shard.apply(encode(Entry(3, 1.0)), monotonic())
    shard.machine.seq = seq
    before = snapshot.restore(snapshot.capture(shard.machine)())
    shard.machine = snapshot.restore(snapshot.capture(before)())
    shard.lead(FORCED, monotonic(), 5)
    shard.apply(shard.propose(monotonic()), monotonic())
    app.archive.close()
    return before, shard.machine


@pytest.mark.parametrize("terms", [[5], range(1, 2 * RECENT_CUTS)])
def test_its_records_stay_if_the_shard_went_on_from_its_epoch_before_the_recovery(tmp_path, terms):
    assert keeps_its_records(tmp_path, 0, [*terms, FORCED])


@pytest.mark.parametrize(("own_epoch", "terms"), [(1, [5, FORCED]), (0, [FORCED, 2 * FORCED])])
def test_they_go_if_a_recovery_may_have_abandoned_them(tmp_path, own_epoch, terms):
    assert not keeps_its_records(tmp_path, own_epoch, terms)


@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize(("seq", "last_records"), [(10, 0), (12, 1), (8, 2)])
def test_they_stay_up_to_the_last_entry_if_the_upgrade_began_with_a_recovery(
    tmp_path, is_cut, seq, last_records
):
    machine = recovered(tmp_path, seq, last_records)[is_cut]
    kept, _ = records_kept(tmp_path, 0, machine, 7 if is_cut else 0)
    assert kept == list(range(1, min(10, seq - last_records) + 1))


@pytest.mark.parametrize("is_cut", [False, True])
def test_they_go_if_that_recovery_went_on_from_another_epoch(tmp_path, is_cut):
    machine = recovered(tmp_path, 10, 0)[is_cut]
    assert records_kept(tmp_path, 1, machine, 7 if is_cut else 0) == ([], False)
