import contextlib

import pytest

from tests.faults.rig import Rig


@pytest.fixture
def rig(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Rig(tmp_path, stack)
