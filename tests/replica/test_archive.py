"""The archive on real files, with peers wired in memory."""

import contextlib
import itertools
import math
import random
import resource
import shutil
import signal
import sqlite3
from pathlib import Path

import pytest

from tallyhouse.errors import Unavailable
from tallyhouse.replica.history import archive as archive_module
from tallyhouse.storage import history, history_file
from tallyhouse.storage.history import Record
from tallyhouse.storage.history_work import ORDER_KEPT_S
from tallyhouse.wire.history import DROP
from tests.replica.archives import everything, in_loop, key, pairs, records

SAMPLE = Path(__file__).with_name("history-v1.sqlite")


@in_loop
async def test_records_are_readable_at_once_and_after_a_replay(shard, _):
    added = [*records(600), Record(601, key(1, 1), b"newer", math.inf)]
    assert await shard.start("a", added).get([key(1, 1), key(9, 9)]) == [b"newer", None]
    shard.stop("a")
    a = shard.start("a", added[:300])
    assert a.whole
    assert await everything(a) == pairs(added[1:])


@in_loop
async def test_a_crowds_names_go_in_by_pieces_and_survive_a_close_between_two(shard, monkeypatch):
    sizes, add_all = [], history_file.HistoryFile.add_all

    def count(file, some):
        sizes.append(len(some))
        add_all(file, some)
        if len(sizes) == 3:
            raise OSError("for a moment")

    monkeypatch.setattr(archive_module, "PIECE_PAUSE_S", 0)
    monkeypatch.setattr(history_file.HistoryFile, "add_all", count)
    names = [Record(seq, bytes(4) + b"n" + seq.to_bytes(8), b"w", math.inf) for seq in range(1, 4001)]
    a = shard.start("a", names)
    await shard.run_until(lambda: len(sizes) >= 3 and not (a._history.pending_bytes or a.alarm))
    a.flush()  # so that no write is left on the disk's thread
    assert max(sizes[:3]) == history.PIECE_RECORDS
    a.add([Record(each.seq + 4000, each.key + b"2", b"w", math.inf) for each in names])
    sizes[:] = [0] * 3
    await shard.run_until(lambda: not a._history.pending_bytes)
    assert max(sizes) <= history.CROWD_NAMES
    shard.stop("a")
    assert shard.start("a").whole and shard.rows("a") == 8000


@in_loop
async def test_scan_keeps_to_its_range_and_limits(shard, _):
    added = records(30, size=400_000)
    a = shard.start("a", added)
    job = [pair for pair in pairs(added) if pair[0][0] == 1]
    assert await a.scan(b"\1", b"\2", 99, 2**30) == job
    assert await a.scan(job[1][0], job[4][0], 99, 2**30) == job[1:4]
    assert await a.scan(b"\1", b"\2", 7, 2**30) == job[:7]
    assert await a.scan(b"\1", b"\2", 99, 2_000_000) == job[:5]
    assert await a.scan(b"\1", b"\2", 99, 1) == job[:1]
    assert await a.get([record.key for record in added]) == [record.body for record in added]


@in_loop
async def test_a_gap_is_unknown_until_peers_cover_it_between_them(shard, _):
    added = records(900)
    a = shard.start("a", added[800:])
    assert await a.get([added[850].key]) == [added[850].body]
    shard.start("b", added[:400]).skip_to(900)
    for read in (a.get([key(9, 9)]), a.get([added[0].key]), everything(a)):
        with pytest.raises(Unavailable):
            await read
    await shard.run_until(lambda: "lacks 400 records" in a.alarm)
    shard.start("c", added[400:800])
    assert await everything(a) == pairs(added)
    assert await a.get([key(9, 9)]) == [None]
    await shard.run_until(lambda: a.whole)
    shard.stop("b"), shard.stop("c")
    assert (await everything(a), a.alarm) == (pairs(added), "")


@in_loop
async def test_a_copy_from_a_peer_that_is_ahead_hides_no_replaced_record(shard, _):
    shard.start("b", [Record(1, b"k", b"old", math.inf), Record(2, b"k", b"new", math.inf)])
    a = shard.start("a")
    a.skip_to(1)
    await shard.run_until(lambda: a.whole)
    shard.stop("b")
    assert await a.get([b"k"]) == [b"new"]


@in_loop
async def test_a_replica_that_was_away_learns_of_drops_and_short_lived_replacements(shard, _):
    before = records(3300, size=10)
    kept = Record(3303, key(1, 9999), b"after the order", math.inf)
    b = shard.start("b", [*before, Record(3301, DROP + b"\1", b"", 5), Record(3302, key(2, 2), b"", 5), kept])
    assert await b.get([key(1, 1)]) == [before[0].body]
    shard.now = 6
    left = pairs([record for record in before if record.key[0] != 1 and record.seq != 2] + [kept])
    assert await everything(b) == left
    await shard.run_until(lambda: shard.rows("b") == len(left) + 2)
    a = shard.start("a", before)
    a.skip_to(3303)
    assert await everything(a) == left
    await shard.run_until(lambda: a.whole and shard.rows("a") == len(left) + 2)
    shard.stop("b")
    assert await everything(a) == left


@in_loop
async def test_the_file_is_compact_and_stays_flat_as_records_expire(shard, _):
    sizes = []
    for turn in range(6):
        shard.now = turn
        shard.start("a", records(400, size=5000, first=1 + 400 * turn, expires=turn + 2))
        await shard.run_until(lambda: shard.rows("a") <= 800)
        shard.stop("a")
        sizes.append(shard.file("a").stat().st_size)
    assert max(sizes) < 1.2 * 800 * 5000


@in_loop
async def test_no_flipped_byte_gives_a_wrong_answer_and_each_heals(shard, _):
    added = [*records(150, size=20), *records(4, size=5000, first=151)]
    keys, later = [record.key for record in added], records(5, first=155)
    shard.start("a", added)
    shard.stop("a")
    shard.start("b", added + later)
    sound, rng = shard.file("a").read_bytes(), random.Random(1)
    headers = [page + rng.randrange(12) for page in range(0, len(sound), 2048)]
    noticed = 0
    for offset in headers + rng.sample(range(100), 20) + rng.sample(range(len(sound)), 60):
        flipped = bytearray(sound)
        flipped[offset] ^= 1 << rng.randrange(8)
        shutil.rmtree(shard.folder / "a")
        shard.file("a").parent.mkdir(parents=True)
        shard.file("a").write_bytes(flipped)
        a = shard.start("a", later)
        assert await a.get([*keys, key(9, 9)]) == [*(record.body for record in added), None], offset
        assert await everything(a) == pairs(added + later), offset
        noticed += not a.whole
        for _ in range(2):  # a write that is still running may find that more of the file is damaged
            await shard.run_until(lambda a=a: a.whole)
            a._disk.submit(int).result()
        b = shard.up.pop("b")
        assert await everything(a) == pairs(added + later), offset
        shard.up["b"] = b
        shard.up.pop("a").close()
    assert noticed > 30


def spoil(path, text):
    data = path.read_bytes()
    assert text in data
    path.write_bytes(data.replace(text, text[:-1] + bytes([text[-1] ^ 1]), 1))


@in_loop
async def test_the_scrub_finds_a_damaged_row_that_nobody_reads(shard, _):
    added = records(600)
    shard.start("a", added)
    shard.stop("a")
    spoil(shard.file("a"), added[500].body)
    a = shard.start("a")
    a.skip_to(600)
    await shard.run_until(lambda: "lacks 1 records" in a.alarm)
    with pytest.raises(Unavailable):
        await a.get([added[500].key])
    shard.start("b", added)
    await shard.run_until(lambda: a.whole)
    shard.stop("b")
    assert await everything(a) == pairs(added)


def test_the_scrub_returns_to_old_rows_while_new_ones_keep_coming(tmp_path):
    stored, scrubbed = history.History(tmp_path / "shard-1"), []
    for step in range(10):
        stored.add(records(5, first=1 + 5 * step))
        stored.flush()
        scrubbed += [row.seq for row in stored.scrub()]
    stored.close()
    assert scrubbed.count(1) > 1


@in_loop
async def test_a_file_with_a_broken_index_is_rebuilt_without_peers(shard, _):
    added = records(600)
    shard.start("a", added)
    shard.stop("a")
    with contextlib.closing(sqlite3.connect(shard.file("a"))) as db:
        ((page,),) = db.execute("SELECT rootpage FROM sqlite_master WHERE name = 'by_key'")
    with shard.file("a").open("r+b") as file:
        file.seek((page - 1) * 2048)
        file.write(bytes(2048))
    a = shard.start("a")
    assert "damaged" in a.alarm
    await shard.run_until(lambda: a.whole and not (shard.folder / "a" / "shard-1.damaged").exists())
    assert await everything(a) == pairs(added)


@in_loop
async def test_must_exist_takes_absence_for_damage(shard, _):
    added = records(10)
    shard.start("a", added)
    shard.stop("a")
    with contextlib.closing(sqlite3.connect(shard.file("a"))) as db, db:
        db.execute("DELETE FROM records WHERE seq = 1")
    a = shard.start("a")
    with pytest.raises(Unavailable):
        await a.get([added[0].key], must_exist=True)
    shard.start("b", added)
    assert await a.get([added[0].key, key(9, 9)], must_exist=True) == [added[0].body, None]
    await shard.run_until(lambda: a.whole)
    shard.stop("b")
    assert await everything(a) == pairs(added)


@contextlib.contextmanager
def no_room():
    """Make every write to a file fail, as on a full disk."""
    limits, handler = resource.getrlimit(resource.RLIMIT_FSIZE), signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)


@in_loop
async def test_a_full_disk_raises_an_alarm_and_loses_nothing(shard, _):
    added = records(200)
    a = shard.start("a", added[:100])
    a.flush()
    with no_room():
        a.add(added[100:])
        await shard.run_until(lambda: "cannot be written" in a.alarm)
        with pytest.raises(OSError):
            a.flush()
        assert await everything(a) == pairs(added)
    await shard.run_until(lambda: not a.alarm)
    shard.up.pop("a").close()
    assert await everything(shard.start("a")) == pairs(added)


@in_loop
async def test_records_past_the_memory_bound_hold_the_log_until_copied(shard, monkeypatch):
    added = records(200)
    shard.start("b", added)
    monkeypatch.setattr(history, "MAX_PENDING_BYTES", 10_000)
    shard.start("c", added).flush()  # a burst on a sound disk sheds nothing
    monkeypatch.setattr(archive_module, "STALL_S", -1)
    a = shard.start("a", added)
    with pytest.raises(OSError, match="memory"):
        a.flush()
    await shard.run_until(lambda: a.whole)
    a.flush()


@in_loop
async def test_the_stored_sample_opens_and_another_format_is_refused(shard, monkeypatch):
    shard.file("a").parent.mkdir(parents=True)
    shutil.copy(SAMPLE, shard.file("a"))
    a = shard.start("a")
    shard.now = 10
    assert a.whole
    assert await everything(a) == [(b"\1seal", b"kept")]
    shard.stop("a")
    monkeypatch.setattr(history_file, "VERSION", history_file.VERSION + 1)
    with pytest.raises(ValueError, match=f"format {history_file.VERSION - 1}"):
        shard.start("a")
    assert shard.file("a").exists()


@in_loop
async def test_a_drop_order_goes_in_the_end_and_a_replica_that_missed_it_sweeps_its_rows(shard, _):
    before = records(600, size=10)
    left = [record for record in before if record.key[0] != 1]
    b = shard.start("b", [*before, Record(601, DROP + b"\1", b"", 5)])
    b.is_orphan = lambda record: record.key[0] == 1
    polls = itertools.count()
    await shard.run_until(lambda: next(polls) > 100)
    assert shard.rows("b") == 601
    shard.now = 5 + ORDER_KEPT_S
    await shard.run_until(lambda: shard.rows("b") == len(left))
    a = shard.start("a", before)
    a.skip_to(601)
    a.prefix_bytes, a.is_orphan = 1, b.is_orphan
    await shard.run_until(lambda: a.whole and shard.rows("a") == len(left))
    assert await everything(a) == pairs(left)


@in_loop
async def test_only_gaps_that_no_peer_can_fill_are_abandoned(shard, _):
    added = records(900)
    a = shard.start("a", added[800:])
    assert not a.healer.abandon_gaps(["b", "c"])
    await shard.run_until(lambda: "--accept-data-loss" in a.alarm)
    assert a.healer.abandon_gaps(["b", "c"])
    b = shard.start("b", added[:400])
    b.skip_to(900)
    await shard.run_until(lambda: a.whole and b.whole)
    shard.stop("b")
    assert (await everything(a), a.alarm) == (pairs(added[:400] + added[800:]), "")


@in_loop
async def test_a_record_added_during_a_read_is_no_reason_to_ask_peers(shard, monkeypatch):
    a, merge = shard.start("a", records(1)), history_file.HistoryFile.merge_all

    def merge_as_another_comes(file, rows):
        a.add(records(1, first=2))
        merge(file, rows)

    monkeypatch.setattr(history_file.HistoryFile, "merge_all", merge_as_another_comes)
    assert await a.get([key(1, 1)]) == [records(1)[0].body]
