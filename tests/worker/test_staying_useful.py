"""A worker that is live can work. If it cannot, it mends itself, or exits with a failure and the reason."""

import asyncio
import dataclasses
import os
import pty
import select
import sys
import threading
import time
from contextlib import ExitStack, suppress
from io import FileIO
from types import SimpleNamespace

import psutil
import pytest

import tallyhouse as th
from tallyhouse import values
from tallyhouse.model.outcome import Code
from tallyhouse.wire import worker as wire
from tallyhouse.worker.heap import instances
from tallyhouse.worker.redaction import redact
from tests.worker.hosts import eventually, running, script, serving
from tests.worker.scripted import outcomes, tasks
from tests.worker.test_commands import command
from tests.worker.test_worker import gone, worker_of

OBEY = """
import json, os, signal, subprocess, sys, time
def say(**reply):
    print(json.dumps({"task_id": task["task_id"], **reply}), flush=True)
for line in sys.stdin:
    task = json.loads(line)
    exec(task["input"])
"""


def test_the_end_of_a_child_closes_no_other_threads_file(gateway, monkeypatch):
    """Between two closes of one number, another thread may have opened a file under it."""
    closed_twice = []

    class Watched(FileIO):
        def close(self):
            try:
                super().close()
            except OSError as error:
                closed_twice.append(error)

    for name, module in list(sys.modules.items()):
        if name.startswith("tallyhouse.worker.") and name.endswith(("children", "pipes")):
            monkeypatch.setattr(module, "FileIO", Watched, raising=False)
    with serving(command(gateway.profile, OBEY)):
        gateway.accept()
        for origin in 1, 2:
            assert b"code 3" in gateway.ask(origin, "sys.exit(3)")[1]
    assert not closed_twice


@pytest.mark.parametrize(
    ("reply", "result"),
    [
        ({"value": 7, "error": "", "abstain": "", "retry": 0}, (values.INT, 7)),
        ({"value": None, "error": "", "abstain": "", "retry": 0}, (values.BLOB, values.encode(None))),
        ({"value": 0, "error": False}, (values.INT, 0)),
        ({"value": 0, "error": "no", "abstain": "", "retry": 0}, (wire.ERROR, b"no")),
        ({"value": None, "error": "", "abstain": "pass", "retry": 0}, (wire.ABSTAINED, b"pass")),
    ],
)
def test_an_empty_field_beside_a_value_is_not_set(gateway, reply, result):
    with serving(command(gateway.profile, OBEY)):
        gateway.accept()
        assert gateway.ask(1, f"say(**{reply})") == result
        assert b"expected one line" in gateway.ask(2, "say(value=0, retry='soon')")[1]


@pytest.mark.parametrize("then", ["time.sleep(0.3); sys.exit(3)", "time.sleep(0.3); sys.exit(0)"])
def test_a_program_that_ends_after_its_reply_does_not_fail_the_next_task(gateway, then):
    with serving(command(gateway.profile, OBEY)):
        gateway.accept()
        assert [gateway.ask(origin, f"say(value=1); {then}") for origin in (1, 2)] == [(values.INT, 1)] * 2
        assert b"exited with code 0" in gateway.ask(3, "sys.exit(0)")[1]


def test_a_task_that_a_program_has_read_is_not_run_again(gateway, tmp_path):
    runs = tmp_path / "runs"
    with serving(command(gateway.profile, OBEY)):
        gateway.accept()
        assert gateway.ask(1, "say(value=1)") == (values.INT, 1)
        work = f"print('ran', file=open({str(runs)!r}, 'a'), flush=True); sys.exit(0)"
        assert b"exited with code 0" in gateway.ask(2, work)[1]
    assert runs.read_text() == "ran\n"


def test_an_exit_is_seen_though_a_helper_holds_the_pipe_and_the_helper_leaves_no_zombie(gateway, profile):
    body = (
        f"ctypes.CDLL(None).prctl(36, ctypes.c_ulong(1))\nworker.command('h', {[sys.executable, '-c', OBEY]})"
    )
    with script(profile, body):
        gateway.accept()
        helper = gateway.ask(1, "say(value=subprocess.Popen(['sleep', '30']).pid)")[1]
        assert b"exited with code 3" in gateway.ask(2, "sys.exit(3)")[1]
        eventually(lambda: not psutil.pid_exists(helper))


@pytest.mark.parametrize("code", [0, 1])
def test_a_task_runs_again_if_its_program_exits_on_the_services_sigterm(gateway, profile, code):
    work = f"""
signal.signal(signal.SIGTERM, lambda *_: sys.exit({code}))
print(os.getpid(), file=sys.stderr, flush=True)
time.sleep(0.5)
say(value=1)
"""
    with script(profile, f"worker.command('h', {[sys.executable, '-c', OBEY]})") as process:
        gateway.accept()
        gateway.send(tasks(1, input=work, remaining_ms=20_000))
        program = psutil.Process(int(process.stderr.readline()))
        process.terminate()
        program.terminate()
        assert gateway.row_after_retries()[2] == 1


@pytest.mark.parametrize("more", ["print()", "say(value=0)"])
def test_a_program_is_kept_though_its_reply_comes_with_a_line_that_is_dropped(gateway, more):
    work = f"""
import contextlib, io
with contextlib.redirect_stdout(io.StringIO()) as both:
    say(value=os.getpid())
    {more}
os.write(1, both.getvalue().encode())
"""
    with serving(command(gateway.profile, OBEY)):
        gateway.accept()
        ((kind, pid),) = {gateway.ask(origin, work) for origin in (1, 2, 3)}
        assert kind == values.INT and not gone(pid)


def test_a_worker_raises_its_limit_on_open_files_for_its_slots(gateway, profile):
    body = """
        import resource
        resource.setrlimit(resource.RLIMIT_NOFILE, (48, 1024))
        worker.handler("h", isolate=True)(lambda task: time.sleep(0.5) or 1)
    """
    with script(profile, body):
        gateway.accept()
        gateway.send(tasks(*range(1, 33), remaining_ms=30_000))
        assert {gateway.row()[1:] for _ in range(32)} == {(values.INT, 1)}


@pytest.mark.parametrize("kind", ["command", "hook"])
@pytest.mark.parametrize("size", [1, 500_000])
def test_a_process_that_is_still_loading_outlives_its_cancelled_task(gateway, profile, kind, size):
    go = profile.with_name("go")
    load = (
        f"print(os.getpid(), file=sys.stderr, flush=True)\nwhile not os.path.exists('{go}'): time.sleep(0.01)"
    )
    body = f"worker.command('h', {[sys.executable, '-c', f'import os, sys, time{os.linesep}{load}{OBEY}']})"
    if kind == "hook":
        body = f"""
parent = os.getpid()
worker.on_start(lambda: os.getpid() == parent or exec({load!r}), per_process=True)
worker.handler("h", isolate=True)(lambda task: os.getpid() * (task.round == 2))
"""
    with script(profile, body, "slots=1") as process:
        gateway.accept()
        first = [process.stderr.readline()] if kind == "hook" else []  # it loads ahead of any task
        gateway.send(tasks(1, input="#" * size))
        loading, *_younger_spare = map(int, [*first, process.stderr.readline()])
        gateway.send(outcomes(Code.CANCELLED, 1))
        eventually(lambda: gateway.frame()[1] == 1)
        go.touch()
        assert gateway.ask(2, "say(value=os.getpid())")[1] == loading


@pytest.mark.parametrize("then", ["ready", "drained", "killed"])
def test_a_worker_connects_only_once_it_can_start_processes(gateway, profile, then):
    def end(launcher):
        with suppress(psutil.NoSuchProcess):
            launcher.kill()

    body = """
        stop = "import os, signal; print(os.getpid(), flush=True); os.kill(os.getpid(), signal.SIGSTOP)"
        os.environ["PYTHONPATH"] = os.path.dirname(sys.argv[1])
        open(os.environ["PYTHONPATH"] + "/sitecustomize.py", "w").write(stop)
        worker.handler("h", isolate=True)(lambda task: 1)
    """
    with script(profile, body) as process, ExitStack() as cleanup:
        launcher = psutil.Process(int(process.stdout.readline()))
        cleanup.callback(end, launcher)
        eventually(lambda: launcher.status() == psutil.STATUS_STOPPED)
        assert not select.select([gateway.listener], [], [], 0.5)[0]
        if then == "ready":
            launcher.resume()
            gateway.accept()
            assert gateway.ask(1) == (values.INT, 1)
        elif then == "drained":
            process.terminate()
            assert process.wait(10) == 0
        else:
            launcher.kill()
            assert process.wait(10) == 1
            assert "the process that starts its handlers has died" in process.stderr.read()


def test_a_worker_whose_launcher_dies_gives_up_its_seats_and_exits_with_the_reason(gateway, profile):
    body = "worker.handler('h', isolate=True)(lambda task: print(os.getpid(), flush=True) or time.sleep(60))"
    with script(profile, body) as process:
        gateway.accept()
        gateway.send(tasks(1))
        handler = psutil.Process(int(process.stdout.readline()))
        handler.parent().kill()
        assert gateway.row() == (1, wire.RELEASED, 0)
        assert "the process that starts its handlers has died" in process.communicate(timeout=10)[1]
    assert (process.returncode, gone(handler.pid)) == (1, True)


def test_a_default_socket_timeout_does_not_end_the_launcher(gateway, profile):
    body = "import socket; socket.setdefaulttimeout(0.1)\nworker.handler('h', isolate=True)(lambda task: 1)"
    with script(profile, body):
        gateway.accept()
        time.sleep(0.5)
        assert gateway.ask(1) == (values.INT, 1)


def test_a_terminal_does_not_stop_an_isolated_handler(gateway, profile):
    ours, theirs = pty.openpty()
    body = f"""
        import subprocess
        os.login_tty(os.open({os.ttyname(theirs)!r}, os.O_RDWR))
        worker.handler("h", isolate=True)(lambda task: subprocess.run(["stty", "echo"]).returncode)
    """
    try:
        with script(profile, body):
            gateway.accept()
            assert gateway.ask(1) == (values.INT, 0)
    finally:
        os.close(ours)
        os.close(theirs)


class Unprintable(Exception):
    def __getattr__(self, name):
        raise KeyError(name)

    def __str__(self):
        raise SystemExit


@dataclasses.dataclass
class Limited(th.Retry):
    after: str


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize(
    "error", [Unprintable(), Limited("soon"), GeneratorExit(), KeyboardInterrupt()], ids=type
)
def test_any_exception_fails_its_seat_and_frees_its_slot(gateway, error, is_async):
    def plain(task):
        if task.input:
            raise error
        return 1

    async def awaited(task):
        return plain(task)

    with serving(worker_of(gateway, awaited if is_async else plain, slots=1)):
        gateway.accept()
        kind, text = gateway.ask(1, True)
        assert (kind, type(error).__name__ in text.decode()) == (wire.ERROR, True)
        assert gateway.ask(2) == (values.INT, 1)


@pytest.mark.parametrize(
    ("errors", "kind"),
    [
        ([th.Retry(), th.Retry()], wire.RETRYING),
        ([th.Abstain()], wire.ABSTAINED),
        ([th.Retry(), OSError()], wire.ERROR),
    ],
)
def test_a_task_group_does_not_hide_a_retry_or_an_abstention(gateway, errors, kind):
    def handler(task):
        raise ExceptionGroup("outer", [ExceptionGroup("inner", errors)])

    with serving(worker_of(gateway, handler)):
        gateway.accept()
        gateway.send(tasks(1, remaining_ms=20_000))
        assert gateway.row()[1] == kind


@pytest.mark.parametrize("last", ["worker.run()", "asyncio.run(worker.serve())"])
@pytest.mark.parametrize("ending", ["sys.exit(0)", "raise KeyboardInterrupt"])
def test_an_exit_in_a_handlers_own_task_fails_only_its_seat(gateway, profile, last, ending):
    body = """
        async def run(code):
            exec(code)

        @worker.handler("h")
        async def grade(task):
            return len(await asyncio.gather(run(task.input)))
    """
    with script(profile, body, last=last):
        gateway.accept()
        assert [gateway.ask(1, ending)[0], gateway.ask(2, "pass")[0]] == [wire.ERROR, values.INT]


@pytest.mark.parametrize(
    "last", ["worker.run()", "asyncio.run(worker.serve())", "uvloop.run(worker.serve())"]
)
def test_an_exit_in_a_handlers_callback_does_not_end_the_worker(gateway, profile, last):
    body = """
        import uvloop

        @worker.handler("h")
        async def grade(task):
            asyncio.get_running_loop().call_soon(sys.exit)
            asyncio.get_running_loop().call_later(0.002, sys.exit, 7)
            asyncio.create_task(asyncio.sleep(0)).add_done_callback(sys.exit)
            return await asyncio.sleep(0.01, 1)
    """
    with script(profile, body, last=last) as process:
        gateway.accept()
        assert [gateway.ask(origin)[1] for origin in (1, 2)] == [1, 1]
        process.terminate()
        assert process.wait(10) == 0


EXITING_PROTOCOL = """
import socket, uvloop

@worker.handler("h")
async def grade(task):
    called, (ours, theirs) = asyncio.Event(), socket.socketpair()
    exits = type("Exits", (asyncio.Protocol,), {task.input: lambda *_: called.set() or sys.exit(7)})
    theirs.send(b"x")
    theirs.close()
    connecting = asyncio.create_task(asyncio.get_running_loop().create_connection(exits, sock=ours))
    await called.wait()
    return await asyncio.sleep(0.01, 1)
"""


@pytest.mark.parametrize(
    "last", ["worker.run()", "asyncio.run(worker.serve())", "uvloop.run(worker.serve())"]
)
def test_an_exit_in_a_handlers_protocol_does_not_end_the_worker(gateway, profile, last):
    methods = ["data_received", "eof_received"]
    methods += [] if "uvloop" in last else ["connection_made", "connection_lost"]  # see tests/known
    with script(profile, EXITING_PROTOCOL, last=last) as process:
        gateway.accept()
        assert {gateway.ask(origin, method)[1] for origin, method in enumerate(methods, 1)} == {1}
        process.terminate()
        assert process.wait(10) == 0


def test_a_rebound_environment_is_still_read(gateway, monkeypatch):
    monkeypatch.setattr(
        os, "environ", {**os.environ, "JUDGE_KEY": "in the copy", "KEY_FOR_JUDGE": "WdeqFakoPzzt"}
    )
    with serving(worker_of(gateway, lambda task: "a sound answer")):
        gateway.accept()
        assert values.decode(gateway.ask(1)[1]) == "a sound answer"
    assert redact("in the copy, WdeqFakoPzzt") == "[redacted], [redacted]"


@pytest.mark.parametrize("wrapped", [False, True])
def test_a_thread_that_gather_leaves_running_keeps_its_slot(gateway, wrapped):
    free = threading.Event()

    async def handler(task):
        await asyncio.gather(asyncio.to_thread(free.wait, 20), asyncio.to_thread(int, "x"))

    with serving(worker_of(gateway, (lambda task: handler(task)) if wrapped else handler)):
        try:
            gateway.accept()
            assert gateway.ask(1)[0] == wire.ERROR
            assert [gateway.frame()[1] for _ in range(2)] == [0, 0]
        finally:
            free.set()
        eventually(lambda: gateway.frame()[1] == 1)


@pytest.mark.parametrize("stuck", ["await asyncio.to_thread(time.sleep, 60)", "await deaf()"])
def test_run_returns_after_a_drain_though_code_is_stuck(gateway, profile, stuck):
    body = f"""
        import contextlib
        async def deaf():
            while True:
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.sleep(60)

        @worker.handler("h")
        async def grade(task):
            worker.drain()
            {stuck}
    """
    with script(profile, body, "grace=1", last="worker.run(); os._exit(5)") as process:
        gateway.accept()
        gateway.send(tasks(1))
        assert process.wait(10) == 5


@pytest.mark.parametrize(("grace", "hook_s", "said"), [(15, 1, "recorded"), (1, 60, "1 calls of on_outcome")])
def test_a_drain_waits_for_outcome_hooks_or_says_that_it_could_not(gateway, profile, grace, hook_s, said):
    body = f"""
        worker.handler("h")(lambda task: 1)
        @worker.on_outcome
        async def record(outcome):
            worker.drain()
            await asyncio.sleep({hook_s})
            print("recorded", file=sys.stderr)
    """
    with script(profile, body, f"grace={grace}") as process:
        gateway.accept()
        gateway.ask(1)
        assert said in process.communicate(timeout=10)[1]


def test_a_handlers_subprocess_gets_real_pipes_under_run(gateway, profile):
    body = """
        @worker.handler("h")
        async def grade(task):
            cat = await asyncio.create_subprocess_exec("cat", "/dev/stdin", stdin=-1, stdout=-1, umask=0o77)
            return int((await cat.communicate(b"7"))[0])
    """
    with script(profile, body):
        gateway.accept()
        assert gateway.ask(1) == (values.INT, 7)


def test_an_async_handler_behind_a_plain_decorator_is_cancelled(gateway):
    entered = threading.Event()

    async def hang(task):
        entered.set()
        await asyncio.Event().wait()

    with serving(worker_of(gateway, lambda task: hang(task))):
        gateway.accept()
        gateway.send(tasks(1))
        assert entered.wait(10)
        gateway.send(outcomes(Code.CANCELLED, 1))
        eventually(lambda: gateway.frame()[1] == 1)


@pytest.mark.slow
def test_a_first_process_clears_orphans_and_takes_no_exit_code_from_the_program(gateway, profile):
    body = """
        import subprocess
        ctypes.CDLL(None).prctl(36, ctypes.c_ulong(1))  # orphans come to it, as to a container's PID 1
        own = subprocess.Popen(["sh", "-c", "exit 3"])

        @worker.handler("h")
        def grade(task):
            return int(subprocess.getoutput("sleep 0.1 & echo $!")) if task.input else own.wait()
    """
    with script(profile, body):
        gateway.accept()
        orphan = gateway.ask(1, True)[1]
        eventually(lambda: not psutil.pid_exists(orphan), timeout=15)
        assert gateway.ask(2) == (values.INT, 3)


def test_a_search_of_the_heap_spoils_no_tuple_that_another_thread_is_building():
    """Another thread can run between any two instructions, and needs the only reference to its tuple."""
    building, counts, sought = tuple([] for _ in range(3)), set(), threading.Thread()

    def look(frame, event, _):
        frame.f_trace_opcodes = True
        counts.add(sys.getrefcount(building))
        return look

    look(SimpleNamespace(), None, None)
    sys.settrace(look)
    try:
        found = instances(threading.Thread)
    finally:
        sys.settrace(None)
    assert sought in found
    assert len(counts) == 1


@pytest.mark.parametrize("patched", ["thread=False", "thread=False, queue=False", ""])
def test_under_gevent_a_worker_works_or_says_how_to_patch(gateway, profile, patched):
    source = f"""
from gevent import monkey
monkey.patch_all({patched})
import sys, time, tallyhouse as th
worker = th.Worker(sys.argv[1])
worker.handler("h")(lambda task: time.sleep(0.01) or 1)
worker.run()
"""
    with running(sys.executable, "-c", source, profile) as process:
        if patched:
            gateway.accept()
            assert [gateway.ask(origin) for origin in (1, 2)] == [(values.INT, 1)] * 2
        else:
            assert "Invalid: a worker needs real threads" in process.communicate(timeout=30)[1]


@pytest.mark.parametrize("kind", ["command", "isolated"])
def test_under_gevent_a_worker_outlives_its_processes(gateway, profile, kind):
    source = """
from gevent import monkey
monkey.patch_all(thread=False, queue=False)
import os, subprocess, sys, time, tallyhouse as th
worker = th.Worker(sys.argv[1])
worker.on_start(lambda: subprocess.run("true"))
def grade(task):
    time.sleep(0.001)
    return subprocess.run("false").returncode if task.input else os._exit(3)
if sys.argv[2] == "command":
    worker.command("h", ["sh", "-c", '''read x; case $x in *true*) echo '{"value": 1}';; *) exit 3;; esac'''])
else:
    worker.handler("h", isolate=True)(grade)
worker.run()
"""
    with running(sys.executable, "-c", source, profile, kind) as process:
        gateway.accept()
        for origin in range(1, 20, 2):
            assert gateway.ask(origin, True) == (values.INT, 1)
            assert b"exited with code 3" in gateway.ask(origin + 1, False)[1]
        process.terminate()
        assert process.wait(10) == 0
