"""What an isolated handler uses either works, or is refused with advice. Nothing is lost in silence."""

import bz2
import gzip
import lzma
import sys
import zipfile
import zlib
from operator import ne

import psutil
import pytest

from tallyhouse import values
from tallyhouse.wire import worker as wire
from tests.worker.hosts import eventually, running, script
from tests.worker.scripted import tasks

ADVICE = "if not th.is_isolated():"


def isolated(profile, setup, answer, **options):
    return script(profile, f"{setup}\nworker.handler('h', isolate=True)(lambda task: {answer})", **options)


IMPORTS = """
import asyncio, csv, gzip, multiprocessing, numpy, pyarrow.csv, queue, threading
from concurrent import futures
path = sys.argv[1] + ".file"
"""
EMPTYING = [
    "open(path, 'w')",
    "gzip.open(path, 'wt')",
    "{'deep': [csv.writer(open(path, 'w'))]}",
    "numpy.memmap(path, mode='w+', shape=9)[2:]",
]
REPEATABLE = [
    "open(sys.argv[1])",
    "pyarrow.csv.CSVWriter(pyarrow.output_stream(f'{path}.{os.getpid()}'), pyarrow.schema([]))",
    "queue.SimpleQueue()",
    "queue.Queue()",
    "asyncio.Queue()",
    "gzip.open(path, 'at')",
    "threading.Thread()",
    "futures.ProcessPoolExecutor()",
    "multiprocessing.Queue()",
    "multiprocessing.Pipe()",
    "multiprocessing.Value('i')",
    "multiprocessing.RawValue('i')",
    "numpy.frombuffer(multiprocessing.RawArray('d', 9))",
    "bytes(3 << 20)",
]


@pytest.mark.parametrize("made", EMPTYING)
def test_what_would_empty_a_file_is_refused_at_the_start_by_line(profile, made):
    with isolated(profile, f"{IMPORTS}thing = {made}", "thing") as process:
        error = process.communicate(timeout=20)[1].partition("handler 'h' cannot start")[2]
    assert f"would empty {profile}.file, at line 8" in error and ADVICE in error


def test_each_process_makes_its_own_of_what_cannot_be_shared(gateway, profile):
    setup = f"""{IMPORTS}things = [{", ".join(REPEATABLE)}]
kinds = lambda task: [type(each).__name__ for each in things]
worker.handler("plain")(kinds)"""
    with isolated(profile, setup, "kinds(task)", options="slots=1000"):
        gateway.accept()
        answer = gateway.ask(1)
        gateway.send(tasks(2, handler="plain"))
        assert gateway.row()[1:] == answer and len(values.decode(answer[1])) == len(REPEATABLE)


@pytest.mark.parametrize("opening", ["os.openpty()[0]", "os.eventfd(9)", "os.pipe()[1]"])
def test_a_bare_descriptor_is_the_processs_own(gateway, profile, opening):
    setup = f"first = {opening}\nworker.on_start(lambda: globals().update(end={opening}))"
    with isolated(profile, setup, "os.write(first, bytes(8)) + os.write(end, bytes(8))"):
        gateway.accept()
        assert [gateway.ask(origin) for origin in (1, 2)] == [(values.INT, 16)] * 2


def test_a_python_without_memfd_will_do(gateway, profile):
    with isolated(profile, "vars(os).pop('memfd_create', None)", "7"):
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 7)


def test_processes_share_no_native_generator(gateway, profile):
    setup = """
import sqlite3
draw = lambda: sqlite3.connect(":memory:").execute("select random()").fetchone()[0]
draw()
"""
    with isolated(profile, setup, "[draw(), ctypes.CDLL(None).rand()] if task.input else os._exit(1)"):
        gateway.accept()
        first, _, second = (gateway.ask(origin, origin % 2)[1] for origin in (1, 2, 3))
    assert all(map(ne, values.decode(first), values.decode(second)))


def test_a_scripts_classes_caches_and_closures_work(gateway, profile):
    body = """
        import dataclasses, enum, functools, socket, xml.dom.minidom
        Kind = enum.Enum("Kind", "A B")

        @dataclasses.dataclass
        class Judge:
            kind: Kind
            @functools.cached_property
            def name(self):
                return self.kind.name

        @functools.cache
        def factorial(n):
            return n * factorial(n - 1) if n else 1

        def main():
            link, judge = None, Judge(Kind.B)

            @worker.on_start(per_process=True)
            def connect():
                nonlocal link
                link = socket.socket()
                worker.add_secret("not for seals")

            def depth(n):
                return n and depth(n - 1) + 1

            @worker.handler("h", isolate=True)
            def grade(task):
                tag = xml.dom.minidom.parseString("<a/>").firstChild.tagName
                return [judge.name, factorial(4), link.fileno() > 0, depth(3), tag, worker.slots, sys.argv[1]]
        main()
    """
    with script(profile, body):
        gateway.accept()
        assert values.decode(gateway.ask(1)[1]) == ["B", 24, True, 3, "a", 32, str(profile)]


def test_a_handler_may_look_up_the_scripts_names_as_it_runs(gateway, profile):
    setup = "log, LIMIT = open(sys.argv[1]), 7\ndef score_a(): return LIMIT"
    with isolated(profile, setup, "globals()['score_' + task.input]() + eval('len(sys.argv)')"):
        gateway.accept()
        assert gateway.ask(1, "a") == (values.INT, 9)


def test_a_traceback_shows_the_scripts_lines(gateway, profile, tmp_path):
    (tmp_path / "judge.py").write_text("""import sys, tallyhouse as th
worker = th.Worker(sys.argv[1])
@worker.handler("h", isolate=True)
def grade(task):
    return 1 / 0
worker.run()
""")
    with running(sys.executable, tmp_path / "judge.py", profile):
        gateway.accept()
        assert b'judge.py", line 5, in grade\n    return 1 / 0' in gateway.ask(1)[1]


@pytest.mark.parametrize(
    "setup",
    [
        "items = multiprocessing.Manager().Queue()",
        "worker.on_start(lambda: globals().update(items=multiprocessing.Manager().Queue()))",
    ],
)
def test_a_managers_queue_that_would_not_reach_the_worker_is_refused(profile, setup):
    with isolated(profile, f"import multiprocessing\n{setup}", "items.put('arrived')") as process:
        error = process.communicate(timeout=20)[1].partition("handler 'h' cannot start")[2]
    assert "a multiprocessing manager of its own, at line" in error and ADVICE in error


def test_a_managers_queue_reaches_the_worker_by_its_address(gateway, profile):
    setup = """
import multiprocessing.managers, queue
with multiprocessing.Manager() as passing:
    passing.list()
worker.on_start(lambda: globals().update(own=multiprocessing.Manager().list()), per_process=True)
shared = queue.Queue()
def the_queue(): return shared
class Shared(multiprocessing.managers.BaseManager): ...
Shared.register("items", the_queue)
manager = Shared(sys.argv[1] + ".socket", b"key", ctx=multiprocessing.get_context("fork"))
manager.connect() if th.is_isolated() else manager.start()
items = manager.items()
worker.on_outcome(lambda _: print(items.get(), flush=True) or worker.drain())
"""
    with isolated(profile, setup, "items.put('arrived')") as process:
        gateway.accept()
        gateway.ask(1)
        assert "arrived" in process.communicate(timeout=20)[0]


def test_a_hook_may_load_only_in_the_processes(gateway, profile):
    setup = """
import numpy
worker.on_start(lambda: th.is_isolated() and globals().update(weights=numpy.ones(100 << 20, "u1")))
"""
    with isolated(profile, setup, "weights.put(0, 2) or int(weights.sum())") as process:
        gateway.accept()
        assert gateway.ask(1) == (values.INT, (100 << 20) + 1)
        assert psutil.Process(process.pid).memory_info().rss < 100 << 20


def test_records_reach_the_log_whole_though_their_process_crashes(gateway, profile, tmp_path):
    setup = f"""
import logging
logging.basicConfig(filename="{tmp_path}/log", level="INFO", format="%(who)s %(message)s")
log = logging.LoggerAdapter(logging.getLogger("judge"), dict(who="me"))
log.logger.addFilter(lambda record: "private" not in record.getMessage())
th.is_isolated() or log.info("loaded")
def grade():
    log.debug("too low"), log.info("private"), log.info("%s", "x" * 500_000)
    try:
        1 / 0
    except Exception:
        log.exception("failed")
    os._exit(1)
"""
    with isolated(profile, setup, "grade()") as process:
        gateway.accept()
        gateway.ask(1)
        process.terminate()
        assert process.wait(10) == 0
    lines = (tmp_path / "log").read_text().splitlines()
    assert lines[:3] == ["me loaded", "me " + "x" * 500_000, "me failed"]
    assert lines[-1].startswith("ZeroDivisionError")


@pytest.mark.parametrize("queue", ["multiprocessing.Queue()", "queue.Queue()"])
def test_logs_pass_through_a_queue_that_the_worker_has_used(gateway, profile, tmp_path, queue):
    setup = f"""
import logging.handlers, multiprocessing, queue
records, log = {queue}, logging.getLogger("audit")
logging.handlers.QueueListener(records, logging.FileHandler({str(tmp_path / "log")!r})).start()
log.addHandler(logging.handlers.QueueHandler(records))
worker.on_start(lambda: th.is_isolated() or log.error("loaded") or time.sleep(0.2))
"""
    with isolated(profile, setup, "log.error(task.input)"):
        gateway.accept()
        gateway.ask(1, "graded")
        eventually(lambda: (tmp_path / "log").read_text() == "loaded\ngraded\n")


READERS = {"gzip": zlib.decompressobj(31).decompress, "bz2": bz2.decompress, "lzma": lzma.decompress}


@pytest.mark.parametrize("module", READERS)
def test_a_processs_own_compressed_log_survives_its_crash(gateway, profile, tmp_path, module):
    setup = f"""
import {module}
@worker.on_start(per_process=True)
def start():
    global log
    log = {module}.open(f"{tmp_path}/{{os.getpid()}}", "wt")
"""
    with isolated(profile, setup, "log.write(task.input) and os.getpid() if task.input else os._exit(1)"):
        gateway.accept()
        pid, _, _ = (gateway.ask(origin, text)[1] for origin, text in enumerate(["a", "b", ""], 1))
    assert READERS[module]((tmp_path / str(pid)).read_bytes()) == b"ab"


def test_a_drain_closes_a_processs_own_files_and_runs_its_exit_hooks(gateway, profile, tmp_path):
    setup = f"""
import atexit, gzip, zipfile
if not th.is_isolated():
    atexit.register(print, "the worker ends")
def save(text):
    global log, archive
    log, archive = gzip.open("{tmp_path}/log", "wt"), zipfile.ZipFile("{tmp_path}/zip", "w")
    atexit.register(log.write, " and last")
    archive.writestr("a", text)
    return log.write(text)
"""
    with isolated(profile, setup, "save(task.input)") as process:
        gateway.accept()
        gateway.ask(1, "first")
        process.terminate()
        assert process.communicate(timeout=10)[0].count("the worker ends") == 1
    assert gzip.decompress((tmp_path / "log").read_bytes()) == b"first and last"
    with zipfile.ZipFile(tmp_path / "zip") as archive:
        assert archive.read("a") == b"first"


def test_hooks_may_use_multiprocessing_with_a_fork_server(gateway, profile, tmp_path):
    (tmp_path / "judge.py").write_text("""
import multiprocessing, sys, tallyhouse as th
from concurrent.futures import ProcessPoolExecutor
worker, made = th.Worker(sys.argv[1]), {}
@worker.on_start(per_process=True)
def start():
    made["lock"] = multiprocessing.Lock()
    made["pool"] = ProcessPoolExecutor(1)
    made["pool"].submit(abs, 1).result()
@worker.handler("h", isolate=True)
def grade(task):
    with made["lock"]:
        return made["pool"].submit(abs, -3).result()
if __name__ == "__main__":
    multiprocessing.set_start_method("forkserver")
    worker.run()
""")
    with running(sys.executable, tmp_path / "judge.py", profile) as process:
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 3)
        process.terminate()
        assert process.wait(10) == 0


@pytest.mark.parametrize("when", ["before the task", "during the task"])
def test_a_secret_that_is_added_after_the_start_is_redacted(gateway, profile, when):
    setup = """
import json, signal
def add(*_):
    worker.add_secret("new-\\"s\\u00e9cret")
    open(sys.argv[1] + ".added", "w").close()
signal.signal(signal.SIGUSR1, add)
import psutil
parent = psutil.Process().parent().ppid()
def leak(asked):
    if asked != "before the task":
        os.kill(parent, signal.SIGUSR1)
        while not os.path.exists(sys.argv[1] + ".added"):
            time.sleep(0.01)
    if asked:
        raise ValueError({"body": json.dumps("new-\\"s\\u00e9cret")})
"""
    with isolated(profile, setup, "leak(task.input)"):
        gateway.accept()
        if when == "before the task":
            gateway.ask(1)
        kind, text = gateway.ask(2, when)
    assert (kind, text.decode().splitlines()[-1]) == (wire.ERROR, """ValueError: {'body': '"[redacted]"'}""")


def test_what_a_process_writes_after_its_last_task_is_kept(gateway, profile, tmp_path):
    setup = f"import atexit\nopened = lambda: open('{tmp_path}/log', 'w')"
    with isolated(profile, setup, "atexit.register(opened().write, 'last') and 1") as process:
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 1)
        process.terminate()
        assert process.wait(20) == 0
    assert (tmp_path / "log").read_text() == "last"


LATER = {
    "thread": "threading.Thread(target=save).start()",
    "pool": "pool.submit(save) and None",
    "log": "log.error('handler')",
}


@pytest.mark.parametrize("kind", LATER)
def test_a_drain_waits_for_what_a_process_has_yet_to_write(gateway, profile, tmp_path, kind):
    setup = f"""
import logging.handlers, threading
from concurrent.futures import ThreadPoolExecutor
log = logging.getLogger("audit")
log.addHandler(logging.handlers.MemoryHandler(100, 99, logging.FileHandler("{tmp_path}/log")))
th.is_isolated() or log.error("worker")
@worker.on_start(per_process=True)
def start():
    global file, pool
    file, pool = open("{tmp_path}/log", "a"), ThreadPoolExecutor(1)
save = lambda: time.sleep(1.2) or file.write("handler\\n")
"""
    with isolated(profile, setup, LATER[kind]) as process:
        gateway.accept()
        assert gateway.ask(1)[0] != wire.ERROR
        process.terminate()
        assert process.wait(20) == 0
    assert sorted((tmp_path / "log").read_text().split()) == ["handler", "worker"]


def test_a_thread_that_never_ends_does_not_stop_a_processs_exit_functions(gateway, profile):
    answer = "atexit.register(print, 'saved') and threading.Timer(60, int).start()"
    with isolated(profile, "import atexit, threading", answer, options="grace=2") as process:
        gateway.accept()
        gateway.ask(1)
        process.terminate()
        output, errors = process.communicate(timeout=10)
    assert "saved" in output and "its threads are still at work" in errors
