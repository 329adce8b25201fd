import pytest

import tallyhouse as th
from tallyhouse.errors import Invalid
from tallyhouse.model.export import verify
from tallyhouse.rounds.leading.combining import HASHED_NAMES
from tests.client.test_exports import edited, line_of
from tests.known.symptom import known, shows


@pytest.mark.slow
@known("a seal holds no hash of its contributors' names if it has many")
def test_a_name_is_covered_in_a_large_round(crew):
    crew.hire(lambda task, number: 1, HASHED_NAMES + 1)
    job = crew.job(th.Sum(), fanout=HASHED_NAMES + 1, quorum=1, floor=1, deadline=60)
    assert job.submit(0).result(90).status == "complete"
    with pytest.raises(Invalid):
        shows("contributors" in verify(edited(line_of(job), ("contributors", 0, "worker"), "another")))
