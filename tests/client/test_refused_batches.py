"""`map` goes on after a batch that is refused whole, against a scripted shard."""

import asyncio

from tallyhouse.errors import Overloaded
from tallyhouse.wire.calls import Refusal, Taken
from tests.client.scripted import add, scripted_map
from tests.model.test_explain import sealed


def test_a_refusal_that_comes_after_the_last_round_lost_its_workers_does_not_hang_it():
    async def run():
        is_refusing, numbers = asyncio.Event(), {}
        seals = {
            1: sealed(
                round=1,
                key="lost",
                version="v",
                silent=10,
                status="short",
                eligible=10,
                closed_by="exhausted",
            ),
            2: sealed(round=2, key="next", version="v", fresh=10, status="complete"),
        }

        async def submit(call):
            if numbers and call.submits and not is_refusing.is_set():
                is_refusing.set()
                await mapper.until(lambda: lost.seal is not None)
                raise Overloaded("there is no room")
            answers = [numbers.setdefault(each.key, len(numbers) + 1) for each in call.submits]
            return Taken(answers, len(numbers), 0, len(numbers), "")

        async def read(after):
            if after == 0:
                add(mapper, "next")
                await is_refusing.wait()
            return [seals[after + 1]]

        async with scripted_map(submit, read) as mapper:
            lost = add(mapper, "lost")
            await mapper.until(lambda: [item.outcome for item in mapper.window.items] == [*seals.values()])

    asyncio.run(run())


def test_an_input_that_names_a_missing_object_is_an_error_and_is_not_sent_again():
    sent = []

    async def submit(call):
        sent.extend(call.submits)
        await asyncio.sleep(0)
        return Taken([Refusal("NotFound", "the object is another job's") for _ in call.submits], 0, 0, 0, "")

    async def run():
        async with scripted_map(submit, lambda after: asyncio.Future()) as mapper:
            item = add(mapper, "a")
            await mapper.until(lambda: item.is_done)
            assert "another job's" in str(item.outcome) and len(sent) == 1

    asyncio.run(run())
