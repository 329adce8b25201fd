"""An isolated handler's write to a writer that the worker opened is kept, or refused with advice."""

import io

import pytest
import zstandard

from tallyhouse import values
from tallyhouse.wire import worker as wire
from tallyhouse.worker.unshared_writers import _uncollected
from tests.worker.test_sharing import ADVICE, isolated

ARROW = "import pyarrow as pa, pyarrow.parquet as pq\ntable = pa.table({'a': [1]})"
WRITERS = {  # what each needs, how it is opened, and what is written
    "zstandard": ("import zstandard", "zstandard.open(path, 'wb')", "b'line'"),
    "gzip": ("import gzip", "gzip.open(path, 'wb')", "b'line'"),
    "arrow": (ARROW, "pa.output_stream(path, compression='gzip')", "b'line'"),
    "parquet": (ARROW, "pq.ParquetWriter(path, table.schema)", "table"),
}
STDIO = """
libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
opened = lambda mode: ctypes.c_void_p(libc.fopen(sys.argv[1].encode() + b".log", mode))
"""


@pytest.mark.parametrize("kind", WRITERS)
def test_the_workers_writer_is_refused_and_a_handlers_own_is_not(gateway, profile, tmp_path, kind):
    imports, opening, data = WRITERS[kind]
    setup = f"""
{imports}
opened = lambda path: {opening}
logs = {{"worker": opened("{tmp_path}/log")}}
def write(whose):
    (logs.get(whose) or opened("{tmp_path}/own")).write({data})
    return 7
"""
    with isolated(profile, setup, "write(task.input)", last="worker.run()\nwrite('worker')") as process:
        gateway.accept()
        code, text = gateway.ask(1, "worker")
        assert code == wire.ERROR and ADVICE in text.decode()
        assert gateway.ask(2, "own") == (values.INT, 7)
        process.terminate()
        assert process.wait(20) == 0


@pytest.mark.parametrize("module", ["gzip", "zstandard"])
def test_a_write_through_a_held_method_fails_and_spoils_nothing(gateway, profile, tmp_path, module):
    setup = f"import {module}\nlog = {module}.open('{tmp_path}/log', 'wb')\n(write := log.write)(b'first')"
    last = f"worker.run()\nlog.close()\nprint({module}.open('{tmp_path}/log').read())"
    with isolated(profile, setup, "write(b'lost')", last=last) as process:
        gateway.accept()
        assert gateway.ask(1)[0] == wire.ERROR
        process.terminate()
        assert process.communicate(timeout=20)[0].endswith("b'first'\n")


@pytest.mark.parametrize("module", ["gzip", "zstandard"])
def test_a_writer_that_only_the_worker_uses_is_left_whole(gateway, profile, module):
    setup = f"""
import pickle, tempfile, {module}
raw = tempfile.NamedTemporaryFile(dir=os.path.dirname(sys.argv[1]))
log = {module}.open(raw, "wb", **({{}} if "{module}" == "gzip" else {{"closefd": True}}))
(records := pickle.Pickler(log)).dump("first")
"""
    last = f"""
worker.run()
with open(raw.name, "rb") as saved:
    log.close(), raw.closed or raw.flush()
    print({module}.open(saved).read() == pickle.dumps("first"))
"""
    with isolated(profile, setup, "7", last=last) as process:
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 7)
        process.terminate()
        assert process.communicate(timeout=20)[0].endswith("True\n")


def test_the_search_for_writers_goes_through_a_shared_dict_once():
    class Holder:
        __slots__ = ["held"]

    shared = {"writer": zstandard.ZstdCompressor().stream_writer(io.BytesIO())}
    holders = [Holder(), Holder(), Holder()]
    for holder in holders:
        holder.held = shared
    writer = shared["writer"]
    assert 0 < sum(each is writer for each in _uncollected({type(writer)})) < len(holders)


def test_writes_to_a_file_of_the_c_librarys_are_kept_once_each(gateway, profile):
    setup = f"{STDIO}\nlog = opened(b'w')\nlibc.fputs(b'worker ', log)"
    with isolated(profile, setup, "libc.fputs(b'handler ', log) if task.input else os._exit(1)") as process:
        gateway.accept()
        assert [gateway.ask(origin, origin % 2)[0] for origin in (1, 2, 3)][::2] == [values.INT] * 2
        process.terminate()
        assert process.wait(20) == 0
    assert sorted(profile.with_suffix(".toml.log").read_text().split()) == ["handler", "handler", "worker"]


def test_a_hook_that_leaves_a_native_writer_open_must_say_who_uses_it(profile):
    with isolated(profile, f"{STDIO}\nworker.on_start(lambda: opened(b'w'))", "1") as process:
        error = process.communicate(timeout=10)[1]
    assert (process.returncode, f"the file {profile}.log" in error, ADVICE in error) == (1, True, True)


def test_a_hook_may_leave_open_a_native_log_and_a_bare_descriptor(gateway, profile):
    hook = "lambda: (opened(b'a'), os.open(sys.argv[1] + '.bare', os.O_WRONLY | os.O_CREAT))"
    shell = ["sh", "-c", f'exec "$@" 9>{profile}.lock', "sh"]  # what it inherits is no hook's doing
    with isolated(profile, f"{STDIO}\nworker.on_start({hook})", "7", prefix=shell):
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 7)
