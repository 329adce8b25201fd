"""A hung call loses its seat however it hangs, and no save or spend is dropped in silence."""

import pytest

from tallyhouse.wire import worker as wire
from tests.worker.hosts import script
from tests.worker.scripted import tasks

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
    assert rows == [
        (each, wire.ERROR, b"The task ran past the job's task_timeout of 0.2 s.") for each in (1, 2)
    ]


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
