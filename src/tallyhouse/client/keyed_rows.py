"""Makes (key, input) pairs of rows that hold their own keys: dicts, or the rows of a data frame."""

import math
from collections import Counter
from collections.abc import AsyncIterable, Iterable, Mapping, Sequence
from typing import Any

from tallyhouse import values
from tallyhouse.client.window import Keyed, Pair, key_text
from tallyhouse.errors import Invalid

Rows = Iterable[Mapping[str, Any]]  # or a frame of pandas, Polars or Arrow

_READERS = "to_pylist", "to_dicts", "itertuples"  # which tell those three apart


def keyed(inputs: Any, key: str | None) -> Keyed:
    """Each row is its own input, key included. Rows that are at hand are all checked before any is sent."""
    if key is None:
        if _is_frame(inputs):
            raise Invalid(f'name the column that has the {type(inputs).__name__}\'s keys, as in key="id"')
        return inputs  # type: ignore[no-any-return]
    if not isinstance(key, str):
        raise Invalid(f'key must name a column, as in key="id", not {values.shown(key)}')
    rows = _rows_of(inputs) if _is_frame(inputs) else inputs
    if isinstance(rows, AsyncIterable):
        raise Invalid("key= takes no async iterable; have that yield (key, input) pairs")
    if isinstance(rows, Mapping | str | bytes) or not isinstance(rows, Iterable):
        raise Invalid(f"with key=, give a list of dicts or a DataFrame, not a {type(rows).__name__}")
    pairs = map(_Pairing(key), rows)
    return list(pairs) if isinstance(rows, Sequence) else pairs


def _is_frame(inputs: object) -> bool:
    return any(hasattr(type(inputs), reader) for reader in _READERS)


def _rows_of(frame: Any) -> Any:
    """Each named level of a pandas index counts as a column."""
    if hasattr(type(frame), "to_dicts"):
        return frame.to_dicts()
    is_arrow = hasattr(type(frame), "to_pylist")
    names = list(getattr(frame, "column_names", ()) if is_arrow else frame.columns)
    if repeated := [name for name, count in Counter(names).items() if count > 1]:
        raise Invalid(f"two columns are named {repeated[0]!r}, so one of them would be lost; rename it")
    if is_arrow:
        return frame.to_pylist()
    levels = [name for name in frame.index.names if name is not None and name not in names]
    return (frame.reset_index(levels) if levels else frame).to_dict("records")


class _Pairing:
    def __init__(self, column: str) -> None:
        self._column = column
        self._places: dict[str, int] = {}  # by key, counting from 0

    def __call__(self, row: object) -> Pair:
        column, place = self._column, len(self._places)
        if not isinstance(row, Mapping):
            raise Invalid(f"with key=, each row must be a dict, but row {place} is {values.shown(row)}")
        if column not in row:
            raise Invalid(f"row {place} has no {column!r} to be its key; it has {values.shown(list(row))}")
        key = row[column]
        if key is None or (isinstance(key, float) and math.isnan(key)):
            raise Invalid(f"row {place} has no key, since its {column!r} is {key!r}")
        if isinstance(key, float):
            raise Invalid(
                f"the {column!r} of row {place} is {key!r}, and a key must be text or an integer. "
                "A column of integers turns to floats if any of them is missing"
            )
        try:
            first = self._places.setdefault(key_text(key), place)
        except Invalid as error:
            raise Invalid(f"the {column!r} of row {place} cannot be its key: {error}") from None
        if first != place:
            raise Invalid(f"rows {first} and {place} have the same {column!r}, {key!r}; each needs its own")
        return key, dict(row)
