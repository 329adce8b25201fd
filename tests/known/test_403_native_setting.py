import pytest

from tests.known.symptom import known, shows
from tests.worker.test_changed_state import answer_after


@pytest.mark.slow
@known("no variable shows a native setting, and a call whose result is kept does not look like set-up")
def test_an_isolated_handler_sees_a_native_setting(gateway, profile):
    change = "import pyarrow\nkept = pyarrow.set_cpu_count(977)"
    shows(answer_after(gateway, profile, "", change, "pyarrow.cpu_count()") != 977)
