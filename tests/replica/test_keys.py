"""What a submit's key costs in trips to the disk, and that none of them changes the order of submits."""

import asyncio

from msgspec.msgpack import encode

from tallyhouse.cluster.lines import Lines
from tallyhouse.replica.history import keys
from tallyhouse.rounds.replicated.records import Asked, label_of
from tallyhouse.wire.calls import Submit
from tests.rounds.bench import Bench


class SlowArchive:
    def __init__(self):
        self.trips = 0

    async def get(self, wanted):
        self.trips += 1
        await asyncio.sleep(0.01)
        return [encode(Asked(1, b"hash")) if key.endswith(b"k9") else None for key in wanted]


def found_in_order(*batches):
    """For a job whose round with key 9 has retired. Each batch is sent while the last is being looked up."""
    bench, archive, answers = Bench(late_window=0), SlowArchive(), []
    bench.submit(key="9")
    bench.run(4)
    machine = bench.follower.machine

    async def look_up(job, calls):
        found = await keys.latest(machine, archive, machine.jobs[job], list(map(label_of, calls)))
        return [found[label].round if label in found else 0 for label in map(label_of, calls)]

    async def main():
        lines = Lines(look_up)

        async def find(key):
            answers.append((key, *await lines.join(1, [Submit(job=1, input=b"\0", request=b"r", key=key)])))

        finding = []
        for batch in batches:
            finding += [asyncio.create_task(find(key)) for key in batch]
            await asyncio.sleep(0.002)
        await asyncio.gather(*finding)

    asyncio.run(main())
    return answers, archive.trips


def test_a_key_past_all_that_have_sealed_needs_no_disk():
    assert found_in_order(["10", None]) == ([("10", 0), (None, 0)], 0)


def test_other_keys_share_one_trip_and_nothing_overtakes_them():
    assert found_in_order(["8", "9"], ["10"]) == ([("8", 0), ("9", 1), ("10", 0)], 1)
