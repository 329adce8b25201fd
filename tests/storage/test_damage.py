"""Only real damage counts as damage, and only what is on the disk counts as synced."""

import errno
import math
import os
import sqlite3
from random import Random

import pytest

from tallyhouse.consensus.disk import Scrub
from tallyhouse.storage.folder import DiskFolder
from tallyhouse.storage.history import History, Record
from tallyhouse.storage.store import Store
from tallyhouse.wire.history import Lookup
from tests.sim.disk import FakeFolder
from tests.storage.test_store import ENTRIES, assert_whole, fill, make_store, write

RECORDS = [Record(seq, b"key %d" % seq, b"body" * 100, math.inf) for seq in range(1, 200)]


def sqlite_error(name):
    error = sqlite3.OperationalError(name)
    error.sqlite_errorname = name
    return error


@pytest.fixture
def history(tmp_path):
    history = History(tmp_path / "shard")
    history.add(RECORDS)
    history.flush()
    history.close()
    yield history
    history.close()


def fail_with(monkeypatch, error, where="execute"):
    class Failing(sqlite3.Connection):
        def execute(self, *_):
            raise error

    def connect(*arguments, **options):
        if where == "connect":
            raise error
        return usual(*arguments, **options, factory=Failing)

    usual = sqlite3.connect
    monkeypatch.setattr(sqlite3, "connect", connect)


def assert_has_everything(history):
    rows = history.answer(Lookup([record.key for record in RECORDS], 1 << 20)).rows
    assert [row.body for row in rows] == [record.body for record in RECORDS] and not history.gaps()


@pytest.mark.parametrize("where", ["connect", "execute"])
@pytest.mark.parametrize(
    "name",
    [
        "NOMEM",
        "READONLY",
        "READONLY_DIRECTORY",
        "PERM",
        "CANTOPEN",
        "LOCKED",
        "PROTOCOL",
        "INTERRUPT",
        "IOERR_READ",
        "IOERR_NOMEM",
    ],
)
def test_trouble_with_the_machine_leaves_the_history_alone(history, tmp_path, monkeypatch, name, where):
    with monkeypatch.context() as patch:
        fail_with(patch, MemoryError() if name == "NOMEM" else sqlite_error(f"SQLITE_{name}"), where)
        with pytest.raises(OSError):
            history.flush()
    assert not history.damage and os.listdir(tmp_path) == ["shard"]
    assert_has_everything(history)


def test_a_file_that_sqlite_cannot_write_is_left_alone(history, tmp_path, monkeypatch):
    usual = sqlite3.connect
    with monkeypatch.context() as patch:
        patch.setattr(
            sqlite3, "connect", lambda path, **more: usual(f"file:{path}?immutable=1", uri=True, **more)
        )
        with pytest.raises(OSError, match="readonly"):
            history.flush()
    assert not history.damage and os.listdir(tmp_path) == ["shard"]
    assert_has_everything(history)


def test_a_header_that_makes_the_file_read_only_is_damage(history, tmp_path):
    with (tmp_path / "shard" / "history.sqlite").open("r+b") as file:
        file.seek(18)
        file.write(b"\x82")
    history.flush()
    assert history.damage and history.gaps()


def test_a_file_set_aside_for_read_errors_that_pass_is_not_lost(history, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        fail_with(patch, sqlite_error("SQLITE_IOERR_CORRUPTFS"))
        with pytest.raises(OSError):
            history.flush()
        assert not history.salvage()
    while history.salvage():
        pass
    assert os.listdir(tmp_path) == ["shard"]
    assert_has_everything(history)


@pytest.mark.parametrize("prefix", ["log-", "snapshot"])
@pytest.mark.parametrize("number", [errno.EMFILE, errno.ENOMEM, errno.EACCES, errno.ESTALE])
def test_trouble_with_the_machine_leaves_the_log_and_snapshot_alone(tmp_path, monkeypatch, prefix, number):
    def read(folder, name, *more):
        if name.startswith(prefix):
            raise OSError(number, os.strerror(number))
        return usual(folder, name, *more)

    usual, running = DiskFolder.read, fill(make_store(tmp_path))
    names = sorted(os.listdir(tmp_path / "data"))
    with monkeypatch.context() as patch:
        patch.setattr(DiskFolder, "read", read)
        assert [running.perform(Scrub(4)) for _ in range(6)] == [None] * 6
        with pytest.raises(OSError, match=os.strerror(number)):
            make_store(tmp_path).open()
    assert sorted(os.listdir(tmp_path / "data")) == names
    assert_whole(make_store(tmp_path).open())


class CachingFolder(FakeFolder):
    """As on Linux, a write whose sync fails stays readable, and no later sync stores it."""

    def __init__(self):
        super().__init__(Random(0))
        self.sync_fails, self._only_cached = False, []

    def write(self, name, offset, parts):
        super().write(name, offset, parts)
        if self.sync_fails:
            self._only_cached.append((name, offset, sum(map(len, parts))))
            raise OSError(errno.EIO, "Input/output error")

    def uncache(self, name):
        for lost in [lost for lost in self._only_cached if lost[0] == name]:
            self._only_cached.remove(lost)
            self.files[name][lost[1] : lost[1] + lost[2]] = bytes(lost[2])


@pytest.mark.parametrize("failed", range(2, 8))
def test_a_restart_after_a_failed_sync_claims_only_what_the_disk_has(failed):
    def open_store():
        store = Store(disk, marks, "sample", 1, "a", segment_bytes=200)
        return store, store.open()

    disk, marks = CachingFolder(), FakeFolder(Random(0))
    store, _ = open_store()
    for index, entry in enumerate(ENTRIES[:failed], 1):
        disk.sync_fails = index == failed
        assert isinstance(write(store, index, entry), OSError) == disk.sync_fails
    disk.sync_fails = False
    store, stored = open_store()
    assert stored.proven and stored.entries == ENTRIES[: failed - 1]
    assert write(store, failed, ENTRIES[failed - 1]) is None
    for name in disk.names():
        disk.uncache(name)
    assert open_store()[1].entries == ENTRIES[:failed]


def test_the_wal_is_read_from_the_disk_before_sqlite_recovers_it(history, monkeypatch):
    steps, usual = [], sqlite3.connect
    monkeypatch.setattr(DiskFolder, "uncache", lambda _, name: steps.append(name))
    monkeypatch.setattr(
        sqlite3, "connect", lambda *some, **more: steps.append("open") or usual(*some, **more)
    )
    history.flush()
    assert steps == ["history.sqlite-wal", "open"]
