from tests.known.symptom import known, shows
from tests.seats import provider_model


@known("a driver has no sign that only the workers are slow, so its ramp goes on doubling")
def test_refusals_that_are_heard_very_late_cost_few_more():
    runs = [provider_model.run(seed, 100, after=0.5, refusal_s=0.3, seconds=10) for seed in range(4)]
    assert min(run.full for run in runs) == 1
    shows(max(run.refused for run in runs) >= 0.18)
