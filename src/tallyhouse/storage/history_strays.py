"""Finds a replica's **strays**: rows that have no number in its shard's history, so that no peer copies them.

They are rows that were displaced from their numbers, and those of files that were set aside for being
numbered otherwise. They may be the only copies. replica/history/reinstating.py has them logged again.
"""

import itertools
import logging
import shutil
from contextlib import closing, suppress
from pathlib import Path

from tallyhouse.consensus.ballot import epoch
from tallyhouse.formats.file_names import DIFFERED, beside
from tallyhouse.storage import history_work
from tallyhouse.storage.folder import sync_path
from tallyhouse.storage.history_database import Damaged
from tallyhouse.storage.history_file import LAST_SEQ, PAGE_ROWS, HistoryFile
from tallyhouse.wire.cuts import Cuts, agreed
from tallyhouse.wire.history import Row

log = logging.getLogger(__name__)


class Strays:
    def __init__(self, folder: Path, owner: str) -> None:
        self.asides = beside(folder, DIFFERED)  # yet to be gone through
        self._folder, self._owner = folder, owner
        self._start = self._next_start = -LAST_SEQ  # in the first of those

    def set_aside(self) -> None:
        """The history's own file, which must be closed."""
        names = (self._folder.with_suffix(f".differed-{number}") for number in itertools.count(1))
        self.asides.append(self._folder.rename(next(itertools.filterfalse(Path.exists, names))))
        sync_path(self._folder.parent)

    def next_rows(self, file: HistoryFile, cuts: Cuts) -> list[Row]:
        """For a file with no gaps. They are given again until `pass_rows`, and may be none."""
        if file.has_displaced:
            return history_work.copy(file, ((-LAST_SEQ, 0),), PAGE_ROWS)[1]
        rows = self._read_aside(cuts) if self.asides else []
        present = file.find_all([row.key for row in rows])
        return [row for row in rows if row.key not in present]

    def among(self, keys: list[bytes]) -> list[Row]:
        """Of the files that are set aside. Nothing will come back from one that is damaged."""
        rows = []
        for aside in self.asides:
            with suppress(Damaged), closing(HistoryFile(aside, self._owner)) as old:
                rows += history_work.rows_of(old, keys)
        return rows

    def pass_rows(self, file: HistoryFile, rows: list[Row]) -> None:
        """Those that are still of use have come back through the log, and have replaced themselves."""
        for seq in file.find_all([row.key for row in rows]).values():
            if seq < 0:
                file.delete(seq)
        self._start = self._next_start

    def _read_aside(self, cuts: Cuts) -> list[Row]:
        aside = self.asides[0]
        try:
            with closing(HistoryFile(aside, self._owner)) as old:
                was_recovered = epoch(old.state.cuts[-1].term) != epoch(cuts[-1].term)
                stop = int(min(agreed(cuts, old.state.cuts) + 1, LAST_SEQ)) if was_recovered else LAST_SEQ
                _, rows = history_work.copy(old, ((self._start, stop),), PAGE_ROWS)
        except Damaged as damage:
            log.error("%s is damaged (%s), so it is left as it is", aside, damage)
        else:
            if rows:
                self._next_start = rows[-1].seq + 1
                return rows
            shutil.rmtree(aside)
        del self.asides[0]
        self._start = self._next_start = -LAST_SEQ
        return []
