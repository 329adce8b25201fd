import asyncio

import pytest

import tallyhouse as th
from tallyhouse.config.profile import load_profile
from tallyhouse.model.view import CATALOG
from tallyhouse.wire import api
from tests.front.test_front import attach, open_job
from tests.front.test_stale_fronts import ask, stale_front
from tests.known.symptom import known, shows


@pytest.mark.slow
@known("one node must reach both the catalog and the shard to create, delete or list")
def test_a_node_that_is_cut_off_from_the_catalog_deletes_a_job_whose_shard_it_reaches(shared):
    async def run():
        job, token = await open_job(await attach(shared), "j"), load_profile(shared.profile()).token
        async with stale_front(shared) as front:
            leader = front.mesh.leader
            front.mesh.leader = lambda group: None if group == CATALOG else leader(group)
            assert (await ask(front, token, api.OpenJob(name="j"))).id == job.id
            try:
                await front.answer(token, api.DeleteJob(name="j", job=job.id))
            except th.Unavailable as error:
                return str(error)
        return None

    refusal = asyncio.run(run())
    shows(refusal == "node a reaches no leader of the catalog")
    assert refusal is None
