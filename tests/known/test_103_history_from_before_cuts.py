from tallyhouse.storage.history import History
from tallyhouse.wire.cuts import NO_CUTS, with_cut
from tallyhouse.wire.history import Lookup
from tests.known.symptom import known, shows
from tests.replica.archives import records


@known("an earlier release's history cannot show where a recovery parted from it, so all of it is erased")
def test_a_replica_that_missed_an_upgrade_and_a_recovery_keeps_its_records_from_before_both(tmp_path):
    stored, added = History(tmp_path / "shard"), records(10)
    stored.add(added)
    stored.flush()
    stored.disown()
    assert stored.follow(with_cut(NO_CUTS, 7 << 32, 10), 10)
    rows = stored.answer(Lookup([record.key for record in added], 1 << 20)).rows
    stored.close()
    shows(not rows)
    assert len(rows) == 10
