from tallyhouse.rounds.replicated.state import OTHER_VERSION_S
from tests.known.symptom import known, shows
from tests.rounds.test_restored_jobs import restored


@known("a job's rounds seal in order, so a later input for a served version ends the backlog's wait")
def test_a_restored_backlog_waits_for_its_own_workers():
    bench, job = restored(2, 1, version="v1")
    submission = bench.submission(4, key="k4")
    submission.call.version = None
    bench.command(submission)
    bench.run(OTHER_VERSION_S + job.spec.deadline + 2)
    shows(any(seal.status == "short" for seal in bench.seals))
    assert job.opened == 0
