from tests.known.symptom import known, shows
from tests.worker.test_last_notes import saved_before_release_after_a_stall


@known("a worker must end within its grace, and a stalled node's socket holds only so much", strict=False)
def test_large_saves_outlast_a_stall_that_outlasts_the_grace(gateway):
    shows(saved_before_release_after_a_stall(gateway) < 32)
