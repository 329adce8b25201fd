from tests.known.symptom import known, shows
from tests.replica.test_history_before_cuts import FORCED, keeps_its_records


@known("an earlier release's history cannot show where a recovery parted from it, so all of it is erased")
def test_a_replica_keeps_its_old_records_if_the_upgrade_began_with_a_recovery(tmp_path):
    is_kept = keeps_its_records(tmp_path, 0, [FORCED])
    shows(not is_kept)
    assert is_kept
