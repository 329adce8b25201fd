"""A history with many random keys: those that wait in memory, its filter, and what each key costs."""

import math
from collections import Counter
from contextlib import closing
from random import Random

import pytest

from tallyhouse.storage import history_file, history_filter, history_packs, history_waiting
from tallyhouse.storage.history import History
from tallyhouse.storage.history_database import Database
from tallyhouse.wire.history import DROP, ListKeys, Lookup, Record, Records
from tests.storage import test_packs
from tests.storage.test_packs import count_of, key


def set_limits(monkeypatch, most_keys, step_keys):
    monkeypatch.setattr(history_file, "BULK_KEYS", 0)
    monkeypatch.setattr(history_filter, "WORDS", 1 << 14)
    monkeypatch.setattr(history_filter, "READ_KEYS", 2 * most_keys)
    monkeypatch.setattr(history_waiting, "MOST_KEYS", most_keys)
    for module in history_waiting, history_packs:
        monkeypatch.setattr(module, "STEP_KEYS", step_keys)


def add_random(history, random, count):
    keys = [key(1, b"k", 0) + random.randbytes(12) for _ in range(count)]
    seqs = range(history.head + 1, history.head + 1 + count)
    history.add([Records(seqs[0], keys, [b"<%d>" % seq for seq in seqs], math.inf)])
    return keys


def found(history, keys):
    return [row.key for row in history.answer(Lookup(keys, 1 << 20)).rows]


@pytest.mark.parametrize("seed", range(16))
def test_waiting_and_the_filter_change_no_answer(tmp_path, monkeypatch, seed):
    plain = test_packs.answers(tmp_path / "plain", seed)
    set_limits(monkeypatch, 60, 10)
    monkeypatch.setattr(history_filter, "STALE_KEYS", 300)
    assert test_packs.answers(tmp_path / "bulk", seed) == plain


@pytest.mark.parametrize("seed", range(3))
def test_no_key_is_lost_by_a_restart_at_any_point_of_a_sweep(tmp_path, monkeypatch, seed):
    set_limits(monkeypatch, 100, 20)
    random, keys, most_waiting = Random(seed), [], 0
    with closing(History(tmp_path)) as history:
        for _ in range(25):
            keys += add_random(history, random, 40)
            history.write(0)
            most_waiting = max(most_waiting, count_of(history, "waiting"))
            if random.random() < 0.3:
                history.close()
            assert [each for one in keys for each in found(history, [one])] == keys
            assert history.answer(ListKeys(b"", DROP, 256)).keys == sorted(keys)[:256]
        assert most_waiting >= 100 and not history.damage


def test_an_idle_history_ends_with_every_key_in_its_index(tmp_path, monkeypatch):
    set_limits(monkeypatch, 100, 20)
    with closing(History(tmp_path)) as history:
        add_random(history, Random(0), 96)
        history.write(0)
        assert count_of(history, "packed") == 0
        for _ in range(8):
            history.write(0)
        assert count_of(history, "packed") == 96 and not history._use(lambda file: file.state.unindexed)


def test_damaged_packs_whose_keys_were_waiting_are_only_gaps(tmp_path, monkeypatch):
    set_limits(monkeypatch, 200, 20)
    with closing(History(tmp_path)) as history:
        keys = add_random(history, Random(0), 128)
        history.flush()
        history.close()
        for path in tmp_path.iterdir():
            path.write_bytes(path.read_bytes().replace(b"<40>", b"<41>").replace(b"<99>", b"<98>"))
        assert found(history, keys) == keys[:32] + keys[64:96]
        assert history.gaps() == ((33, 65), (97, 129))


def test_a_deleted_jobs_waiting_keys_go_too(tmp_path, monkeypatch):
    set_limits(monkeypatch, 100, 20)
    with closing(History(tmp_path)) as history:
        keys = add_random(history, Random(0), 160)
        history.add([Record(161, DROP + keys[0][:4], b"", 0.0)])
        while history.write(1000.0):
            pass
        assert [count_of(history, table) for table in ("packs", "packed", "waiting")] == [0] * 3


def bytes_logged_for_new_keys(folder):
    """To SQLite's log, for each new key of a history that has 60,000."""
    random = Random(0)
    with closing(History(folder)) as history:
        for _ in range(6):
            add_random(history, random, 10_000)
            history.flush()
        history.close()
        history._use(lambda file: file._run("PRAGMA wal_autocheckpoint = 0"))
        for _ in range(40):
            add_random(history, random, 500)
            history.flush()
        return (folder / "history.sqlite-wal").stat().st_size / 20_000


def test_random_keys_share_the_pages_that_they_rewrite(tmp_path, monkeypatch):
    monkeypatch.setattr(history_file, "BULK_KEYS", math.inf)
    plain = bytes_logged_for_new_keys(tmp_path / "plain")
    set_limits(monkeypatch, 8000, 500)
    assert bytes_logged_for_new_keys(tmp_path / "bulk") < plain / 3


@pytest.fixture
def searched(monkeypatch):
    """Counts the keys that the indexes are searched for."""
    counts, run_on_rows, are_new = Counter(), Database.run_on_rows, history_packs.Packs.are_new

    def counted_rows(self, template, width, fields):
        counts["keys"] += len(fields) * (template == history_file._FIND)
        return run_on_rows(self, template, width, fields)

    def counted_packs(self, packs):
        counts["keys"] += sum(len(pack.keys) for pack in packs)
        return are_new(self, packs)

    monkeypatch.setattr(Database, "run_on_rows", counted_rows)
    monkeypatch.setattr(history_packs.Packs, "are_new", counted_packs)
    return counts


def test_new_keys_need_no_search_and_keys_read_in_order_need_few(tmp_path, monkeypatch, searched):
    set_limits(monkeypatch, 4000, 500)
    random, keys = Random(0), []
    with closing(History(tmp_path)) as history:
        for _ in range(4):
            keys += add_random(history, random, 1024)
            history.flush()
        searched.clear()
        assert not found(history, [each + b"!" for each in keys[:1024]])
        add_random(history, random, 1024)
        history.flush()
        assert searched.pop("keys", 0) < 20
        assert found(history, keys[:1024]) == keys[:1024]
        assert searched["keys"] <= 1024 // history_file.SAMPLE_GAP
