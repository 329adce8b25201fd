"""Whatever becomes of a child process or its launcher, the worker goes on or says why it cannot."""

import os
import pty
import select
import sys
import time
from contextlib import ExitStack, suppress
from io import FileIO

import psutil
import pytest

from tallyhouse import values
from tallyhouse.model.outcome import Code
from tallyhouse.wire import worker as wire
from tests.worker.hosts import eventually, script, serving
from tests.worker.scripted import outcomes, tasks
from tests.worker.test_commands import command
from tests.worker.test_worker import gone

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
worker.on_start(lambda: os.path.exists('{go}.slow') and exec({load!r}))
worker.handler("h", isolate=True)(lambda task: os.getpid() if task.round == 2 else os._exit(1))
"""
    with script(profile, body, "slots=1") as process:
        gateway.accept()
        if kind == "hook":  # its first process has loaded by now
            go.with_suffix(".slow").touch()
            gateway.ask(9)
        gateway.send(tasks(1, input="#" * size))
        loading = {int(process.stderr.readline())}
        gateway.send(outcomes(Code.CANCELLED, 1))
        eventually(lambda: gateway.frame()[1] == 1 + (kind == "hook"))
        loading |= {each.pid for each in psutil.Process(*loading).parent().children()}  # with a spare
        go.touch()
        assert gateway.ask(2, "say(value=os.getpid())")[1] in loading
        assert not any(map(gone, loading))


@pytest.mark.parametrize("then", ["ready", "drained", "killed"])
def test_a_worker_connects_only_once_it_can_start_processes(gateway, profile, then):
    def end(launcher):
        with suppress(psutil.NoSuchProcess):
            launcher.kill()

    body = """
        stop = "import os, signal; print(os.getpid(), flush=True); os.kill(os.getpid(), signal.SIGSTOP)"
        if not th.is_isolated():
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
        if not th.is_isolated():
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


@pytest.mark.parametrize("kind", ["command", "isolated"])
def test_a_task_waits_while_the_system_allows_no_more_processes(gateway, profile, kind):
    """Descriptors run out here, since a limit on processes does not bind root."""
    register = f"command('h', {[sys.executable, '-c', OBEY]})"
    if kind == "isolated":
        register = "handler('h', isolate=True)(lambda task: time.sleep(0.5) or 1)"
    with script(profile, f"worker.{register}") as process:
        gateway.accept()
        worker = psutil.Process(process.pid)
        worker.rlimit(psutil.RLIMIT_NOFILE, (worker.num_fds() + 6,) * 2)
        gateway.send(tasks(*range(1, 9), input="time.sleep(0.5); say(value=1)", remaining_ms=30_000))
        assert [gateway.row()[1:] for _ in range(8)] == [(values.INT, 1)] * 8
        assert "Too many open files" in process.stderr.readline()
