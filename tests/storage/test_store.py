import resource
import shutil
import threading
from pathlib import Path
from random import Random

import pytest

from tallyhouse.consensus.disk import HardState, Load, Read, Save, Scrub, Write
from tallyhouse.consensus.membership import Membership
from tallyhouse.consensus.messages import Entry, Position
from tallyhouse.storage import record
from tallyhouse.storage._append import Appender
from tallyhouse.storage.folder import DiskFolder, MemoryFolder
from tallyhouse.storage.record import ForeignDataError
from tallyhouse.storage.store import Store
from tests.sim.disk import FakeFolder

SAMPLE = Path(__file__).parent / "samples" / "raft-1"
STATE = HardState(identity=7, term=1, vote=7, lost=False)
SEATS = Membership({"a": 7, "b": 8, "c": 0})
ENTRIES = [Entry(1, b"entry %d" % index) for index in range(1, 10)] + [Entry(1, membership=SEATS)]


def make_store(root, cluster="sample"):
    (root / "data").mkdir(exist_ok=True)
    return Store(DiskFolder(root / "data"), MemoryFolder(root / "marks"), cluster, 1, "a", segment_bytes=200)


def write(store, index, entry, cut=0):
    """As a replica does: with an appender, if that will take it."""
    job, appender = Write(STATE, index - 1, min(index - 1, 1), [entry], index - 1, cut), Appender()
    if not (isinstance(store._folder, DiskFolder) and store.begin(job, appender)):
        return store.perform(job)
    threading.Thread(target=appender.serve).start()
    try:
        return None if store.finish(appender) else store.perform(job)
    finally:
        appender.stop()


def fill(store):
    """Ten entries in three segments, and a snapshot at the fourth."""
    store.open()
    for index, entry in enumerate(ENTRIES, 1):
        assert write(store, index, entry) is None
    store.perform(Save(Position(4, 1, SEATS), lambda: b"state"))
    return store


def segments(root):
    return sorted((root / "data").glob("log-*"))


def assert_whole(stored):
    assert (stored.state, stored.entries, stored.commit) == (STATE, ENTRIES[4:], 9)
    assert (stored.snapshot.position, stored.snapshot.data) == (Position(4, 1, SEATS), b"state")
    assert not stored.damage


def test_the_stored_sample_of_format_1_still_opens(tmp_path):
    shutil.copytree(SAMPLE, tmp_path, dirs_exist_ok=True)
    stored = make_store(tmp_path).open()
    assert_whole(stored)
    assert stored.proven


def test_a_disk_is_proven_only_by_its_mark(tmp_path):
    fill(make_store(tmp_path))
    assert make_store(tmp_path).open().proven
    shutil.rmtree(tmp_path / "marks")
    for _ in range(2):
        stored = make_store(tmp_path).open()
        assert_whole(stored)
        assert not stored.proven


def test_a_disk_one_write_past_its_mark_is_proven_and_one_behind_is_old(tmp_path):
    store = fill(make_store(tmp_path))
    shutil.copytree(tmp_path, tmp_path / "before")
    write(store, 11, Entry(1, b"more"))
    shutil.copytree(tmp_path / "before/marks", tmp_path / "marks", dirs_exist_ok=True)
    assert make_store(tmp_path).open().proven
    shutil.rmtree(tmp_path / "data")
    shutil.copytree(tmp_path / "before/data", tmp_path / "data")
    stored = make_store(tmp_path).open()
    assert not stored.proven and stored.state.lost and "older" in stored.damage


def test_no_flipped_byte_is_ever_served_or_trusted():
    disk, marks = FakeFolder(Random(0)), FakeFolder(Random(0))
    fill(Store(disk, marks, "sample", 1, "a", 200))
    image, mark_image = disk.image(), marks.image()
    for name, data in image.items():
        for offset in range(len(data)):
            disk.roll_back(image)
            marks.roll_back(mark_image)
            disk.flip_byte(name, offset)
            stored = Store(disk, marks, "sample", 1, "a", 200).open()
            if stored.proven:  # the snapshot covers the damaged part
                assert_whole(stored)
            else:
                assert stored.state.lost and stored.damage
                assert stored.entries == ENTRIES[4 : 4 + len(stored.entries)]
                assert not stored.snapshot or stored.snapshot.data == b"state"


def test_after_a_reboot_a_torn_tail_is_dropped_and_damage_is_reported(tmp_path):
    fill(make_store(tmp_path))
    shutil.rmtree(tmp_path / "marks")
    last = segments(tmp_path)[-1]
    last.write_bytes(last.read_bytes() + record.MAGIC + bytes(50))
    assert_whole(make_store(tmp_path).open())
    middle = segments(tmp_path)[-2]
    middle.write_bytes(middle.read_bytes().replace(b"entry", b"entrz", 1))
    stored = make_store(tmp_path).open()
    assert stored.damage and stored.state.lost and not stored.entries
    assert (middle.parent / f"damaged-{middle.name}").exists()


def test_a_later_write_replaces_the_entries_it_overlaps(tmp_path):
    store = fill(make_store(tmp_path))
    store.perform(Write(STATE, 7, 1, [Entry(2, b"new"), Entry(2)], 7, 0))
    assert store.perform(Read(6, 9)) == [*ENTRIES[5:7], Entry(2, b"new"), Entry(2)]
    assert make_store(tmp_path).open().entries == [*ENTRIES[4:7], Entry(2, b"new"), Entry(2)]


def test_cutting_removes_only_whole_segments_under_the_cut(tmp_path):
    store = fill(make_store(tmp_path))
    first = segments(tmp_path)[0]
    write(store, 11, Entry(1), cut=4)
    assert first.exists()  # no write waits for a removal
    assert make_store(tmp_path).open().entries == [*ENTRIES[4:], Entry(1)]
    assert store.perform(Scrub(4)) is None
    assert not first.exists()
    assert isinstance(store.perform(Read(1, 2)), OSError)
    assert store.perform(Read(5, 10)) == ENTRIES[4:]
    assert make_store(tmp_path).open().entries == [*ENTRIES[4:], Entry(1)]


def test_a_write_cut_short_by_the_kernel_is_an_error_and_is_replaced(tmp_path):
    store = fill(make_store(tmp_path))
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (1000, limits[1]))
    try:
        results = (
            write(store, 11, Entry(1, bytes(5000))),
            store.perform(Save(Position(9, 1), lambda: bytes(5000))),
        )
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert all(isinstance(result, OSError) for result in results)
    assert store.perform(Load()).data == b"state"
    assert write(store, 11, Entry(1, b"short")) is None
    stored = make_store(tmp_path).open()
    assert stored.proven and stored.entries[-1] == Entry(1, b"short")


def test_a_mark_that_cannot_be_written_names_its_folder(tmp_path):
    store = fill(make_store(tmp_path))
    (mark,) = (tmp_path / "marks").iterdir()
    mark.unlink(), mark.mkdir()
    assert f"; check {tmp_path}/marks, or set `marks`" in write(store, 11, Entry(1, b"new")).strerror


def test_another_clusters_data_or_a_newer_format_is_refused_untouched(tmp_path, monkeypatch):
    fill(make_store(tmp_path))
    before = {path: path.read_bytes() for path in (tmp_path / "data").iterdir()}
    with pytest.raises(ForeignDataError, match="another cluster"):
        make_store(tmp_path, cluster="other").open()
    monkeypatch.setattr(record, "VERSION", 0)
    with pytest.raises(ForeignDataError, match="format 1"):
        make_store(tmp_path).open()
    assert before == {path: path.read_bytes() for path in (tmp_path / "data").iterdir()}


@pytest.mark.parametrize("mishap", ["removed", "linked", "replaced by a link"])
def test_a_steady_write_sets_no_mark_but_its_own(tmp_path, mishap):
    store, other = make_store(tmp_path), tmp_path / "other"
    store.open()
    assert write(store, 1, ENTRIES[0]) is None
    [mark] = (tmp_path / "marks").iterdir()
    other.hardlink_to(mark)
    before = other.read_bytes()
    if mishap != "linked":
        shutil.rmtree(mark.parent)
    if mishap == "replaced by a link":
        mark.parent.mkdir()
        mark.symlink_to(other)
    assert isinstance(write(store, 2, ENTRIES[1]), OSError) == (mishap != "removed")
    assert other.read_bytes() == before
    if mishap == "removed":
        assert make_store(tmp_path).open().proven


def test_a_steady_write_to_a_deleted_log_fails_and_leaves_the_mark(tmp_path):
    store = make_store(tmp_path)
    store.open()
    assert write(store, 1, ENTRIES[0]) is None
    [mark], [segment] = (tmp_path / "marks").iterdir(), segments(tmp_path)
    before = mark.read_bytes()
    segment.unlink()
    assert isinstance(write(store, 2, ENTRIES[1]), FileNotFoundError)
    assert mark.read_bytes() == before
