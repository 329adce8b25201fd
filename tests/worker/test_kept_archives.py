"""A cancel kills an isolated process, but what its earlier tasks put in an open archive can still be read."""

import tarfile
import zipfile

import psutil
import pyarrow.parquet
import pytest

from tests.worker.hosts import eventually, script
from tests.worker.scripted import tasks

pytestmark = pytest.mark.slow

KINDS = {
    "zip": (
        "zipfile.ZipFile(PATH, 'w')",
        "writestr(name, 'x')",
        lambda path: zipfile.ZipFile(path).namelist(),
    ),
    "tar": ("tarfile.open(PATH, 'w|gz')", "addfile(tarfile.TarInfo(name))", lambda path: names_in_tar(path)),
    "parquet": (
        "pyarrow.parquet.ParquetWriter(PATH, pyarrow.schema({'name': 'str'}))",
        "write_table(pyarrow.table({'name': [name]}))",
        lambda path: pyarrow.parquet.read_table(path)["name"].to_pylist(),
    ),
}
STUCK = {
    "asleep": "time.sleep(60)",
    "writing": "for n in range(60_000): add(str(n)), time.sleep(0.001)",
    "in native code": "hashlib.pbkdf2_hmac('sha256', b'', b'', 1 << 28)",
}


def names_in_tar(path):
    with tarfile.open(path) as archive:
        return archive.getnames()


@pytest.mark.parametrize("stuck", STUCK)
@pytest.mark.parametrize("kind", KINDS)
def test_a_cancel_leaves_it_whole(gateway, profile, tmp_path, kind, stuck):
    opening, adding, read = KINDS[kind]
    body = f"""
        import hashlib, pyarrow.parquet, tarfile, zipfile
        PATH, archive = {str(tmp_path / "archive")!r}, None
        def add(name):
            archive.{adding}
        @worker.handler("h", isolate=True)
        def grade(task):
            global archive
            archive = archive or {opening}
            if not task.input:
                {STUCK[stuck]}
            add(task.input)
            return os.getpid()
    """
    with script(profile, body, options="slots=1"):
        gateway.accept()
        (pid,) = {gateway.ask(1, "a")[1], gateway.ask(2, "b")[1]}
        gateway.send(tasks(3, remaining_ms=400, expires_ms=500))
        eventually(lambda: not psutil.pid_exists(pid))
        assert read(tmp_path / "archive")[:2] == ["a", "b"]
