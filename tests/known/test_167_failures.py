import pytest

from tallyhouse import values
from tests.client.test_questions import gives, panel, raises
from tests.known.symptom import known, shows
from tests.seats import provider_model
from tests.seats.bench import FAIL, Bench, counts
from tests.seats.test_throttles import why
from tests.web.api import JOB, Api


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


@known("an input that kills its workers takes their other tasks along")
def test_an_input_that_kills_workers_thins_no_other_panel():
    bench = Bench(fanout=5, quorum=0.9, deadline=30)
    bench.job(2, fanout=1, attempts=1)
    workers = bench.hire("abcab", work_s=2)
    bench.submit()
    bench.submit(job=2, input="poison")
    [victim] = [each for each in workers if values.decode(each.tasks[-1].offer.input) == "poison"]
    victim.hang_up()
    bench.run(3)
    bench.hire("a", work_s=2)  # it has been restarted
    bench.run(5)
    [seal] = [seal for seal in bench.seals if seal.job_id == 1]
    shows((seal.status, counts(seal)) == ("complete", {"fresh": 4, "silent": 1}))
    assert counts(seal) == {"fresh": 5}


@pytest.mark.slow
@known("an HTTP batch has no later step in which to try another version")
def test_an_http_batch_is_not_given_to_a_broken_version_beside_a_sound_one(shared, crew, release):
    job, is_broken = panel(crew, deadline=20), {}

    def answer_as(version):
        """Whichever is asked first is the broken one."""
        return lambda task: (raises if is_broken.setdefault(version, not is_broken) else gives(1))(task)

    release("r1", answer_as("r1")), release("r2", answer_as("r2"))
    rounds = [{"key": str(n), "input": n} for n in range(4)]
    batch = Api(shared)("POST", JOB + "/batch", {"rounds": rounds}, job=job.name)
    statuses = {job.seal(number, timeout=30).status for number in batch["rounds"]}
    shows(statuses == {"short"} and is_broken == {batch["version"]: True})
    assert statuses == {"complete"}
