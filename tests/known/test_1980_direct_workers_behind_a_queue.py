import pytest

from tests.known.symptom import known, shows
from tests.seats.bench import Bench
from tests.seats.test_hearing import hold_frames
from tests.seats.test_roll_call import outcome

WORKERS, LATE = 20, 4


@known("late beats from workers with no relay stop the clock only for a patience of 3 s or more")
@pytest.mark.parametrize("patience", [0.2, 1])
def test_a_worker_that_stalls_while_others_lose_packets_keeps_its_seat(patience):
    """Behind relays it does: see tests/seats/test_queued_relays.py."""
    bench = Bench(fanout=WORKERS, deadline=20, patience=patience)
    stalled, *others = bench.hire("a" * WORKERS, work_s=1)
    bench.submit()
    bench.run(0.3)
    release_stalled = hold_frames(stalled)
    releases = [hold_frames(worker) for worker in others[:LATE]]
    bench.run(0.45)
    for release in releases:
        release()
    bench.run(1.2)
    release_stalled()
    bench.run(0.2)
    shows(outcome(bench) == [("complete", {"fresh": WORKERS - 1, "silent": 1})])
    assert outcome(bench) == [("complete", {"fresh": WORKERS})]
