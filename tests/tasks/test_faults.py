"""Saves, spend, meta, kept inputs and waves through drains, a leader's death, a restart and a restore."""

import asyncio
import signal
import threading

import pytest

import tallyhouse as th
from tests.operations.helpers import fleet, job_of, restored, run
from tests.tasks.test_kinds import way
from tests.worker.hosts import eventually, leader_of, script

pytestmark = pytest.mark.slow

STEPS = """
@worker.handler("h")
async def steps(task):
    step = task.saved or 0
    print("from", step, task.attempt, flush=True)
    try:
        while task.attempt < 4:
            await asyncio.sleep(0.01)
            step += 1
    finally:
        task.save(step)
        task.spend(runs=1)
        print("to", step, flush=True)
    return step
"""


@pytest.mark.parametrize("is_relayed", [False, True], ids=["direct", "relayed"])
def test_what_a_task_saves_as_a_drain_cancels_it_reaches_the_next_worker(cluster, tmp_path, is_relayed):
    with way(cluster, tmp_path, is_relayed) as options, th.connect() as client:
        round_, step = None, 0
        for attempt in range(1, 5):
            with script(cluster.profile("worker"), STEPS, f"grace=2, **{options}") as worker:
                if round_ is None:
                    client.wait_for_workers(1, timeout=30)
                    job = job_of(client, "j", 1, deadline=100, attempts=2)
                    round_ = job.submit(0, key="k")
                assert worker.stdout.readline() == f"from {step} {attempt}\n"
                if attempt == 4:
                    assert round_.result(20).value == step > 0
                worker.send_signal(signal.SIGTERM)
                step = int(next(line for line in worker.stdout if line.startswith("to")).split()[1])
                worker.wait(20)
        assert job.info().spent == {"runs": 4}


def test_all_of_it_outlasts_a_leaders_death_a_restart_and_a_restore(cluster, tmp_path):
    billed, stop, resumed = [], threading.Event(), []

    async def first_life(task):
        """The first wave ties, and the second goes on spending and saving until it is told to stop."""
        if task.key == "quick" or task.seat < 2:
            return "yes" if task.key == "quick" or task.seat else "no"
        while not stop.is_set():
            billed.append(task.seat)
            task.spend(tokens=3)
            task.save([task.seat, billed.count(task.seat)])
            await asyncio.sleep(0.01)
        return await asyncio.sleep(600)

    async def second_life(task):
        resumed.append((task.seat, task.saved, task.meta))
        task.spend(tokens=1)
        return "yes" if task.seat else "no"

    def goes_on():
        count = len(billed)
        eventually(lambda: job.info().spent.get("tokens", 0) > 3 * count + 60, 30)

    settings = {"wave": 2, "until": th.Lead(2), "keep_inputs": True, "keep_values": True, "task_timeout": 300}
    with fleet(cluster.profile("worker"), 6, "old", first_life), th.connect() as client:
        client.wait_for_workers(6, timeout=20)
        job = job_of(client, "j", 6, aggregate=th.Vote(), deadline=600, budget={"tokens": 1e9}, **settings)
        quick = job.submit({"n": 1}, key="quick").result()
        before = quick.seats()
        job.submit({"n": 2}, key="slow", meta={"run": "a"})
        goes_on()
        cluster.kill(dead := leader_of(client, job.info().shard))
        goes_on()
        cluster.restart(dead)
        for name in "abc":
            cluster.kill(name)
        cluster.start()
        goes_on()
        stop.set()
        eventually(lambda: job.info().spent == {"tokens": 3 * len(billed)})
        assert (quick.input(), quick.seats(), sorted(set(billed))) == ({"n": 1}, before, [2, 3])
        eventually(lambda: job.progress(2).seats.get("running") == 2)
        threading.Event().wait(1)  # after which a save is safe
        run("backup", tmp_path / "backup")
    cluster.stop()

    with (
        restored(tmp_path / "backup", tmp_path / "new") as new,
        fleet(new.profile("worker"), 6, "new", second_life),
    ):
        new.start()
        with th.connect(new.profile()) as client:
            job = client.job("j")
            seal = job.seal(2, timeout=30)
            assert (seal.value.counts, seal.closed_by, seal.input()) == (
                {"yes": 3, "no": 1},
                "decided",
                {"n": 2},
            )
            states = [None, None, [2, billed.count(2)], [3, billed.count(3)]]
            assert sorted(resumed) == [(seat, state, {"run": "a"}) for seat, state in enumerate(states)]
            eventually(lambda: job.info().spent == {"tokens": 3 * len(billed) + 4})
            assert (job.seal(1).input(), job.seal(1).seats()) == ({"n": 1}, before)
