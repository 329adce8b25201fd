import asyncio
import gc
import subprocess
import sys
import weakref

import pytest

from tallyhouse.node import garbage
from tests.rounds.test_many_open_rounds import with_open_rounds

FREED_BY_A_THREAD = """
import asyncio, psutil
from tallyhouse.node import garbage, process

async def main():
    before = psutil.Process().memory_info().rss
    await asyncio.to_thread(lambda: len(b"x" * 12_000_000))
    garbage.trim_steadily()
    print(psutil.Process().memory_info().rss - before)

process.keep_one_arena()
process._tune()
asyncio.run(main())
"""


class Cycle:
    def __init__(self):
        self.itself = self


@pytest.mark.parametrize("is_small", [True, False])
def test_young_cycles_go_soon_and_old_ones_once_the_heap_has_grown(monkeypatch, is_small):
    async def run():
        garbage.collect_steadily()
        young, kept = weakref.ref(Cycle()), Cycle()
        await asyncio.sleep(0.05)
        assert young() is None
        old = weakref.ref(kept)
        del kept
        await asyncio.sleep(0.05)
        assert old()
        ballast = [object() for _ in range(2 * sys.getallocatedblocks())]
        await asyncio.sleep(0.05)
        assert ballast and (old() is None) == is_small
        garbage.LEAK_S = 0
        await asyncio.sleep(0.05)
        assert old() is None

    monkeypatch.setattr(garbage, "YOUNG_S", 0.01)
    monkeypatch.setattr(garbage, "SMALL_BLOCKS", 10**9 if is_small else 0)
    monkeypatch.setattr(garbage, "LEAK_S", 3600)
    try:
        asyncio.run(run())
    finally:
        gc.enable()


def test_a_trim_returns_what_another_thread_has_freed():
    assert int(subprocess.check_output([sys.executable, "-c", FREED_BY_A_THREAD])) < 4_000_000


def test_open_rounds_with_seat_tables_set_off_no_search_of_the_whole_heap(monkeypatch):
    searched, collector = [], garbage._Collector()
    before, blocks = sys.getallocatedblocks(), sys.getallocatedblocks
    monkeypatch.setattr(sys, "getallocatedblocks", lambda: blocks() - before + 1000)  # a process of its own
    monkeypatch.setattr(gc, "collect", lambda generation=2: searched.append(generation))
    monkeypatch.setattr(garbage, "_open_rounds", [])
    collector._collect(0)
    rounds = with_open_rounds(2000).shard.leader.rounds
    assert all(rounds[key].seats for key in list(rounds))
    garbage.allow_for(rounds.__len__)
    for now in 1, 2 * garbage.LEAK_S:
        collector._collect(now)
    assert searched == [2, 0, 0]
