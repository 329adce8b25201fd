from tests.known.symptom import known, shows
from tests.seats.bench import FAIL
from tests.seats.test_unchosen import opened_before_its_workers


@known("rounds whose deadlines are running cannot wait for a slow trial")
def test_rounds_that_opened_before_any_worker_lose_only_a_trial_to_a_version_that_is_slow_to_fail():
    runs = opened_before_its_workers(1, FAIL, work_s=2), opened_before_its_workers(FAIL, 1, work_s=2)
    graded = min(sum(seal.status != "short" for seal in seals) for seals in runs)
    shows(not graded)
    assert graded
