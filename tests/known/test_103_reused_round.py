import pytest

import tallyhouse as th
from tests.known.symptom import known, shows


@pytest.mark.slow
@known("a driver knows a keyed round's seal by its key alone")
def test_a_driver_does_not_take_the_seal_of_its_key_with_another_input(crew):
    """A forced recovery can lose round 1 and give its number to the other input. Here the number is moved."""
    crew.hire(lambda task, number: task.input, 1)
    job = crew.job(th.Sum(), fanout=1, deadline=20)
    lost = job.submit(1, key="k")
    assert lost.result(20).value == 1
    lost._round.round = job.submit(2, key="k", replace=True).round
    with pytest.raises(th.Conflict, match="lost in a forced recovery"):
        shows(lost.result(20).value == 2)
