"""One SQLite file of history, read so that damage shows instead of changing an answer.

SQLite checksums none of its pages. A checksum of our own covers what a row says, but not a row that
a damaged tree no longer finds. So every search is made in two separate trees, which must agree.
"""

import contextlib
import math
from collections.abc import Sequence
from itertools import chain, compress
from operator import attrgetter
from pathlib import Path

import msgspec
from msgspec.structs import replace

from tallyhouse.errors import Invalid
from tallyhouse.storage.folder import DiskFolder, inode_of
from tallyhouse.storage.history_bodies import LARGE_BYTES, Bodies, Place
from tallyhouse.storage.history_database import Damaged, Database, Gone, batches, checked, verified
from tallyhouse.storage.history_filter import KeyFilter
from tallyhouse.storage.history_packs import PACKS_SCHEMA, Pack, Packs, packed
from tallyhouse.storage.history_sizes import Sizes, row_bytes
from tallyhouse.storage.history_wipe import PAGE_BYTES, Wiper
from tallyhouse.storage.record import ForeignDataError
from tallyhouse.wire.cuts import NO_CUTS, Cuts
from tallyhouse.wire.history import DROP, Keeping, Record, Records, Row, Spans

VERSION = 5
DATABASE = "history.sqlite"
PAGE_ROWS = 256
LAST_SEQ = 2**63 - 1
LOOKUP_KEYS = 1024
SAMPLE_GAP = 16  # keys, which is half a full pack
BULK_KEYS = 50_000  # packed since it was opened, after which it gets a filter, and keys may wait
COUNTED_ROWS = 2048  # in one step

_CHECKPOINTS = "wal_autocheckpoint = 4096"
_FULL_VACUUM = 1  # as SQLite reports the setting below, which gives the file its pointer maps
_SETTINGS = (
    "locking_mode = EXCLUSIVE",  # no shared-memory file, whose mapping would fault on a full disk
    f"page_size = {PAGE_BYTES}",
    "max_page_count = 4294967294",  # or a damaged page number could read as a full disk
    "auto_vacuum = FULL",
    "journal_mode = WAL",
    "synchronous = FULL",
    _CHECKPOINTS,
    "journal_size_limit = 16777216",
    "cache_size = -8192",
    "cache_spill = OFF",  # only a commit writes, so uncommitted rows stay readable on a full disk
    "temp_store = MEMORY",
    "secure_delete = ON",
    "cell_size_check = ON",
)
_SCHEMA = [
    "CREATE TABLE state (id INTEGER PRIMARY KEY, checked BLOB)",
    "CREATE TABLE records (seq INTEGER PRIMARY KEY, key BLOB, due REAL, checked BLOB)",
    "CREATE INDEX by_key ON records (key)",
    "CREATE INDEX by_key_again ON records (key)",
    "CREATE INDEX by_seq_again ON records (seq)",
    "CREATE INDEX by_due ON records (due)",
    "CREATE TABLE apart (seq INTEGER PRIMARY KEY, file INTEGER, size INTEGER)",  # to find unused files
    "CREATE INDEX by_file ON apart (file)",
    *PACKS_SCHEMA,
]
_STATEMENTS = {1: 6, 2: 6, 3: 8, 4: len(_SCHEMA), VERSION: len(_SCHEMA)}  # of those, in each version
_FIND = """SELECT
    group_concat(coalesce((SELECT seq FROM records INDEXED BY by_key WHERE key = column1),
        (SELECT seq FROM packed INDEXED BY sqlite_autoindex_packed_1 WHERE key = column1),
        (SELECT seq FROM waiting WHERE key = column1), 0)),
    group_concat(coalesce((SELECT seq FROM records INDEXED BY by_key_again WHERE key = column1),
        (SELECT seq FROM packed INDEXED BY packed_again WHERE key = column1),
        (SELECT seq FROM waiting WHERE key = column1), 0))
    FROM (VALUES {})"""
_DELETE = "DELETE FROM records WHERE seq IN (VALUES {})"
_PUT = "INSERT OR REPLACE INTO records SELECT * FROM (VALUES {}) WHERE column1"
_KEYS_AT = "SELECT seq, CAST(key AS BLOB) FROM records WHERE seq IN (VALUES {}) AND seq"
_SMALL = """SELECT seq, key, due, checked FROM records
    WHERE seq IN (VALUES {}) AND seq AND length(checked) < 4096"""
_SMALL_DUE = """SELECT seq, key, due, checked FROM records WHERE length(checked) < 4096
    AND seq IN (SELECT seq FROM records INDEXED BY by_due WHERE due <= ? LIMIT ?)"""
_KEYS = "SELECT key, seq FROM records {} WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
_SEQS = "SELECT seq FROM records {} WHERE seq >= ? AND seq < ? ORDER BY seq LIMIT ?"
_BELOW = "SELECT seq FROM records {} WHERE seq > 0 AND seq < ? ORDER BY seq DESC LIMIT ?"
_SIZES = """SELECT seq, CAST(ifnull(key, '') AS BLOB), ifnull(length(checked), 0)
    + ifnull((SELECT CAST(size AS INTEGER) FROM apart WHERE apart.seq = records.seq), 0)
    FROM records WHERE """


class State(msgspec.Struct):
    """Saved with every commit. A number in `held` that has no row was replaced, dropped or expired."""

    version: int
    head: int = 0
    held: Spans = ()
    order_lengths: set[int] = set()
    unscrubbed: Spans = ()  # what is left of the scrub's present pass
    unwiped: bool = True  # copies of dropped rows may be left, as in any file that lacks this field
    owner: str = ""  # its cluster and shard. A file that names none takes them from the first to open it.
    cuts: Cuts = NO_CUTS
    doubted: Spans = ()  # once held, but an abandoned record may have replaced or dropped a row there
    files: int = 0  # of large bodies, so far
    unused_files: list[int] = []  # as of this commit, and perhaps still on disk
    unindexed: list[int] = []  # packs: see history_waiting.py
    sizes: Sizes = msgspec.field(default_factory=Sizes)


class _RowApart(Row, frozen=True):
    """How a row with an empty body is stored. It has a place if its real body is large."""

    place: Place | None = None


class Changes(msgspec.Struct):
    """Since a copy of the files began: see history_copies.py."""

    pages: set[int] = set()  # of the database's own file, from 0
    removed: list[int] = []  # files of large bodies
    is_frozen: bool = False  # neither may change now


class HistoryFile:
    """A connection that is always in a transaction. Close it after it raises Damaged or OSError."""

    def __init__(self, folder: Path, owner: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._changes: Changes | None = None
        self._unremoved: list[int] = []  # files that a copy still needed when they fell unused
        path = self._path = folder / DATABASE
        self._wal = folder / f"{DATABASE}-wal"
        with contextlib.ExitStack() as opened:
            self._wiper = opened.enter_context(contextlib.closing(Wiper(path)))
            self._db = opened.enter_context(contextlib.closing(Database(path)))
            self._run = self._db.run
            self.state = self._start(folder)
            self._inodes = {each: inode_of(each) for each in (path, self._wal)}
            self.is_unclaimed = self.state.owner != owner  # until the next commit
            if self.is_unclaimed and self.state.owner:
                raise ForeignDataError(
                    f"{path} belongs to another cluster or shard ({self.state.owner}, not {owner}); "
                    "put back this node's own, or move the folder away to have it copied from a peer"
                )
            self.state.version, self.state.owner = VERSION, owner
            self._bodies = Bodies(folder, self._db, self.state.files)
            self._bodies.remove_uncommitted()
            self._bodies.remove(self.state.unused_files)
            self.packs = Packs(self._db, self._bodies, self.state.unindexed, self.state.sizes)
            self._filter: KeyFilter | None = None
            self._packed_keys = 0
            self.has_displaced = bool(self._lowest_displaced())
            self._opened = opened.pop_all()

    def _start(self, folder: Path) -> State:
        for setting in _SETTINGS:
            # Setting auto_vacuum writes to a file that already has it, which a full disk would refuse.
            if not setting.startswith("auto_vacuum") or self._run("PRAGMA page_count") == [(0,)]:
                self._run(f"PRAGMA {setting}")
        self._run("BEGIN")
        schema = [sql for (sql,) in self._run("SELECT sql FROM sqlite_master")]
        if not schema:
            for statement in _SCHEMA:
                self._run(statement)
            for parent in folder.parents[:2]:
                DiskFolder(parent).sync()
            return State(VERSION, unwiped=False, sizes=Sizes(uncounted=0))
        state = verified(self._run("SELECT max(checked) FROM state")[0][0], State, None)
        if state.version not in (1, 2, 3, 4, VERSION):
            raise Invalid(f"the history has format {state.version}, and this release reads {VERSION}")
        if set(schema) != set(_SCHEMA[: _STATEMENTS[state.version]]):
            raise Damaged("the schema has changed")
        for statement in _SCHEMA[len(schema) :]:
            self._run(statement)
        return state

    def close(self) -> None:
        """Let go of the file and of whatever was not committed."""
        self._opened.close()

    def check_in_place(self) -> None:
        moved = [path for path, inode in self._inodes.items() if inode not in (None, inode_of(path))]
        if moved == [self._path]:  # or its pages would be taken for those of whatever is there now
            self._wal.unlink()
        if moved:
            raise Gone(f"{moved[0].name} was deleted or replaced")

    def rows_without_bodies(self) -> list[int]:
        """Among the next few files of large bodies."""
        return self._bodies.seek_some()

    def commit(self) -> None:
        self._bodies.sync()
        self.state.files = self._bodies.count
        self.state.unused_files = self._unremoved = self._unremoved + self._bodies.take_unused()
        self.state.unindexed = self.packs.waiting.listed
        self._run("INSERT OR REPLACE INTO state VALUES (1, ?)", checked(self.state))
        self._run("COMMIT")
        self._run("BEGIN")
        self.check_in_place()
        if not self.is_frozen:
            self._bodies.remove(self._unremoved)
            if self._changes:
                self._changes.removed += self._unremoved
            self._unremoved = []
        self.is_unclaimed = False
        self.has_displaced = self.has_displaced and bool(self._lowest_displaced())

    def watch(self, changes: Changes | None) -> None:
        """Meanwhile the WAL is emptied only by `give_back_space` and by a wipe."""
        self._changes = changes
        self._set_checkpoints()

    def _set_checkpoints(self) -> None:
        is_manual = self._changes or self.state.unwiped
        self._run("PRAGMA wal_autocheckpoint = 0" if is_manual else f"PRAGMA {_CHECKPOINTS}")

    def freeze(self) -> None:
        """Keep the files as they are now, until the watch ends. Everything must have been committed."""
        assert self._changes
        if self.state.unwiped:
            self.wipe_some()
        else:
            self.give_back_space()
        self._changes.is_frozen = True

    @property
    def is_frozen(self) -> bool:
        return bool(self._changes and self._changes.is_frozen)

    @property
    def database_bytes(self) -> int:
        return self._path.stat().st_size

    def read_database(self, offset: int, size: int) -> bytes:
        return self._wiper.read(offset, size)

    def start_wipe(self) -> None:
        self.state.unwiped = True
        self._wiper.start_pass()

    def wipe_some(self) -> None:
        """Empty the WAL, and take the next step of the wipe. Everything must have been committed."""
        if self.is_frozen:
            return
        if self._run("SELECT * FROM pragma_page_size, pragma_auto_vacuum") != [(PAGE_BYTES, _FULL_VACUUM)]:
            raise Damaged("it was rebuilt with another layout of pages")  # which a wipe would misread
        suspects = self._wiper.suspects_in_wal()
        self._run("COMMIT")
        self._run("PRAGMA wal_autocheckpoint = 0")  # so that the next step sees every page written until then
        self._empty_wal()
        self.state.unwiped = not self._wiper.step(suspects)
        self.forget_cache()
        self._run("BEGIN")
        if not self.state.unwiped:
            self._set_checkpoints()
            self.commit()

    def give_back_space(self) -> None:
        """The file shrinks only as the WAL is emptied into it. Everything must have been committed."""
        if not (self.is_frozen or self.state.unwiped):  # a wipe does so itself, once it has read the WAL
            self._run("COMMIT")
            self._empty_wal()
            self._run("BEGIN")

    def _empty_wal(self) -> None:
        if self._changes:
            self._changes.pages |= self._wiper.pages_in_wal()
        ((is_busy, _, _),) = self._run("PRAGMA wal_checkpoint(TRUNCATE)")
        if is_busy:
            raise OSError("the WAL could not be emptied")

    def count_some(self) -> None:
        """Add the newest of the uncounted rows to `state.sizes`."""
        sizes, stop = self.state.sizes, self.state.sizes.uncounted
        seqs = self.seqs_below(stop, COUNTED_ROWS)
        start = seqs[-1] if len(seqs) == COUNTED_ROWS else 0
        rows = self._run(_SIZES + "seq >= ? AND seq < ?", start, stop)
        packs, sizes.uncounted = self.packs.between(start, stop), start
        for seq, key, stored_bytes in rows:
            sizes.add(seq, key, row_bytes(key, stored_bytes))
        for pack in packs:
            sizes.add(pack.first, pack.keys[0], pack.size_bytes)

    def forget_cache(self) -> None:
        self._run("PRAGMA shrink_memory")
        self.packs.forget_cache()

    def find(self, key: bytes) -> int | None:
        return self.find_all([key]).get(key)

    def get(self, key: bytes) -> Row | None:
        seq = self.find(key)
        return None if seq is None else self.load_for(key, seq)

    def load_for(self, key: bytes, seq: int) -> Row:
        """The row that the indexes give for this key."""
        row = self.load(seq)
        if row.key != key:
            raise Damaged("a key leads to another's row")
        return row

    def load(self, seq: int) -> Row:
        """A row that an index says is there."""
        query = "SELECT key, due, checked FROM records WHERE seq = ?"
        found = [] if self.packs.has_cached(seq) else self._run(query, seq)
        if not found and (pack := self.packs.holding(seq)):
            return self.packs.read(pack).row(seq)
        if len(found) != 1:
            raise Damaged("an indexed row is missing")
        row = _row_of(seq, *found[0])
        if row.body or not (place := verified(found[0][-1], _RowApart, seq).place):
            return row
        if (body := self._bodies.read(place)) is None:
            raise Damaged("a large body is wrong or missing", seq)
        return replace(row, body=body)

    def get_small(self, keys: list[bytes]) -> tuple[dict[bytes, Row], dict[bytes, int]]:
        """The rows that are small enough to be read together, and the numbers of the rest, for `load_for`.

        Keys are mostly read in the order that they were stored in. So the packs of a few give the others,
        and there may be rows of keys that were not asked for.
        """
        samples = self.find_all(keys[::SAMPLE_GAP]) if len(keys) > 2 * SAMPLE_GAP else {}
        packs = {pack.first: pack for pack in self.packs.holding_all(list(samples.values())).values()}
        rows = {row.key: row for pack in packs.values() for row in pack.rows()}
        found = self.find_all([key for key in keys if key not in rows])
        small = self.load_small(list(found.values()))
        rows |= {key: row for key, seq in found.items() if (row := small.get(seq)) and row.key == key}
        return rows, {key: seq for key, seq in found.items() if key not in rows}

    def load_small(self, seqs: list[int]) -> dict[int, Row]:
        found = self._db.run_on_rows(_SMALL, 1, [*seqs]) if len(seqs) > 1 else []
        rows = {seq: row for seq, *rest in found if (row := _row_of(seq, *rest)).body}
        packs = self.packs.holding_all([seq for seq in seqs if seq not in rows]) if len(seqs) > 1 else {}
        return rows | {seq: pack.row(seq) for seq, pack in packs.items() if pack.bodies}

    def keys(self, start: bytes, end: bytes, limit: int) -> list[tuple[bytes, int]]:
        """The first (key, seq) pairs in a range of keys."""
        own = self._db.agreed(_KEYS, "INDEXED BY by_key", "INDEXED BY by_key_again", start, end, limit)
        return sorted(own + self.packs.keys(start, end, limit))[:limit]

    def seqs(self, start: int, stop: int, limit: int) -> list[int]:
        own = self._db.agreed(_SEQS, "NOT INDEXED", "INDEXED BY by_seq_again", start, stop, limit)
        return sorted([seq for (seq,) in own] + self.packs.seqs(start, stop, limit))[:limit]

    def seqs_below(self, stop: int, limit: int) -> list[int]:
        own = self._db.agreed(_BELOW, "NOT INDEXED", "INDEXED BY by_seq_again", stop, limit)
        return sorted([seq for (seq,) in own] + self.packs.seqs_below(stop, limit))[::-1][:limit]

    def keys_at(self, seqs: list[int]) -> dict[int, bytes]:
        """The key of each of these numbers that has a row. No checksum vouches for them."""
        found: dict[int, bytes] = dict(self._db.run_on_rows(_KEYS_AT, 1, [*seqs]))
        packs = self.packs.holding_all([seq for seq in seqs if seq not in found])
        return found | {seq: pack.keys[seq - pack.first] for seq, pack in packs.items()}

    def first_due(self, now: float) -> Row | None:
        """A row whose time has come, on the word of its checksum."""
        found = self._run("SELECT seq FROM records INDEXED BY by_due WHERE due <= ? LIMIT 1", now)
        row = self.load(found[0][0]) if found else None
        if row and row.due > now:
            raise Damaged("the expiry index is wrong")
        return row

    def delete_small_due(self, now: float, limit: int, keeping: Keeping) -> int:
        """Of the first rows whose time has come, the plain and small ones. Returns their count."""
        rows = [_row_of(*found) for found in self._run(_SMALL_DUE, now, limit)]
        plain = [row for row in rows if row.body and row.due <= now and not row.key.startswith(DROP)]
        seqs = [row.seq for row in plain if keeping.has_expired(row, now)]
        self.delete_rows(seqs)
        return len(seqs)

    def find_all(self, keys: list[bytes]) -> dict[bytes, int]:
        """The number of each of these keys that is there."""
        found: dict[bytes, int] = {}
        self.packs.recall_keys()
        for some in batches(self._filter.possible(keys) if self._filter else keys):
            listed, again = zip(*self._db.run_on_rows(_FIND, 1, list(map(bytearray, some))), strict=True)
            if listed != again:
                raise Damaged("the key indexes differ")
            seqs = msgspec.json.decode(f"[{','.join(listed)}]")
            found.update(compress(zip(some, seqs, strict=False), seqs))
        return found

    def add_all(self, records: Sequence[Record | Records]) -> None:
        """Merge the state machine's records. Runs of like ones are packed, if they are all new."""
        packs, others = packed(records)
        packs = list(self.packs.lacking(packs, self.state.head))
        are_new, new = self._are_new(packs), []
        for pack in packs:
            is_numbered = pack.first <= self.state.head and self.seqs(pack.first, pack.stop, 1)
            if are_new and not is_numbered:
                new.append(pack)
            elif not is_numbered and self._are_new([pack]):
                self._put_packs([pack])
            else:
                others += map(pack.row, pack.seqs)
        if new:
            self._put_packs(new)
            self._tend_filter()
        others.sort(key=attrgetter("seq"))
        self.merge_all([Row(each.seq, each.key, each.body, each.expires, each.expires) for each in others])

    def _are_new(self, packs: list[Pack]) -> bool:
        """Whether their keys are all distinct, and none is in the file."""
        keys = list(chain.from_iterable(pack.keys for pack in packs))
        if len(set(keys)) < len(keys):
            return False
        return (
            not self.find_all(keys) if self._filter and self._filter.is_whole else self.packs.are_new(packs)
        )

    def _put_packs(self, packs: list[Pack]) -> None:
        keys = list(chain.from_iterable(pack.keys for pack in packs))
        self._packed_keys += len(keys)
        if self._filter:
            self._filter.add(keys)
        self.packs.put(packs, may_wait=self._packed_keys > BULK_KEYS)

    def _tend_filter(self) -> None:
        if self._packed_keys > BULK_KEYS:
            self.packs.recall_keys()
            if self._filter is None or self._filter.is_stale:
                self._filter = KeyFilter(self._db)
            self._filter.read_some()

    def merge_all(self, rows: list[Row]) -> None:
        """Merge each row. Nearly all have new keys, and those go in together."""
        self._make_way({row.seq: row.key for row in rows if row.seq <= self.state.head})
        keys = [row.key for row in rows]
        taken = set(self.find_all(keys))
        if not taken and len(set(keys)) == len(keys) and max(keys, default=b"") < DROP:
            self.put(*rows)
            return
        new: list[Row] = []
        rest: list[Row] = []
        for row in rows:
            (rest if row.key in taken or row.key.startswith(DROP) else new).append(row)
            taken.add(row.key)
        self.put(*new)
        for row in rest:
            self._merge(row)

    def _make_way(self, keys: dict[int, bytes]) -> None:
        """A row with a newcomer's number and another key is displaced to a negative one, and not lost."""
        for seq, key in self.keys_at(list(keys)).items():
            if key != keys[seq] and self.load(seq).key != keys[seq]:
                self.displace(seq)

    def displace(self, seq: int) -> None:
        row = self.load(seq)
        self.delete(seq)
        self.put(replace(row, seq=self._lowest_displaced() - 1))
        self.has_displaced = True

    def _lowest_displaced(self) -> int:
        return min(self.seqs(-LAST_SEQ, 0, 1), default=0)

    def _merge(self, row: Row) -> None:
        """Keep the later of this row and its key's present one. Order and repetition make no difference."""
        present = stored = self.get(row.key)
        if present and present.seq > row.seq:
            row, present = present, row
        elif present and present.seq < row.seq:
            self.delete(present.seq)
        if row.key.startswith(DROP):
            self.state.order_lengths.add(len(row.key) - len(DROP))
            self.put(replace(row, due=row.expires))
        elif (row := replace(row, due=max(row.due, present.due if present else -math.inf))) != stored:
            if stored and stored.seq == row.seq:
                self.delete(row.seq)  # it may be in a pack
            self.put(row)

    def put(self, *rows: Row) -> None:
        if self._filter:
            self._filter.add([row.key for row in rows])
        stored = [row if len(row.body) < LARGE_BYTES else self._put_apart(row) for row in rows]
        for some in batches(stored):
            fields: list[object] = []
            for row in some:
                fields += row.seq, bytearray(row.key), row.due, (data := checked(row))
                apart_bytes = row.place.size if isinstance(row, _RowApart) and row.place else 0
                self.state.sizes.add(row.seq, row.key, row_bytes(row.key, len(data) + apart_bytes))
            self._db.run_on_rows(_PUT, 4, fields)

    def _put_apart(self, row: Row) -> Row:
        self._bodies.release([row.seq])
        [place] = self._bodies.add([row])
        return _RowApart(row.seq, row.key, b"", row.expires, row.due, place)

    def delete(self, seq: int) -> int:
        """Returns the bytes that it had in a row. The rest of its pack, if any, become rows of their own."""
        if pack := self.packs.holding(seq):
            self.unpack(pack, without=seq)
            return 0
        return sum(self.delete_rows([seq]))

    def delete_rows(self, seqs: list[int], most_bytes: float = math.inf) -> list[int]:
        """Of rows in no pack, the first ones, until they pass so many bytes. Returns each one's size."""
        if not seqs:
            return []
        found = self._db.run_on_rows(_SIZES + "seq AND seq IN (VALUES {})", 1, [*seqs])
        stored, sizes = {seq: (key, size) for seq, key, size in found}, []
        for seq in seqs:
            key, size = stored.get(seq, (DROP, 0))
            self.state.sizes.add(seq, key, -row_bytes(key, size))
            sizes.append(size)
            if (most_bytes := most_bytes - size) <= 0:
                break
        self._remove(seqs[: len(sizes)])
        return sizes

    def unpack(self, pack: Pack, without: int = 0) -> None:
        whole = self.packs.read(pack)
        self.packs.delete([pack])
        self.put(*(whole.row(seq) for seq in pack.seqs if seq != without))

    def discard(self, seq: int) -> tuple[int, int]:
        """Delete a row that may be damaged, or its whole pack. Returns the span of their numbers."""
        self._remove([seq])
        self.state.sizes.start_again()
        return self.packs.discard(seq) or (seq, seq + 1)

    def _remove(self, seqs: list[int]) -> None:
        self._bodies.release(seqs)
        self._db.run_on_rows(_DELETE, 1, [*seqs])


def _row_of(seq: int, key: object, due: object, stored: object) -> Row:
    row = verified(stored, Row, seq)
    if (row.seq, row.key, row.due) != (seq, key, due):
        raise Damaged("a row is filed wrongly")
    return row
