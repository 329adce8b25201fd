"""Workers against a real three-node cluster."""

import asyncio
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

import tallyhouse as th
from tallyhouse import limits
from tallyhouse.config.profile import load_profile
from tallyhouse.model.view import WORKER_PORT
from tallyhouse.node.local import LocalCluster
from tallyhouse.wire.api import CountLive, Live
from tests.worker.hosts import eventually, job_for, known_live, running, script, serving
from tests.worker.misbehaving import misbehave
from tests.worker.proxy import impatient_proxy

pytestmark = pytest.mark.slow

JS_WORKER = Path(__file__).parents[2] / "examples/worker.js"
AS_PID_1 = ["unshare", "--user", "--map-root-user", "--pid", "--fork", "--kill-child"]


def fleet(profile, count, handler):
    workers = [th.Worker(profile, name=f"w{index}") for index in range(count)]
    for worker in workers:
        worker.handler("h")(handler)
    return workers


ISOLATED_FLEET = f"""
sys.path.append({str(Path(__file__).parent)!r})
from misbehaving import misbehave
async def main():
    workers = [th.Worker(sys.argv[1], name=f"w{{index}}") for index in range(10)]
    for worker in workers:
        worker.handler("h", isolate=True)(misbehave)
    await asyncio.gather(*(worker.serve() for worker in workers))
asyncio.run(main())
"""


async def misbehave_async(task):
    return misbehave(task)


@pytest.mark.parametrize(
    ("handler", "isolate"), [(misbehave, False), (misbehave_async, False), (misbehave, True)]
)
def test_failures_are_bounded_data_and_the_worker_goes_on(cluster, client, handler, isolate):
    signs = {
        "lock": "RuntimeError",
        "huge": "ValueError: x",
        "exit": "SystemExit",
        "unencodable": "cannot encode",
    }
    profile = cluster.profile("worker")
    with script(profile, ISOLATED_FLEET, last="") if isolate else serving(*fleet(profile, 10, handler)):
        job = job_for(client, 10, deadline=8)
        if isolate:  # two cores cannot start 40 processes within the deadline
            warm_up = client.job("warm-up", handler="h", aggregate=th.Sum(), fanout=10, quorum=1, deadline=30)
            assert {each.result(30).value for each in [warm_up.submit("fine") for _ in signs]} == {10}
        for fault, pending in [(fault, job.submit(fault)) for fault in signs]:
            seal = pending.result(10)
            assert (seal.status, seal.unchecked_value) == ("short", None)
            assert seal.record.failures == {"handler_error": 10}
            assert all(len(text) <= limits.ERROR_BYTES for text in seal.record.errors)
            assert signs[fault] in str(seal.explain())
            assert fault == "unencodable" or "in misbehave" in seal.record.errors[0]
        assert job.submit("fine").result(10).value == 10


def test_an_abstention_is_no_score(cluster, client):
    def handler(task):
        if task.seat == 0:
            raise th.Abstain("not my field")
        return 6

    with serving(*fleet(cluster.profile("worker"), 4, handler)):
        seal = job_for(client, 4, aggregate=th.Stats()).submit(0).result(10)
    assert (seal.value.count, seal.value.mean, seal.record.failures) == (3, 6, {"abstained": 1})


@pytest.mark.parametrize("isolate", [False, True])
@pytest.mark.parametrize("held_s", [4, 10])
def test_handlers_that_hold_the_gil_count_once(cluster, client, isolate, held_s):
    body = f"""
        @worker.handler("h", isolate={isolate})
        def hog(task):
            ctypes.PyDLL(None).sleep({held_s})
            return 1
    """
    with script(cluster.profile("worker"), body) as one, script(cluster.profile("worker"), body) as two:
        pending = job_for(client, 2, floor=1, deadline=15).submit(0)
        counts, end = set(), time.monotonic() + held_s - 0.5
        while time.monotonic() < end:
            counts.add(client.live().count)
            time.sleep(0.1)
        seal = pending.result(20)
        assert (seal.status, seal.value, len({one.worker for one in seal.contributors()})) == (
            "complete",
            2,
            2,
        )
        assert counts == {2} if isolate else 0 in counts
        eventually(lambda: client.live().count == 2, timeout=2)
        for process in (one, two):
            process.terminate()
            told, logged = process.communicate(timeout=10)
            assert told == "counted 1 None\n"
            assert ("process was blocked" in logged and "'h' (job 'job', round 1)" in logged) != isolate


def exit_time(process):
    process.wait()
    return time.monotonic()


@pytest.mark.parametrize("exit_s", [5, pytest.param(2, marks=pytest.mark.timed)])
@pytest.mark.parametrize("pid_1", [False, True])
def test_sigterm_drains(cluster, client, pid_1, exit_s):
    if pid_1 and not (shutil.which("unshare") and subprocess.run([*AS_PID_1, "true"]).returncode == 0):
        pytest.skip("needs PID namespaces")
    # The first exit hook runs last. Only Python's own teardown follows, which is slow on crowded cores.
    hook = "import atexit; atexit.register(lambda: print(time.monotonic()))\n"
    body = """
        @worker.handler("h")
        def grade(task):
            print(os.getpid(), flush=True)
            while not task.draining:
                time.sleep(0.01)
            print("draining", flush=True)
            time.sleep({})
            return 1
    """
    options = {"options": "grace=2", "prefix": AS_PID_1 if pid_1 else (), "first": hook}
    profile = cluster.profile("worker")
    with (
        ThreadPoolExecutor(2) as pool,
        script(profile, body.format(0.3), **options) as quick,
        script(profile, body.format(99), **options) as stuck,
    ):
        job = job_for(client, 2, deadline=3)
        first = job.submit(0)
        for process in (quick, stuck):
            assert process.stdout.readline() == f"{1 if pid_1 else process.pid}\n"
        workers = [psutil.Process(process.pid) for process in (quick, stuck)]
        workers = [worker.children()[0] for worker in workers] if pid_1 else workers
        exits, signalled = pool.map(exit_time, (quick, stuck), timeout=10), time.monotonic()
        for worker in workers:
            worker.terminate()
        assert quick.stdout.readline() == stuck.stdout.readline() == "draining\n"
        time.sleep(0.1)
        second = job.submit(1)
        assert max(exits) - signalled < exit_s and (quick.returncode, stuck.returncode) == (0, 0)
        (counted, quick_end), (refused, stuck_end) = (each.stdout.readlines() for each in (quick, stuck))
        assert (counted, refused) == ("counted 1 None\n", "refused None cancelled\n")
        assert float(quick_end) - signalled < 2 and 1 <= float(stuck_end) - signalled < 2
    assert (first.result(10).value, first.result().record.owed, second.result(10).fresh) == (1, 0, 0)
    counters = known_live(lambda: client.call(CountLive(detail=True), Live)).counters
    assert (counters["drained"], counters.get("lost", 0)) == (2, 0)


@pytest.mark.parametrize(("quiet_s", "idle_s"), [(2, 6), pytest.param(30, 90, marks=pytest.mark.idle)])
def test_idle_connections_outlive_an_impatient_proxy(cluster, client, quiet_s, idle_s):
    with impatient_proxy(load_profile(cluster.profile()).nodes, quiet_s) as (nodes, dropped):
        worker, reader = (
            replace(load_profile(cluster.profile(role)), nodes=nodes) for role in ("worker", "client")
        )
        with serving(*fleet(worker, 10, lambda task: 1)), th.connect(reader) as proxied:
            job, seen = job_for(client, 10), []
            reading = threading.Thread(target=lambda: seen.extend(proxied.job("job").seals()), daemon=True)
            reading.start()
            time.sleep(idle_s)
            job.submit(0).result(10)
            job.close()
            reading.join(10)
    assert [(seal.round, seal.status, seal.value) for seal in seen] == [(1, "complete", 10)]
    assert WORKER_PORT not in dropped


def test_a_wrong_token_is_a_clear_error(cluster):
    (worker,) = fleet(replace(load_profile(cluster.profile("worker")), token="wrong"), 1, misbehave)
    with pytest.raises(th.Unauthorized):
        asyncio.run(asyncio.wait_for(worker.serve(), 10))


def test_a_command_is_a_worker(cluster, client):
    program = (
        "import sys, json\nfor line in sys.stdin: print(json.dumps({'value': json.loads(line)['input']}))"
    )
    command = ["worker", "--profile", cluster.profile("worker"), "--handler", "h", "--tag", "echo"]
    with running(
        sys.executable, "-m", "tallyhouse", *command, "--", sys.executable, "-uc", program
    ) as process:
        job = job_for(client, 1, aggregate=th.Collect(), needs=["echo"])
        assert job.submit({"text": "é\n", "raw": b"\0"}).result(10).value[0].item == {
            "text": "é\n",
            "raw": b"\0",
        }
        process.terminate()
        assert process.wait(5) == 0


@pytest.mark.skipif(not shutil.which("node"), reason="needs Node.js")
@pytest.mark.parametrize("tls", [False, True])
def test_the_javascript_worker_and_the_library_ride_out_restarts(tmp_path, tls):
    with ExitStack() as stack:
        cluster = stack.enter_context(LocalCluster(tmp_path, tls=tls, shards=1, gateways=1))
        client = stack.enter_context(th.connect(cluster.profile()))
        process = stack.enter_context(running("node", JS_WORKER, cluster.profile("worker"), "js"))
        worker = th.Worker(cluster.profile("worker"), name="py")
        worker.handler("words")(lambda task: len(task.input["text"].split()))
        stack.enter_context(serving(worker))
        job = job_for(client, 2, handler="words", floor=1, deadline=5)
        before = job.submit({"text": "one twö three"}).result(10)
        assert job.submit({}).result(10).record.failures == {"handler_error": 2}
        for name in cluster.names:
            cluster.restart(name)
        cluster.wait()
        client.wait_for_workers(2, timeout=10)
        after = job.submit({"text": "four"}).result(10)
        assert (before.value, after.value) == (6, 2)
        assert set(before.rows()["worker"]) == set(after.rows()["worker"])
        process.terminate()
        assert process.communicate(timeout=5)[0].split() == [
            '{"origin":1,"round":1}',
            '{"origin":2,"code":0}',
            '{"origin":3,"round":3}',
        ]
        assert process.returncode == 0


def test_the_start_up_hook_comes_first_and_slots_bound_the_tasks(cluster, client):
    worker, model, running, most = th.Worker(cluster.profile("worker"), slots=2), [], [], []

    @worker.on_start
    def load():
        time.sleep(0.3)
        model.append(7)

    @worker.handler("h")
    async def handler(task):
        running.append(task)
        most.append(len(running))
        await asyncio.sleep(0.1)
        running.remove(task)
        return model[0]

    with serving(worker):
        seals = job_for(client, 1, deadline=10).map({str(n): n for n in range(8)})
        assert [seal.value for seal in seals] == [7] * 8
    assert max(most) == 2


def test_a_handler_may_fork(cluster, client):
    body = """
        @worker.handler("h")
        def forking(task):
            if not (child := os.fork()):
                os._exit(task.input)
            return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    """
    with script(cluster.profile("worker"), body):
        job = job_for(client, 1)
        assert [job.submit(n).result(10).value for n in (3, 4)] == [3, 4]
        assert known_live(client.live).count == 1
