import pytest

import tallyhouse as th
from tallyhouse.errors import Invalid
from tallyhouse.model.export import verify
from tests.client.test_exports import edited, graded, line_of
from tests.known.symptom import known, shows


@pytest.mark.slow
@known("a seal's hashes cover its contributors' ids, but not their names")
def test_verify_fails_an_export_with_a_workers_name_changed(crew):
    line = line_of(graded(crew, th.Sum(), [1]))
    assert line["contributors"][0]["worker"] == "w0" and "contributors" in verify(line)
    with pytest.raises(Invalid):
        shows("contributors" in verify(edited(line, ("contributors", 0, "worker"), "another")))
