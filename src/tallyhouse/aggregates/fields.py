"""A dict of aggregates, and the union of them all."""

import dataclasses
from collections import Counter
from collections.abc import Iterator, Mapping
from functools import cached_property
from typing import Any

import msgspec
from msgspec.structs import force_setattr

from tallyhouse.aggregates._encoded import pick
from tallyhouse.aggregates.base import Base, Fetch, Footprint, HeadStart, Values
from tallyhouse.aggregates.encoded import batches, map_head
from tallyhouse.aggregates.encoded_rules import Picked, Plan
from tallyhouse.aggregates.items import MAX_K, Collect, TopK
from tallyhouse.aggregates.numbers import Histogram, Stats, Sum
from tallyhouse.aggregates.quoting import Quote
from tallyhouse.aggregates.tensors import TensorMean
from tallyhouse.aggregates.vector import VectorMean
from tallyhouse.aggregates.vote import Vote
from tallyhouse.limits import RESULT_BYTES
from tallyhouse.values import shown, to_json

MAX_FIELDS = 64
MAX_NAME_BYTES = 128

_unpack_parts = msgspec.msgpack.Decoder(dict[str, msgspec.Raw]).decode


class Fields(Base, frozen=True, tag="fields"):
    """Combines each key of a dict by its own aggregate. One bad field refuses the whole value."""

    fields: "dict[str, Aggregate]"

    def __post_init__(self) -> None:
        if not isinstance(self.fields, Mapping) or not self.fields:
            raise ValueError("a dict of aggregates needs at least one key")
        if not all(isinstance(name, str) and len(name.encode()) <= MAX_NAME_BYTES for name in self.fields):
            raise ValueError(f"a dict of aggregates needs string keys of at most {MAX_NAME_BYTES} bytes")
        force_setattr(self, "fields", {name: coerce(self.fields[name]) for name in sorted(self.fields)})
        if self._size() > MAX_FIELDS:
            raise ValueError(f"a dict of aggregates may have {MAX_FIELDS} keys, counting nested ones")
        if self.footprint.kept > MAX_K:
            raise ValueError(f"a dict of aggregates may keep {MAX_K} items over all its TopKs")
        if self.footprint.fixed_bytes > RESULT_BYTES * 3 // 4:
            raise ValueError(
                f"this dict of aggregates needs {self.footprint.fixed_bytes} bytes for its result: "
                f"the limit is {RESULT_BYTES * 3 // 4}"
            )

    def _size(self) -> int:
        return sum(1 + part._size() if isinstance(part, Fields) else 1 for part in self.fields.values())

    @property
    def votes(self) -> bool:
        return any(part.votes for part in self.fields.values())

    @cached_property
    def likely_value_bytes(self) -> int:
        return sum(part.likely_value_bytes for part in self.fields.values())

    @cached_property
    def footprint(self) -> Footprint:
        own = Footprint(8 + (MAX_NAME_BYTES + 2) * len(self.fields))
        return Footprint(*map(sum, zip(own, *(part.footprint for part in self.fields.values()), strict=True)))

    @cached_property
    def _plan(self) -> Plan:
        return {name: part._plan if isinstance(part, Fields) else None for name, part in self.fields.items()}

    @cached_property
    def _leaves(self) -> list[Base]:
        """The aggregates that are not dicts, in the order of the result."""
        nested = (part._leaves if isinstance(part, Fields) else [part] for part in self.fields.values())
        return [leaf for leaves in nested for leaf in leaves]

    def _judge(self, blob: bytes) -> str | None:
        return self._judge_members(pick(blob, self._plan))

    def _judge_members(self, members: Picked) -> str | None:
        if not isinstance(members, dict):
            return "wrong_shape" if members is None else "wrong_type"
        for name, part in self.fields.items():
            member: Any = members[name]
            if fault := part._judge_members(member) if isinstance(part, Fields) else part._judge(member):
                return fault
        return None

    def _describe(self, blob: bytes, quote: Quote) -> str:
        return self._describe_members(pick(blob, self._plan), blob, quote)

    def _describe_members(self, members: Picked, blob: bytes, quote: Quote) -> str:
        """`blob` is the whole value, which is shown if some dict in it has the wrong keys."""
        if not isinstance(members, dict):
            return f"{quote(members or blob)}, and a dict with the keys {shown(list(self.fields))} is needed"
        for name, part in self.fields.items():
            member: Any = members[name]
            if isinstance(part, Fields) and part._judge_members(member):
                return f"{part._describe_members(member, blob, quote)} (in {name!r})"
            if not isinstance(part, Fields) and part._judge(member):
                return f"{part._describe(member, quote)} (in {name!r})"
        return quote(blob)

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        return self._pieces(values, missing, list(map(HeadStart, self._leaves)))

    def head_start(self) -> HeadStart:
        return _Columns(self)

    def _pieces(self, values: Values, missing: int, leaves: list[HeadStart]) -> Iterator[bytes]:
        columns: list[list[bytes]] = [[] for _ in leaves]
        for rows in batches(values.blobs) if any(leaf.needs_blobs for leaf in leaves) else ():
            for leaf, column, blobs in zip(leaves, columns, self._columns(values.blobs[rows]), strict=True):
                column += blobs if leaf.needs_blobs else ()
            yield b""
        theirs = (dataclasses.replace(values, blobs=columns.pop(0)) for _ in leaves)
        yield from self._joined(leaf.pieces(each, missing) for leaf, each in zip(leaves, theirs, strict=True))

    def _joined(self, results: Iterator[Iterator[bytes]]) -> Iterator[bytes]:
        """Takes the next of `results` for each leaf."""
        yield map_head(len(self.fields))
        for name, part in self.fields.items():
            yield msgspec.msgpack.encode(name)
            yield from part._joined(results) if isinstance(part, Fields) else next(results)

    def count_votes(self, blobs: list[bytes]) -> list[Counter[str]]:
        columns = zip(self._leaves, self._columns(blobs), strict=True)
        return [counts for leaf, column in columns for counts in leaf.count_votes(column)]

    @property
    def max_weights(self) -> list[float]:
        return [most for leaf in self._leaves for most in leaf.max_weights]

    def workers(self, result: bytes) -> list[int]:
        results = _unpack_parts(result)
        named = (part.workers(bytes(results[name])) for name, part in self.fields.items())
        return sorted(set().union(*named))

    def read(self, result: bytes, names: Mapping[int, str]) -> dict[str, Any]:
        results = _unpack_parts(result)
        return {name: part.read(bytes(results[name]), names) for name, part in self.fields.items()}

    def load(self, value: Any, fetch: Fetch) -> dict[str, Any]:
        return {name: part.load(value[name], fetch) for name, part in self.fields.items()}

    def as_json(self, result: bytes, names: Mapping[int, str]) -> bytes:
        results = _unpack_parts(result)
        parts = {name: part.as_json(bytes(results[name]), names) for name, part in self.fields.items()}
        return msgspec.json.encode(to_json({name: msgspec.Raw(part) for name, part in parts.items()}))

    def _columns(self, blobs: list[bytes]) -> Iterator[list[bytes]]:
        """Each leaf's own values, cut from the blobs and not encoded again, so that none can swell."""
        return self._transposed([pick(blob, self._plan) for blob in blobs])

    def _transposed(self, rows: list[Any]) -> Iterator[list[bytes]]:
        for name, part in self.fields.items():
            column = [row[name] for row in rows]
            yield from part._transposed(column) if isinstance(part, Fields) else [column]


class _Columns(HeadStart):
    _aggregate: Fields

    def __init__(self, aggregate: Fields) -> None:
        super().__init__(aggregate)
        self._leaves = [leaf.head_start() for leaf in aggregate._leaves]
        self.helps = any(leaf.helps for leaf in self._leaves)

    def add(self, blobs: list[bytes]) -> Iterator[bytes]:
        for rows in batches(blobs):
            for leaf, column in zip(self._leaves, self._aggregate._columns(blobs[rows]), strict=True):
                yield from leaf.add(column)

    def pieces(self, values: Values, missing: int) -> Iterator[bytes]:
        return self._aggregate._pieces(values, missing, self._leaves)


Aggregate = Sum | Stats | Histogram | Vote | TopK | Collect | VectorMean | Fields | TensorMean


def coerce(given: object) -> Aggregate:
    """What a user passed as `aggregate=`, as an aggregate."""
    if isinstance(given, Aggregate):
        return given
    if isinstance(given, Mapping):
        return Fields(dict(given))
    raise ValueError(f"expected an aggregate such as Stats(), or a dict of them, not {given!r:.60}")
