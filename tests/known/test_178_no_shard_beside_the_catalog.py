import asyncio
import contextlib

import pytest

import tallyhouse as th
from tallyhouse.config.profile import load_profile
from tallyhouse.model.view import CATALOG
from tallyhouse.wire import api
from tests.front.test_front import SPEC
from tests.front.test_splits import front_without
from tests.known.symptom import known, shows


@pytest.mark.slow
@known("one node must reach both the catalog and some shard to create a job")
def test_a_job_is_created_though_every_shard_is_across_the_split(cluster):
    async def run():
        token = load_profile(cluster.profile()).token
        async with front_without(cluster, 1, 2) as one, front_without(cluster, CATALOG) as other:
            for front in [one, other] * 3:
                with contextlib.suppress(th.Unavailable):
                    return await front.answer(token, api.OpenJob(name="j", spec=SPEC))
        return None

    job = asyncio.run(run())
    shows(job is None)
    assert job.name == "j"
