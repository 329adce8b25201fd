import asyncio

from msgspec.msgpack import encode

from tallyhouse.replica.keys import Keys
from tallyhouse.replica.recent import MOST_BYTES, RecentSeals
from tallyhouse.rounds.replicated import records
from tallyhouse.wire.history import Record
from tests.rounds.bench import Bench


class SlowArchive:
    def __init__(self):
        self.trips = []

    async def get(self, keys):
        self.trips.append(keys)
        await asyncio.sleep(0.01)
        return [encode((1, b"hash")) if key.endswith(b"k9") else None for key in keys]


def found_in_order(*labels):
    """For a job whose round with key 9 has retired."""
    bench, archive, answers = Bench(late_window=0), SlowArchive(), []
    bench.submit(key="9")
    bench.run(4)

    async def find(keys, label):
        answers.append((label, await keys.find(bench.follower.machine.jobs[1], label)))

    async def main():
        keys = Keys(archive)
        running = asyncio.create_task(keys.run())
        await asyncio.gather(*(find(keys, label) for label in labels))
        running.cancel()

    asyncio.run(main())
    return answers, len(archive.trips)


def test_a_key_past_all_that_have_sealed_needs_no_disk():
    assert found_in_order(b"k10", b"r1") == ([(b"k10", None), (b"r1", None)], 0)


def test_other_keys_share_one_trip_and_nothing_overtakes_them():
    assert found_in_order(b"k8", b"k9", b"k10") == ([(b"k8", None), (b"k9", (1, b"hash")), (b"k10", None)], 1)


def test_recent_seals_are_consecutive_unexpired_and_bounded():
    recent = RecentSeals()
    recent.add([Record(n, records.seal_key(1, n), bytes([n]), 10.0 * n) for n in (1, 2, 4)])
    assert recent.read(1, 1, 4, 100, 0.0) == [b"\1", b"\2"]
    assert (recent.read(1, 1, 4, 0, 0.0), recent.read(1, 1, 4, 100, 10.0)) == ([b"\1"], [])
    recent.add([Record(5, records.seal_key(1, 5), bytes(MOST_BYTES), 50.0)])
    assert recent.read(1, 4, 4, 100, 0.0) == []
