"""What a Parquet file says only in its metadata: pandas' index and periods, and the shapes of tensors."""

import json
import re
from typing import Any

import numpy as np
import pyarrow

_PERIOD = "pandas.period"  # stored as a count from 1970
_TENSORS = "arrow.fixed_shape_tensor", "ray.data.arrow_tensor", "ray.data.arrow_tensor_v2"  # stored flat
_UNITS = {"Y-DEC": "Y", "A-DEC": "Y", "M": "M", "D": "D", "h": "h", "min": "m", "s": "s"}  # and NumPy's names


def range_indexes(table: Any) -> dict[str, list[int]]:
    """For evenly spaced ids pandas stores no column. An index with no name only numbers the rows."""
    indexes = (table.schema.pandas_metadata or {}).get("index_columns", [])
    named = [each for each in indexes if isinstance(each, dict) and each["name"] is not None]
    ranges = {str(each["name"]): range(each["start"], each["stop"], each["step"]) for each in named}
    return {
        name: list(ids) for name, ids in ranges.items() if len(ids) == table.num_rows
    }  # as pandas reads it


def row_numbers(table: Any) -> list[str]:
    """The columns in which pandas stores those numbers, once a frame has been shuffled or filtered."""
    unnamed = (field for field in table.schema if re.fullmatch(r"__index_level_\d+__", field.name))
    return [each.name for each in unnamed if pyarrow.types.is_integer(each.type) and not _extension(each)[0]]


def renamed_indexes(table: Any) -> dict[str, str]:
    """Those of `row_numbers` that hold an index whose name a column has too, by that name."""
    described, numbers = (table.schema.pandas_metadata or {}).get("columns", []), row_numbers(table)
    theirs = (each for each in described if each.get("field_name") in numbers)
    return {each["name"]: each["field_name"] for each in theirs if each["name"] in table.column_names}


def stored(column: Any) -> Any:
    """A column of periods or tensors as the file has it, whichever libraries have registered their types."""
    if getattr(column.type, "extension_name", None) not in (_PERIOD, *_TENSORS):
        return column
    return pyarrow.chunked_array([chunk.storage for chunk in column.chunks], column.type.storage_type)


def restored(field: Any, cells: list[Any]) -> list[Any]:
    """The values that a column's stored cells stand for."""
    _check_none_inside(field.name, field.type)
    name, about = _extension(field)
    if name == _PERIOD:
        if (frequency := about["freq"]) not in _UNITS:
            raise ValueError(
                f"the column {field.name!r} has periods of {frequency}. Save it as text, with astype(str)"
            )
        return [None if cell is None else str(np.datetime64(cell, _UNITS[frequency])) for cell in cells]  # type: ignore[call-overload]
    if name in _TENSORS:
        about = about if isinstance(about, dict) else {"shape": about}
        shape = about["shape"]
        order = about.get("permutation") or range(len(shape))
        return [cell and np.array(cell, object).reshape(shape).transpose(order).tolist() for cell in cells]
    return cells


def _extension(field: Any) -> tuple[str | None, Any]:
    """Its name and parameters, if it is a period or a tensor."""
    kind, metadata = field.type, field.metadata or {}
    name = getattr(kind, "extension_name", None) or metadata.get(b"ARROW:extension:name", b"").decode()
    if name not in (_PERIOD, *_TENSORS):
        return None, None
    if isinstance(kind, pyarrow.FixedShapeTensorType):
        return name, {"shape": kind.shape, "permutation": kind.permutation}
    is_registered = isinstance(kind, pyarrow.ExtensionType)
    try:
        return name, json.loads(
            kind.__arrow_ext_serialize__() if is_registered else metadata[b"ARROW:extension:metadata"]
        )
    except ValueError:
        raise ValueError(
            f"the column {field.name!r} has a {name} of unknown form. Save it as lists"
        ) from None


def _check_none_inside(column: str, kind: Any) -> None:
    for inner in map(kind.field, range(kind.num_fields)):
        if name := _extension(inner)[0]:
            raise ValueError(f"the column {column!r} has a {name} inside it. Give that a column of its own")
        _check_none_inside(column, inner.type)
