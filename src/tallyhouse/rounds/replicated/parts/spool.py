"""What a shard keeps in memory of one job's **spool**: the inputs at the end of its queue, which are on disk.

Those are records of history, in **blocks** that never change. Memory has 16 bytes for each input. That is
enough to find a key's rounds, and holds all that a cancel or a second submit can change.
"""

import struct
from collections.abc import Callable, Collection
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec import Struct, field
from msgspec.msgpack import Decoder, encode
from numpy.typing import NDArray

UNIT_BYTES = 32  # of an input's size, which is rounded up
WITHDRAWN = 0  # in place of an input's terms
FEW_LABELS = 4  # that are sought one by one

_ROW = struct.Struct("<QHHI")
ROW_BYTES = _ROW.size
_COLUMNS = np.dtype([("label", "<u8"), ("units", "<u2"), ("offset", "<u2"), ("terms", "<u4")])

Places = NDArray[np.intp]  # in the spool, from 0


class Terms(NamedTuple):
    """As in `Queued`. Inputs share these, since a spool comes from few runs."""

    owners: tuple[bytes, ...]
    version: str | None
    is_single: bool = False
    is_chosen: bool = False


_terms_decoder = Decoder(Terms)
_hash = xxhash.xxh3_64_intdigest


class Spool(Struct, array_like=True):
    first: int = 0  # the round of its first input
    rows: bytearray = field(default_factory=bytearray)
    units: int = 0
    terms: list[bytes] = field(default_factory=lambda: [b""])  # each encoded
    uses: list[int] = field(default_factory=lambda: [1])  # of each of those. An unused one makes way.

    def __len__(self) -> int:
        return len(self.rows) // _ROW.size

    def __contains__(self, number: int) -> bool:
        return 0 <= number - self.first < len(self)

    @property
    def size_bytes(self) -> int:
        return self.units * UNIT_BYTES

    @property
    def largest_bytes(self) -> int:
        rows = self._table
        return UNIT_BYTES * int(rows["units"].max(initial=0, where=rows["terms"] != WITHDRAWN))

    @property
    def versions(self) -> set[str | None]:
        used = (terms for terms, uses in zip(self.terms, self.uses, strict=True) if terms and uses)
        return {_terms_decoder.decode(terms).version for terms in used}

    def has_terms(self, count: int) -> bool:
        """Whether it has that many different ones."""
        return len(self.uses) > count and len(self.uses) - self.uses.count(0) > count

    def terms_of(self, number: int) -> Terms | None:
        """None if it was withdrawn."""
        index = self._row(number)[3]
        return None if index == WITHDRAWN else _terms_decoder.decode(self.terms[index])

    def count_wanted(self, place: int) -> int:
        """Of those from that place on, that have not been withdrawn."""
        return int(np.count_nonzero(self._table["terms"][max(0, place) :] != WITHDRAWN))

    def last_withdrawn(self, count: int) -> list[int]:
        places = np.flatnonzero(self._table["terms"] == WITHDRAWN)[-count:]
        return [self.first + place for place in places.tolist()]

    def bytes_of(self, number: int) -> int:
        _, units, _, index = self._row(number)
        return 0 if index == WITHDRAWN else units * UNIT_BYTES

    def block_of(self, number: int) -> int:
        """A block goes by its first round."""
        return number - self._row(number)[2]

    def append(self, label: bytes, size_bytes: int, offset: int, terms: Terms) -> None:
        """`offset` is the input's place in its block."""
        units = -(-size_bytes // UNIT_BYTES)
        self.rows += _ROW.pack(_hash(label), units, offset, self._use(terms, 1))
        self.units += units

    def remove_first(self, count: int) -> None:
        self._remove(slice(count * _ROW.size))
        self.first += count

    def keep_first(self, count: int) -> None:
        self._remove(slice(count * _ROW.size, None))

    def may_have_after(self, label: bytes, number: int) -> bool:
        """Whether any later round may have this label. It is quick if there are few."""
        start = max(0, number + 1 - self.first) * _ROW.size
        return self.rows.find(_hash(label).to_bytes(8, "little"), start) >= 0

    def places_of(self, labels: Collection[bytes]) -> Places:
        """In order, and with those that were withdrawn. It takes a few milliseconds for each million."""
        hashes, column = np.array(list(map(_hash, labels)), "<u8"), self._table["label"]
        if len(hashes) <= FEW_LABELS:
            return np.flatnonzero(np.isin(column, hashes, kind="sort"))  # NumPy 2.0's table overflows
        sieve = np.zeros(1 << 16, bool)
        sieve[hashes.view("<u2")[::4]] = True
        likely = np.flatnonzero(sieve[np.frombuffer(self.rows, "<u2")[:: _ROW.size // 2]])
        return likely[np.isin(column[likely], hashes, kind="sort")]

    def amend(self, places: Places | slice, change: Callable[[Terms], Terms | None]) -> None:
        """A change to None withdraws an input, for good."""
        column = self._table["terms"]
        old, new = column[places], np.zeros(len(self.terms), "<u4")
        for index, uses in _counted(old):
            terms = change(_terms_decoder.decode(self.terms[index]))
            self.uses[index] -= uses
            new[index] = WITHDRAWN if terms is None else self._use(terms, uses)
        column[places] = new[old]

    @property
    def _table(self) -> NDArray[np.void]:
        """`rows` cannot grow or shrink while anything refers to this."""
        return np.frombuffer(self.rows, _COLUMNS)

    def _row(self, number: int) -> tuple[int, ...]:
        return _ROW.unpack_from(self.rows, (number - self.first) * _ROW.size)

    def _remove(self, part: slice) -> None:
        rows = np.frombuffer(self.rows[part], _COLUMNS)
        for index, uses in _counted(rows["terms"]):
            self.uses[index] -= uses
        self.units -= int(rows["units"].sum())
        del self.rows[part]

    def _use(self, terms: Terms, count: int) -> int:
        encoded = encode(terms if terms.is_single or terms.is_chosen else terms[:2])  # as before format 10
        if encoded not in self.terms:
            if 0 not in self.uses:
                self.terms.append(b"")
                self.uses.append(0)
            self.terms[self.uses.index(0)] = encoded
        index = self.terms.index(encoded)
        self.uses[index] += count
        return index


def _counted(terms: NDArray[np.uint32]) -> list[tuple[int, int]]:
    """Each of these, with how often it comes."""
    counts = np.bincount(terms).tolist()
    return [(index, count) for index, count in enumerate(counts) if count and index != WITHDRAWN]
