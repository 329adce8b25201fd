import asyncio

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
        job, free = job_of(client, "j", 3, deadline=600), client.capacity(handler="h").free
        for number in range(1, 9):
            job.submit(number, key=f"k{number}")
        eventually(lambda: job.info().settled == 7)
        early = settled(cluster.profile())
        assert [seal.round for seal in early] == [*range(2, 9)] and job.info().sealed == 0
        run("backup", tmp_path / "backup")
        cluster.stop()
        cluster.start()
        assert settled(cluster.profile()) == early
        details = ask(cluster.profile(), lambda job: ReadDetails(job=job, rounds=[2, 8]), list[Detail])
        assert [sorted(each.names.values()) for each in details] == [["old0", "old1", "old2"]] * 2
        ask(cluster.profile(), lambda job: ChangeJob(job=job, cancel=True, running=True, until=8), dict)
        assert job.seal(1, timeout=10).closed_by == "cancelled"
        assert [seal.record for seal in job.seals(1, follow=False)] == early
        eventually(lambda: client.capacity(handler="h").free == free)
    cluster.stop()

    with restored(tmp_path / "backup", tmp_path / "new") as new, fleet(new.profile("worker"), 3, "new"):
        new.start()
        with th.connect(new.profile()) as client:
            job = client.job("j")
            assert job.submit(5, key="k5").round == 5
            assert job.seal(1, timeout=20).value == 3
            job.seal(8, timeout=20)
            assert [seal.record for seal in job.seals(1, follow=False)] == early
