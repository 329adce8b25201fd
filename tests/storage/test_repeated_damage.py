"""A history file that is damaged again before a peer has mended it."""

import os

import pytest

from tallyhouse.storage.history import History
from tallyhouse.wire.history import Copy
from tests.replica.archives import records


def overwrite_header(folder, header):
    with (folder / "history.sqlite").open("r+b") as file:
        file.write(header)


@pytest.mark.parametrize("sizes", [(10, 10, 10), (200, 5, 5), (5, 5, 200)])
def test_every_damaged_file_is_kept_and_read_back_once_its_errors_pass(tmp_path, sizes):
    folder, added = tmp_path / "shard", []
    for size in sizes:
        part = records(size, first=len(added) + 1)
        added += part
        stored = History(folder)
        stored.add(part)
        stored.flush()
        stored.close()
        overwrite_header(folder, b"damage")
        stored = History(folder)
        stored.skip_to(len(added))
        stored.write(0)
        assert stored.damage and not stored.salvage()
        assert stored.beyond_help() == ((1, len(added) + 1),)
        stored.close()
    for aside in tmp_path.glob("*.damaged*"):
        overwrite_header(aside, b"SQLite")
    while stored.salvage():
        pass
    rows = stored.answer(Copy(((1, len(added) + 1),))).rows
    stored.close()
    assert [row.body for row in rows] == [record.body for record in added]
    assert os.listdir(tmp_path) == ["shard"]
