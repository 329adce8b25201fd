"""Writes out the seals that share a draft, without making a record of each.

A seal has 47 fields, and those of full rounds differ in eleven. So the rest are encoded once.
"""

import hashlib
from collections.abc import Iterable
from itertools import chain, repeat
from typing import Any

from msgspec import Raw
from msgspec.msgpack import Encoder, decode
from msgspec.structs import force_setattr, replace

from tallyhouse.model.seal import SealRecord, digest_of, digested, encoded
from tallyhouse.rounds.replicated.entry import Alike, Entry

# In their order in a seal, whose digest comes before the last. A follower's `source` comes after them.
FIELDS = (
    "round", "key", "question", "started", "elapsed", "eligible", "arrivals", "zones", "result",
    "contributors", "names_hash",
)  # fmt: skip
LEAST_SEALS = 4  # fewer are not worth a stencil

_GAP = b"\xc1\xff a field of its own \xfe"  # which no text can hold
_DIGEST_AT = len(FIELDS) - 1
_HEAD_BYTES = 3  # of an array of 16 items or more
_encode = Encoder().encode


class Stencil:
    def __init__(self, draft: SealRecord) -> None:
        self.draft = draft
        self._fields = (*FIELDS, "source") if draft.source else FIELDS
        self._columns: list[list[Any]] = [[] for _ in (*self._fields, "packed contributors")]

    def record_of(self, columns: list[list[Any]], place: int) -> SealRecord:
        fields = {name: column[place] for name, column in zip(self._fields, columns, strict=False)}
        return replace(self.draft, **fields | {"arrivals": decode(fields["arrivals"])})

    def extend(self, columns: Iterable[Iterable[Any]]) -> None:
        """More seals' own fields, with their arrivals encoded, and then their packed contributors."""
        for own, more in zip(self._columns, columns, strict=True):
            own += more

    def add_to(self, entry: Entry) -> None:
        """The earliest round's goes first, which is where `sealing.add_seal` looks for an earlier one."""
        *columns, people = self._columns
        numbers, elapsed = columns[0], columns[FIELDS.index("elapsed")]
        are_many = len(numbers) >= LEAST_SEALS
        for place in [numbers.index(min(numbers))] if are_many else range(len(numbers)):
            seal = self.record_of(columns, place)
            force_setattr(seal, "digest", digest_of(seal))
            entry.seals.append(seal)
            entry.contributors.append(people[place])
        if are_many:
            for column in self._columns:
                del column[place]
            entry.alike[len(entry.seals) - 1] = Alike(numbers, elapsed, self._encoded(columns), people)

    def _encoded(self, columns: list[list[Any]]) -> list[bytes]:
        gaps: dict[str, Any] = dict.fromkeys((*self._fields, "digest"), Raw(_GAP))
        blank = replace(self.draft, **gaps)
        digests = [hashlib.sha256(data).digest() for data in _filled(digested(blank), columns)]
        return _filled(encoded(blank), [*columns[:_DIGEST_AT], digests, *columns[_DIGEST_AT:]])


def _filled(blank: bytes, columns: list[list[Any]]) -> list[bytes]:
    """Each row is encoded as one array of the blank's pieces and its own fields, whose head is cut off."""
    *pieces, last = (repeat(Raw(piece)) for piece in blank.split(_GAP))
    rows = zip(*chain.from_iterable(zip(pieces, columns, strict=True)), last, strict=False)
    return [data[_HEAD_BYTES:] for data in map(_encode, rows)]
