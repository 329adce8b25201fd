"""An isolated process begins as the program did, goes no further than its `run`, and changes nothing."""

import os
import random
import select
import subprocess
import sys
import textwrap
import threading
import zipapp
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

import tallyhouse as th
from tallyhouse import values
from tallyhouse.config.profile import write_profile
from tallyhouse.rerun import Rerun
from tallyhouse.wire import worker as wire
from tests.worker.hosts import eventually, running, script
from tests.worker.scripted import Gateway, tasks

pytestmark = pytest.mark.slow

ONCE = "if not th.is_isolated():"
START = """
import tallyhouse as th
import os, sys
began = [os.getcwd(), dict(os.environ), sys.argv[:], sys.path[:]]
began += [sys.orig_argv, __name__, globals().get("__file__")]
began += [sys.flags.optimize, sys.flags.safe_path, sys.warnoptions, sys._xoptions, __spec__ and __spec__.name]
os.environ["PATH"] += ":again"
os.environ.pop("TAKEN")
os.chdir("inner")
worker = th.Worker(sys.argv.pop(1))
grade = lambda task: [*began, os.getcwd(), os.environ["PATH"]]
worker.handler("plain")(grade)
worker.handler("h", isolate=True)(grade)
worker.run()
"""
COMMANDS = {
    "script": ["app/__main__.py"],
    "flags": ["-OB", "-W", "once", "-Xutf8", "-P", "--", "app/__main__.py"],
    "isolated mode": ["-I", "app/__main__.py"],
    "module": ["-m", "app"],
    "joined module": ["-Omapp"],
    "text": ["-uc", START],
    "folder": ["app"],
    "zip": ["app.pyz"],
    "console script": None,
}


def both_answers(gateway):
    gateway.accept()
    isolated = values.decode(gateway.ask(1)[1])
    gateway.send(tasks(2, handler="plain"))
    return isolated, values.decode(gateway.row()[2])


def refusal(gateway, process):
    error = process.communicate(timeout=30)[1]
    assert process.returncode and not select.select([gateway.listener], [], [], 0)[0]
    return error


def program(profile, source, *arguments):
    profile.with_name("main.py").write_text(textwrap.dedent(source))
    return running(sys.executable, "main.py", profile, *arguments)


@pytest.fixture(autouse=True)
def in_its_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "inner").mkdir()


@pytest.mark.parametrize("kind", COMMANDS)
def test_a_process_begins_as_the_program_did(gateway, profile, tmp_path, monkeypatch, kind):
    monkeypatch.setenv("TAKEN", "once")
    (tmp_path / "app").mkdir()
    (tmp_path / "app/__main__.py").write_text(START)
    zipapp.create_archive(tmp_path / "app")
    (console := tmp_path / "app/judge").write_text(f"#!{sys.executable}\n{START}")
    console.chmod(0o700)
    with running(*([sys.executable, *COMMANDS[kind]] if COMMANDS[kind] else [console]), profile, "-c", "é"):
        isolated, plain = both_answers(gateway)
    assert isolated == plain


def test_a_change_of_folder_before_the_import_is_repeated_or_else_refused(gateway, profile, monkeypatch):
    monkeypatch.setenv("TAKEN", "once")
    with program(profile, "import os; os.chdir('inner')\n" + START.replace('os.chdir("inner")', "")):
        isolated, plain = both_answers(gateway)
    assert isolated == plain
    with running(sys.executable, profile.with_name("main.py"), profile) as process:
        assert "Import tallyhouse before that" in refusal(gateway, process)


ON_A_THREAD = "import threading; thread = threading.Thread(target=worker.run, daemon=True); thread.start()"
MAIN = "async def main():\n    await {}\n    after()\nasyncio.run(main())"
SERVING = {
    "run": "try:\n    worker.run()\nfinally:\n    after()",
    "serve": MAIN.format("worker.serve()"),
    "a task": MAIN.format("asyncio.create_task(worker.serve())"),
    "uvloop": "import uvloop\nuvloop.run(worker.serve())\nafter()",
    "a thread": f"{ON_A_THREAD}\nthread.join()\nafter()",
    "a thread, and a file": f"{ON_A_THREAD}\nopen('beside', 'w').close()\nthread.join()\nafter()",
}


@pytest.mark.parametrize("how", SERVING)
@pytest.mark.parametrize("kind", ["", "async"])
def test_code_after_the_worker_runs_only_in_the_worker(gateway, profile, how, kind):
    body = f"""
        after = lambda: print(th.is_isolated(), file=open("after", "a"), flush=True)
        worker.on_outcome(lambda outcome: outcome.origin == 3 and worker.drain())
        @worker.handler("h", isolate=True, max_tasks=2)
        {kind} def grade(task):
            return {"await " if kind else "asyncio.run"}(asyncio.sleep(0, os.getpid()))
    """.replace("\n         def", "\n        def")
    with script(profile, body, last=SERVING[how]) as process:
        gateway.accept()
        pids = [gateway.ask(origin)[1] for origin in (1, 2, 3)]
        assert process.wait(5) == 0
        assert process.stderr.read() == ""
    assert pids[0] == pids[1] != pids[2] and not any(map(psutil.pid_exists, pids))
    assert profile.with_name("after").read_text() == "False\n"


@pytest.mark.parametrize("loop", ["asyncio", "uvloop"])
def test_the_programs_own_handler_of_sigterm_runs_only_in_the_worker(gateway, profile, loop):
    last = f"""
        import signal, uvloop
        told = []
        async def main():
            asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, told.append, 1)
            await worker.serve()
        {loop}.run(main())
    """
    body = "worker.handler('h', isolate=True)(lambda _: os.kill(os.getpid(), 15) or asyncio.sleep(0.1, told))"
    with script(profile, body, last=last):
        gateway.accept()
        assert values.decode(gateway.ask(1)[1]) == []


def test_an_exit_function_of_set_up_may_append_but_not_empty(gateway, profile):
    body = """
        import atexit
        rows = []
        atexit.register(lambda: open("rows", "a").writelines(rows))
        atexit.register(lambda: open("summary", "w").write(str(th.is_isolated())))
        worker.handler("h", isolate=True, max_tasks=1)(lambda task: rows.append(task.input))
    """
    profile.with_name("summary").write_text("kept")
    with script(profile, body) as process:
        gateway.accept()
        gateway.ask(1, "a")
        eventually(lambda: os.path.exists("rows") and profile.with_name("rows").read_text() == "a")
        assert profile.with_name("summary").read_text() == "kept"
        process.terminate()
        assert ONCE in process.communicate(timeout=10)[1]


MAKE = """
import asyncio, os, sys, threading, uuid, tallyhouse as th
loaded = []
def make(model):
    worker = th.Worker(f"{model}.toml", name=uuid.uuid4().hex, tags=[model, f"pid-{os.getpid()}"])
    worker.on_start(lambda: loaded.append(model))
    worker.handler("other", isolate=True)(lambda task: 0)
    worker.handler("h", isolate=True)(lambda task: [model, model in loaded])
    return worker
async def together(workers):
    await asyncio.gather(*(worker.serve() for worker in workers))
"""
SEVERAL = {
    "on one loop": "asyncio.run(together([make(model) for model in 'ab']))",
    "in another order": "asyncio.run(together(map(make, 'ba' if th.is_isolated() else 'ab')))",
    "on threads": "for worker in list(map(make, 'ab')): threading.Thread(target=worker.run).start()",
}


@pytest.mark.parametrize("how", SEVERAL)
def test_each_of_several_workers_gets_its_own_handler(gateway, profile, how):
    other = Gateway()
    for model, each in ("a", gateway), ("b", other):
        write_profile(profile.with_name(f"{model}.toml"), each.profile)
    with program(profile, MAKE + SEVERAL[how]):
        accepting = threading.Thread(target=other.accept)
        accepting.start(), gateway.accept(), accepting.join()
        assert [values.decode(each.ask(1)[1]) for each in (gateway, other)] == [["a", True], ["b", True]]
    other.close()


SIMPLE = "import os, sys, tallyhouse as th; worker = th.Worker(sys.argv[1]); add = worker.handler\n"
ISOLATE = SIMPLE + "add('h', isolate=True)(len)\n"
IN_A_CHILD = (
    "import multiprocessing as m; p = m.get_context('fork').Process(target=worker.run); p.start(); p.join()"
)
REFUSED = {
    "a version that differs": (
        SIMPLE + "add('h', str(os.getpid()), isolate=True)(len)\nworker.run()",
        "the same on each",
    ),
    "no handler": (
        SIMPLE + "th.is_isolated() or add('h', isolate=True)(len)\nworker.run()",
        "register it each time",
    ),
    "no run": (ISOLATE + "th.is_isolated() or worker.run()", "came to its end"),
    "a second run": (ISOLATE + "worker.drain(), worker.run(), worker.run()", "start the program again"),
    "a child": (ISOLATE + IN_A_CHILD + "; sys.exit(p.exitcode)", "in a child of the program"),
    "an edit": (
        ISOLATE.replace("add('h'", "__import__('time').sleep(0.05), os.utime(__file__), add('h'")
        + "worker.run()",
        "changed while the program was starting",
    ),
    "a hook that fails there": (
        ISOLATE + "worker.on_start(lambda: 1 / (not th.is_isolated())), worker.run()",
        "ZeroDivisionError",
    ),
    "an exec": (
        ISOLATE + "th.is_isolated() and os.execv('/bin/true', ['true']), worker.run()",
        "replace itself",
    ),
    "a log that opens late": (
        f"{ISOLATE}import logging; handler = logging.FileHandler('log', 'w', delay=True); worker.run()",
        "log at its first write",
    ),
    "a lazy option": (
        f"{ISOLATE}import click; out = click.File('w').convert('out', None, None); worker.run()",
        'Open it with "a"',
    ),
    "a shell": (
        f"{ISOLATE}import code; code.InteractiveConsole(globals()).push('worker.run()'); exit(1)",
        "a notebook",
    ),
    "unittest": (
        ISOLATE
        + "from unittest import *\nclass T(TestCase):\n    def test(_): worker.run()\nmain(argv=['x'])",
        "a test runner",
    ),
}


@pytest.mark.parametrize("what", REFUSED)
def test_a_program_that_cannot_be_run_again_is_refused_before_it_joins(gateway, profile, what):
    source, said = REFUSED[what]
    with program(profile, source) as process:
        assert said in refusal(gateway, process)


def test_a_log_that_opens_late_to_append_keeps_the_lines_of_each_process(gateway, profile):
    body = """
        import logging
        log = logging.getLogger("judge")
        log.addHandler(logging.FileHandler("log", "a", delay=True))
        log.addHandler(logging.FileHandler(os.devnull, "w", delay=True))
        add("h", isolate=True, max_tasks=1)(lambda task: log.error(task.input))
        worker.run()
    """
    with program(profile, SIMPLE + textwrap.dedent(body)):
        gateway.accept()
        gateway.ask(1, "first")
        gateway.ask(2, "second")
    assert profile.with_name("log").read_text().split() == ["first", "second"]


@pytest.mark.parametrize("options", [["-"], ["-i", "-"], ["/dev/stdin"]])
def test_a_program_on_standard_input_is_refused(profile, options):
    command = [sys.executable, *options, profile]
    ended = subprocess.run(
        command, input=ISOLATE + "worker.run()\n", capture_output=True, text=True, timeout=30
    )
    assert "Put the worker in a script" in ended.stderr


READS = {
    "all": "sys.stdin.read()",
    "a line": "next(sys.stdin.buffer)",
    "a prompt": "input()",
    "its path": "open('/dev/stdin').read()",
    "its number": "open(0).read()",
}


@pytest.mark.parametrize("how", READS)
def test_no_except_hides_that_set_up_lacks_standard_input(gateway, profile, how):
    source = f"{ISOLATE}try: {READS[how]}\nexcept Exception: pass\nworker.run()"
    command = [sys.executable, "-c", source, profile]
    ended = subprocess.run(command, input="given\n", capture_output=True, text=True, timeout=20)
    assert "cannot read standard input" in ended.stderr


FORK = """
import multiprocessing as m
def write(_): open("kept", "w").write(str(th.is_isolated()))
"""


@pytest.mark.parametrize("how", ["{}", "worker.on_start(lambda: {})"])
def test_a_fork_of_set_up_empties_no_file(gateway, profile, how):
    forking = how.format("m.get_context('fork').Pool(1).map(write, [1])")
    with program(profile, f"{ISOLATE}{FORK}{forking}\nworker.run()") as process:
        assert "would empty" in refusal(gateway, process)
    assert profile.with_name("kept").read_text() == "False"


def test_a_handler_may_have_a_fork_of_set_up_write(gateway, profile):
    profile.with_name("kept").write_text("old")
    body = "pool = m.get_context('fork').Pool(1)\nadd('h', isolate=True)(lambda _: len(pool.map(write, [1])))"
    with program(profile, f"{SIMPLE}{FORK}{body}\nworker.run()"):
        gateway.accept()
        assert gateway.ask(1)[1] == 1
    assert profile.with_name("kept").read_text() == "True"


@pytest.mark.parametrize("is_on_a_thread", [False, True])
def test_a_test_runner_is_never_run_again(gateway, is_on_a_thread):
    worker = th.Worker(gateway.profile)
    worker.handler("h", isolate=True)(len)
    with (
        ThreadPoolExecutor() as pool,
        pytest.raises(th.Invalid, match="Start the worker's script with subprocess"),
    ):
        pool.submit(worker.run).result() if is_on_a_thread else worker.run()


CHANGES = {
    "a submit": "job.submit(1)",
    "a submit under a broad except": "try: job.submit(1)\nexcept BaseException: pass",
    "a map": "list(job.map({'k': 1})) if th.is_isolated() else job.submit(1)",
    "an update": "th.is_isolated() or job.submit(1); job.update(deadline=20)",
    "a hook's": "worker.on_start(lambda: job.submit(1))",
    "a fork's": "if not os.fork(): th.connect(sys.argv[1]).job('j').submit(1), os._exit(0)\nos.wait()",
    "a new job": "job.submit(1) if not th.is_isolated() else client.job('other', **settings)",
    "an async one": "async def go():\n    async with th.aio.connect(sys.argv[1]) as c:\n"
    "        await (await c.job('j')).submit(1)\nasyncio.run(go())",
}
DRIVER = """
client = th.connect(sys.argv[1])
settings = dict(handler="h", aggregate=th.Sum(), fanout=1, deadline=30)
job = client.job("j", **settings)
"""


def driving(cluster, body, **options):
    handler = "worker.handler('h', isolate=True)(lambda task: task.input + 1)\n"
    worker = f"worker = th.Worker({str(cluster.profile('worker'))!r})\n"
    return script(cluster.profile(), worker + handler + DRIVER + textwrap.dedent(body), **options)


def count_of_inputs(client):
    """Rounds are numbered in order."""
    return client.job("j").submit(0).round - 1


def test_set_up_that_changes_the_cluster_is_refused_and_changes_it_once(cluster, client):
    for what, change in CHANGES.items():
        with driving(cluster, change) as process:
            error = process.communicate(timeout=30)[1].partition("cannot start")[2]
        assert "would change the cluster again" in error and ONCE in error, what
        assert count_of_inputs(client) == 1, what
        assert [job.name for job in client.jobs()] == ["j"], what
        client.job("j").delete()


ASK = "client.wait_for_workers(1); print('got', job.submit(1).result().value, flush=True); worker.drain()"
BESIDE = {
    "once": (
        f"{ONCE}\n    asked = job.submit(1)",
        "worker.on_outcome(lambda _: worker.drain()); worker.run(); print('got', asked.result().value)",
    ),
    "the main thread": ("", f"{ON_A_THREAD}; {ASK}; thread.join()"),
    "the main thread, at once": ("", f"{ON_A_THREAD}; {ASK.partition('; ')[2]}; thread.join()"),
    "a thread": (
        "",
        f"import threading; threading.Thread(target=lambda: exec({ASK!r})).start(); worker.run()",
    ),
    "a thread that is ahead": (
        "worker.on_start(lambda: time.sleep(0.5))",
        f"import threading; threading.Thread(target=lambda: exec({ASK.partition('; ')[2]!r})).start()\n"
        "worker.run()",
    ),
    "a task": (
        "",
        """
        async def main():
            serving = asyncio.create_task(worker.serve())
            async with th.aio.connect(sys.argv[1]) as client:
                asked = await (await client.job("j")).submit(1)
                print("got", (await asked.result()).value)
            serving.cancel()
        asyncio.run(main())
        """,
    ),
}


def test_a_driver_beside_the_worker_submits_once(cluster, client):
    for what, (body, last) in BESIDE.items():
        with driving(cluster, body, last=last) as process:
            assert process.communicate(timeout=30) == ("got 2\n", ""), what
        assert count_of_inputs(client) == 1, what
        client.job("j").delete()


def test_a_handler_and_a_hook_for_each_process_may_change_the_cluster(cluster, client):
    body = """
        from concurrent.futures import ThreadPoolExecutor
        outer = settings | {"handler": "g"}
        worker.on_start(lambda: th.is_isolated() and client.job("outer", **outer), per_process=True)
        ask = lambda: job.submit(1).result().value
        worker.handler("g", isolate=True)(lambda task: ask() + ThreadPoolExecutor().submit(ask).result())
    """
    with driving(cluster, body):
        client.wait_for_workers(1, timeout=30)
        assert client.job("outer").submit(0).result(30).value == 4


EDITED = """
import os, sys, own, tallyhouse as th
sys.path.append(os.path.abspath("site-packages"))
import library
worker = th.Worker(sys.argv[1], slots=1)
@worker.handler("h", isolate=True, max_tasks=1)
def grade(task):
    return 10 + own.n + library.n + (__import__("late").n if task.input else 0)
worker.run()
"""


@pytest.fixture
def edited(gateway, profile, tmp_path):
    (tmp_path / "site-packages").mkdir()
    for name in "own.py", "late.py", "site-packages/library.py":
        (tmp_path / name).write_text("n = 1")
    with program(profile, EDITED) as process:
        gateway.accept()
        yield process


def test_an_edit_to_the_program_changes_no_process(gateway, edited, tmp_path):
    (tmp_path / "main.py").write_text(EDITED.replace("10", "20"))
    (tmp_path / "own.py").write_text("n = 2")
    assert [gateway.ask(origin)[1] for origin in (1, 2, 3)] == [12] * 3


@pytest.mark.parametrize("name", ["late.py", "site-packages/library.py", "own.py"])
def test_other_code_that_changes_stops_the_worker_and_spends_no_task(gateway, edited, tmp_path, name):
    (tmp_path / name).unlink() if name == "own.py" else (tmp_path / name).write_text("n = 22")
    assert gateway.ask(1)[1] == 12
    gateway.send(tasks(2, input=True, remaining_ms=60_000, expires_ms=60_000))
    assert gateway.row() == (2, wire.RELEASED, 0)
    assert f"{name} has changed since the worker started" in edited.communicate(timeout=10)[1]
    assert edited.returncode == 1


READING = """
import sys, pathlib, tallyhouse as th
worker = th.Worker(sys.argv[1], slots=1)
rubric = int(pathlib.Path("rubric.txt").read_text())
worker.handler("h", version="v1", isolate=True, max_tasks=1)(lambda task: rubric)
worker.run()
"""


def test_a_version_starts_no_process_that_has_read_another_rubric(gateway, profile, tmp_path):
    (rubric := tmp_path / "rubric.txt").write_text("1")
    with program(profile, READING) as process:
        gateway.accept()
        (tmp_path / "draft").write_text("1")
        (tmp_path / "draft").replace(rubric)  # the same text is no change, and nor is a new token
        (tmp_path / "draft").write_text(Path(profile).read_text() + "# edited\n")
        (tmp_path / "draft").replace(profile)
        assert [gateway.ask(origin)[1] for origin in (1, 2)] == [1, 1]
        (tmp_path / "draft").write_text("2")
        (tmp_path / "draft").replace(rubric)
        rows = []
        while not rows or rows[-1][0] != wire.RELEASED:  # one process may have loaded ahead
            gateway.send(tasks(3 + len(rows), remaining_ms=60_000, expires_ms=60_000))
            rows.append(gateway.row()[1:])
            assert rows[-1] in ((values.INT, 1), (wire.RELEASED, 0)) and len(rows) <= 2
        assert "rubric.txt has changed since the worker started" in process.communicate(timeout=30)[1]


def test_a_large_file_is_known_by_its_content_and_not_its_time(tmp_path):
    def found(data, at):
        (path := tmp_path / "model").write_bytes(data)
        os.utime(path, (at, at))
        state = Rerun(None, 0, 0, 0, 0)
        state._note_read(str(path))
        return state.read[str(path)]

    model = random.Random(0).randbytes(20 << 20)
    assert found(model, 1) == found(model, 2) != found(model[::-1], 2)


def test_the_first_process_draws_as_the_worker_would(gateway, profile):
    body = "from random import *; seed(1); worker.handler('h', isolate=True, max_tasks=1)(lambda _: random())"
    with script(profile, body):
        gateway.accept()
        draws = [gateway.ask(origin)[1] for origin in (1, 2, 3)]
    assert draws[0] == random.Random(1).random() and len(set(draws)) == 3


def test_tasks_wait_for_the_processes_that_can_start(gateway, profile):
    body = """
        import fcntl
        if th.is_isolated():
            fcntl.flock(only := open(sys.argv[1]), fcntl.LOCK_EX | fcntl.LOCK_NB)
        worker.handler("h", isolate=True)(lambda task: time.sleep(0.3) or 1)
    """
    with script(profile, body) as process:
        gateway.accept()
        gateway.send(tasks(*range(1, 9), remaining_ms=30_000, extra=wire.Extra(timeout_ms=1500)))
        assert [gateway.row()[1:] for _ in range(8)] == [(values.INT, 1)] * 8
        assert "no more processes start" in process.stderr.readline()


CUTS = [
    "open('log', 'a').truncate(0)",
    "log = __import__('pathlib').Path('log').open('a+b'); log.seek(0); log.truncate()",
    "os.fdopen(os.open('log', os.O_WRONLY | os.O_APPEND | os.O_CREAT), 'ab', 0).truncate(2)",
]


@pytest.mark.parametrize("cut", CUTS)
def test_set_up_cuts_no_file_short_through_a_handle_that_appends(gateway, profile, cut):
    source = f"{ISOLATE}{cut}\nth.is_isolated() or open('log', 'w').write('kept')\nworker.run()"
    with program(profile, source) as process:
        assert "would cut short" in refusal(gateway, process)
    assert profile.with_name("log").read_text() == "kept"


LAZY = """
import functools, time
log = functools.cache(lambda: open('log', 'w'))
def grade(task):
    print(task.input, file=log(), flush=True)
    while task.input == "slow" and not os.path.exists("go"):
        time.sleep(0.01)
    return 1
add("h", isolate=True, max_tasks=1)(grade)
worker.run()
"""


def test_no_process_empties_a_file_that_an_earlier_one_kept_open(gateway, profile):
    with program(profile, SIMPLE + LAZY) as process:
        gateway.accept()
        assert gateway.ask(1, "first")[1] == 1
        gateway.send(tasks(2, input="second"))
        assert 'Open it with "a"' in process.communicate(timeout=30)[1]
    assert profile.with_name("log").read_text() == "first\n"


def test_nor_for_another_seat_of_the_same_round(gateway, profile):
    with program(profile, SIMPLE + LAZY) as process:
        gateway.accept()
        assert gateway.ask(1, "first")[1] == 1
        gateway.send(tasks(1, seat=1, input="second", remaining_ms=30_000))
        assert 'Open it with "a"' in process.communicate(timeout=30)[1]
    assert profile.with_name("log").read_text() == "first\n"


def test_nor_one_that_was_first_written_to_by_a_later_task(gateway, profile):
    source = LAZY.replace("flush=True", "end=''").replace("max_tasks=1", "max_tasks=2")
    with program(profile, SIMPLE + source) as process:
        gateway.accept()
        assert [gateway.ask(1, "")[1], gateway.ask(2, "kept")[1]] == [1, 1]
        gateway.send(tasks(3, input="lost", remaining_ms=30_000))
        assert 'Open it with "a"' in process.communicate(timeout=30)[1]
    assert profile.with_name("log").read_text() == "kept"


def test_a_handler_may_open_an_output_that_goes_to_a_file(gateway, profile):
    redirect = "os.dup2(os.open('errors', os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)"
    handler = "add('h', isolate=True, max_tasks=1)(lambda task: open('/dev/stderr', 'w').write(task.input))"
    with program(profile, f"{SIMPLE}{redirect}\n{handler}\nworker.run()"):
        gateway.accept()
        assert [gateway.ask(number, "text")[1] for number in (1, 2, 3)] == [4] * 3


def test_nor_is_a_task_answered_whose_process_did_so_beside_another(gateway, profile):
    log = profile.with_name("log")
    with program(profile, SIMPLE + LAZY) as process:
        gateway.accept()
        gateway.send(tasks(1, input="slow"))
        eventually(lambda: log.exists() and log.read_text())
        assert gateway.ask(2, "quick")[1] == 1
        log.with_name("go").touch()
        assert gateway.row()[:2] == (1, wire.RELEASED)
        assert 'Open it with "a"' in process.communicate(timeout=30)[1]


@pytest.mark.parametrize(
    "body",
    [
        "open('out', 'w').write(task.input)",
        "kept.append(open(f'out-{os.getpid()}', 'w'))",
        "kept.append(open(os.devnull, 'w'))",
        "open('out', 'w').close(), kept.append(open('out'))",
        "(cycle := [open('out', 'w')]).append(cycle)",
        "kept.append(open('gpu-0', 'w'))",
    ],
)
def test_a_handler_may_rewrite_a_file_that_it_closes_and_keep_its_own_open(gateway, profile, body):
    handler = f"add('h', isolate=True, max_tasks=1)(lambda task: [{body}, 1][-1])"
    with program(profile, f"{SIMPLE}kept = []\n{handler}\nworker.run()"):
        gateway.accept()
        assert [gateway.ask(number, "text")[1] for number in (1, 2, 3)] == [1] * 3
