"""No byte of a dropped row is left in the history's files, and no byte of another is touched."""

import contextlib
import math
import os
import shutil
import sqlite3
import subprocess
import sys
from random import Random

import pytest

from tallyhouse.storage import history_file, history_wipe
from tallyhouse.storage.history import History, Record
from tallyhouse.storage.history_wipe import PAGE_BYTES
from tallyhouse.wire.history import DROP, Lookup

SECRET = b"SECRET"
DOOMED = bytes([0, 0, 0, 1])


class Writer:
    """Three jobs' rows of many sizes, some of which expire, so that SQLite moves the others about."""

    def __init__(self, folder, seed):
        self.history, self.kept, self.now = History(folder), {}, 0
        self._folder, self._random = folder, Random(seed)

    def step(self, jobs):
        random, records = self._random, []
        for seq in range(self.history.head + 1, self.history.head + 101):
            prefix = random.choice(jobs).to_bytes(4)
            text = SECRET if prefix == DOOMED else b"\x0d\0\0\0\0\7"  # as a tree's page begins
            key, body = prefix + text + random.randbytes(8), text * random.choice([5, 50, 100, 1500])
            expires = math.inf if random.random() < 0.5 else self.now + random.randrange(20)
            records.append(Record(seq, key, body, expires))
            if expires == math.inf and prefix != DOOMED:
                self.kept[key] = body
        self.history.add(records)
        self.now += 1
        return self.history.write(self.now)

    def drop(self):
        self.history.add([Record(self.history.head + 1, DROP + DOOMED, b"", self.now)])

    def copies(self):
        return sum(path.read_bytes().count(SECRET) for path in self._folder.iterdir())

    def check(self):
        assert self.copies() == 0
        self.history.close()
        for key, body in self.kept.items():
            assert self.history.answer(Lookup([key], 1)).rows[0].body == body
        self.history.close()
        with contextlib.closing(sqlite3.connect(self._folder / "history.sqlite")) as db:
            assert db.execute("PRAGMA integrity_check").fetchall() == [("ok",)]


@pytest.fixture
def writer(tmp_path, monkeypatch, request):
    monkeypatch.setattr(history_wipe, "STEP_PAGES", 200)
    return Writer(tmp_path / "shard", request.param)


@pytest.mark.parametrize("writer", range(3), indirect=True)
def test_a_dropped_job_leaves_the_pages_and_the_wal_while_others_are_written(writer):
    for _ in range(80):
        writer.step([1, 2, 3])
    assert writer.copies()
    writer.drop()
    while writer.step([2, 3]):
        pass
    writer.check()


@pytest.mark.parametrize("writer", [3], indirect=True)
def test_a_wipe_survives_a_restart_and_covers_rows_deleted_insecurely(writer, monkeypatch):
    with monkeypatch.context() as patch:  # as 0.1.0 wrote its files
        patch.setattr(history_file, "_SETTINGS", (*history_file._SETTINGS, "secure_delete = OFF"))
        for _ in range(80):
            writer.step([1, 2, 3])
        writer.history.close()
    writer.drop()
    for _ in range(6):
        assert writer.history.write(writer.now)
    writer.history.close()
    while writer.history.write(writer.now):
        pass
    writer.check()


@pytest.mark.parametrize("writer", [4], indirect=True)
def test_an_order_for_part_of_a_job_starts_no_wipe(writer):
    for _ in range(10):
        writer.step([1, 2, 3])
    writer.history.add([Record(writer.history.head + 1, DROP + DOOMED + b"p", b"", writer.now)])
    assert not writer.history.write(writer.now)
    writer.drop()
    assert writer.history.write(writer.now)
    writer.history.close()


def assert_no_row_is_wrong(writer):
    """A row may be missing only if the history knows that it has a gap."""
    for key, body in writer.kept.items():
        [row] = writer.history.answer(Lookup([key], 1)).rows or [None]
        assert row.body == body if row else writer.history.gaps()


@pytest.mark.parametrize("writer", [5], indirect=True)
def test_a_crash_between_any_two_writes_of_a_wipe_damages_nothing(writer, tmp_path, monkeypatch):
    images, pwrite = [], os.pwrite

    def write_half_then_all(descriptor, data, offset):
        pwrite(descriptor, data[: len(data) // 2], offset)
        images.append(None)
        if len(images) % 25 == 0:
            images[-1] = (
                shutil.copytree(tmp_path / "shard", tmp_path / f"image-{len(images)}"),
                {**writer.kept},
            )
        return pwrite(descriptor, data, offset)

    for _ in range(15):
        writer.step([1, 2, 3])
    writer.drop()
    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", write_half_then_all)
        while writer.step([2, 3]):
            pass
    writer.history.close()
    assert len(images) > 50
    for folder, kept in filter(None, images):
        restarted = Writer(folder, 0)
        restarted.kept = kept
        while restarted.history.write(writer.now):
            pass
        assert not restarted.history.damage
        restarted.check()


@pytest.mark.parametrize("writer", [6], indirect=True)
@pytest.mark.parametrize("layout", ["page_size = 4096", "page_size = 1024", "auto_vacuum = NONE"])
def test_a_file_that_was_rebuilt_with_another_layout_is_copied_and_never_wiped(writer, tmp_path, layout):
    for _ in range(15):
        writer.step([1, 2, 3])
    writer.history.close()
    with contextlib.closing(sqlite3.connect(tmp_path / "shard" / "history.sqlite")) as db:
        db.executescript(f"PRAGMA journal_mode = DELETE; PRAGMA {layout}; VACUUM")
    writer.drop()
    while writer.history.write(writer.now) or writer.history.salvage():
        pass
    assert not writer.history.gaps()
    writer.check()


@pytest.mark.parametrize("writer", [7], indirect=True)
def test_no_other_process_can_read_the_file_during_a_wipe(writer, tmp_path):
    writer.step([1, 2, 3])
    writer.drop()
    for _ in range(2):
        writer.step([2, 3])
    read = "import sqlite3, sys; sqlite3.connect(sys.argv[1], timeout=0).execute('SELECT * FROM state')"
    command = [sys.executable, "-c", read, tmp_path / "shard" / "history.sqlite"]
    assert "database is locked" in subprocess.run(command, capture_output=True, text=True).stderr
    writer.history.close()


@pytest.mark.parametrize("writer", range(8, 14), indirect=True)
def test_wiping_pages_whose_headers_have_rotted_changes_no_answer(writer, tmp_path):
    for _ in range(6):
        writer.step([1, 2, 3])
    writer.history.close()
    path, random = tmp_path / "shard" / "history.sqlite", Random(writer.history.head + len(writer.kept))
    data = bytearray(path.read_bytes())
    trees = [at for at in range(2 * PAGE_BYTES, len(data), PAGE_BYTES) if data[at] in (2, 5, 10, 13)]
    for page in random.sample(trees, 3):
        data[page + random.randrange(1, 7)] ^= 1 << random.randrange(8)
    path.write_bytes(data)
    writer.drop()
    while writer.history.write(writer.now):
        pass
    assert_no_row_is_wrong(writer)
    writer.history.close()
