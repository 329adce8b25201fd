from tallyhouse import values
from tests.known.symptom import known, shows
from tests.seats import provider_model
from tests.seats.bench import FAIL, Bench, counts
from tests.seats.test_throttles import why


@known("a long run of bad inputs looks like an outage")
def test_a_run_of_bad_inputs_does_not_hold_up_the_good_ones():
    bench = Bench()
    bench.hire("abc", work_s=0.02, value=FAIL, slots=2)
    bench.submit(100, input="bad")
    bench.run(20)
    shows(len(bench.seals) < 30 and "probes" in why(bench))
    assert len(bench.seals) == 100


@known("a handler that fails on a rate limit gives no sign of the cause")
def test_a_rate_limit_thins_no_panel_though_the_handler_fails_on_it():
    full = provider_model.run(seed=0, after=None).full
    shows(0.9 < full < 1)
    assert full == 1


@known("with no worker to spare, a round closes at its quorum before a killed one is restarted")
def test_an_input_that_kills_workers_thins_no_other_panel():
    bench = Bench(fanout=5, quorum=0.9, deadline=30)
    bench.job(2, fanout=1, attempts=1)
    workers = bench.hire("abcab", work_s=2)
    bench.submit()
    bench.submit(job=2, input="poison")
    [victim] = [each for each in workers if values.decode(each.tasks[-1].offer.input) == "poison"]
    victim.hang_up()
    bench.run(3.5)
    bench.hire("a", work_s=2)  # it has been restarted
    bench.run(5)
    [seal] = [seal for seal in bench.seals if seal.job_id == 1]
    shows((seal.status, counts(seal)) == ("complete", {"fresh": 4, "silent": 1}))
    assert counts(seal) == {"fresh": 5}
