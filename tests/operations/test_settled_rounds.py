import asyncio
import shutil

import pytest

import tallyhouse as th
from tallyhouse.model.seal import Detail
from tallyhouse.wire.calls import ChangeJob, ReadDetails, Seals
from tallyhouse.wire.cursor import Cursor
from tests.operations.helpers import fleet, job_of, restored, run
from tests.worker.hosts import eventually

pytestmark = pytest.mark.slow


def ask(profile, make_call, kind):
    async def main():
        async with th.aio.connect(profile) as client:
            job = await client.job("j")
            return await job._forward(make_call(job.id), kind)

    return asyncio.run(main())


def test_settled_rounds_outlast_a_restart_and_a_restore_and_a_cancel_frees_slots(cluster, tmp_path):
    async def hang_on_first(task):
        await asyncio.sleep(600 * (task.input == 1))
        return task.input

    def settled(profile):
        return ask(profile, lambda job: Cursor().call(job, 100, 5.0), Seals).seals

    with fleet(cluster.profile("worker"), 3, "old", hang_on_first), th.connect() as client:
        client.wait_for_workers(3, timeout=20)
        job = job_of(client, "j", 3, deadline=600)
        for number in range(1, 9):
            job.submit(number, key=f"k{number}")
        eventually(lambda: job.info().settled == 7)
        early = settled(cluster.profile())
        assert [seal.round for seal in early] == [*range(2, 9)] and job.info().sealed == 0
        run("backup", tmp_path / "backup")
        for name in cluster.names:  # `stop` would also give its ports to other tests
            cluster.kill(name)
        for name in cluster.names:
            shutil.rmtree(cluster.config(name).marks)
        cluster.start()
        assert settled(cluster.profile()) == early
        details = ask(cluster.profile(), lambda job: ReadDetails(job=job, rounds=[2, 8]), list[Detail])
        assert [sorted(each.names.values()) for each in details] == [["old0", "old1", "old2"]] * 2
        ask(cluster.profile(), lambda job: ChangeJob(job=job, cancel=True, running=True, until=8), dict)
        assert job.seal(1, timeout=10).closed_by == "cancelled"
        assert [seal.record for seal in job.seals(1, follow=False)] == early
        eventually(lambda: client.capacity(handler="h").free == 3 * 32)
    cluster.stop()

    with restored(tmp_path / "backup", tmp_path / "new") as new, fleet(new.profile("worker"), 3, "new"):
        new.start()
        with th.connect(new.profile()) as client:
            job = client.job("j")
            assert job.submit(5, key="k5").round == 5
            assert job.seal(1, timeout=20).value == 3
            job.seal(8, timeout=20)
            assert [seal.record for seal in job.seals(1, follow=False)] == early


def test_more_running_inputs_than_a_job_may_hold_are_read_back_for_second_tries(cluster):
    inputs, started = {f"k{n}": f"{n} " + "x" * 900_000 for n in range(90)}, set()

    async def fail_once_all_have_started(task):
        if task.key in started:
            return task.input == inputs[task.key] and 1
        started.add(task.key)
        while len(started) < len(inputs):
            await asyncio.sleep(0.05)
        raise RuntimeError("the first try")

    with fleet(cluster.profile("worker"), 4, handler=fail_once_all_have_started), th.connect() as client:
        client.wait_for_workers(4, timeout=20)
        job = job_of(client, "j", 1, deadline=60)
        assert [seal.value for seal in job.map(inputs, window=90, retry=False)] == [1] * 90
