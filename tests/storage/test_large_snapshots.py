import mmap
import os
import weakref

from tallyhouse.consensus.disk import Load, Save
from tallyhouse.consensus.messages import Position
from tallyhouse.limits import MIB
from tallyhouse.rounds.replicated import originals, snapshot
from tallyhouse.rounds.replicated.sheets import Image
from tallyhouse.storage.folder import DiskFolder
from tallyhouse.storage.store import Store
from tests.rounds.bench import Bench


def test_a_snapshot_is_freed_by_the_thread_that_stores_it_without_the_interpreter(tmp_path, monkeypatch):
    """Of Python's buffers, only a mapping lets other threads run while it is freed."""

    def produce():
        data = finish()
        assert isinstance(data.obj, mmap.mmap)
        made.append((weakref.ref(data.obj), bytes(data)))
        return data

    bench, made = Bench(), []
    bench.submit()
    monkeypatch.setattr(originals, "image_of", lambda sheet: Image({}, memoryview(os.urandom(9 * MIB))))
    finish = snapshot.capture(bench.shard.machine)
    store = Store(DiskFolder(tmp_path), DiskFolder(tmp_path), "test", 1, "a")
    store.open()
    assert store.perform(Save(Position(1, 1), produce)) is None
    [(mapping, stored)] = made
    assert mapping() is None and len(stored) > 9 * MIB and store.perform(Load()).data == stored
