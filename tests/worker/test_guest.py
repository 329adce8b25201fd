"""A worker inside a program that has its own threads, event loop, child processes and signals."""

import asyncio
import sys
import threading
import time

import psutil
import pytest

import tallyhouse as th
from tallyhouse.model.outcome import Code
from tallyhouse.wire import worker as wire
from tests.worker.hosts import eventually, job_for, known_live, running, script, serving
from tests.worker.scripted import outcomes, tasks

pytestmark = pytest.mark.slow


def test_workers_with_hung_threads_are_passed_over_until_those_return(cluster, client):
    free, hung, told = threading.Event(), [], []

    def handler(task):
        if task.input == "hang":
            hung.append(task)
            free.wait()
        return 1

    workers = [th.Worker(cluster.profile("worker"), slots=1) for _ in range(6)]
    for worker in workers:
        worker.handler("h")(handler)
        worker.on_outcome(told.append)
    with serving(*workers):
        try:
            job = job_for(client, 6, fanout=3, deadline=2, late="refuse")
            assert job.submit("hang").result(10).status == "short"
            eventually(lambda: len(told) == 3)
            assert [task.cancelled for task in hung] == [True] * 3
            assert [job.submit(number).result(10).unchecked_value for number in range(12)] == [3] * 12
        finally:
            free.set()
        everyone = client.job(
            "all", handler="h", aggregate=th.Sum(), fanout=6, quorum=1, floor=1, deadline=10
        )
        assert everyone.submit(0).result(20).value == 6


@pytest.mark.parametrize("last", ["worker.run()", "asyncio.run(worker.serve())"])
@pytest.mark.parametrize("ending", ["cancelled", "timed out"])
def test_a_thread_that_an_async_handler_left_keeps_its_slot(gateway, profile, tmp_path, ending, last):
    body = f"""
        def block():
            print("blocked", flush=True)
            while not os.path.exists({str(tmp_path / "free")!r}):
                time.sleep(0.01)

        @worker.handler("h")
        async def handler(task):
            await asyncio.wait_for(asyncio.to_thread(block), task.input)
    """
    with script(profile, body, "slots=1", last=last) as process:
        gateway.accept()
        gateway.send(tasks(1, input=0.5 if ending == "timed out" else None))
        assert process.stdout.readline() == "blocked\n"
        if ending == "timed out":
            assert b"TimeoutError" in gateway.row()[2]
        else:
            gateway.send(outcomes(Code.CANCELLED, 1))
        assert [gateway.frame()[1] for _ in range(3)] == [0] * 3
        (tmp_path / "free").touch()
        eventually(lambda: gateway.frame()[1] == 1)


STUCK = """
    from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
    from multiprocessing import get_context  # only a fork has the functions of a `-c` script
    def stuck():
        print(os.getpid(), flush=True)
        time.sleep(60)
"""
THREADS = "pool = ThreadPoolExecutor(); worker.handler('h')(lambda task: pool.submit(stuck).result())"
PROCESSES = THREADS.replace("ThreadPoolExecutor()", "ProcessPoolExecutor(1, get_context('fork'))")
TO_THREAD = "worker.handler('h')(lambda task: asyncio.to_thread(stuck))"


@pytest.mark.parametrize(
    ("handler", "last"),
    [
        pytest.param(THREADS, "worker.run()", id="threads"),
        pytest.param(THREADS, "with pool: worker.run()", id="threads in a block"),
        pytest.param(PROCESSES, "worker.run()", id="processes"),
        pytest.param(TO_THREAD, "asyncio.run(worker.serve())", id="serve"),
    ],
)
def test_a_handlers_own_pool_does_not_outlive_the_grace(cluster, client, handler, last):
    with script(cluster.profile("worker"), f"{STUCK}    {handler}", "grace=1", last=last) as process:
        job_for(client, 1, deadline=30).submit(0)
        process.stdout.readline()
        process.terminate()
        assert process.communicate(timeout=10)[0] == "refused None cancelled\n"  # no child holds the pipe
        assert process.returncode == 0


def test_the_programs_own_code_after_a_drain_is_not_cut_short(gateway, profile):
    last = "worker.run(); time.sleep(2); print('saved'); sys.exit(5)"
    with script(profile, "worker.handler('h')(print)", "grace=1", last=last) as process:
        gateway.accept()
        process.terminate()
        assert (process.communicate(timeout=10)[0], process.returncode) == ("saved\n", 5)


def test_the_programs_own_signal_handler_can_exit_during_an_async_handler(gateway, profile):
    body = """
        import signal
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(7))

        @worker.handler("h")
        async def busy(task):
            os.write(1, os.linesep.encode())  # Python 3.15 may not look for signals after `print`
            time.sleep(60)
    """
    with script(profile, body) as process:
        gateway.accept()
        gateway.send(tasks(1))
        process.stdout.readline()
        process.terminate()
        assert process.wait(10) == 7


@pytest.mark.parametrize("kind", ["isolated", "command"])
def test_sigterm_to_every_process_loses_no_task(gateway, profile, kind):
    work = "print('working', file=sys.stderr, flush=True) or time.sleep(1)"
    program = f"""import sys, time\nfor _ in sys.stdin: {work}; print('{{"value": 1}}', flush=True)"""
    body = f"worker.command('h', {[sys.executable, '-c', program]})"
    if kind == "isolated":
        body = f"worker.handler('h', isolate=True)(lambda task: {work} or 1)"
    with script(profile, body) as process:
        gateway.accept()
        gateway.send(tasks(1, remaining_ms=20_000))
        assert process.stderr.readline() == "working\n"
        for each in [*psutil.Process(process.pid).children(recursive=True), process]:
            each.terminate()
        assert gateway.row_after_retries()[2] == 1


def test_a_worker_on_a_thread_outlives_the_main_one(gateway, profile):
    last = "import threading; threading.Thread(target=worker.run).start(); time.sleep(0.5)"
    with script(profile, "worker.handler('h', isolate=True)(lambda task: 1)", last=last):
        gateway.accept()
        time.sleep(0.6)
        assert gateway.ask(1)[1] == 1


@pytest.mark.parametrize("register", ["handler('h', isolate=True)(print)", "command('h', ['cat'])"])
def test_the_programs_pipes_close_when_it_closes_them(gateway, profile, register):
    body = f"""
        import subprocess
        cat = subprocess.Popen("cat", stdin=subprocess.PIPE)
        worker.{register}
        worker.on_outcome(lambda _: print(cat.communicate(b"", timeout=10) and cat.returncode, flush=True))
    """
    with script(profile, body) as process:
        gateway.accept()
        gateway.ask(1)
        assert "0\n" in iter(process.stdout.readline, "")


def test_run_on_a_running_loop_says_what_to_do_and_that_works(cluster, client):
    worker = th.Worker(cluster.profile("worker"))

    @worker.handler("h")
    async def handler(task):
        return 1

    async def notebook():
        with pytest.raises(th.Invalid, match=r"await worker.serve\(\).*threading.Thread"):
            worker.run()
        thread = threading.Thread(target=worker.run, daemon=True)
        thread.start()
        try:
            return job_for(client, 1, deadline=10).submit(0).result(20).value
        finally:
            worker.drain()
            thread.join(10)

    assert asyncio.run(notebook()) == 1


def test_the_sync_client_refuses_to_starve_a_worker_on_its_loop(cluster, client):
    worker = th.Worker(cluster.profile("worker"))

    @worker.handler("h")
    async def handler(task):
        return 1

    async def notebook():
        served = asyncio.create_task(worker.serve())
        with pytest.raises(th.Invalid, match=r"th\.aio\.connect"):
            client.wait_for_workers(1, timeout=20)
        job = await asyncio.to_thread(job_for, client, 1, deadline=20)
        pending = await asyncio.to_thread(job.submit, 0, key="asked")
        assert (await asyncio.to_thread(pending.result, 20)).value == 1
        with pytest.raises(th.Invalid, match=r"th\.aio\.connect"):
            job.submit(1, key="starved").result(20)
        assert (await asyncio.to_thread(lambda: job.submit(1, key="starved").result(20))).value == 1
        worker.drain()
        await served

    asyncio.run(notebook())


def test_the_sync_client_may_wait_on_the_loop_of_a_plain_handler(cluster, client):
    worker = th.Worker(cluster.profile("worker"))
    worker.handler("h")(lambda task: time.sleep(1) or 1)

    async def notebook():
        served = asyncio.create_task(worker.serve())
        job = await asyncio.to_thread(job_for, client, 1, deadline=20)
        assert job.submit(0).result(20).value == 1
        worker.drain()
        await served

    asyncio.run(notebook())


def test_a_loop_that_the_program_blocks_is_not_blamed_on_the_handler(gateway, caplog):
    worker = th.Worker(gateway.profile)

    @worker.handler("h")
    async def handler(task):
        return 1

    async def program():
        served = asyncio.create_task(worker.serve())
        await asyncio.to_thread(gateway.accept)
        gateway.send(tasks(1))
        eventually(lambda: "not by a handler but at" in caplog.text)
        served.cancel()

    asyncio.run(program())


def test_a_handler_that_the_program_cancels_is_not_blamed(gateway):
    worker, runs = th.Worker(gateway.profile), []

    @worker.handler("h")
    async def handler(task):
        runs.append(asyncio.current_task())
        await asyncio.Event().wait()

    async def program():
        served = asyncio.create_task(worker.serve())
        await asyncio.to_thread(gateway.accept)
        gateway.send(tasks(1, remaining_ms=20_000))
        await asyncio.to_thread(eventually, lambda: runs)
        runs[0].cancel()
        await asyncio.to_thread(eventually, lambda: len(runs) == 2)
        return served

    assert asyncio.run(program()).cancelled()
    assert gateway.row_after_retries() == (1, wire.RELEASED, 0)


SPAWNING = """
import asyncio, multiprocessing, sys, threading, tallyhouse as th
worker = th.Worker({profile!r}, grace=1)

@worker.handler("h")
def handler(task):
    child = multiprocessing.get_context({method!r}).Process(target=sys.exit, args=[7])
    child.start()
    child.join()
    return child.exitcode

def main():
    worker.run()

spawn = multiprocessing.get_context('spawn')
{last}
"""


@pytest.mark.parametrize(
    ("method", "last"),
    [
        ("spawn", "worker.run()"),
        ("forkserver", "worker.run()"),
        ("spawn", "asyncio.run(worker.serve())"),
        ("spawn", "threading.Thread(target=worker.run).start(); threading.Event().wait(0.2)"),
        (
            "spawn",
            "if __name__ == '__main__': spawn.Process(target=main).start()",
        ),
    ],
)
def test_a_child_that_imports_the_script_is_no_worker(cluster, client, tmp_path, method, last):
    source = SPAWNING.format(profile=str(cluster.profile("worker")), method=method, last=last)
    (tmp_path / "judge.py").write_text(source)
    with running(sys.executable, tmp_path / "judge.py") as process:
        try:
            assert job_for(client, 1, deadline=30).submit(0).result(40).value == 7
            assert known_live(lambda: client.live(handler="h")).count == 1
        finally:
            for child in psutil.Process(process.pid).children(recursive=True):
                child.kill()
