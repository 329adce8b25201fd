"""Copies a history's files to another replica while they are in use, which is far quicker than row by row.

Files of large bodies never change. The database's own file changes only as the WAL is emptied into it, so the
sender notes those pages. Once it has sent everything, it lets the WAL wait, and sends the noted pages again.
The receiver then has the files as they were at one commit. It reads every row before it takes them, or damage
that no scrub has found would spread to each disk that is replaced.
"""

import os
import shutil
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing, suppress
from itertools import chain
from pathlib import Path

from tallyhouse.storage.folder import DiskFolder, sync_path
from tallyhouse.storage.history_bodies import name_of, numbers_in
from tallyhouse.storage.history_database import Damaged, reading
from tallyhouse.storage.history_file import DATABASE, LAST_SEQ, Changes, HistoryFile
from tallyhouse.storage.history_wipe import PAGE_BYTES
from tallyhouse.wire.history import Part, Piece

PIECE_BYTES = 2 << 20  # passed by one part
PIECE_PARTS = 256
NEAR_PAGES = 8  # changed pages that are so close are sent as one part
SYNC_BYTES = 16 << 20  # so that the log's syncs never queue behind much
CHECKED_ROWS = 4096  # in one step,
CHECKED_BYTES = 8 << 20  # and of large bodies. Passed by one.
IDLE_S = 10.0  # after which a sender gives up on its receiver


class Sender:
    """For one open file. `commit` commits it."""

    def __init__(self, name: bytes, folder: Path, file: HistoryFile, commit: Callable[[], None]) -> None:
        self.name, self._folder, self._file, self._commit = name, DiskFolder(folder), file, commit
        self._changes, self._parts = Changes(), self._all_parts()
        self._count, self._last = 0, Piece()
        self._asked_at: float | None = None  # None until it is next looked at
        file.watch(self._changes)

    def piece(self, number: int) -> Piece | None:
        """The next, or the last again."""
        self._asked_at = None
        if number == self._count and self._last.database_bytes is None:
            self._count, self._last = number + 1, self._next()
        return self._last if number == self._count - 1 else None

    def tend(self, now: float) -> bool:
        """With everything committed. Returns whether its receiver may still ask."""
        self._asked_at = now if self._asked_at is None else self._asked_at
        if now > self._asked_at + IDLE_S:
            self._file.watch(None)
            return False
        self._file.give_back_space()
        return True

    def _next(self) -> Piece:
        piece, room_bytes = Piece(), PIECE_BYTES
        for part in self._parts:
            piece.parts.append(part)
            room_bytes -= len(part.data)
            if room_bytes <= 0 or len(piece.parts) == PIECE_PARTS:
                break
        else:
            piece.database_bytes = self._file.database_bytes
            self._file.watch(None)
        piece.removed, self._changes.removed = self._changes.removed, []
        return piece

    def _all_parts(self) -> Iterator[Part]:
        file, changes, sent = self._file, self._changes, self._file.state.files
        yield from self._bodies(numbers_in(self._folder))
        offset = 0
        while data := file.read_database(offset, PIECE_BYTES):
            changes.pages.difference_update(range(offset // PAGE_BYTES, (offset + len(data)) // PAGE_BYTES))
            yield Part(0, offset, data)
            offset += len(data)
        self._commit()
        file.freeze()
        files = file.state.files
        for start, stop in _runs(sorted(changes.pages)):
            yield Part(
                0, start * PAGE_BYTES, file.read_database(start * PAGE_BYTES, (stop - start) * PAGE_BYTES)
            )
        yield from self._bodies(range(sent + 1, files + 1))

    def _bodies(self, numbers: Iterable[int]) -> Iterator[Part]:
        for number in numbers:
            offset = 0
            with reading(), suppress(FileNotFoundError):  # its last row has gone
                while data := self._folder.read(name_of(number), offset, PIECE_BYTES):
                    yield Part(number, offset, data)
                    offset += len(data)


def _runs(pages: list[int]) -> Iterator[tuple[int, int]]:
    start = stop = 0
    for page in pages:
        if page > stop + NEAR_PAGES or (page - start) * PAGE_BYTES >= PIECE_BYTES:
            yield start, stop
            start = page
        stop = page + 1
    yield start, stop


class Receiver:
    """Writes the pieces into a folder of their own."""

    def __init__(self, folder: Path, owner: str) -> None:
        self.folder, self._owner, self._unsynced_bytes = folder, owner, 0
        self._unsynced: set[Path] = set()
        self._checks = self._all_checks()

    @property
    def has_begun(self) -> bool:
        return self.folder.exists()

    def take(self, piece: Piece) -> None:
        """After the last, everything is synced."""
        self.folder.mkdir(parents=True, exist_ok=True)
        for number, offset, data in piece.parts:
            path = self.folder / (name_of(number) if number else DATABASE)
            with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
                file.seek(offset)
                file.write(data)
            self._unsynced.add(path)
            self._unsynced_bytes += len(data)
        for path in (self.folder / name_of(number) for number in piece.removed):
            path.unlink(missing_ok=True)
            self._unsynced.discard(path)
        if piece.database_bytes is not None or self._unsynced_bytes >= SYNC_BYTES:
            for path in self._unsynced:
                sync_path(path)
            self._unsynced, self._unsynced_bytes = set(), 0
        if piece.database_bytes is not None:
            DiskFolder(self.folder).truncate(DATABASE, piece.database_bytes)
            sync_path(self.folder)

    def check_some(self) -> bool:
        """After the last piece. Returns whether there is more. Damaged has a number at or near the damage."""
        return next(self._checks, False)

    def _all_checks(self) -> Generator[bool, None, None]:
        start = 1
        try:
            with closing(HistoryFile(self.folder, self._owner)) as file:
                while seqs := file.seqs(start, LAST_SEQ, CHECKED_ROWS):
                    yield from _check(file, seqs)
                    start = seqs[-1] + 1
        except Damaged as damage:
            raise Damaged(str(damage), damage.seq or start) from None

    def discard(self) -> None:
        self._checks.close()
        self._checks = self._all_checks()
        shutil.rmtree(self.folder, ignore_errors=True)
        self._unsynced, self._unsynced_bytes = set(), 0


def _check(file: HistoryFile, seqs: list[int]) -> Iterator[bool]:
    """Reads these rows against their checksums, looks for their keys, and yields after each step."""
    packs = file.packs.between(seqs[0], seqs[-1] + 1)
    single = sorted(set(seqs).difference(*(pack.seqs for pack in packs)))
    small, read_bytes = file.load_small(single), 0
    filed = {key: seq for seq, key in file.keys_at(single).items()}
    filed |= {key: seq for pack in packs for seq, key in enumerate(pack.keys, pack.first)}
    if file.find_all(list(filed)) != filed:
        raise Damaged("a row is missing from the key indexes")
    for size_bytes in chain(
        (sum(map(len, file.packs.read(pack).bodies)) for pack in packs if pack.place),
        (len(file.load(seq).body) for seq in single if seq not in small),
    ):
        if (read_bytes := read_bytes + size_bytes) >= CHECKED_BYTES:
            read_bytes = 0
            yield True
    yield True
