"""A front whose view is old, or that lacks the catalog, beside a cluster that is well."""

import asyncio
import contextlib

from msgspec.structs import replace

import tallyhouse as th
from tallyhouse.backup import take
from tallyhouse.cluster.mesh import Mesh
from tallyhouse.cluster.tasks import running
from tallyhouse.config.profile import load_profile
from tallyhouse.front.api import Front
from tallyhouse.model.job import JobInfo, JobSpec
from tallyhouse.model.view import CATALOG
from tallyhouse.values import encode
from tallyhouse.wire import api
from tallyhouse.wire.backup import JobPage
from tallyhouse.wire.calls import ChangeJob, DescribeJob, Submit
from tests.front.test_front import SPEC, attach, call, open_job


@contextlib.asynccontextmanager
async def stale_front(cluster):
    mesh = Mesh(cluster.config("a"), "front")
    mesh.learn = lambda view: None
    async with asyncio.timeout(60), running(mesh.run()):
        yield Front(mesh)


async def ask(front, token, message):
    while True:
        with contextlib.suppress(th.Unavailable):
            return await front.answer(token, message)
        await asyncio.sleep(0.02)


def test_a_revoked_token_does_nothing_through_a_node_that_has_not_heard(cluster):
    async def run():
        admin = await attach(cluster)
        job = await open_job(admin, "j")
        leaked = await call(admin, api.IssueToken(id="leaked", role="admin"), str)
        sound = load_profile(cluster.profile()).token

        def to_shard(message):
            return api.Forward(shard=job.shard, call=message)

        def submit(request):
            return to_shard(Submit(job=job.id, input=encode(1), request=request))

        async with stale_front(cluster) as front:
            await call(admin, api.RevokeToken(id="leaked"))
            while not all(cluster.config(name).view().revoked for name in cluster.names):
                await asyncio.sleep(0.02)
            await asyncio.sleep(0.3)  # the shards' replicas were sent the view when the watchers were
            refused = [
                submit(b"leaked"),
                to_shard(ChangeJob(job=job.id, client=b"c", serial=1, state="closed")),
                to_shard(DescribeJob(job=job.id)),
                api.DeleteJob(name="j", job=job.id),
                api.IssueToken(id="heir", role="admin"),
            ]
            calls = [ask(front, sound, submit(b"sound")), *(ask(front, leaked, each) for each in refused)]
            taken, *replies = await asyncio.gather(*calls, return_exceptions=True)
        assert not isinstance(taken, Exception)
        assert [type(reply) for reply in replies] == [th.Unauthorized] * len(refused)
        assert (await open_job(admin, "j", None)).submitted == 1

    asyncio.run(run())


def test_a_node_with_an_old_view_gives_the_catalogs(cluster):
    async def run():
        admin, token = await attach(cluster), load_profile(cluster.profile("admin")).token
        async with stale_front(cluster) as front:
            await call(admin, api.AddNode(name="d", address="127.0.0.1:1"))
            old, new = await ask(front, token, api.DescribeCluster()), await ask(front, token, api.ReadView())
        assert "d" not in old.nodes and "d" in new.nodes

    asyncio.run(run())


def test_a_backup_has_the_shards_that_the_first_node_to_answer_has_not_heard_of(cluster):
    def ask_stale_node_first(message, reply):
        answer = client.call(message, reply)
        return replace(answer, groups=answer.groups[:2]) if isinstance(answer, api.ClusterInfo) else answer

    with th.connect() as client:
        parts = list(take.parts(ask_stale_node_first))
    assert {part.shard for part in parts if isinstance(part, JobPage)} == {1, 2}


def test_a_node_that_is_cut_off_from_the_catalog_attaches_through_the_shard(cluster):
    async def run():
        job, token = await open_job(await attach(cluster), "j"), load_profile(cluster.profile()).token
        async with stale_front(cluster) as front:
            leader = front.mesh.leader
            front.mesh.leader = lambda group: None if group == CATALOG else leader(group)
            found = [await ask(front, token, api.OpenJob(name="j", spec=spec)) for spec in (None, SPEC)]
            other = JobSpec(handler="h", aggregate=th.Sum(), fanout=3, deadline=0.1)
            calls = (
                ask(front, token, api.OpenJob(name="j", spec=other)),
                front.answer(token, api.OpenJob(name="k")),
            )
            errors = await asyncio.gather(*calls, return_exceptions=True)
        assert [info.id for info in found] == [job.id] * 2
        assert [type(error) for error in errors] == [th.Conflict, th.Unavailable]

    asyncio.run(run())


def test_late_copies_of_a_clients_create_do_not_bring_back_a_deleted_job(cluster):
    async def run():
        link, copies = await attach(cluster), []
        async with th.aio.connect() as client:
            send = client._connected.call

            def note(message, *rest):
                copies.append(message() if callable(message) else message)
                return send(message, *rest)

            client._connected.call = note
            await (await client.job("j", handler="h", aggregate=th.Sum(), fanout=1, deadline=1)).delete()
            creates = [copy for copy in copies if isinstance(copy, api.OpenJob)]
            for copy in creates:
                await call(link, copy, JobInfo | int)
            assert creates and await client.jobs() == []

    asyncio.run(run())
