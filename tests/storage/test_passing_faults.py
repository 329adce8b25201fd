"""Faults of a disk that cost a replica time, and nothing that it had stored."""

import errno
from contextlib import closing
from unittest.mock import patch

from tallyhouse.consensus.disk import HardState, Scrub, Write
from tallyhouse.consensus.messages import Entry
from tallyhouse.storage.folder import DiskFolder
from tallyhouse.storage.history import History
from tallyhouse.storage.store import Store
from tests.storage.test_bodies import bodies, large


def test_a_large_body_outlasts_one_error_in_reading_it(tmp_path):
    records = [large(1), large(2)]
    with closing(History(tmp_path / "shard")) as history:
        history.add(records)
        history.flush()
        with patch.object(DiskFolder, "read", side_effect=OSError(errno.EIO, "Input/output error")):
            assert not bodies(history, records[:1]) and history.gaps()
        while history.salvage():
            pass
        assert bodies(history, records) == [each.body for each in records] and not history.gaps()


def test_a_log_whose_last_segment_is_deleted_takes_writes_after_one_step_of_the_scrub(tmp_path):
    def write(index):
        return store.perform(Write(HardState(1), index, min(index, 1), [Entry(1, bytes(1 << 20))], 0, 0))

    for name in "log", "marks":
        (tmp_path / name).mkdir()
    store = Store(DiskFolder(tmp_path / "log"), DiskFolder(tmp_path / "marks"), "test", 1, "a")
    store.open()
    assert not any(map(write, range(10)))
    max((tmp_path / "log").iterdir()).unlink()
    assert isinstance(write(10), OSError)
    assert "is damaged" in str(store.perform(Scrub(0)))
    assert write(10) is None
