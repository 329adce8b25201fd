"""What finished tasks put in an open archive outlives their process, however that ends."""

import os
import signal
import tarfile
import time
import zipfile
from contextlib import suppress

import psutil
import pyarrow.ipc
import pytest

from tallyhouse.wire import worker as wire
from tests.worker import test_kept_archives as kept
from tests.worker.hosts import eventually, script
from tests.worker.scripted import tasks

pytestmark = pytest.mark.slow

KINDS = kept.KINDS | {
    "tar.xz": ("tarfile.open(PATH, 'w:xz')", *kept.KINDS["tar"][1:]),
    "arrow": (
        "pyarrow.ipc.new_file(PATH, pyarrow.schema({'name': 'str'}))",
        kept.KINDS["parquet"][1],
        lambda path: pyarrow.ipc.open_file(path).read_all()["name"].to_pylist(),
    ),
}
ENDS = {
    "crash": "os.kill(os.getpid(), 9)",
    "cancel with the GIL held": "ctypes.PyDLL(None).system(b'sleep 60')",
}


def writing(profile, kind, ending):
    opening, adding, _ = KINDS[kind]
    body = f"""
        import tarfile, zipfile{", pyarrow.parquet" * ("pyarrow" in opening)}
        PATH, archive = {str(profile.with_name("archive"))!r}, None
        log = open(PATH + ".log", "a")
        def add(name):
            archive.{adding}
            print(name, file=log, flush=True)
        @worker.handler("h", isolate=True)
        def grade(task):
            global archive
            archive = archive or {opening}
            add(task.input)
            if task.input == "last":
                {ending}
            return os.getpid()
    """
    return script(profile, body, options="slots=1")


def after_two_tasks(gateway):
    gateway.accept()
    (pid,) = {gateway.ask(1, "a")[1], gateway.ask(2, "b")[1]}
    assert not psutil.Process(pid).children()
    return psutil.Process(pid).parent(), pid


def is_let_go(launcher):
    with suppress(psutil.Error):
        files = (file for each in launcher.children() for file in each.open_files())
        return not any(file.path.endswith("archive") for file in files)
    return False


@pytest.mark.parametrize("end", ENDS)
@pytest.mark.parametrize("kind", KINDS)
def test_it_is_closed_as_the_last_finished_task_left_it(gateway, profile, kind, end):
    with writing(profile, kind, ENDS[end]):
        launcher, _ = after_two_tasks(gateway)
        gateway.send(tasks(3, input="last", remaining_ms=1400, expires_ms=1500))
        eventually(lambda: is_let_go(launcher))
        assert KINDS[kind][2](profile.with_name("archive"))[:2] == ["a", "b"]


def test_a_spare_that_has_loaded_takes_no_task_from_the_process_that_has_the_archive(gateway, profile):
    with writing(profile, "tar", "pass"):
        gateway.accept()
        pid = gateway.ask(1, "a")[1]
        time.sleep(3)  # for the spare
        assert gateway.ask(2, "b")[1] == pid


def test_a_kill_between_tasks_loses_nothing(gateway, profile):
    with writing(profile, "tar", "pass"):
        launcher, pid = after_two_tasks(gateway)
        os.kill(pid, signal.SIGKILL)
        eventually(lambda: is_let_go(launcher))
    with tarfile.open(profile.with_name("archive")) as archive:
        assert archive.getnames() == ["a", "b"]


@pytest.mark.parametrize(("mode", "names"), [("a", ["a", "b", "last", "new"]), ("w", ["new"])])
def test_neither_an_archive_that_was_closed_nor_another_file_is_cut_back(gateway, profile, mode, names):
    again = f"z = zipfile.ZipFile(PATH, {mode!r}); z.writestr('new', 'y' * 999); z.close()"
    with writing(profile, "zip", f"archive.close(); {again}; os._exit(1)"):
        launcher, _ = after_two_tasks(gateway)
        assert gateway.ask(3, "last")[0] == wire.ERROR
        eventually(lambda: is_let_go(launcher))
    assert zipfile.ZipFile(profile.with_name("archive")).namelist() == names
    assert profile.with_name("archive.log").read_text().split() == ["a", "b", "last"]


@pytest.mark.parametrize("kind", KINDS)
def test_one_that_the_crashing_task_had_closed_is_left_alone(gateway, profile, kind):
    with writing(profile, kind, "archive.close(); os._exit(1)"):
        launcher, _ = after_two_tasks(gateway)
        assert gateway.ask(3, "last")[0] == wire.ERROR
        eventually(lambda: is_let_go(launcher))
    assert KINDS[kind][2](profile.with_name("archive")) == ["a", "b", "last"]
