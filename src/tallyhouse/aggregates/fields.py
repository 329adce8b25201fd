"""A dict of aggregates, and the union of them all."""

import dataclasses
from collections.abc import Iterator, Mapping
from functools import cached_property
from typing import Any

import msgspec
from msgspec.structs import force_setattr

from tallyhouse.aggregates.base import Base, Footprint, Values
from tallyhouse.aggregates.items import MAX_K, Collect, TopK
from tallyhouse.aggregates.numbers import Histogram, Stats, Sum
from tallyhouse.aggregates.vector import VectorMean
from tallyhouse.aggregates.vote import Vote
from tallyhouse.limits import RESULT_BYTES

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
    def footprint(self) -> Footprint:
        own = Footprint(8 + (MAX_NAME_BYTES + 2) * len(self.fields))
        return Footprint(*map(sum, zip(own, *(part.footprint for part in self.fields.values()), strict=True)))

    def _judge(self, value: object) -> str | None:
        if not isinstance(value, dict):
            return "wrong_type"
        if value.keys() != self.fields.keys():
            return "wrong_shape"
        return next(filter(None, (part._judge(value[name]) for name, part in self.fields.items())), None)

    def combine(self, values: Values, missing: int) -> bytes:
        results = {name: part.combine(column, missing) for name, part, column in self._columns(values)}
        return msgspec.msgpack.encode({name: msgspec.Raw(result) for name, result in results.items()})

    def decided(self, values: Values, missing: int) -> bool:
        return self.votes and all(
            part.decided(column, missing) for _, part, column in self._columns(values) if part.votes
        )

    def workers(self, result: bytes) -> list[int]:
        results = _unpack_parts(result)
        named = (part.workers(bytes(results[name])) for name, part in self.fields.items())
        return sorted(set().union(*named))

    def read(self, result: bytes, names: Mapping[int, str]) -> dict[str, Any]:
        results = _unpack_parts(result)
        return {name: part.read(bytes(results[name]), names) for name, part in self.fields.items()}

    def _columns(self, values: Values) -> Iterator[tuple[str, Base, Values]]:
        """Each field's own values, cut from the blobs and not encoded again, so that none can swell."""
        rows = [_unpack_parts(blob) for blob in values.blobs]
        for name, part in self.fields.items():
            yield name, part, dataclasses.replace(values, blobs=[bytes(row[name]) for row in rows])


Aggregate = Sum | Stats | Histogram | Vote | TopK | Collect | VectorMean | Fields


def coerce(given: object) -> Aggregate:
    """What a user passed as `aggregate=`, as an aggregate."""
    if isinstance(given, Aggregate):
        return given
    if isinstance(given, Mapping):
        return Fields(dict(given))
    raise ValueError(f"expected an aggregate such as Stats(), or a dict of them, not {given!r:.60}")
