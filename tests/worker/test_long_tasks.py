"""A hung call loses its seat however it hangs, and no save or spend is dropped in silence."""

import sys
import time

import pytest

from tallyhouse import values
from tallyhouse.wire import worker as wire
from tests.worker.hosts import script
from tests.worker.scripted import tasks

LONG = {"remaining_ms": 90_000, "expires_ms": 90_000}
RAN = b"The task ran past the job's task_timeout of 0.2 s."
NEVER_BEGAN = b"The task never began, as other code held its worker for the job's task_timeout of 0.2 s."
HANGS = {
    "plain": "worker.handler('h')(lambda task: time.sleep(99))",
    "async": "@worker.handler('h')\nasync def h(task): await asyncio.sleep(99)",
    "blocking its loop": "@worker.handler('h')\nasync def h(task): time.sleep(99)",
    "on a thread": "@worker.handler('h')\nasync def h(task): await asyncio.to_thread(time.sleep, 99)",
    "past a cancel": "@worker.handler('h')\nasync def h(task):\n try: await asyncio.sleep(99)\n"
    " finally: await asyncio.sleep(99)",
    "isolated, with the GIL": "worker.handler('h', isolate=True)(lambda task: ctypes.PyDLL(None).sleep(99))",
    "a command that never reads": "worker.command('h', ['sleep', '99'])",
}


@pytest.mark.parametrize("how", HANGS)
def test_a_hung_call_times_out_and_so_does_a_task_that_waits_for_its_slot(gateway, profile, how):
    with script(profile, HANGS[how], "slots=1"):
        gateway.accept()
        gateway.send(tasks(1, 2, remaining_ms=90_000, expires_ms=90_000, extra=wire.Extra(timeout_ms=200)))
        rows = sorted([gateway.row(), gateway.row()])
    assert [row[:2] for row in rows] == [(1, wire.ERROR), (2, wire.ERROR)]
    assert rows[0][2] == RAN
    assert rows[1][2] in (RAN, NEVER_BEGAN)  # the first may free its slot just in time


def test_a_task_that_never_began_is_not_said_to_have_run(gateway, profile):
    with script(profile, HANGS["plain"], "slots=1"):
        gateway.accept()
        gateway.send(tasks(1, **LONG) + tasks(2, **LONG, extra=wire.Extra(timeout_ms=200)))
        assert gateway.row() == (2, wire.ERROR, NEVER_BEGAN)


def test_a_result_in_time_stands_though_the_workers_own_thread_is_late(gateway, profile):
    body = """
        import threading
        from tallyhouse.worker.hub import Hub
        @worker.handler("h")
        async def grade(task):
            with Hub.shared() as hub:
                is_stalled = threading.Event()
                hub.io.post(lambda: is_stalled.set() or time.sleep(2.5))
                return int(is_stalled.wait())
    """
    with script(profile, body):
        gateway.accept()
        gateway.send(tasks(1, **LONG, extra=wire.Extra(timeout_ms=2000)))
        assert gateway.row() == (1, values.INT, 1)


def test_a_result_in_time_stands_though_the_next_handler_blocks_the_loop(gateway, profile):
    body = """
        @worker.handler("h")
        async def grade(task):
            asyncio.get_running_loop().call_soon(time.sleep, 99)
            return 1
    """
    with script(profile, body):
        gateway.accept()
        gateway.send(tasks(1, **LONG, extra=wire.Extra(timeout_ms=2000)))
        assert gateway.row() == (1, values.INT, 1)


@pytest.mark.parametrize("handler", ["grade", "lambda task: grade(task)"])
@pytest.mark.parametrize("has_thread", [False, True])
def test_a_result_does_not_wait_for_code_that_blocks_the_loop_next(gateway, profile, handler, has_thread):
    body = f"""
        async def grade(task):
            loop = asyncio.get_running_loop()
            if {has_thread}:
                await asyncio.wait([loop.run_in_executor(None, time.sleep, 99)], timeout=0.01)
            loop.call_soon(time.sleep, 99)
            return 1
        worker.handler("h")({handler})
    """
    with script(profile, body):
        gateway.accept()
        gateway.send(tasks(1, **LONG, lull_ms=90_000))
        assert gateway.row() == (1, values.INT, 1)


@pytest.mark.skipif(sys.version_info < (3, 12), reason="tasks cannot start eagerly")
@pytest.mark.parametrize("handler", ["grade", "lambda task: grade(task)"])
def test_a_handler_may_return_while_its_eager_task_is_being_made(gateway, profile, handler):
    body = f"""
        async def grade(task):
            asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
            return 7
        worker.handler("h")({handler})
    """
    with script(profile, body):
        gateway.accept()
        for ticket in 1, 2, 3:
            gateway.send(tasks(ticket, **LONG))
            assert gateway.row() == (ticket, values.INT, 7)


BLOCKS = "time.sleep(1 if task.round == 1 else 99)"
WAITS = {
    "for the event loop": (
        "@worker.handler('h')\n"
        "async def h(task): time.sleep(1) if task.round == 1 else await asyncio.sleep(99)",
        "slots=2",
    ),
    "for a thread's slot": (f"worker.handler('h')(lambda task: {BLOCKS})", "slots=1"),
    "for a process's slot": (f"worker.handler('h', isolate=True)(lambda task: {BLOCKS})", "slots=1"),
}


@pytest.mark.parametrize("what", WAITS)
def test_a_task_that_had_to_wait_still_has_all_of_its_timeout(gateway, profile, what):
    with script(profile, *WAITS[what]):
        gateway.accept()
        began = time.monotonic()
        gateway.send(tasks(1, **LONG) + tasks(2, **LONG, extra=wire.Extra(timeout_ms=3000)))
        assert gateway.row()[0] == 1
        assert gateway.row() == (2, wire.ERROR, b"The task ran past the job's task_timeout of 3 s.")
        assert time.monotonic() - began >= 4


@pytest.mark.parametrize("isolate", [False, True])
@pytest.mark.parametrize("note", ["save(1)", "spend(tokens=1)"])
def test_a_note_from_a_handlers_fork_raises_with_the_cure(gateway, profile, note, isolate):
    body = f"""
        import multiprocessing
        @worker.handler("h", isolate={isolate})
        def grade(task):
            child = multiprocessing.get_context("fork").Process(target=lambda: task.{note})
            child.start(), child.join()
            return child.exitcode
    """
    with script(profile, body) as process:
        gateway.accept()
        assert gateway.ask(1)[1] == 1
        process.terminate()
        assert "Return the state or the amounts to the handler" in process.communicate(timeout=20)[1]
