from tests.known.symptom import known, shows
from tests.rounds.test_room import straggling


@known("a round that late work could still come from stays in memory, and a job may hold only so many")
def test_a_periodic_job_with_a_seat_that_never_answers_skips_no_start(monkeypatch):
    _, job = straggling(monkeypatch, [8])
    shows(job.skipped > 0)
    assert job.sealed > 90
