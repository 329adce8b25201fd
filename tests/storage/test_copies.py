"""A copy of a history's files, taken while it is written, wiped and emptied, is the history at one commit."""

import math
from contextlib import closing
from random import Random

import pytest
from msgspec.structs import replace

from tallyhouse.storage import history as histories
from tallyhouse.storage import history_copies
from tallyhouse.storage.folder import DiskFolder
from tallyhouse.storage.history import History, Record
from tallyhouse.storage.history_bodies import numbers_in
from tallyhouse.storage.history_file import LAST_SEQ
from tallyhouse.wire.history import DROP, Copy, CopyFiles
from tests.storage.test_packs import key, run_of, some_records

CALL = CopyFiles(b"one", 0, 1 << 40)


@pytest.fixture
def pair(tmp_path, monkeypatch):
    monkeypatch.setattr(history_copies, "PIECE_BYTES", 16 << 10)
    monkeypatch.setattr(histories, "LEAST_COPIED_BYTES", 0)
    with (
        closing(History(tmp_path / "a" / "shard")) as full,
        closing(History(tmp_path / "b" / "shard")) as empty,
    ):
        yield full, empty


def rows_of(history):
    rows = []
    while more := history.answer(Copy(((rows[-1].seq + 1 if rows else 1, LAST_SEQ),))).rows:
        rows += more
    return rows


def copy_files(full, empty, between=lambda: None):
    number, piece = 0, None
    while piece is None or piece.database_bytes is None:
        piece = full.answer(replace(CALL, piece=number)).piece
        empty.incoming.take(piece)
        between()
        assert full.answer(replace(CALL, piece=number)).piece == piece  # as if its reply had been lost
        number += 1
    return number


def settle(history, now):
    while history.write(now):
        pass


@pytest.mark.parametrize("seed", range(10))
def test_a_copy_under_writes_ends_with_the_same_rows_and_files(pair, tmp_path, seed):
    (full, empty), random, now = pair, Random(seed), 0.0

    def work(histories=pair):
        nonlocal now
        now += 0.5
        new = some_records(random, full.head, now)
        if random.random() < 0.3:
            expires = now + random.choice([1, 9, math.inf])
            new.append(Record(new[-1].seq + 1, key(3, b"p", new[-1].seq), random.randbytes(40_000), expires))
        for history in histories:
            history.add(new)
            if random.random() < 0.7:
                history.write(now)

    for _ in range(40):
        work([full])
    if seed % 2:
        full.close()  # which empties the WAL
    empty.skip_to(full.head)
    pieces = iter(range(1 << 30))
    assert copy_files(full, empty, lambda: next(pieces) % 4 or work()) > 10
    work()
    assert empty.adopt_incoming()
    check = empty._use(lambda file: file._run("PRAGMA integrity_check"))
    while empty.salvage():
        pass
    assert check == [("ok",)] and not empty.gaps()
    for history in pair:
        settle(history, now + 1000)
    live = [[(r.seq, r.key, r.body) for r in rows_of(each) if r.expires > now + 1000] for each in pair]
    assert live[0] == live[1] and not empty.damage
    for name, history in zip("ab", pair, strict=True):
        used = history._use(lambda file: file._run("SELECT DISTINCT file FROM apart ORDER BY file"))
        assert numbers_in(DiskFolder(tmp_path / name / "shard")) == [number for (number,) in used]
        assert [path.name for path in (tmp_path / name).iterdir()] == ["shard"]


def test_a_job_that_is_deleted_during_a_copy_leaves_no_bytes_in_it(pair, tmp_path):
    full, empty = pair
    full.add([replace(each, body=b"confidential") for each in run_of(1, 3000)])
    full.flush()
    full.close()  # which empties the WAL
    empty.skip_to(3000)
    steps = iter([None, None, None, None, Record(3001, DROP + key(1, b"", 0)[:4], b"", 0.0)])

    def delete():
        if order := next(steps, None):
            assert b"confidential" in (empty.incoming.folder / "history.sqlite").read_bytes()
            full.add([order])
        settle(full, 0)

    copy_files(full, empty, delete)
    assert empty.adopt_incoming()
    while empty.salvage():
        pass
    settle(empty, 0)
    assert not any(b"confidential" in path.read_bytes() for path in tmp_path.glob("b/*/*"))


def test_only_a_whole_history_of_the_right_size_is_sent_and_to_one_replica_at_a_time(pair):
    full, partial = pair
    full.add(run_of(1, 3000))
    full.flush()
    partial.add(run_of(2000, 5))
    assert not partial.answer(CALL).piece and not full.files_call(b"x") and partial.files_call(b"x")
    assert not full.answer(replace(CALL, most_bytes=1000)).piece
    assert not full.answer(replace(CALL, least_bytes=1 << 30)).piece
    other = replace(CALL, name=b"two")
    assert full.answer(CALL).piece and not full.answer(other).piece
    for now in 0, history_copies.IDLE_S + 1:
        full.write(now)
    assert not full.answer(replace(CALL, piece=1)).piece and full.answer(other).piece
    full.close()  # which changes the file unseen
    assert not full.answer(replace(other, piece=1)).piece


@pytest.mark.parametrize("flaw", ["numbered otherwise", "damaged"])
def test_files_whose_rows_could_not_be_absorbed_are_not_taken(pair, flaw):
    full, empty = pair
    full.add(run_of(1, 3000))
    own = [replace(each, seq=each.seq - (flaw != "damaged")) for each in run_of(2900, 50)]
    empty.add(own)
    copy_files(full, empty)
    if flaw == "damaged":
        (empty.incoming.folder / "history.sqlite").write_bytes(bytes(range(256)) * 100)
    assert not empty.adopt_incoming()
    assert [row.key for row in rows_of(empty)] == [each.key for each in own]
