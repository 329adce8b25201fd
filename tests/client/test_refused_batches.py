"""`map` goes on after a batch that is refused whole, against a scripted shard."""

import asyncio
from types import SimpleNamespace

from tallyhouse.client.judges import Named
from tallyhouse.client.mapping import Mapper, Options
from tallyhouse.client.window import Window
from tallyhouse.errors import Overloaded
from tallyhouse.wire.calls import Taken, Versions
from tests.model.test_explain import sealed


def test_a_refusal_that_comes_after_the_last_round_lost_its_workers_does_not_hang_it():
    async def run():
        window, is_refusing, numbers = Window(16), asyncio.Event(), {}
        seals = {
            1: sealed(round=1, key="lost", version="v", silent=10, status="short", eligible=10),
            2: sealed(round=2, key="next", version="v", fresh=10, status="complete"),
        }

        async def find_versions(call, reply):
            return Versions(["v"], "v", (), 0)

        async def submit(call):
            if numbers and call.submits and not is_refusing.is_set():
                is_refusing.set()
                await mapper.until(lambda: lost.seal is not None)
                raise Overloaded("there is no room")
            answers = [numbers.setdefault(each.key, len(numbers) + 1) for each in call.submits]
            return Taken(answers, len(numbers), 0, len(numbers), "")

        async def read(after, limit):
            if after == 0:
                mapper.add(window.add(("next", 0)))
                await is_refusing.wait()
            return [seals[after + 1]]

        ramp = SimpleNamespace(room=lambda now: 16, spend=lambda rounds: None)
        options = Options(Named("v"), True, False, b"", [])
        mapper = Mapper(1, "job", window, ramp, options, find_versions, submit, read)
        mapper.add(lost := window.add(("lost", 0)))
        running = asyncio.create_task(mapper.run())
        async with asyncio.timeout(10):
            await mapper.until(lambda: [item.outcome for item in window.items] == [*seals.values()])
        running.cancel()

    asyncio.run(run())
