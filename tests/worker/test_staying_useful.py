"""A worker that is live can work. If it cannot, it mends itself, or exits with a failure and the reason."""

import asyncio
import dataclasses
import os
import sys
import threading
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
from tests.worker.test_worker import worker_of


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
    methods = ["data_received", "eof_received", "connection_made", "connection_lost"]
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
