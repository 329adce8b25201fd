"""Writes out the seals that share a draft, without making a record of each.

A seal has 47 fields, and those of full rounds differ in eleven. So the rest are encoded once.
"""

import hashlib
from typing import Any

from msgspec import Raw
from msgspec.msgpack import Encoder
from msgspec.structs import force_setattr, replace

from tallyhouse.model.seal import SealRecord, digest_of, digested
from tallyhouse.rounds.replicated.entry import Alike, Entry

# In their order in a seal, whose digest comes before the last.
FIELDS = (
    "round", "key", "question", "started", "elapsed", "eligible", "arrivals", "zones", "result",
    "contributors", "names_hash",
)  # fmt: skip
LEAST_SEALS = 4  # fewer are not worth a stencil

_GAP = b"\xc1\xff a field of its own \xfe"  # which no text can hold
_GAPS: dict[str, Any] = dict.fromkeys((*FIELDS, "digest"), Raw(_GAP))
_encode = Encoder().encode


class Stencil:
    def __init__(self, draft: SealRecord) -> None:
        self.draft = draft
        self.rows: list[tuple[Any, ...]] = []  # each seal's FIELDS, then its packed contributors

    def record_of(self, row: tuple[Any, ...]) -> SealRecord:
        return replace(self.draft, **dict(zip(FIELDS, row, strict=False)))

    def add_to(self, entry: Entry) -> None:
        """The earliest round's goes first, which is where `sealing.add_seal` looks for an earlier one."""
        rows = self.rows
        for row in [rows.pop(rows.index(min(rows)))] if (are_many := len(rows) >= LEAST_SEALS) else rows:
            seal = self.record_of(row)
            force_setattr(seal, "digest", digest_of(seal))
            entry.seals.append(seal)
            entry.contributors.append(row[-1])
        if are_many:
            *columns, people = map(list, zip(*rows, strict=True))
            numbers, elapsed = columns[0], columns[FIELDS.index("elapsed")]
            entry.alike[len(entry.seals) - 1] = Alike(numbers, elapsed, self._encoded(columns), people)

    def _encoded(self, columns: list[list[Any]]) -> list[bytes]:
        blank = replace(self.draft, **_GAPS)
        hashed, whole = (
            each.replace(b"%", b"%%").replace(_GAP, b"%b") for each in (digested(blank), _encode(blank))
        )
        *firsts, last = (list(map(_encode, column)) for column in columns)
        digests = [hashlib.sha256(hashed % row).digest() for row in zip(*firsts, last, strict=True)]
        return [whole % row for row in zip(*firsts, map(_encode, digests), last, strict=True)]
