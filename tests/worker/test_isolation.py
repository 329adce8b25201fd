"""Isolated handlers share what was loaded, and never a connection, a file position or a random stream."""

import socketserver
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler

import pytest

import tallyhouse as th
from tallyhouse import values
from tests.worker.hosts import job_for, script

pytestmark = pytest.mark.slow

ITEMS = 40


class HttpModel(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        time.sleep(0.01)
        self.send_response(200)
        self.send_header("Content-Length", str(len(self.path) - 1))
        self.end_headers()
        self.wfile.write(self.path[1:].encode())

    def log_message(self, *_):
        pass


class LineModel(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            time.sleep(0.01)
            self.wfile.write(line)


@contextmanager
def model(kind):
    """Answers each number with itself, on connections that it keeps open."""
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), kind, bind_and_activate=False) as server:
        server.daemon_threads, server.request_queue_size = True, 64
        server.server_bind()
        server.server_activate()
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        try:
            yield server.server_address
        finally:
            server.shutdown()


def ask_all(client, **settings):
    job = job_for(client, 1, deadline=30, **settings)
    return [pending.result(40) for pending in [job.submit(number) for number in range(ITEMS)]]


HTTP = """
    import http.client
    def connect():
        global link
        link = http.client.HTTPConnection(*WHERE)
        link.connect()
    def ask(task):
        link.request("GET", f"/{task.input}")
        return int(link.getresponse().read())
"""
SOCKET = """
    import socket
    def connect():
        global link
        link = socket.create_connection(WHERE).makefile("rwb", 0)
    def ask(task):
        link.write(b"%d\\n" % task.input)
        return int(link.readline())
"""
STREAMS = """
    async def connect():
        global reader, writer
        reader, writer = await asyncio.open_connection(*WHERE)
    async def ask(task):
        writer.write(b"%d\\n" % task.input)
        return int(await reader.readline())
"""
PROGRAM = """
    import subprocess
    def connect():
        global cat
        cat = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    def ask(task):
        cat.stdin.write(b"%d\\n" % task.input)
        time.sleep(0.01 * (task.input % 3))
        return int(cat.stdout.readline())
"""
FILE = """
    import tempfile
    def connect():
        global data
        with tempfile.NamedTemporaryFile(buffering=0) as file:
            file.write(bytes(range(256)))
            data = open(file.name, "rb", buffering=0)
    def ask(task):
        data.seek(task.input)
        time.sleep(0.01)
        return data.read(1)[0]
"""
DATABASE = """
    import sqlite3, tempfile
    folder = tempfile.TemporaryDirectory(dir=os.path.dirname(sys.argv[1]))
    def connect():
        global database
        database = sqlite3.connect(f"{folder.name}/data", isolation_level=None)
        database.execute("create table if not exists seen (number)")
    def ask(task):
        return database.execute("insert into seen values (?) returning number", [task.input]).fetchall()[0][0]
"""
IN_HOOK, AT_IMPORT = "worker.on_start(connect)", "connect()"
PER_PROCESS = "worker.on_start(connect, per_process=True)"
TWO_WAY = {"socket": SOCKET, "asyncio": STREAMS, "pipes": PROGRAM, "database": DATABASE}


def isolated(cluster, body, where, opened):
    body += f"    WHERE = {where}\n    {opened}\n    worker.handler('h', isolate=True)(ask)"
    return script(cluster.profile("worker"), body, "slots=4")


@pytest.mark.parametrize(
    ("body", "kind", "opened"),
    [
        pytest.param(HTTP, HttpModel, IN_HOOK, id="http"),
        pytest.param(HTTP, HttpModel, AT_IMPORT, id="http at import"),
        *(pytest.param(body, LineModel, PER_PROCESS, id=name) for name, body in TWO_WAY.items()),
        pytest.param(FILE, LineModel, IN_HOOK, id="file"),
    ],
)
def test_each_item_gets_its_own_answer(cluster, client, body, kind, opened):
    with model(kind) as where, isolated(cluster, body, where, opened):
        assert [seal.value for seal in ask_all(client)] == list(range(ITEMS))


@pytest.mark.parametrize("name", TWO_WAY)
def test_a_hook_that_leaves_open_what_cannot_be_shared_is_refused_at_the_start(cluster, name):
    with model(LineModel) as where, isolated(cluster, TWO_WAY[name], where, IN_HOOK) as process:
        error = process.communicate(timeout=20)[1]
    assert process.returncode == 1
    assert "Invalid: the on_start hook connect left open" in error
    assert "@worker.on_start(per_process=True)" in error


@pytest.mark.parametrize("name", ["socket", "pipes", "database"])
def test_the_use_of_what_was_cut_fails_and_says_what_to_do(cluster, client, name):
    with model(LineModel) as where, isolated(cluster, TWO_WAY[name], where, AT_IMPORT):
        seal = job_for(client, 1, deadline=5).submit(1).result(20)
    assert seal.status == "short"
    assert "@worker.on_start(per_process=True)" in seal.record.errors[0]


@pytest.mark.parametrize("per_process", [None, True])
def test_no_two_tasks_draw_alike(cluster, client, per_process):
    body = f"""
        import gc, random, numpy as np
        at_import, sequence = np.random.default_rng(), np.random.SeedSequence()
        gc.freeze()

        @worker.on_start(per_process={per_process})
        def seed():
            global fresh, seeded, legacy, plain
            fresh, seeded = np.random.default_rng(), np.random.Generator(np.random.Philox(1))
            legacy, plain = np.random.RandomState(1), random.Random(1)
            legacy.normal()
            random.seed(1)
            np.random.seed(1)

        @worker.handler("h", isolate=True)
        def draw(task):
            time.sleep(0.02)
            spawned = fresh.spawn(1)[0], np.random.default_rng(sequence.spawn(1)[0])
            streams = at_import, fresh, seeded, *spawned, plain, random, np.random
            return [os.getpid(), legacy.normal(), *(stream.random() for stream in streams)]
    """
    with script(cluster.profile("worker"), body, "slots=4"):
        pids, *draws = zip(
            *(seal.value[0].item for seal in ask_all(client, aggregate=th.Collect())), strict=True
        )
    assert len(set(pids)) > 1
    assert [len(set(stream)) for stream in draws] == [ITEMS] * 9


def test_only_the_hooks_that_ask_for_it_run_again_and_a_failure_costs_one_task(gateway, profile):
    body = """
        import socket
        ran, failures, parent = [], [OSError("the model is down")], os.getpid()
        worker.on_start(lambda: ran.append("load"))

        @worker.on_start(per_process=False)
        def download():
            ran.append("download")
            globals().update(a=socket.socketpair())

        @worker.on_start(per_process=True)
        def connect():
            if os.getpid() != parent and failures:
                raise failures.pop()
            ran.append("connect")
            globals().update(b=socket.socketpair())

        worker.handler("h", isolate=True)(lambda task: ran)
    """
    with script(profile, body):
        gateway.accept()
        assert b"the model is down" in gateway.ask(1)[1]
        for origin in 2, 3:
            assert values.decode(gateway.ask(origin)[1]) == ["load", "download", "connect", "connect"]


@pytest.mark.parametrize("opened", [IN_HOOK, AT_IMPORT])
@pytest.mark.parametrize("mode", ["w", "w+", "r+", "a+"])
def test_no_line_of_a_shared_log_is_lost_or_repeated(cluster, client, tmp_path, mode, opened):
    """Nothing is flushed, the hook also connects, and one task crashes its process."""
    (tmp_path / "log").touch()
    body = f"""
    import http.client
    def connect():
        global link, log
        link = http.client.HTTPConnection(*WHERE)
        link.connect()
        log = open({str(tmp_path / "log")!r}, {mode!r})
        print("header", file=log)
    def ask(task):
        if task.input == 30:
            os._exit(1)
        time.sleep(0.01)
        print(task.input, file=log)
        return 1
"""
    with model(HttpModel) as where, isolated(cluster, body, where, opened):
        assert sum(seal.fresh for seal in ask_all(client)) == ITEMS - 1
    header, *lines = (tmp_path / "log").read_text().splitlines()
    assert (header, sorted(map(int, lines))) == ("header", [*range(30), *range(31, ITEMS)])


def test_a_file_that_a_handler_keeps_open_is_flushed(gateway, profile, tmp_path):
    body = f"""
        @worker.handler("h", isolate=True)
        def note(task):
            global log
            log = None  # the next file gets the same descriptor
            log = open({str(tmp_path / "log")!r}, "a")
            return log.write(task.input)
    """
    with script(profile, body):
        gateway.accept()
        for origin, text in enumerate(["a", "ab", "abc"], 1):
            gateway.ask(origin, text[-1])
            assert (tmp_path / "log").read_text() == text


@pytest.mark.parametrize(
    ("opening", "use"),
    [
        ("open(path, 'w+')", "file.seek(0)"),
        ("open(path, 'w+b')", "file.read()"),
        ("open(path, 'wb', 0)", "file.seek(1)"),
        ("open(path, 'a+')", "file.truncate(0)"),
        ("gzip.open(path, 'wt')", "file.write('a')"),
    ],
)
def test_what_would_spoil_a_shared_file_fails_and_says_what_to_do(gateway, profile, tmp_path, opening, use):
    body = f"""
        import gzip
        path = {str(tmp_path / "file")!r}
        file = {opening}
        worker.handler("h", isolate=True)(lambda task: {use})
    """
    with script(profile, body):
        gateway.accept()
        assert b"@worker.on_start(per_process=True)" in gateway.ask(1)[1]


def test_a_hook_may_make_queues_and_shared_memory(gateway, profile):
    body = """
        import multiprocessing

        @worker.on_start
        def start():
            global queue, total
            queue, total = multiprocessing.SimpleQueue(), multiprocessing.Value("i")

        @worker.handler("h", isolate=True)
        def add(task):
            total.value += 5
            queue.put("queued")

        worker.on_outcome(lambda _: print(queue.get(), total.value, flush=True))
    """
    with script(profile, body) as process:
        gateway.accept()
        gateway.ask(1)
        assert [process.stdout.readline() for _ in range(2)][1] == "queued 5\n"


def test_logs_queues_and_datagrams_still_reach_the_parent(gateway, profile, tmp_path):
    body = f"""
        import multiprocessing, socket
        log, queue = open({str(tmp_path / "log")!r}, "wb"), multiprocessing.SimpleQueue()
        server, sender = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
        server.bind(("127.0.0.1", 0))
        log.write(b"unflushed ")
        sender.connect(server.getsockname())

        @worker.handler("h", isolate=True)
        def tell(task):
            queue.put("queued")
            log.write(b"child ")
            log.flush()
            return sender.send(b"sent")

        worker.on_outcome(lambda _: print(log.flush(), queue.get(), server.recv(9), flush=True))
    """
    with script(profile, body) as process:
        gateway.accept()
        assert gateway.ask(1)[1] == 4
        assert [process.stdout.readline() for _ in range(2)] == ["counted 1 None\n", "None queued b'sent'\n"]
    assert (tmp_path / "log").read_text() == "unflushed child "


def test_a_fork_that_returns_from_the_handler_does_not_answer_the_next_task(gateway, profile):
    body = """
        @worker.handler("h", isolate=True)
        def fork(task):
            if pid := os.fork():
                os.waitpid(pid, 0)
                return task.input
            return -1
    """
    with script(profile, body):
        gateway.accept()
        assert [gateway.ask(number, number)[1] for number in (1, 2, 3)] == [1, 2, 3]
