"""Isolated handlers have what set-up loads, and share no connection, file position or random stream."""

import socketserver
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler

import pytest

import tallyhouse as th
from tallyhouse import values
from tests.worker.hosts import job_for, script
from tests.worker.scripted import tasks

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
    import sqlite3
    def connect():
        global database
        database = sqlite3.connect(f"{sys.argv[1]}.data", isolation_level=None)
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
        pytest.param(HTTP, HttpModel, PER_PROCESS, id="http"),
        *(pytest.param(body, LineModel, PER_PROCESS, id=name) for name, body in TWO_WAY.items()),
        pytest.param(FILE, LineModel, PER_PROCESS, id="file"),
    ],
)
def test_each_item_gets_its_own_answer(cluster, client, body, kind, opened):
    with model(kind) as where, isolated(cluster, body, where, opened):
        assert [seal.value for seal in ask_all(client)] == list(range(ITEMS))


@pytest.mark.parametrize("name", TWO_WAY)
@pytest.mark.parametrize("opened", [IN_HOOK, AT_IMPORT])
def test_each_process_opens_its_own_wherever_set_up_does(cluster, client, name, opened):
    body = TWO_WAY[name]
    if name == "asyncio" and opened == AT_IMPORT:
        opened = "loop = asyncio.new_event_loop(); loop.run_until_complete(connect())"
        opened += "; worker.run = lambda: loop.run_until_complete(worker.serve())"
    with model(LineModel) as where, isolated(cluster, body, where, opened):
        assert [seal.value for seal in ask_all(client)] == list(range(ITEMS))


@pytest.mark.parametrize("per_process", [False, True])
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
            time.sleep(0.1)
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


def test_every_hook_runs_again_in_order_and_a_failure_costs_no_task(gateway, profile):
    body = """
        ran = []

        @worker.on_start(per_process=True)
        def connect():
            if os.path.exists(sys.argv[1] + ".down"):
                raise OSError("the model is down")
            ran.append("connect")

        worker.on_start(lambda: ran.append("load"))
        worker.on_start(lambda: ran.append("download"), per_process=False)
        worker.handler("h", isolate=True)(lambda task: os._exit(1) if task.input else ran)
    """
    with script(profile, body) as process:
        gateway.accept()
        profile.with_suffix(".toml.down").touch()
        gateway.ask(1, "crash")
        gateway.send(tasks(2, remaining_ms=30_000))
        assert "OSError: the model is down\n" in iter(process.stderr.readline, "")
        profile.with_suffix(".toml.down").unlink()
        assert values.decode(gateway.row()[2]) == ["connect", "load", "download"]


def test_no_line_of_a_shared_log_is_lost_or_repeated(cluster, client, tmp_path):
    """Nothing is flushed, the hook also connects, and one task crashes its process."""
    (tmp_path / "log").write_text("header\n")
    body = f"""
    import http.client
    def connect():
        global link, log
        link = http.client.HTTPConnection(*WHERE)
        link.connect()
        log = open({str(tmp_path / "log")!r}, "a")
    def ask(task):
        if task.input == 30:
            os._exit(1)
        time.sleep(0.01)
        print(task.input, file=log)
        return 1
"""
    with model(HttpModel) as where, isolated(cluster, body, where, PER_PROCESS):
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
