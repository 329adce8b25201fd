"""Results that a leader already has in flight wait unseen, and more rounds start meanwhile."""

from tests.known.symptom import known, shows
from tests.seats.test_catching_up import skipped
from tests.seats.test_full_leader import CostlyResults


@known("rounds start until lag has lasted, and by then the leader has more results than it has time for")
def test_rounds_keep_their_results_at_six_times_a_leaders_capacity(monkeypatch):
    bench = CostlyResults(monkeypatch)
    bench.load = 6
    bench.run(10)
    assert skipped(bench)
    shows(any(seal.status != "complete" for seal in bench.seals))
