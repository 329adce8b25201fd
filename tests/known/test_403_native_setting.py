import pytest

from tests.known.symptom import known, shows
from tests.worker.test_changed_state import answer_after


@pytest.mark.slow
@known("no variable shows a native setting, and no reading of the code finds a call by a name in a string")
def test_an_isolated_handler_sees_a_native_setting(gateway, profile):
    change = "import pyarrow\ngetattr(pyarrow, 'set_cpu_count')(977)"
    shows(answer_after(gateway, profile, "", change, "pyarrow.cpu_count()") != 977)
