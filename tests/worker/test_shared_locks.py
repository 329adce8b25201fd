"""The locks and queues of `multiprocessing` stay sound when an isolated process that shares them dies."""

from itertools import count, islice

import psutil
import pytest

from tallyhouse import values
from tallyhouse.model.outcome import Code
from tallyhouse.wire import worker as wire
from tests.worker.hosts import eventually
from tests.worker.scripted import outcomes, tasks
from tests.worker.test_sharing import isolated


@pytest.mark.parametrize("ending", ["cancel", "crash"])
@pytest.mark.parametrize("lock", ["Lock()", "RLock()", "Semaphore(1)", "Value('i').get_lock()"])
def test_a_process_that_dies_gives_back_its_locks(gateway, profile, lock, ending):
    setup = f"""
import multiprocessing
lock = multiprocessing.{lock}
def hold(ending):
    with lock:
        print(flush=True)
        return ending and (os._exit(1) if ending == "crash" else time.sleep(60)) or 7
"""
    with isolated(profile, setup, "hold(task.input)", options="slots=1") as process:
        gateway.accept()
        gateway.send(tasks(1, input=ending))
        process.stdout.readline()
        gateway.send(outcomes(Code.CANCELLED, 1)) if ending == "cancel" else gateway.row()
        assert gateway.ask(2)[1] == 7


@pytest.mark.parametrize(("taker", "left"), [("hook", 2), ("thread", 2), ("task", 1)])
def test_a_semaphore_kept_across_tasks_is_given_back_and_a_signal_is_not(gateway, profile, taker, left):
    setup = f"""
import multiprocessing, threading
places, is_first, inside = multiprocessing.Semaphore(2), multiprocessing.RawValue("i", 1), threading.Event()
def hold():
    with places:
        inside.set(), time.sleep(60)
def take(taker):
    if taker == "{taker}" and is_first.value and os.getpid() != parent:
        is_first.value = 0
        threading.Thread(target=hold).start() or inside.wait() if taker == "thread" else places.acquire()
parent = os.getpid()
worker.on_start(per_process=True)(lambda: take("hook"))
"""
    answer = "os._exit(1) if task.input else take('thread') or take('task') or places.get_value()"
    with isolated(profile, setup, answer, options="slots=1"):
        gateway.accept()
        assert [gateway.ask(origin)[1] for origin in (1, 2)] == [1, 1]
        assert gateway.ask(3, True)[0] == wire.ERROR
        assert gateway.ask(4)[1] == left


WRITER = """
import multiprocessing, pathlib, threading
queue, go = multiprocessing.{kind}(), pathlib.Path(sys.argv[1] + ".go")
def read():
    while not go.exists():
        time.sleep(0.01)
    while True:
        print(len(queue.get()), file=sys.stderr, flush=True)  # where no other process's line can cut in
threading.Thread(target=read, daemon=True).start()
def write(size):
    print(os.getpid(), flush=True)
    queue.put("." * size)
    time.sleep(60 * (size > 1))
"""


@pytest.mark.parametrize("kind", ["SimpleQueue", "Queue"])
def test_a_cancel_does_not_tear_a_message_on_a_queue(gateway, profile, kind):
    with isolated(profile, WRITER.format(kind=kind), "write(task.input)", options="slots=1") as process:
        gateway.accept()
        gateway.send(tasks(1, input=1_000_000))
        writer = psutil.Process(int(process.stdout.readline()))
        eventually(lambda: gateway.frame() and writer.status() == psutil.STATUS_SLEEPING)
        gateway.send(outcomes(Code.CANCELLED, 1))
        gateway.frame(), gateway.frame()
        profile.with_suffix(".toml.go").touch()
        assert gateway.ask(2, 1)[0] == values.BLOB
        assert {"1000000\n", "1\n"} == set(
            islice(filter(lambda line: line.strip().isdigit(), process.stderr), 2)
        )


HALF_WRITTEN = """
import multiprocessing, pathlib, threading
queue, go = multiprocessing.{kind}, pathlib.Path(sys.argv[1] + ".go")
text = "".join(map(str, range(200_000)))
def read():
    while queue.empty():
        time.sleep(0.01)
    print("begun", flush=True)
    while not go.exists():
        time.sleep(0.01)
    print([queue.get() for _ in range(2)] == [text, "next"], file=sys.stderr, flush=True)
(reader := threading.Thread(target=read, daemon=True)).start()
def write(is_long):
    is_long and print(os.getpid(), flush=True)
    queue.put(text if is_long else "next")
    return time.sleep(60 * is_long) or 7
"""


def start_write(gateway, process):
    gateway.accept()
    gateway.send(tasks(1, input=True, remaining_ms=60_000))
    writer = psutil.Process(int(process.stdout.readline()))
    assert process.stdout.readline() == "begun\n"
    return writer


@pytest.mark.parametrize(
    ("kind", "ending"), [("SimpleQueue()", "crash"), ("Queue(1)", "crash"), ("SimpleQueue()", "cancel")]
)
def test_a_message_whose_writer_dies_halfway_arrives_whole(gateway, profile, kind, ending):
    with isolated(profile, HALF_WRITTEN.format(kind=kind), "write(task.input)") as process:
        writer = start_write(gateway, process)
        if ending == "crash":
            writer.kill()
            assert wire.ERROR in gateway.row()
        else:
            gateway.send(outcomes(Code.CANCELLED, 1))
        eventually(lambda: not psutil.pid_exists(writer.pid))
        profile.with_suffix(".toml.go").touch()
        assert gateway.ask(2, False) == (values.INT, 7)
        assert next(line for line in process.stderr if line in ("True\n", "False\n")) == "True\n"


def test_a_queue_is_whole_after_a_drain_that_killed_its_writer(gateway, profile):
    setup, last = (
        HALF_WRITTEN.format(kind="SimpleQueue()"),
        "worker.run()\ngo.touch()\nwrite(0)\nreader.join()",
    )
    with isolated(profile, setup, "write(task.input)", options="grace=0.5", last=last) as process:
        start_write(gateway, process)
        process.terminate()
        assert process.communicate(timeout=10)[1].endswith("True\n")


def test_a_process_that_dies_waiting_for_an_event_does_not_hang_whoever_sets_it(gateway, profile):
    setup = "import multiprocessing\nevent = multiprocessing.Event()"
    answer = "(print(flush=True) or event.wait()) if task.input else event.set() or 7"
    with isolated(profile, setup, answer, options="slots=1") as process:
        gateway.accept()
        gateway.send(tasks(1, input=True))
        process.stdout.readline()
        gateway.frame(), gateway.frame()
        gateway.send(outcomes(Code.CANCELLED, 1))
        assert gateway.ask(2)[1] == 7


def test_a_process_that_dies_while_it_sets_a_shared_value_gives_back_its_lock(gateway, profile):
    setup = """
import multiprocessing
shared = multiprocessing.Value("i")
class Fatal:
    __index__ = lambda self: os._exit(1)
def store(is_fatal):
    shared.value = Fatal() if is_fatal else 7
    return shared.value
"""
    with isolated(profile, setup, "store(task.input)", options="slots=1"):
        gateway.accept()
        assert gateway.ask(1, True)[0] == wire.ERROR
        assert gateway.ask(2, False) == (values.INT, 7)


@pytest.mark.parametrize("kind", ["Queue", "JoinableQueue"])
def test_a_cancel_during_a_put_costs_a_queue_none_of_its_places(gateway, profile, kind):
    setup = f"""
import multiprocessing, threading
queue = multiprocessing.{kind}(1)
def read():
    while True:
        queue.get()
        getattr(queue, "task_done", int)()
threading.Thread(target=read, daemon=True).start()
class Slow:
    def __reduce__(self):
        print(os.getpid(), flush=True)
        time.sleep(1)
        return int, ()
"""
    answer = "queue.put(Slow()) or time.sleep(60) if task.input else queue.put(1, timeout=5) or 7"
    with isolated(profile, setup, answer) as process:
        gateway.accept()
        gateway.send(tasks(1, input=True, remaining_ms=60_000))
        writer = int(process.stdout.readline())
        gateway.send(outcomes(Code.CANCELLED, 1))
        eventually(lambda: not psutil.pid_exists(writer))
        assert [gateway.ask(origin) for origin in (2, 3)] == [(values.INT, 7)] * 2


def test_a_crash_during_a_put_costs_a_queue_none_of_its_places(gateway, profile):
    setup = """
import multiprocessing
queue = multiprocessing.Queue(1)
class Fatal:
    __reduce__ = lambda self: os._exit(1)
"""
    with isolated(profile, setup, "queue.put(Fatal()) if task.input else queue.qsize()"):
        gateway.accept()
        assert gateway.ask(1, True)[0] == wire.ERROR
        assert gateway.ask(2) == (values.INT, 0)


def test_a_crash_while_another_thread_waits_for_a_lock_does_not_keep_it(gateway, profile):
    setup = """
import multiprocessing, threading
lock, holding_the_gil = multiprocessing.Lock(), ctypes.PyDLL(None)
def crash():
    sys.setswitchinterval(5)
    lock.acquire()
    threading.Thread(target=lock.acquire).start()
    time.sleep(0.02)
    lock.release()
    holding_the_gil.usleep(100_000)
    os._exit(1)
"""
    with isolated(profile, setup, "crash() if task.input else int(lock.acquire(timeout=2))"):
        gateway.accept()
        assert gateway.ask(1, True)[0] == wire.ERROR
        assert gateway.ask(2) == (values.INT, 1)


def test_a_crash_gives_back_the_places_of_the_items_that_it_had_not_sent(gateway, profile):
    setup = "import multiprocessing\nqueue = multiprocessing.Queue(1)\nqueue._wlock.acquire()"
    with isolated(profile, setup, "queue.put(1) or os._exit(1) if task.input else queue.qsize()"):
        gateway.accept()
        assert gateway.ask(1, True)[0] == wire.ERROR
        assert gateway.ask(2) == (values.INT, 0)


SMALL_FILES = "import resource\nlimit = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000))"


@pytest.mark.parametrize("kind", ["Queue(1)", "SimpleQueue()"])
def test_an_item_over_the_limit_on_file_size_arrives(gateway, profile, kind):
    setup = f"{SMALL_FILES}\nimport multiprocessing, threading\nqueue = multiprocessing.{kind}\n" + (
        "got = multiprocessing.RawValue('i')\n"
        "def read():\n"
        "    while True:\n"
        "        size = len(queue.get())\n"
        "        got.value += size\n"
        "threading.Thread(target=read, daemon=True).start()"
    )
    with isolated(profile, setup, "limit() or queue.put('.' * task.input) if task.input else got.value"):
        gateway.accept()
        origins = count(1)
        for size in 500_000, 50_000:
            assert gateway.ask(next(origins), size)[0] != wire.ERROR
        eventually(lambda: gateway.ask(next(origins))[1] == 550_000)


def test_a_death_halfway_through_an_item_over_that_limit_ends_the_worker(gateway, profile):
    setup = SMALL_FILES + HALF_WRITTEN.format(kind="Queue()")
    with isolated(profile, setup, "limit() or write(task.input)") as process:
        start_write(gateway, process).kill()
        assert "halfway through" in process.communicate(timeout=10)[1]
        assert process.returncode == 1


def test_an_item_that_cannot_be_sent_is_logged_and_gives_back_its_place(gateway, profile):
    setup = "import multiprocessing\nqueue = multiprocessing.Queue(1)"
    answer = "os.close(queue._writer.fileno()) or queue.put(1) or queue.put(2, timeout=5) or 7"
    with isolated(profile, setup, answer) as process:
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 7)
        process.terminate()
        assert process.communicate(timeout=10)[1].count("could not be sent") == 2
