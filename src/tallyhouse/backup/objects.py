"""The stored objects that a backup's jobs and seals need. It has its own copy of each."""

import os
import tempfile
import time
from collections.abc import Generator, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import IO

from tallyhouse import limits
from tallyhouse.backup.file import ObjectPiece, Part
from tallyhouse.backup.take import Ask, shards_of
from tallyhouse.errors import Damaged, NotFound, TallyhouseError
from tallyhouse.formats.strict import decode_stored
from tallyhouse.model.view import View
from tallyhouse.rounds.replicated import records
from tallyhouse.rounds.replicated.changes import NewObject, changes_in
from tallyhouse.rounds.replicated.parts.held import held_decoder
from tallyhouse.rounds.replicated.state import Job
from tallyhouse.store.backend import Backend, path_of
from tallyhouse.transfers.store import Nodes, Store
from tallyhouse.wire.api import ReadView
from tallyhouse.wire.backup import ChangePage, HistoryPage, JobPage
from tallyhouse.wire.objects import Access, Reference
from tallyhouse.wire.pins import LONGEST_PAUSE_S, PauseSweeps

PIECE_BYTES = 4 * limits.MIB
RENEW_S = 30.0
OUTAGE_S = 60.0  # of the store, after which the backup fails


class Pauses:
    """Keeps these shards from sweeping."""

    def __init__(self, ask: Ask, shards: list[int], backup: bytes) -> None:
        self._ask, self._shards, self._backup, self._due = ask, shards, backup, time.monotonic()

    def renew(self) -> None:
        if time.monotonic() >= self._due:
            self._due = time.monotonic() + RENEW_S
            self._send(LONGEST_PAUSE_S)

    def end(self) -> None:
        """One that is not ended runs out."""
        with suppress(TallyhouseError, TimeoutError):
            self._send(0.0)

    def _send(self, seconds: float) -> None:
        for shard in self._shards:
            self._ask(PauseSweeps(shard=shard, backup=self._backup, seconds=seconds), None)


def with_objects(
    parts: Iterable[Part], ask: Ask, nodes: Nodes, spare: Path, bytes_per_s: float
) -> Generator[Part, None, None]:
    """The parts, and then each object that they name. Large ones pass through the folder `spare`.

    One that is missing or damaged is left out. It is for the survey to say whether it was needed.
    """
    view: View = ask(ReadView(), View)
    pauses, named = Pauses(ask, shards_of(view) if view.store else [], os.urandom(16)), dict[bytes, Access]()
    try:
        pauses.renew()
        for part in parts:
            named |= named_in(part)
            yield part
            pauses.renew()
        for reference, access in named.items():
            began = time.monotonic()
            with (
                suppress(Damaged, NotFound),
                fetched(Store(nodes, access, OUTAGE_S), reference, spare) as pieces,
            ):
                yield from (ObjectPiece(access.shard, reference, piece) for piece in pieces)
                time.sleep(
                    max(0.0, began + Reference.unpack(reference).size / bytes_per_s - time.monotonic())
                )
            pauses.renew()
    finally:
        pauses.end()


@contextmanager
def fetched(store: Store, reference: bytes, spare: Path | None = None) -> Iterator[Iterator[bytes]]:
    """An object's pieces, once all of it has come with the right hash."""
    with tempfile.SpooledTemporaryFile(PIECE_BYTES, dir=str(spare) if spare else None) as copy:
        size = store.download(reference, partial(_fill, copy))
        copy.seek(0)
        yield (copy.read(PIECE_BYTES) for _ in range(0, size or 1, PIECE_BYTES))


def _fill(copy: IO[bytes], chunks: Iterator[bytes]) -> int:
    copy.seek(0)
    return sum(map(copy.write, chunks))


def named_in(part: Part | ChangePage) -> dict[bytes, Access]:
    if isinstance(part, JobPage):
        jobs = (decode_stored(data, Job) for data in part.jobs)
        named = [held for job in jobs for held in job.objects.values() if held.is_whole]
    elif isinstance(part, ChangePage):
        changed = (each.held for each in changes_in(part.changes) if isinstance(each, NewObject))
        named = [held for held in changed if held and held.is_whole]
    elif isinstance(part, HistoryPage):
        named = [held_decoder.decode(each.body) for each in part.records if records.is_object(each.key)]
    else:
        return {}
    return {
        held.reference: Access(shard=part.shard, job=Reference.unpack(held.reference).job) for held in named
    }


def put_in_store(pieces: Iterable[ObjectPiece], backend: Backend) -> None:
    for (shard, reference), theirs in groupby(pieces, lambda piece: (piece.shard, piece.reference)):
        backend.write(path_of(shard, Reference.unpack(reference)), (piece.data for piece in theirs))
