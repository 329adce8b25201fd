"""Gives rows' columns Arrow types that lose nothing, in Parquet and in pandas and DuckDB too.

Users' values have no schema. Values of one kind get that kind's type, and so on down through lists and dicts.
A part whose values are of different kinds is JSON text, as HTTP gives it, under Arrow's JSON type.
"""

from collections import Counter
from collections.abc import Iterable
from itertools import accumulate, chain
from typing import Any

import msgspec
import numpy as np
import pyarrow

from tallyhouse import values

EXACT = 2**53  # pandas makes floats of a column of integers that has a null
DECIMAL_DIGITS = 38
MOST_FIELDS = 256
MOST_DEPTH = 16  # Parquet's readers refuse a deep schema

_TEXT, _INTEGER = pyarrow.large_string(), pyarrow.int64()
_SCALARS = {bool: pyarrow.bool_(), float: pyarrow.float64(), str: _TEXT, bytes: pyarrow.large_binary()}
_FIXED = dict.fromkeys(("round", "seat", "fresh", "late", "fanout", "attempts"), _INTEGER) | {
    "seconds": pyarrow.float64(),
    "cancelled": pyarrow.bool_(),
    "sealed_at": pyarrow.timestamp("us", "UTC"),
}
_NAMED = "spend", "meta"


class Columns:
    """Gathers rows as Arrow where the type is known, and dicts encoded, to spare the garbage collector."""

    def __init__(self, names: Iterable[str]) -> None:
        self.values: list[Any] = []
        self._parts: dict[str, list[Any]] = {name: [] for name in names}

    def add(self, rows: Iterable[tuple[Any, ...]]) -> None:
        for (name, parts), cells in zip(self._parts.items(), zip(*rows, strict=True), strict=False):
            if name == "value":
                self.values += cells
            elif name in _NAMED:
                parts.append(msgspec.msgpack.encode(cells))
            elif name == "sealed_at":
                parts.append(pyarrow.array([each and round(each * 1e6) for each in cells], _FIXED[name]))
            else:
                parts.append(pyarrow.array(cells, _FIXED.get(name, _TEXT)))

    def table(self) -> Any:
        """Each name in `spend` and `meta` also gets a column of its own, to sum or to group by."""
        arrays, flat = dict[str, Any](), dict[str, Any]()
        for name, parts in self._parts.items():
            if name == "value":
                arrays[name] = _array(self.values, MOST_DEPTH)
            elif name in _NAMED:
                arrays[name], fields = _named(list(chain.from_iterable(map(msgspec.msgpack.decode, parts))))
                flat |= {f"{name}_{field}": array for field, array in fields.items()}
            else:
                arrays[name] = pyarrow.chunked_array(parts, _FIXED.get(name, _TEXT))
        return pyarrow.table(arrays | flat).combine_chunks()


def _named(cells: list[dict[str, Any] | None]) -> tuple[Any, dict[str, Any]]:
    """A struct, in which a name that a row lacks is null, and its fields."""
    names = sorted(set(chain.from_iterable(filter(None, cells))))
    if not 0 < len(names) <= MOST_FIELDS:
        return _json(cells) if names else pyarrow.nulls(len(cells)), {}
    legible = _legible(names)
    fields = {name: _array([cell.get(name) if cell else None for cell in cells], 0) for name in legible}
    if len(fields) < len(names):
        return _json(cells), fields
    return pyarrow.StructArray.from_arrays(fields.values(), names, mask=_nulls(cells)), fields


def _legible(names: list[str]) -> list[str]:
    """Those that can name a column. SQL ignores case, and Parquet's readers cut a name at a NUL."""
    uses = Counter(map(str.lower, names))
    return [name for name in names if name and "\0" not in name and uses[name.lower()] == 1]


def _array(cells: list[Any], depth: int) -> Any:
    kinds = set(map(type, cells)) - {type(None)}
    if not kinds:
        return pyarrow.nulls(len(cells))
    if int in kinds and kinds <= {int, float}:
        return _numbers(cells, float in kinds)
    kind = kinds.pop()
    if kinds:
        return _json(cells)
    if kind in _SCALARS:
        return pyarrow.array(cells, _SCALARS[kind])
    if depth and kind is list:
        return _lists(cells, _array(list(chain.from_iterable(filter(None, cells))), depth - 1))
    if depth and kind is np.ndarray:
        return _arrays(cells, depth)
    if depth and (kind is dict or issubclass(kind, msgspec.Struct)):
        return _structs(cells, kind, depth)
    return _json(cells)


def _numbers(cells: list[Any], has_floats: bool) -> Any:
    largest = max(abs(cell) for cell in cells if type(cell) is int)
    if largest <= EXACT:
        return pyarrow.array(cells, pyarrow.float64() if has_floats else _INTEGER)
    if has_floats or largest >= 10**DECIMAL_DIGITS:
        return _json(cells)
    return pyarrow.array(cells, pyarrow.decimal128(DECIMAL_DIGITS))


def _arrays(cells: list[Any], depth: int) -> Any:
    """NumPy's, as lists for each dimension."""
    present = [cell for cell in cells if cell is not None]
    shapes = {(cell.dtype, cell.ndim) for cell in present}
    if len(shapes) > 1 or not present[0].ndim:
        return _json(cells)
    if present[0].ndim > 1:
        return _lists(cells, _array(list(chain.from_iterable(present)), depth - 1))
    flat = np.concatenate(present)
    return _lists(cells, pyarrow.array(flat.astype("f4") if flat.dtype == "f2" else flat))


def _lists(cells: list[Any], items: Any) -> Any:
    offsets = list(accumulate((0 if cell is None else len(cell) for cell in cells), initial=0))
    return pyarrow.LargeListArray.from_arrays(offsets, items, mask=_nulls(cells))


def _structs(cells: list[Any], kind: type, depth: int) -> Any:
    """Only if all have the same keys, or a missing one could not be told from a null."""
    as_dict = msgspec.structs.asdict
    dicts = cells if kind is dict else [None if cell is None else as_dict(cell) for cell in cells]
    keys = next(each for each in dicts if each is not None).keys()
    names = list(map(str, keys))
    if not (0 < len(names) <= MOST_FIELDS and _legible(names) == names):
        return _json(cells)
    if any(each is not None and each.keys() != keys for each in dicts):
        return _json(cells)
    fields = [_array([each and each[key] for each in dicts], depth - 1) for key in keys]
    return pyarrow.StructArray.from_arrays(fields, names, mask=_nulls(cells))


def _json(cells: list[Any]) -> Any:
    encode = msgspec.json.Encoder().encode
    texts = [None if cell is None else encode(values.to_json(cell)) for cell in cells]
    return pyarrow.ExtensionArray.from_storage(pyarrow.json_(_TEXT), pyarrow.array(texts, _TEXT))


def _nulls(cells: list[Any]) -> Any:
    return pyarrow.array([cell is None for cell in cells], pyarrow.bool_())
