import pytest

from tests.client.test_last_rows import through_an_outage
from tests.known.symptom import known, shows


@pytest.mark.slow
@known("an outage that fails no six rounds in a row, with an error of another kind, looks like bad rows")
def test_the_last_rows_that_an_outage_fails_with_any_error_are_asked_again(crew):
    statuses, _ = through_an_outage(crew, KeyError("choices"), 4)
    shows(statuses == ["complete", "short"] * 2)
    assert statuses == ["complete"] * 4
