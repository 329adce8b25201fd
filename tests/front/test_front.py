import asyncio
import contextlib
import time

import pytest

import tallyhouse as th
from tallyhouse.catalog.commands import Listing, Mark
from tallyhouse.cluster.mesh import Mesh
from tallyhouse.config.profile import load_profile
from tallyhouse.front.router import Router
from tallyhouse.model.job import JobInfo, JobSpec
from tallyhouse.model.view import CATALOG
from tallyhouse.rounds.leading.starting.capacity import SHARD_SEATS_PER_S
from tallyhouse.values import encode
from tallyhouse.wire import api
from tallyhouse.wire.calls import ChangeJob, DescribeJob, ReadSeals, Submit
from tallyhouse.wire.transport.link import Greeting, Handler, dial

SPEC = JobSpec(handler="h", aggregate=th.Sum(), fanout=2, deadline=0.1)


async def attach(cluster, role="admin", node="a", token=None):
    token = token or load_profile(cluster.profile(role)).token
    return await dial(cluster.config(node).listen(0), None, Greeting(token=token), Handler())


async def call(link, message, reply=type(None)):  # noqa: B008
    async with asyncio.timeout(20):
        while True:
            with contextlib.suppress(th.Unavailable):
                return await link.call(message, reply)
            assert link.open
            await asyncio.sleep(0.02)


def open_job(link, name, spec=SPEC):
    return call(link, api.OpenJob(name=name, spec=spec), JobInfo)


def test_a_name_is_created_once_and_is_a_new_job_after_a_delete(cluster):
    async def run():
        links = [await attach(cluster, node=node) for node in "abc"]
        with pytest.raises(th.NotFound):
            await open_job(links[0], "j", None)
        jobs = await asyncio.gather(*(open_job(link, "j") for link in links * 5))
        (old,) = {job.id for job in jobs}
        with pytest.raises(th.Conflict, match="fanout is 2, not 3"):
            await open_job(links[1], "j", JobSpec(handler="h", aggregate=th.Sum(), fanout=3, deadline=0.1))
        await call(links[2], api.DeleteJob(name="j", job=old))
        assert await call(links[0], api.AllJobs(), list[JobInfo]) == []
        new = await open_job(links[0], "j")
        await call(links[1], api.DeleteJob(name="j", job=old))
        assert (await open_job(links[2], "j", None)).id == new.id != old

        many = await asyncio.gather(*(open_job(links[k % 3], f"k{k}") for k in range(199)))
        assert sum(job.shard == 1 for job in [new, *many]) == 100

    asyncio.run(run())


def test_a_create_or_delete_that_stopped_half_way_is_settled_by_the_next_attach(cluster):
    async def run():
        link, mesh = await attach(cluster), Mesh(cluster.config("a"), "front")
        following = asyncio.create_task(mesh.run())
        await open_job(link, "warm")
        listed = await Router(mesh).leader(CATALOG, api.OpenJob(name="j", spec=SPEC, paused=True), Listing)
        job = await open_job(link, "j", None)
        assert (job.id, job.state) == (listed.id, "paused")
        await Router(mesh).leader(CATALOG, Mark(name="j", job=job.id, event="deleting"))
        assert (await open_job(link, "j", None)).id == job.id  # a delete that failed must not lie in wait
        await Router(mesh).leader(job.shard, ChangeJob(job=job.id, client=b"c", serial=1, state="deleted"))
        with pytest.raises(th.NotFound):
            await open_job(link, "j", None)
        assert [job.name for job in await call(link, api.AllJobs(), list[JobInfo])] == ["warm"]
        following.cancel()

    asyncio.run(run())


def test_a_create_or_delete_that_stopped_half_way_is_settled_with_nobody_attaching(cluster):
    async def run():
        link, mesh = await attach(cluster), Mesh(cluster.config("a"), "front")
        following, router = asyncio.create_task(mesh.run()), Router(mesh)
        kept, deleted = await open_job(link, "kept"), await open_job(link, "deleted")
        await call_leader(router, CATALOG, api.OpenJob(name="made", spec=SPEC))
        await call_leader(
            router, deleted.shard, ChangeJob(job=deleted.id, client=b"c", serial=1, state="deleted")
        )
        for job in kept, deleted:
            await call_leader(router, CATALOG, Mark(name=job.name, job=job.id, event="deleting"))

        async def state(name):
            with contextlib.suppress(th.NotFound):
                return (await call_leader(router, CATALOG, api.OpenJob(name=name), Listing)).state

        async with asyncio.timeout(20):
            while [await state(name) for name in ("kept", "deleted", "made")] != ["made", None, "made"]:
                await asyncio.sleep(0.1)
        assert [job.name for job in await call(link, api.AllJobs(), list[JobInfo])] == ["kept", "made"]
        following.cancel()

    async def call_leader(router, *arguments):
        async with asyncio.timeout(20):
            while True:
                with contextlib.suppress(th.Unavailable):
                    return await router.leader(*arguments)

    asyncio.run(run())


def test_a_job_that_fills_most_of_a_shard_can_be_created_by_many_at_once(cluster):
    async def run():
        links = [await attach(cluster, node=node) for node in "abc"]
        large = JobSpec(
            handler="h", aggregate=th.Sum(), fanout=SHARD_SEATS_PER_S // 15, deadline=0.1, every=0.1
        )
        create = api.OpenJob(name="j", spec=large, paused=True)
        assert (
            len({job.id for job in await asyncio.gather(*(call(k, create, JobInfo) for k in links * 5))}) == 1
        )

    asyncio.run(run())


def test_each_role_may_do_only_its_own_part(cluster):
    async def run():
        with pytest.raises(th.Unauthorized, match="role"):
            await attach(cluster, "worker")
        reader, submitter = await attach(cluster, "reader"), await attach(cluster, "client")
        job = await open_job(submitter, "j")
        assert (await open_job(reader, "j", None)).id == job.id
        await call(reader, api.Forward(shard=job.shard, call=DescribeJob(job=job.id)), JobInfo)
        writes = [
            api.OpenJob(name="k", spec=SPEC),
            api.DeleteJob(name="j", job=job.id),
            api.Forward(shard=job.shard, call=Submit(job=job.id, input=encode(1), request=b"r")),
            api.Forward(shard=job.shard, call=ChangeJob(job=job.id, client=b"c", serial=1, state="closed")),
        ]
        operations = [
            api.IssueToken(id="t", role="admin"),
            api.ListTokens(),
            api.RevokeToken(id="admin"),
            api.AddNode(name="d", address="127.0.0.1:1"),
            api.RemoveNode(name="a"),
            api.Recover(),
        ]
        for link, refused in (reader, writes + operations), (submitter, operations):
            for message in refused:
                with pytest.raises(th.Unauthorized):
                    await link.call(message)

    asyncio.run(run())


def test_a_waiting_call_is_kept_alive_until_its_token_is_revoked(cluster):
    async def run():
        admin = await attach(cluster)
        job = await open_job(admin, "j")
        token = await call(admin, api.IssueToken(id="t", role="reader"), str)
        reader = await attach(cluster, node="b", token=token)
        read = api.Forward(shard=job.shard, call=ReadSeals(job=job.id, after=0, wait=30))
        waiting, heard = asyncio.create_task(reader.call(read)), set()
        while len(heard) < 20:
            heard.add(reader.heard)
            await asyncio.sleep(0.01)
        assert max(heard) - min(heard) < 20 * api.SILENT_S
        await call(admin, api.RevokeToken(id="t"))
        with pytest.raises(th.Unauthorized, match="revoked"):
            await asyncio.wait_for(waiting, 5)
        with pytest.raises(th.Unauthorized, match="revoked"):
            await attach(cluster, node="b", token=token)

    asyncio.run(run())


def test_with_no_majority_it_still_answers_quickly_and_says_unknown(cluster):
    async def run():
        link = await attach(cluster)
        job = await open_job(link, "j")
        cluster.pause("b")
        cluster.pause("c")
        await asyncio.sleep(1)
        began = time.monotonic()
        status = await link.call(api.ReadStatus(), api.Status)
        assert [node.state for node in status.nodes] == ["recovering", "unreachable", "unreachable"]
        assert status.nodes[0].waiting and status.live.count is None and set(status.leaders) == {None}
        with pytest.raises(th.Unavailable):
            await link.call(api.Forward(shard=job.shard, call=DescribeJob(job=job.id)))
        assert time.monotonic() - began < 2

    asyncio.run(run())


def test_a_client_that_never_reads_is_cut_off(cluster):
    async def run():
        link, other = await attach(cluster), await attach(cluster)
        spec = JobSpec(
            handler="h", aggregate=th.Vote([f"{k:0100}" for k in range(500)]), fanout=1, deadline=1
        )
        await asyncio.gather(*(open_job(link, f"j{k}", spec) for k in range(10)))
        link._transport.pause_reading()
        calls = []
        for _ in range(25):
            calls += [asyncio.create_task(link.call(api.AllJobs())) for _ in range(10)]
            await call(other, api.AllJobs(), list[JobInfo])
        link._transport.resume_reading()
        assert "not reading" in str(await asyncio.wait_for(link.ended, 10))
        await asyncio.gather(*calls, return_exceptions=True)

    asyncio.run(run())
