from types import SimpleNamespace

import pytest

from tallyhouse.worker.children import Unfit
from tallyhouse.worker.isolation.messages import Loaded
from tallyhouse.worker.isolation.program import Isolated
from tests.known.symptom import known, shows

LABEL = "grade", "v1", None, (), ""


@known("only files that an earlier process has read are compared")
def test_a_process_that_has_read_another_file_as_its_rubric_is_refused():
    program = SimpleNamespace(_read={})
    Isolated.check_files(program, Loaded(LABEL, {"rubrics/1.txt": "one"}))
    with pytest.raises(Unfit):
        Isolated.check_files(program, Loaded(LABEL, {"rubrics/2.txt": "two"}))
        shows("rubrics/2.txt" in program._read)
