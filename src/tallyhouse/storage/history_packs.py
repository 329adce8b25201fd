"""Stores a run of like records as one row, with one checksum and one expiry.

A record in a **pack** costs two narrow index entries, where a row of its own costs five and a checksum. It
keeps its key and number, so nothing outside the file can tell, and replicas need not pack alike. A pack
expires or is dropped whole. Anything else that changes one of its records first takes it apart.
"""

from bisect import bisect_right
from collections.abc import Iterator, Sequence
from itertools import chain, groupby, pairwise, repeat
from operator import attrgetter

import numpy as np
from msgspec import Struct, json
from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from tallyhouse.storage.history_bodies import LARGE_BYTES, Bodies, Place
from tallyhouse.storage.history_database import Damaged, Database, batches, checked, verified
from tallyhouse.storage.history_sizes import KEY_COPIES, PACKED_BYTES, Sizes
from tallyhouse.storage.history_waiting import STEP_KEYS, Waiting
from tallyhouse.wire.history import DROP, JOB_BYTES, Record, Records, Row, one_by_one

LEAST_RECORDS = 4
MOST_RECORDS = 32  # all of which are read for any one
COMPARED_PACKS = 64  # at a time
KEY_BYTES = 1023  # at most

PACKS_SCHEMA = [
    "CREATE TABLE packs (first INTEGER PRIMARY KEY, stop INTEGER, due REAL, checked BLOB)",
    "CREATE INDEX packs_again ON packs (first, stop)",
    "CREATE INDEX packs_by_due ON packs (due)",
    "CREATE TABLE packed (key BLOB PRIMARY KEY, seq INTEGER) WITHOUT ROWID",
    "CREATE INDEX packed_again ON packed (key, seq)",
]
_KEY_TREES = "INDEXED BY sqlite_autoindex_packed_1", "INDEXED BY packed_again"
_KEYS = "SELECT key, seq FROM packed {} WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
_FROM = "SELECT first, stop FROM packs {} WHERE first >= ? ORDER BY first LIMIT ?"
_BELOW = "SELECT first, stop FROM packs {} WHERE first < ? ORDER BY first DESC LIMIT ?"
_LOAD = "SELECT first, stop, due, checked FROM packs WHERE first IN "
_NEAREST = _LOAD + "(SELECT (SELECT max(first) FROM packs WHERE first <= column1) FROM (VALUES {}))"
_DUE = _LOAD + "(SELECT first FROM packs INDEXED BY packs_by_due WHERE due <= ? LIMIT ?)"
_BETWEEN = "SELECT first, stop, due, checked FROM packs WHERE first >= ? AND first < ?"
_PUT = "INSERT OR FAIL INTO packs SELECT * FROM (VALUES {}) WHERE column1"
# Binding a value takes longer than storing it, so many packs' keys go in one blob: see `_listed`.
_LISTED = (
    "SELECT substr(?1, value >> 10 & 0x3FFFFFF, value & 1023) AS k, ?3 + (value >> 36) FROM json_each(?2)"
)
_ANY_TAKEN = f"""SELECT 1 FROM ({_LISTED})
    WHERE EXISTS (SELECT 1 FROM records INDEXED BY by_key WHERE key = k)
    OR EXISTS (SELECT 1 FROM records INDEXED BY by_key_again WHERE key = k)
    OR EXISTS (SELECT 1 FROM packed {_KEY_TREES[0]} WHERE key = k)
    OR EXISTS (SELECT 1 FROM packed {_KEY_TREES[1]} WHERE key = k)
    OR EXISTS (SELECT 1 FROM waiting WHERE key = k) LIMIT 1"""
_PUT_KEYS = f"INSERT OR FAIL INTO {{}} {_LISTED}"
_DELETE = "DELETE FROM packs WHERE first IN (VALUES {})"
_DELETE_KEYS = "DELETE FROM packed WHERE key IN (VALUES {})"
_DELETE_WAITING = "DELETE FROM waiting WHERE key IN (VALUES {})"
_WAITING_KEYS = "SELECT key, seq FROM waiting WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"


class Pack(Struct, array_like=True):
    first: int  # its records are numbered from here
    expires: float
    keys: list[bytes]
    bodies: list[bytes]  # none, if they are large
    place: Place | None = None  # and stored apart

    @property
    def stop(self) -> int:
        return self.first + len(self.keys)

    @property
    def seqs(self) -> range:
        return range(self.first, self.stop)

    @property
    def is_scattered(self) -> bool:
        return self.keys != sorted(self.keys)

    @property
    def size_bytes(self) -> int:
        keys_bytes = KEY_COPIES * sum(map(len, self.keys)) + PACKED_BYTES * len(self.keys)
        return keys_bytes + (self.place.size if self.place else sum(map(len, self.bodies)))

    def is_under(self, prefix: bytes) -> bool:
        return all(key.startswith(prefix) for key in self.keys)

    def outline(self) -> Iterator[Record]:
        """Its records, without their bodies if those are apart."""
        return map(Record, self.seqs, self.keys, self.bodies or repeat(b""), repeat(self.expires))

    def rows(self) -> Iterator[Row]:
        """None, if its bodies are apart."""
        return map(Row, self.seqs, self.keys, self.bodies, repeat(self.expires), repeat(self.expires))

    def row(self, seq: int) -> Row:
        at = seq - self.first
        return Row(seq, self.keys[at], self.bodies[at], self.expires, self.expires)


def packed(records: Sequence[Record | Records]) -> tuple[list[Pack], list[Record]]:
    """The packs that these records could make, and the other records."""
    runs, packs, others = (
        [each for each in records if isinstance(each, Records)],
        list[Pack](),
        list[Record](),
    )
    for _, alike in groupby([each for each in records if isinstance(each, Record)], attrgetter("expires")):
        if len(some := list(alike)) >= LEAST_RECORDS and (run := _run_of(some)):
            runs.append(run)
        else:
            others += some
    for run in runs:
        is_large = max(map(len, run.bodies)) >= LARGE_BYTES or max(map(len, run.keys)) > KEY_BYTES
        if (size := len(run.keys)) < LEAST_RECORDS or is_large:
            others += one_by_one([run])
            continue
        count = -(-size // MOST_RECORDS)
        for start, stop in pairwise(size * place // count for place in range(count + 1)):
            packs.append(Pack(run.seq + start, run.expires, run.keys[start:stop], run.bodies[start:stop]))
    return packs, others


def _run_of(records: list[Record]) -> Records | None:
    """They must be one job's, with numbers in a row."""
    keys, first = [each.key for each in records], records[0].seq
    is_one_jobs = any(job := min(keys)[:JOB_BYTES]) and job < DROP and max(keys).startswith(job)
    if not is_one_jobs or [each.seq for each in records] != list(range(first, first + len(keys))):
        return None
    return Records(first, keys, [each.body for each in records], records[0].expires)


class Packs:
    def __init__(self, database: Database, bodies: Bodies, unindexed: list[int], sizes: Sizes) -> None:
        self._db, self._bodies, self._sizes = database, bodies, sizes
        self.waiting = Waiting(database, unindexed)
        self._cached: Pack | None = None  # the last that was read
        self._may_have_any = bool(self._spans(_FROM, 0, 1))

    def forget_cache(self) -> None:
        self._cached = None

    def has_cached(self, seq: int) -> bool:
        return self._cached is not None and seq in self._cached.seqs

    def lacking(self, packs: list[Pack], head: int) -> Iterator[Pack]:
        """Those whose records are not all packed already, as they are when a log is replayed."""
        for at in range(0, len(packs), COMPARED_PACKS):
            some = packs[at : at + COMPARED_PACKS]
            found = self.holding_all([seq for pack in some if pack.first <= head for seq in pack.seqs])
            for pack in some:
                if not all(seq in found and self._row(found[seq], seq) == pack.row(seq) for seq in pack.seqs):
                    yield pack

    def _row(self, pack: Pack, seq: int) -> Row:
        return (self._cached if self._cached and seq in self._cached.seqs else self.read(pack)).row(seq)

    def are_new(self, packs: list[Pack]) -> bool:
        """Whether none of their keys is in the file."""
        self.recall_keys()
        return not any(self._db.run(_ANY_TAKEN, *listed) for listed in _listed(packs))

    def recall_keys(self) -> None:
        """Those that were waiting when the file was last closed. Call it before any search by key."""
        for some in batches(sorted(self.waiting.unread)):
            found = self.holding_all([*some])
            if len(found) < len(some):
                raise Damaged("a pack is missing")
            self._put_keys("waiting", [found[first] for first in some])
            self.waiting.unread.difference_update(some)

    def index_some(self) -> None:
        """For a file that is idle."""
        self.recall_keys()
        self.waiting.move(STEP_KEYS)

    def put(self, packs: list[Pack], may_wait: bool) -> None:
        self._may_have_any |= bool(packs)
        large = [pack for pack in packs if sum(map(len, pack.bodies)) >= LARGE_BYTES]
        rows = [Row(each.first, each.keys[0], encode(each.bodies), 0.0, each.expires) for each in large]
        for pack, place in zip(large, self._bodies.add(rows), strict=True):
            pack.bodies, pack.place = [], place
        for some in batches(packs):
            fields = [(pack.first, pack.stop, pack.expires, checked(pack)) for pack in some]
            self._db.run_on_rows(_PUT, 4, list(chain.from_iterable(fields)))
        for pack in packs:
            self._sizes.add(pack.first, pack.keys[0], pack.size_bytes)
        scattered = {pack.first: pack for pack in packs if may_wait and pack.is_scattered}
        self._put_keys("packed", [pack for pack in packs if pack.first not in scattered])
        if scattered:
            self.recall_keys()
            self._put_keys("waiting", list(scattered.values()))
            self.waiting.note(scattered, sum([len(pack.keys) for pack in scattered.values()]))

    def _put_keys(self, table: str, packs: list[Pack]) -> None:
        for listed in _listed(packs):
            self._db.run(_PUT_KEYS.format(table), *listed)

    def between(self, start: int, stop: int) -> list[Pack]:
        """Those whose first numbers are in this range."""
        return [_verified(*row) for row in self._db.run(_BETWEEN, start, stop)]

    def holding(self, seq: int) -> Pack | None:
        return self._cached if self.has_cached(seq) else self.holding_all([seq]).get(seq)

    def holding_all(self, seqs: list[int]) -> dict[int, Pack]:
        """The pack of each of these numbers that has one."""
        found: dict[int, Pack] = {}
        for some in batches(seqs) if self._may_have_any else ():
            packs = [_verified(*row) for row in self._db.run_on_rows(_NEAREST, 1, [*some])]
            packs.sort(key=attrgetter("first"))
            stops = [pack.stop for pack in packs]
            for seq in some:
                if (at := bisect_right(stops, seq)) < len(packs) and packs[at].first <= seq:
                    found[seq] = packs[at]
        return found

    def read(self, pack: Pack) -> Pack:
        """With its bodies."""
        if pack.place and not pack.bodies:
            if (data := self._bodies.read(pack.place)) is None:
                raise Damaged("a pack's bodies are wrong or missing", pack.first)
            pack = replace(pack, bodies=decode(data, type=list[bytes]))
        self._cached = pack
        return pack

    def keys(self, start: bytes, end: bytes, limit: int) -> list[tuple[bytes, int]]:
        self.recall_keys()
        found = self._db.agreed(_KEYS, *_KEY_TREES, start, end, limit) if self._may_have_any else []
        if self.waiting:
            return sorted({*found, *self._db.run(_WAITING_KEYS, start, end, limit)})[:limit]
        return found

    def seqs(self, start: int, stop: int, limit: int) -> list[int]:
        """At least the first `limit` in this range, if there are so many."""
        if not self._may_have_any:
            return []
        spans = self._spans(_BELOW, start, 1) + self._spans(_FROM, start, 1 + limit // MOST_RECORDS)
        seqs = [seq for first, end in spans for seq in range(max(first, start), min(end, stop))]
        has_more = 0 < len(seqs) < limit
        return seqs + self.seqs(seqs[-1] + 1, stop, limit - len(seqs)) if has_more else seqs

    def seqs_below(self, stop: int, limit: int) -> list[int]:
        spans = self._spans(_BELOW, stop, 1 + limit // LEAST_RECORDS)
        return [seq for first, end in spans for seq in range(first, min(end, stop))]

    def due(self, now: float, limit: int) -> list[Pack]:
        packs = [_verified(*row) for row in self._db.run(_DUE, now, limit)] if self._may_have_any else []
        if any(pack.expires > now for pack in packs):
            raise Damaged("the expiry index of packs is wrong")
        return packs

    def delete(self, packs: list[Pack]) -> None:
        for keys in batches(_keys_of(packs)):
            self._db.run_on_rows(_DELETE_KEYS, 1, [*keys])
            if self.waiting:
                self._db.run_on_rows(_DELETE_WAITING, 1, [*keys])
        if packs:
            self._delete_rows([pack.first for pack in packs])
        for pack in {pack.first: pack for pack in packs}.values():
            self._sizes.add(pack.first, pack.keys[0], -pack.size_bytes)

    def discard(self, seq: int) -> tuple[int, int] | None:
        """Delete this number's pack without reading it, which takes a search of the whole index."""
        for first, stop in self._spans(_BELOW, seq + 1, 1):
            if seq < stop:
                for table in "packed", "waiting":
                    self._db.run(f"DELETE FROM {table} WHERE seq >= ? AND seq < ?", first, stop)
                self._delete_rows([first])
                return first, stop
        return None

    def _delete_rows(self, firsts: list[int]) -> None:
        self._cached = None
        self._bodies.release(firsts)
        self.waiting.forget(firsts)
        self._db.run_on_rows(_DELETE, 1, [*firsts])

    def _spans(self, query: str, seq: int, limit: int) -> list[tuple[int, int]]:
        return self._db.agreed(query, "NOT INDEXED", "INDEXED BY packs_again", seq, limit)


def _listed(packs: list[Pack]) -> Iterator[tuple[bytes, str, int]]:
    """Their keys end to end, a list with each one's number, place and length, and the number to add."""
    for _, near in groupby(packs, lambda pack: pack.first >> 15):
        some = list(near)
        keys, base = list(chain.from_iterable(pack.keys for pack in some)), some[0].first >> 15 << 15
        sizes = np.fromiter(map(len, keys), np.int64, len(keys))
        seqs = np.fromiter(chain.from_iterable(pack.seqs for pack in some), np.int64, len(keys))
        listed = (seqs - base) << 36 | (sizes.cumsum() - sizes + 1) << 10 | sizes
        yield b"".join(keys), json.encode(listed.tolist()).decode(), base


def _keys_of(packs: list[Pack]) -> Sequence[bytearray]:
    return list(map(bytearray, chain.from_iterable(pack.keys for pack in packs)))


def _verified(first: int, stop: object, due: object, stored: object) -> Pack:
    pack = verified(stored, Pack, first)
    if (pack.first, pack.stop, pack.expires) != (first, stop, due):
        raise Damaged("a pack is filed wrongly")
    return pack
