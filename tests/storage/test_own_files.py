"""Storage takes only its own files, and notices when one that it relies on is gone."""

import errno
import pkgutil
import shutil
from contextlib import closing
from unittest.mock import patch

import pytest

from tallyhouse.consensus.disk import MarkGoneError, Save, Scrub
from tallyhouse.consensus.messages import Position
from tallyhouse.storage import history_bodies
from tallyhouse.storage.folder import DiskFolder
from tallyhouse.storage.history import MAX_MENDS, History
from tallyhouse.storage.history_bodies import numbers_in
from tallyhouse.wire.history import Record
from tests.sim.group import Group
from tests.storage.test_bodies import bodies, large
from tests.storage.test_store import ENTRIES, SEATS, assert_whole, fill, make_store, segments, write


def small(first, count=5):
    return [Record(seq, b"job1s%03d" % seq, b"body %d" % seq, 1e9) for seq in range(first, first + count)]


def stored(history, records):
    history.add(records)
    history.flush()
    return records


@pytest.mark.parametrize("copy", ["{}.bak", "{}~", "{} (copy)", "{}.1", "{}0", "log-old", "damaged-{}.bak"])
def test_a_spare_copy_of_a_segment_is_neither_read_nor_removed(tmp_path, copy):
    fill(make_store(tmp_path))
    first = segments(tmp_path)[0]
    spares = {each.with_name(copy.format(each.name)) for each in segments(tmp_path)}
    for spare in spares:
        shutil.copy(first, spare)
    shutil.rmtree(tmp_path / "marks")
    assert_whole((store := make_store(tmp_path)).open())
    assert store.perform(Save(Position(10, 1, SEATS), lambda: b"state", purge=True)) is None
    assert all(spare.exists() for spare in spares) and not first.exists()


@pytest.mark.parametrize("number", [0, 2, 11, 99])
def test_a_copy_under_another_segments_name_does_not_replace_the_log(tmp_path, number):
    fill(make_store(tmp_path))
    shutil.copy(segments(tmp_path)[0], tmp_path / "data" / f"log-{number:016d}")
    assert_whole(found := make_store(tmp_path).open())
    assert found.proven


def test_a_deleted_snapshot_is_noticed_in_the_next_step_of_the_scrub(tmp_path):
    store = fill(make_store(tmp_path))
    assert store.perform(Scrub(4)) is None
    (tmp_path / "data" / "snapshot").unlink()
    assert str(store.perform(Scrub(4))) == "snapshot is damaged"


def test_a_mark_that_is_gone_or_old_is_noticed(tmp_path):
    store = fill(make_store(tmp_path))
    [mark] = (tmp_path / "marks").iterdir()
    old = mark.read_bytes()
    for index, spoil in enumerate([lambda: shutil.rmtree(mark.parent), lambda: mark.write_bytes(old)], 11):
        assert store.perform(Scrub(4)) is None
        spoil()
        assert isinstance(store.perform(Scrub(4)), MarkGoneError)
        assert write(store, index, ENTRIES[0]) is None
    assert store.perform(Scrub(4)) is None


def test_an_idle_group_whose_marks_were_removed_outlives_a_death_and_a_restart():
    group = Group().start().settle()
    group.period_s = 0
    group.run(3)
    for replica in group.up:
        replica.marks.roll_back({})
    group.run(2)
    assert not any(replica.status().alarm for replica in group.up)
    group.a.kill()
    group.b.kill()
    group.start("b").period_s = 0.02
    assert group.commits(5)


@pytest.mark.parametrize("name", ["shard.damaged.bak", "shard.damaged-1.bak", "shard.differed-1.old"])
def test_a_spare_copy_of_a_history_is_neither_read_nor_removed(tmp_path, name):
    with closing(History(tmp_path / name)) as spare:
        stored(spare, small(1))
    with closing(History(tmp_path / "shard")) as history:
        assert not history.salvage() and not history.has_strays and not history.head
    assert (tmp_path / name / "history.sqlite").exists()


def test_a_spare_copy_of_large_bodies_is_neither_sent_nor_removed(tmp_path):
    with closing(History(folder := tmp_path / "shard")) as history:
        records = stored(history, [large(1)])
        spare = shutil.copy(folder / "bodies-000000000001", folder / "bodies-000000000002.bak")
        history.close()
        assert bodies(history, records) == [records[0].body]
    assert spare.exists() and numbers_in(DiskFolder(folder)) == [1]


LOSSES = {
    "file": lambda folder: (folder / "history.sqlite").unlink(),
    "folder": shutil.rmtree,
    "parent": lambda folder: shutil.rmtree(folder.parent),
    "moved": lambda folder: folder.rename(folder.with_suffix(".bak")),
}


@pytest.mark.parametrize("loss", LOSSES)
@pytest.mark.parametrize("is_idle", [False, True])
def test_a_history_that_is_deleted_while_open_becomes_a_gap(tmp_path, loss, is_idle):
    with closing(History(folder := tmp_path / "history" / "shard")) as history:
        stored(history, small(1))
        LOSSES[loss](folder)
        later = history.scrub() if is_idle else stored(history, small(6))
        assert history.gaps() == ((1, 6),) and "deleted or replaced" in history.damage
    with closing(History(folder)) as history:
        assert bodies(history, small(1, 10)) == [each.body for each in later]


def test_a_history_whose_write_ahead_log_is_deleted_loses_nothing(tmp_path):
    with closing(History(folder := tmp_path / "shard")) as history:
        stored(history, small(1))
        (folder / "history.sqlite-wal").unlink()
        stored(history, small(6))
        shutil.copytree(folder, tmp_path / "at-a-crash")
    with closing(History(tmp_path / "at-a-crash")) as history:
        assert bodies(history, small(1, 10)) == [each.body for each in small(1, 10)]


def test_an_old_copy_that_is_moved_over_an_open_history_counts_as_old(tmp_path):
    with closing(History(folder := tmp_path / "shard")) as history:
        early = stored(history, small(1))
        history.close()
        old = shutil.copy(folder / "history.sqlite", tmp_path / "old")
        stored(history, small(6, 200))
        history.close()
        stored(history, small(206))
        old.replace(folder / "history.sqlite")
        history.scrub()
        assert history.gaps() == ((6, 211),)
        assert bodies(history, small(1, 210)) == [each.body for each in early]


@pytest.mark.parametrize("lost", [1, MAX_MENDS + 1])
def test_deleted_files_of_bodies_are_noticed_before_their_rows_are_read(tmp_path, lost, monkeypatch):
    monkeypatch.setattr(history_bodies, "SOUGHT_FILES", 2)
    with closing(History(folder := tmp_path / "shard")) as history:
        stored(history, small(1, 998))
        for seq in 999, 1000:
            stored(history, [large(seq)])
        stored(history, [large(seq, b"job1l%c" % (seq - 1000)) for seq in range(1001, 1001 + lost)])
        max(folder.glob("bodies-*")).unlink()
        history.scrub()
        history.scrub()
        while history.salvage():
            pass
        assert history.gaps() == ((1001, 1001 + lost),)


@pytest.mark.parametrize("read", ["pathlib.Path.open", "os.pread"])
def test_any_read_that_the_disk_fails_has_the_history_set_aside(tmp_path, read):
    with closing(History(tmp_path / "shard")) as history:
        records = stored(history, small(1))
        history.close()
        history._use(lambda file: file.start_wipe() or file.commit())
        history.close()
        failures = iter([OSError(errno.EIO, "Input/output error")])
        with patch(read, autospec=True, side_effect=_failing_once(read, failures)):
            history.write(0)
        assert history.gaps() == ((1, 6),) and "cannot be read" in history.damage
        while history.salvage():
            pass
        assert bodies(history, records) == [each.body for each in records]


def _failing_once(name, failures):
    usual = pkgutil.resolve_name(name)

    def read(*arguments, **named):
        if failure := next(failures, None):
            raise failure
        return usual(*arguments, **named)

    return read
