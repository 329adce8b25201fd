from tests.known.symptom import known, shows
from tests.seats.test_held_slots import behind_a_stuck_task


@known("the task may end at any moment, and every input that starts before then is short")
def test_inputs_whose_floor_needs_a_worker_that_is_stuck_in_a_sealed_round_do_not_wait():
    bench, _ = behind_a_stuck_task(floor=1.0)
    shows(1 < len(bench.seals) < 5)
    assert len(bench.seals) == 7
