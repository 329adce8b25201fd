import asyncio
from unittest.mock import Mock

from tallyhouse.catalog.commands import Listing
from tallyhouse.errors import Unavailable
from tallyhouse.front.jobs import Jobs
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.api import OpenJob
from tests.known.symptom import known, shows
from tests.teams.test_reserves import MODEST


@known("one request reaches one side of a split, so it carries no note of the delete")
def test_a_request_uses_a_name_again_after_a_delete_across_the_split():
    async def leader(group, call, *_):
        if group != CATALOG:
            raise Unavailable("shard 2 has no leader")
        return Listing(name="j", id=1, shard=2, spec=MODEST, load=1, state="made", first=None)

    router = Mock(leader=leader)
    router.mesh.config.secret = b"secret"
    try:
        job = asyncio.run(Jobs(router).open(OpenJob(name="j", spec=MODEST), None))
    except Unavailable as error:
        shows("shard 2" in str(error))
        raise
    assert job.id > 1
