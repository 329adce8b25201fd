from tests.known.symptom import known, shows
from tests.seats.test_failing_version import broken_beside_its_fix
from tests.seats.test_unchosen import enqueue


@known("only the leader knows which versions have been failing")
def test_a_run_passes_over_a_failing_version_after_an_election():
    bench = broken_beside_its_fix()
    bench.elect()
    bench.run(5)
    enqueue(bench, 30)
    bench.run(15)
    versions = {seal.version for seal in bench.seals[2:]}
    shows(versions == {"old"})
    assert "new" in versions
