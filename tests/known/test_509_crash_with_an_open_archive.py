import zipfile

import pytest

from tests.known.symptom import known, shows
from tests.worker.test_sharing import isolated


@pytest.mark.slow
@known("an archive's index is written when it is closed, which a process that crashes never does")
def test_a_crash_leaves_an_open_archive_whole(gateway, profile, tmp_path):
    setup = f"import functools, zipfile\nz = functools.cache(lambda: zipfile.ZipFile('{tmp_path}/zip', 'w'))"
    with isolated(profile, setup, "z().writestr('a', 'x') if task.input else os._exit(1)"):
        gateway.accept()
        gateway.ask(1, 1), gateway.ask(2)
    shows(not zipfile.is_zipfile(tmp_path / "zip"))
