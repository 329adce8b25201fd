from tests.known.symptom import known, shows
from tests.seats.bench import FAIL
from tests.seats.test_unchosen import opened_before_its_workers


@known("rounds that are open when the first workers come take one version together, with no trial")
def test_rounds_that_opened_before_any_worker_lose_only_a_trial_to_a_broken_version():
    runs = opened_before_its_workers(1, FAIL), opened_before_its_workers(FAIL, 1)
    short = max(sum(seal.status == "short" for seal in seals) for seals in runs)
    shows(short == 30)
    assert short <= 8
