import asyncio
import math
from time import monotonic
from unittest.mock import Mock

from tallyhouse.aggregates import Sum
from tallyhouse.model.job import JobSpec
from tallyhouse.model.view import View
from tallyhouse.replica.shard import ShardApp
from tallyhouse.wire.calls import ChangeJob, CreateJob, ReadSeals, Seals


def test_a_reader_learns_of_a_close_whose_caller_gave_up(tmp_path):
    async def ask(call):
        task = asyncio.create_task(app.answer(None, call))
        await asyncio.sleep(0)
        return task

    def commit():
        app.service.apply(app.service.propose(monotonic()), monotonic())

    async def main():
        spec = JobSpec(handler="h", aggregate=Sum(), fanout=1, deadline=1)
        creating = await ask(CreateJob(job=1, name="j", spec=spec))
        commit()
        await creating
        reading = await ask(ReadSeals(job=1, after=0, limit=1, wait=30))
        closing = await ask(ChangeJob(job=1, client=b"c", serial=1, state="closed"))
        closing.cancel()
        await asyncio.wait([closing])
        commit()
        assert await asyncio.wait_for(reading, 1) == Seals([], True)

    config = Mock(data=tmp_path, cluster="test", anchor=lambda group: tmp_path / "clock")
    app = ShardApp(Mock(config=config, group=1, mesh=Mock(view=View(0, {}, [["a"], ["a"]]))))
    app.replica.host.confirmed_at = math.inf
    app.service.lead(1, monotonic())
    app.service.apply(app.service.propose(monotonic()), monotonic())  # which gives a new shard its format
    asyncio.run(main())
