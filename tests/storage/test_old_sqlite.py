"""What an older SQLite lacks is never taken for damage."""

import sqlite3
from contextlib import closing

import pytest

from tallyhouse.errors import Invalid
from tallyhouse.storage import history_database
from tallyhouse.storage.history_database import LEAST_VALUES, Database
from tallyhouse.storage.history_file import HistoryFile
from tests.storage.test_packs import answers, run_of


def limit_values(monkeypatch):
    def connect(*arguments, real=sqlite3.connect, **options):
        connection = real(*arguments, **options)
        connection.setlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, LEAST_VALUES)
        return connection

    monkeypatch.setattr(sqlite3, "connect", connect)


def test_thousands_of_records_are_stored_and_found_within_the_old_limit(tmp_path, monkeypatch):
    limit_values(monkeypatch)
    records = run_of(1, 10_000) + [each for seq in range(10_001, 13_000) for each in run_of(seq, 1, 9, seq)]
    seqs = {each.key: each.seq for each in records}
    with closing(HistoryFile(tmp_path / "history", "")) as file:
        file.add_all(records)
        assert file.find_all(list(seqs)) == seqs
        assert file.keys_at(list(seqs.values())) == {seq: key for key, seq in seqs.items()}
        assert len(file.load_small(list(seqs.values()))) == len(records)


def test_a_history_answers_the_same_within_it(tmp_path, monkeypatch):
    usual = answers(tmp_path / "usual", 0)
    limit_values(monkeypatch)
    assert answers(tmp_path / "limited", 0) == usual


def test_a_statement_past_the_limit_is_not_damage(tmp_path, monkeypatch):
    limit_values(monkeypatch)
    (tmp_path / "file").touch()
    with closing(Database(tmp_path / "file")) as database, pytest.raises(OSError, match="too many"):
        database.run(f"SELECT 1 IN ({','.join('?' * 1000)})", *range(1000))


def test_a_library_that_lacks_a_feature_is_refused_by_name(tmp_path, monkeypatch):
    monkeypatch.setattr(history_database, "_TRIAL", ["SELECT * FROM absent_each('[]')"])
    history_database._check_library.cache_clear()
    with pytest.raises(Invalid, match="this Python's SQLite"):
        HistoryFile(tmp_path / "history", "")
