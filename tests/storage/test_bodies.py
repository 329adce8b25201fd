"""Large bodies, which history keeps in files of their own."""

import errno
import math
import os
from contextlib import closing
from random import Random
from unittest.mock import patch

import pytest

from tallyhouse.storage.history import History
from tallyhouse.storage.history_bodies import LARGE_BYTES, PREFIX, Bodies
from tallyhouse.wire.history import DROP, Copy, Lookup, Record

FULL = OSError(errno.ENOSPC, "No space left on device")


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "shard"


@pytest.fixture
def history(folder):
    with closing(History(folder)) as history:
        yield history


def large(seq, key=None, expires=math.inf):
    return Record(seq, key or b"job1s%02d" % seq, Random(seq).randbytes(LARGE_BYTES + seq), expires)


def bodies(history, records):
    rows = history.answer(Lookup([record.key for record in records], 1 << 20)).rows
    return [row.body for row in rows if not row.key.startswith(DROP)]


def on_disk(folder, records):
    data = b"".join(path.read_bytes() for path in folder.iterdir())
    return [record.seq for record in records if record.body[:64] in data]


def test_they_are_read_before_and_after_their_commit_and_leave_the_disk_with_their_rows(history, folder):
    records = [large(1), large(2), large(3, expires=50), large(4, b"job2s01"), large(5, b"job3s01")]
    history.add(records)
    for step in lambda: None, history.flush, history.close, lambda: history.add(records), history.flush:
        step()
        assert bodies(history, records) == [record.body for record in records]
    assert len(list(folder.glob(PREFIX + "*"))) == 4
    history.add([Record(6, DROP + b"job2", b"", 0), Record(7, b"job3s01", b"", math.inf)])
    while history.write(60):
        pass
    assert on_disk(folder, records) == [1, 2]
    history.add([Record(8, records[0].key, b"small", math.inf)])
    history.flush()
    assert bodies(history, records) == [b"small", records[1].body, b""]


@pytest.mark.parametrize("harm", [lambda path: path.write_bytes(bytes(99_999)), os.unlink])
def test_a_damaged_file_leaves_a_gap_that_a_copy_fills(history, folder, harm):
    history.add(records := [large(1), large(2, b"job2s01")])
    history.flush()
    copy = history.answer(Copy(((1, 2),)))
    harm(min(folder.glob(PREFIX + "*")))
    assert bodies(history, records) == [records[1].body] and history.gaps() == ((1, 2),)
    history.absorb(copy)
    assert bodies(history, records) == [record.body for record in records] and not history.gaps()


def test_a_full_disk_keeps_them_readable_and_expiry_still_makes_room(history, folder):
    history.add([old := large(1, expires=5)])
    history.flush()
    history.add([new := large(2)])
    with patch("os.pwritev", side_effect=FULL):
        with pytest.raises(OSError, match="No space"):
            history.write(10)
        assert bodies(history, [old, new]) == [new.body] and not list(folder.glob(PREFIX + "*"))
    history.flush()
    assert on_disk(folder, [old, new]) == [2]


@pytest.mark.parametrize("step", ["sync", "remove"])
def test_a_crash_on_either_side_of_a_commit_leaves_only_the_file_in_use(history, folder, step):
    history.add([old := large(1)])
    history.flush()
    history.add([new := large(2, old.key)])
    sync = Bodies.sync

    def crash(files, *_):
        sync(files)
        raise FULL

    with patch.object(Bodies, step, crash), pytest.raises(OSError, match="No space"):
        history.flush()
    assert on_disk(folder, [old, new]) == [1, 2]
    kept = old if step == "sync" else new
    with closing(History(folder)) as restarted:
        assert bodies(restarted, [old]) == [kept.body] and on_disk(folder, [old, new]) == [kept.seq]
