import asyncio
from time import monotonic
from unittest.mock import Mock

import pytest
from msgspec.msgpack import decode

from tallyhouse.errors import NotFound
from tallyhouse.model.view import View
from tallyhouse.replica.shard import ShardApp
from tallyhouse.rounds.replicated.entry import Entry
from tallyhouse.wire.calls import ChangeJob


def test_a_change_of_an_unknown_job_is_refused_without_being_logged(tmp_path):
    async def main():
        changing = asyncio.create_task(
            app.answer(None, ChangeJob(job=1, client=b"c", serial=1, spec={"needs": [[[]]]}))
        )
        await asyncio.sleep(0)
        app.service.apply(entry := app.service.propose(monotonic()), monotonic())
        with pytest.raises(NotFound):
            await asyncio.wait_for(changing, 10)
        assert not decode(entry, type=Entry).commands

    config = Mock(data=tmp_path, cluster="test", anchor=lambda group: tmp_path / "clock")
    app = ShardApp(Mock(config=config, group=1, mesh=Mock(view=View(0, {}, [["a"], ["a"]]))))
    app.service.lead(1, monotonic())
    app.service.apply(app.service.propose(monotonic()), monotonic())  # which gives a new shard its format
    asyncio.run(main())
