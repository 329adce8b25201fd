"""Faults of a disk that cost a replica time, and nothing that it had stored."""

import errno
from contextlib import closing
from unittest.mock import patch

from tallyhouse.storage.folder import DiskFolder
from tallyhouse.storage.history import History
from tests.storage.test_bodies import bodies, large


def test_a_large_body_outlasts_one_error_in_reading_it(tmp_path):
    records = [large(1), large(2)]
    with closing(History(tmp_path / "shard")) as history:
        history.add(records)
        history.flush()
        with patch.object(DiskFolder, "read", side_effect=OSError(errno.EIO, "Input/output error")):
            assert not bodies(history, records[:1]) and history.gaps()
        while history.salvage():
            pass
        assert bodies(history, records) == [each.body for each in records] and not history.gaps()
