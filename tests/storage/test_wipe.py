"""No byte of a dropped row is left in the history's files, and no byte of another is touched."""

import contextlib
import math
import sqlite3
from random import Random

import pytest

from tallyhouse.storage import history_file, history_wipe
from tallyhouse.storage.history import History, Record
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
