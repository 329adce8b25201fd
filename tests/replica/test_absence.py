"""A key is called absent only on as much proof as it would be called present."""

import sqlite3
from contextlib import closing

import pytest

from tallyhouse.errors import Unavailable
from tallyhouse.storage.history import History
from tallyhouse.storage.history_copies import Receiver
from tallyhouse.storage.history_database import Damaged
from tallyhouse.storage.history_file import DATABASE
from tallyhouse.storage.history_wipe import PAGE_BYTES
from tallyhouse.wire.history import FindStrays, Record, Records
from tests.replica.archives import everything, in_loop, key, pairs, records, sent

KEY_TREES = "by_key", "by_key_again", "packed", "packed_again"
OLD, NEW = records(5), records(4, first=6)
PACKED = [Records(6, [key(1, n) for n in range(20, 24)], [b"body"] * 4, 1e9)]


def lose_writes_to_the_key_trees(path, write):
    """Every one is left as it was before `write`, so they all agree. Each fits in one page."""
    with closing(sqlite3.connect(path)) as database:
        roots = dict(database.execute("SELECT name, rootpage FROM sqlite_master"))
    before = path.read_bytes()
    write()
    with path.open("r+b") as file:
        for offset in ((roots[tree] - 1) * PAGE_BYTES for tree in KEY_TREES):
            file.seek(offset)
            file.write(before[offset : offset + PAGE_BYTES])


def forgetful(shard, name, new):
    def write():
        shard.start(name, new)
        shard.stop(name)

    shard.start(name, OLD)
    shard.stop(name)
    lose_writes_to_the_key_trees(shard.file(name), write)
    return shard.start(name)


@pytest.fixture(autouse=True)
def no_scrub(monkeypatch):
    """It takes hours to come round to a row of a large history."""
    monkeypatch.setattr(History, "scrub", lambda history: [])


@pytest.mark.parametrize("new", [NEW, PACKED])
def test_a_key_that_a_lost_write_hides_is_found_and_mended(shard, monkeypatch, new):
    @in_loop
    async def run(shard, _):
        wanted = new[0].keys if new is PACKED else [each.key for each in new]
        bodies = new[0].bodies if new is PACKED else [each.body for each in new]
        a = forgetful(shard, "a", new)
        assert await a.get(wanted) == [None] * 4, "the damage did not take"
        shard.start("b", OLD + new)
        assert await a.get([OLD[0].key, *wanted]) == [OLD[0].body, *bodies]
        await shard.run_until(lambda: a.whole and not a.alarm)
        shard.stop("b")
        assert await a.get(wanted) == bodies

    run(shard, monkeypatch)


@in_loop
async def test_a_scan_passes_over_no_key_that_a_lost_write_hides(shard, _):
    a = forgetful(shard, "a", NEW)
    shard.start("b", OLD + NEW)
    assert await a.scan(b"", b"\xff", 99, 1 << 20) == pairs(OLD + NEW)


@in_loop
async def test_a_peer_that_is_behind_is_not_the_only_one_asked(shard, _):
    a = forgetful(shard, "a", NEW)
    shard.start("b", OLD), shard.start("c", OLD + NEW)
    assert await a.get([NEW[0].key]) == [NEW[0].body]


@in_loop
async def test_a_peer_with_gaps_keeps_no_new_key_waiting(shard, _):
    a = shard.start("a", OLD)
    shard.start("b").skip_to(100)
    assert await a.get([b"new", OLD[0].key]) == [None, OLD[0].body]


@in_loop
async def test_a_peer_that_numbers_its_rows_otherwise_costs_no_row(shard, _):
    a = shard.start("a", OLD)
    shard.start("b", [*OLD[:4], Record(5, b"other", b"body", 1e9)])
    await a.get([b"other"])
    shard.stop("b")
    assert await everything(a) == pairs(OLD)


def test_files_whose_indexes_lost_a_write_are_not_taken_for_a_refill(tmp_path):
    def store(added):
        with closing(History(tmp_path / "copy")) as history:
            history.add(added)
            history.flush()

    store(OLD)
    lose_writes_to_the_key_trees(tmp_path / "copy" / DATABASE, lambda: store(NEW))
    with pytest.raises(Damaged, match="key indexes"):
        Receiver(tmp_path / "copy", "").check_some()


@pytest.mark.parametrize("holder", "ab")
def test_a_key_that_is_only_a_stray_is_unavailable_and_others_are_not(shard, monkeypatch, holder):
    @in_loop
    async def run(shard, _):
        expired = Record(10, b"expired", b"body", -1.0)
        shard.start(holder, [*OLD, *NEW, expired]).set_aside()
        shard.up[holder].add(OLD)
        shard.start("b" if holder == "a" else "a", OLD)
        with pytest.raises(Unavailable, match="being mended"):
            await shard.up["a"].get([NEW[0].key])
        assert await shard.up["a"].get([b"new", b"expired", OLD[0].key]) == [None, None, OLD[0].body]

    run(shard, monkeypatch)


@in_loop
async def test_all_rows_of_a_state_that_is_in_doubt_may_be_strays(shard, _):
    strays, call = shard.start("a", OLD).stray_keys, sent(FindStrays([OLD[0].key, b"new"]), FindStrays)
    assert (await strays.answer(call)).keys == call.keys
    strays.is_state_in_doubt = lambda: True
    assert (await strays.answer(call)).keys == [b"new"]
