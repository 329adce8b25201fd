"""What isolated processes inherit either works, or is refused with advice. Nothing is lost in silence."""

import bz2
import gzip
import lzma
import sys
import zipfile
import zlib

import pytest

from tallyhouse import values
from tallyhouse.wire import worker as wire
from tests.worker.hosts import eventually, running, script

ADVICE = "@worker.on_start(per_process=True)"
UNSAFE = {"the terminal /dev/ptmx": "os.openpty()[0]", "a descriptor of the kind [eventfd]": "os.eventfd(9)"}


def isolated(profile, setup, answer, **options):
    return script(profile, f"{setup}\nworker.handler('h', isolate=True)(lambda task: {answer})", **options)


@pytest.mark.parametrize("name", UNSAFE)
def test_a_hook_may_leave_open_only_what_is_known_to_be_safe(profile, name):
    with isolated(profile, f"os.openpty()\nworker.on_start(lambda: {UNSAFE[name]})", "1") as process:
        error = process.communicate(timeout=10)[1]
    assert (process.returncode, name in error, ADVICE in error) == (1, True, True)


def test_a_terminal_that_was_opened_at_import_is_cut(gateway, profile):
    with isolated(profile, "terminal, _ = os.openpty()", "os.write(terminal, b'1')"):
        gateway.accept()
        assert ADVICE in gateway.ask(1)[1].decode()


def test_each_process_has_its_own_place_in_a_folder_and_its_own_native_draws(gateway, profile):
    setup = """
import pathlib
@worker.on_start
def start():
    global listing, noise
    listing, noise = os.scandir(pathlib.Path(sys.argv[1]).parent), open("/dev/urandom", "rb", 0)
"""
    answer = (
        "[len(list(listing)), len(noise.read(3)), ctypes.CDLL(None).rand()] if task.input else os._exit(1)"
    )
    with isolated(profile, setup, answer):
        gateway.accept()
        first, _, second = (gateway.ask(origin, origin % 2)[1] for origin in (1, 2, 3))
    first, second = values.decode(first), values.decode(second)
    assert first[:2] == second[:2] == [1, 3]
    assert first[2] != second[2]


@pytest.mark.parametrize("queue", ["multiprocessing.Queue()", "queue.Queue()"])
def test_logs_pass_through_a_queue_that_the_worker_has_used(gateway, profile, tmp_path, queue):
    setup = f"""
import logging.handlers, multiprocessing, queue
records, log = {queue}, logging.getLogger("audit")
logging.handlers.QueueListener(records, logging.FileHandler({str(tmp_path / "log")!r})).start()
log.addHandler(logging.handlers.QueueHandler(records))
worker.on_start(lambda: log.error("loaded") or time.sleep(0.2))
"""
    with isolated(profile, setup, "log.error(task.input)"):
        gateway.accept()
        gateway.ask(1, "graded")
        eventually(lambda: (tmp_path / "log").read_text() == "loaded\ngraded\n")


@pytest.mark.parametrize(
    ("setup", "use"),
    [
        (
            "q = queue.Queue(); threading.Thread(target=q.get, daemon=True).start(); time.sleep(0.2)",
            "q.put(1)",
        ),
        (
            "pool = futures.ProcessPoolExecutor(1); pool.submit(abs, 1).result()",
            "pool.submit(abs, 1).result()",
        ),
    ],
)
def test_what_only_the_workers_threads_serve_fails_with_advice(gateway, profile, setup, use):
    with isolated(
        profile, f"import queue, threading\nfrom concurrent import futures\n{setup}", use
    ) as process:
        gateway.accept()
        try:
            assert ADVICE in gateway.ask(1)[1].decode()
        finally:
            process.terminate()
            process.wait(10)


def test_a_pool_of_threads_that_the_worker_has_used_still_works(gateway, profile):
    setup = (
        "from concurrent import futures\npool = futures.ThreadPoolExecutor(1); pool.submit(abs, 1).result()"
    )
    with isolated(profile, setup, "pool.submit(abs, -2).result()"):
        gateway.accept()
        assert gateway.ask(1)[1] == 2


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


def test_a_drain_closes_a_processs_own_files_and_runs_only_its_own_exit_hooks(gateway, profile, tmp_path):
    setup = f"""
import atexit, gzip, zipfile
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
worker.on_start(lambda: made.update(lock=multiprocessing.Lock()))
@worker.on_start(per_process=True)
def start():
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
def test_a_secret_that_is_added_after_the_fork_is_redacted(gateway, profile, when):
    setup = """
import json, signal
def add(*_):
    worker.add_secret("new-\\"s\\u00e9cret")
    open(sys.argv[1] + ".added", "w").close()
signal.signal(signal.SIGUSR1, add)
parent = os.getpid()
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


def test_a_queue_works_if_its_thread_is_started_again_after_each_fork(gateway, profile):
    setup = """
import queue, threading
records = queue.Queue()
def upload():
    while True:
        os.write(1, records.get())
        records.task_done()
start = lambda: threading.Thread(target=upload, daemon=True).start()
start()
os.register_at_fork(after_in_child=start)
time.sleep(0.2)
"""
    with isolated(profile, setup, "records.put(b'kept\\n') or records.join() or 7") as process:
        gateway.accept()
        assert [gateway.ask(origin) for origin in (1, 2)] == [(values.INT, 7)] * 2
        assert process.stdout.readline() == "kept\n"


def test_a_queue_takes_items_while_its_thread_is_still_loading(gateway, profile):
    setup = """
import queue, threading
records, loaded, first = queue.Queue(), threading.Event(), os.getpid()
def upload():
    os.getpid() == first or loaded.wait()
    while True:
        os.write(1, records.get())
        records.task_done()
@worker.on_start(per_process=True)
def start():
    threading.Thread(target=upload, daemon=True).start()
    while os.getpid() == first and not records.not_empty._waiters:
        time.sleep(0.01)
"""
    answer = "records.put(b'kept\\n') or loaded.set() or records.join() or 7"
    with isolated(profile, setup, answer) as process:
        gateway.accept()
        assert [gateway.ask(origin) for origin in (1, 2)] == [(values.INT, 7)] * 2
        assert process.stdout.readline() == "kept\n"


def test_a_thread_that_serves_another_queue_with_the_same_code_is_no_reader(gateway, profile):
    setup = """
import queue, threading
class Sink(threading.Thread):
    def __init__(self):
        super().__init__(daemon=True)
        self.queue = queue.Queue()
        self.start()
    def run(self):
        while True:
            self.queue.get()
audit = Sink()
while not audit.queue.not_empty._waiters:
    time.sleep(0.01)
worker.on_start(per_process=True)(lambda: Sink())
"""
    with isolated(profile, setup, "audit.queue.put(1) or 7"):
        gateway.accept()
        assert ADVICE in gateway.ask(1)[1].decode()


def test_a_thread_pool_of_multiprocessing_works_within_the_process(gateway, profile):
    setup = "from multiprocessing.pool import ThreadPool\npool = ThreadPool(2)"
    with isolated(profile, setup, "sum(pool.map(abs, [-3, 4])) + pool.apply(os.getpid) - os.getpid()"):
        gateway.accept()
        assert [gateway.ask(origin) for origin in (1, 2)] == [(values.INT, 7)] * 2


@pytest.mark.parametrize("module", ["gzip", "zstandard"])
def test_a_csv_writer_over_the_workers_compressed_file_is_refused(gateway, profile, tmp_path, module):
    setup = f"""
import csv, {module}
log = {module}.open("{tmp_path}/log", "wt")
rows = csv.writer(log)
rows.writerow(["first"])
"""
    last = f"worker.run()\nlog.close()\nprint({module}.open('{tmp_path}/log', 'rt').read().split())"
    with isolated(profile, setup, "rows.writerow(['lost'])", last=last) as process:
        gateway.accept()
        kind, text = gateway.ask(1)
        assert kind == wire.ERROR and b"cannot share a compressed file" in text
        process.terminate()
        assert process.communicate(timeout=20)[0].endswith("['first']\n")


def test_what_a_process_writes_after_its_last_task_is_kept(gateway, profile, tmp_path):
    setup = f"import atexit\nlog = open('{tmp_path}/log', 'w')"
    with isolated(profile, setup, "atexit.register(log.write, 'last') and 1") as process:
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
file, pool, log = logging.FileHandler("{tmp_path}/log"), ThreadPoolExecutor(1), logging.getLogger("audit")
log.addHandler(logging.handlers.MemoryHandler(100, 99, file))
log.error("worker")
save = lambda: time.sleep(1.2) or file.stream.write("handler\\n")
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


def test_a_queue_that_one_of_the_workers_tasks_waits_on_is_refused(gateway, profile):
    setup = """
items, readers = asyncio.Queue(), []
@worker.on_start
async def start():
    readers.append(asyncio.create_task(items.get()))
    await asyncio.sleep(0)
"""
    with isolated(profile, setup, "items.put(1)"):
        gateway.accept()
        assert ADVICE in gateway.ask(1)[1].decode()


def test_a_thread_with_another_queue_in_a_slot_or_a_dict_is_no_reader(gateway, profile):
    setup = """
import queue, threading
class Sink:
    __slots__ = ["queues"]
    def __init__(self):
        self.queues = {"a": queue.Queue()}
        threading.Thread(target=self.run, daemon=True).start()
    def run(self):
        self.queues["a"].get()
audit = Sink()
while not audit.queues["a"].not_empty._waiters:
    time.sleep(0.01)
worker.on_start(per_process=True)(lambda: Sink())
"""
    with isolated(profile, setup, "audit.queues['a'].put(1) or 7"):
        gateway.accept()
        assert ADVICE in gateway.ask(1)[1].decode()
