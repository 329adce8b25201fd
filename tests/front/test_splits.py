"""Creating, deleting and listing jobs when no node reaches both the catalog and every shard."""

import asyncio
import contextlib

import pytest

import tallyhouse as th
from tallyhouse.catalog.commands import Listing
from tallyhouse.config.profile import load_profile
from tallyhouse.front import notes
from tallyhouse.front.status import survey
from tallyhouse.model.view import CATALOG
from tallyhouse.wire import api
from tests.front.test_front import SPEC, attach, open_job
from tests.front.test_stale_fronts import ask, stale_front

pytestmark = pytest.mark.slow


@contextlib.asynccontextmanager
async def front_without(cluster, *groups):
    async with stale_front(cluster) as front:
        leader = front.mesh.leader
        front.mesh.leader = lambda group: None if group in groups else leader(group)
        yield front


def test_a_node_that_is_cut_off_from_the_catalog_deletes_a_job_whose_shard_it_reaches(cluster):
    async def run():
        link, token = await attach(cluster), load_profile(cluster.profile()).token
        job = await open_job(link, "j")
        async with front_without(cluster, CATALOG) as cut_off, stale_front(cluster) as whole:
            for _ in range(2):
                await ask(cut_off, token, api.DeleteJob(name="j", job=job.id, shard=job.shard))
            assert await ask(whole, token, api.AllJobs()) == []
            with pytest.raises(th.NotFound):  # once the steward has told the catalog
                while True:
                    with contextlib.suppress(th.Unavailable):
                        await whole.router.leader(CATALOG, api.OpenJob(name="j"), Listing)
                    await asyncio.sleep(0.05)
            while any(status.still_listed for status in (await survey(whole.router)).values()):
                await asyncio.sleep(0.05)
        assert (await open_job(link, "j")).id > job.id

    asyncio.run(run())


def test_a_new_job_goes_to_a_shard_that_its_node_reaches(cluster):
    async def run():
        token = load_profile(cluster.profile()).token
        async with front_without(cluster, 1) as front:
            while not front.mesh.leader(2):
                await asyncio.sleep(0.02)
            jobs = [await ask(front, token, api.OpenJob(name=name, spec=SPEC)) for name in "jk"]
        assert [job.shard for job in jobs] == [2, 2]

    asyncio.run(run())


def test_a_list_of_jobs_is_put_together_from_both_sides(cluster):
    async def run():
        async def ask_either(call):
            while True:
                for front in one, other:
                    with contextlib.suppress(th.Unavailable):
                        return await front.answer(token, call)

        link, token = await attach(cluster), load_profile(cluster.profile()).token
        jobs = [await open_job(link, name) for name in "jklm"]
        assert {job.shard for job in jobs} == {1, 2}
        async with front_without(cluster, 1) as one, front_without(cluster, CATALOG, 2) as other:
            assert [job.id for job in await api.read_all_jobs(ask_either)] == [job.id for job in jobs]

    asyncio.run(run())


def test_only_a_note_that_its_own_shards_front_signed_frees_a_name(cluster):
    async def run():
        link, token = await attach(cluster), load_profile(cluster.profile()).token
        kept, gone = await open_job(link, "kept"), await open_job(link, "gone")

        def opening(name, note):
            return api.OpenJob(name=name, spec=SPEC, note=note)

        async with front_without(cluster, 1, 2) as near, front_without(cluster, CATALOG) as far:
            questions = {name: await ask(near, token, opening(name, b"")) for name in ("kept", "gone")}
            assert (await ask(far, token, opening("kept", questions["kept"]))).id == kept.id
            await ask(far, token, api.DeleteJob(name="gone", job=gone.id, shard=gone.shard))
            anothers = await ask(far, token, opening("gone", questions["gone"]))
            for note in anothers, notes.write(b"guess", notes.Note(kept.id, kept.shard, True)), b"x":
                assert await ask(near, token, opening("kept", note)) == questions["kept"]
        assert (await open_job(link, "kept")).id == kept.id

    asyncio.run(run())
