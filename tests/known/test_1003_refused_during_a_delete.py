import asyncio
from unittest.mock import Mock

from tallyhouse.catalog.commands import Mark
from tallyhouse.catalog.service import CatalogService
from tallyhouse.errors import Overloaded
from tallyhouse.front.jobs import Jobs
from tallyhouse.model.view import CATALOG
from tallyhouse.wire.api import OpenJob
from tests.catalog.test_layout import founded
from tests.known.symptom import known, shows
from tests.teams.test_reserves import MODEST


@known("the catalog cannot tell that second try from a late copy of a create that was undone")
def test_a_job_goes_to_another_shard_though_a_later_one_is_deleted_meanwhile():
    catalog = CatalogService().catalog
    catalog.stored.view = founded("abc", 2)

    async def leader(group, call, *_):
        if group == 1:
            later = catalog.apply(OpenJob(name="later", spec=MODEST, seen=None))
            catalog.apply(Mark(name="later", job=later.id, event="gone"))
            raise Overloaded("no room")
        return catalog.apply(call) if group == CATALOG else Mock(spec=MODEST, shard=group)

    router = Mock(leader=leader)
    router.mesh.view = catalog.stored.view
    try:
        job = asyncio.run(Jobs(router).open(OpenJob(name="j", spec=MODEST), None))
    except Overloaded:
        shows(True)
    assert job.shard == 2
